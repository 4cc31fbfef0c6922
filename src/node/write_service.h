#pragma once

#include <deque>
#include <map>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "node/node_context.h"

namespace fidelis {

/// Serves WriteChunkRequest, and removes the files of uploads that were abandoned. Only a server
/// may replace a stored chunk.
class WriteService {
 public:
  explicit WriteService(const NodeContext& context);

 private:
  struct Part {
    proto::WriteChunkRequest request;
    std::shared_ptr<ServerCall> call;
  };
  /// One task at a time writes an upload's parts, and only that task uses `writer`.
  struct Upload {
    std::deque<Part> parts;
    bool has_task = false;
    TimePoint last_active_time;
    /// Null before the first part, after the last one, and after an error.
    std::unique_ptr<ChunkFileWriter> writer;
  };
  /// The connection and the chunk.
  using UploadKey = std::pair<uint64_t, ChunkKey>;

  void enqueue_part(Part part);
  void write_queued_parts(const UploadKey& key, Upload& upload);
  Status write_part(const Part& part, std::unique_ptr<ChunkFileWriter>& writer);
  void remove_abandoned_uploads();

  const NodeContext context_;
  Mutex mutex_;
  std::map<UploadKey, Upload> uploads_ FIDELIS_GUARDED_BY(mutex_);
  ThreadPool write_pool_;
  PeriodicTask cleanup_task_;
};

}  // namespace fidelis
