#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <thread>

#include "base/lru_cache.h"
#include "base/mutex.h"
#include "executor/event_loop.h"
#include "executor/transport.h"
#include "proto/chunk_access.pb.h"
#include "storage/chunk_reader.h"

namespace fidelis {

struct ReconstructionOptions {
  size_t cache_size_bytes = 0;
  /// A whole-chunk recovery keeps `recovery_memory_bytes` in memory, and the rest in files there.
  std::filesystem::path spill_directory;
  size_t recovery_memory_bytes = 0;
  /// Called for each read of a chunk that the catalog lists, with the bytes that it requests.
  std::function<void(const ChunkKey&, uint64_t size_bytes)> report_demand;
};

/// Computes pages of primaries that this node does not store. It caches them, and concurrent reads
/// share the decode of each page. It takes the stripe's record from a coordinator, never from the
/// reader. It delegates the pages of a long read to other nodes, which read only stored chunks and
/// queue apart from delegating reads, so two decoders never wait for each other.
/// Thread-safe.
class ReconstructionService {
 public:
  ReconstructionService(std::shared_ptr<Transport> transport, ReconstructionOptions options);
  ~ReconstructionService();

  /// As ChunkReader::start_read(), without `request.chunk`. A read waits while others hold the
  /// memory, a short one less. Errors: kNotFound unless `key` is a current primary;
  /// kInvalidArgument for pages past its end; kUnavailable; those of ParityRead or recover_chunk().
  void start_read(const ChunkKey& key, proto::Reconstruction reconstruction,
                  PageReadRequest request);

  /// Frees all decoded data, in files too. Decodes in progress finish, and cache nothing.
  void clear_cache();
  /// Calls clear_cache(), unless `revision` is 0 or that of the previous call.
  void apply_erasure(int64_t revision);

  /// Fails the pending reads and all later ones with kUnavailable.
  void stop_service();

 private:
  struct PageKey {
    ChunkKey chunk;
    proto::Reconstruction reconstruction;
    uint64_t page_index;

    auto operator<=>(const PageKey&) const = default;
  };
  struct Read;
  struct Cache;
  class Decoder;

  std::shared_ptr<Cache> get_cache();
  /// Returns false once the service stops.
  bool wait_for_read();
  Status run_decoder();
  void run_control_thread();

  const std::shared_ptr<Transport> transport_;
  const ReconstructionOptions options_;
  Mutex mutex_;
  ConditionVariable condition_;
  /// Of the control thread, once that runs.
  std::shared_ptr<EventLoop> loop_ FIDELIS_GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<Read>> arrived_reads_ FIDELIS_GUARDED_BY(mutex_);
  /// Null while nothing is cached.
  std::shared_ptr<Cache> cache_ FIDELIS_GUARDED_BY(mutex_);
  std::atomic<int64_t> erasure_revision_ = 0;
  bool is_stopping_ FIDELIS_GUARDED_BY(mutex_) = false;
  /// Starts with the first read.
  std::thread thread_;
};

}  // namespace fidelis
