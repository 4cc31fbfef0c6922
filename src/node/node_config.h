#pragma once

#include "base/rack_label.h"
#include "executor/session.h"
#include "storage/chunk_store.h"

namespace fidelis {

/// The content of node.toml; docs/internals/node.md describes each key.
struct NodeConfig {
  SessionConfig session;
  std::string cluster_id;
  uint32_t node_id = 0;
  std::string machine;
  RackLabel rack;
  std::string listen_address;
  std::string advertise_address;
  std::string metrics_address;
  std::filesystem::path data_directory;
  ChunkStoreOptions store;
  /// Each decrypts and encrypts about 1 GB/s.
  uint64_t io_thread_count = std::min(get_cpu_count(), 4U);
  /// Chunks that are rebuilt or transposed at once; each takes one core.
  uint64_t build_thread_count = 2;
  /// The compressed bytes that one build keeps in RAM. The others go to temporary files.
  uint64_t build_memory_bytes = 16 << 20;
  Duration heartbeat_interval = 1s;
  Duration file_check_interval = 10s;

  /// Refuses unknown keys and values out of range.
  static Result<NodeConfig> load_file(const std::filesystem::path& path);
};

}  // namespace fidelis
