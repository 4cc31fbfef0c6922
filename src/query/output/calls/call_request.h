#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "query/output/calls/sparse_call_source.h"
#include "query/output/calls/task_call_source.h"

namespace fidelis {

/// Reads the calls of consecutive records of one site group, for several fetches. Its tiles are
/// divided into sources: each usable sparse chunk, and the runs of tiles between them. Tasks
/// replace a chunk that fails. One thread adds the records and sends it; then one fetch at a time
/// reads it.
class CallRequest {
 public:
  /// The first three arguments must outlive the request. It waits for the chunks' indexes.
  CallRequest(TaskExecutor& executor, const CallBatch& batch, CarrierChunks& chunks,
              uint32_t site_group_index);

  const CallBatch& get_batch() const { return batch_; }
  size_t get_source_count() const { return sources_.size(); }
  const CallFrame& get_frame(size_t frame_index) const { return frames_[frame_index]; }
  bool is_sent() const { return is_sent_; }

  /// Whether `record`, which is of the request's batch, should be added to it. A request ends with
  /// a sample-major unit where it can, because a task decodes whole units.
  bool admits_record(const CarrierRecord& record) const;
  /// Returns the index of the frame that gets the next records.
  size_t add_frame();
  /// Returns about the compressed bytes that it adds.
  uint64_t add_record(const NormalizedAllele& allele, const CarrierRecord& record,
                      uint32_t call_offset);
  /// Starts the reads and the tasks, unless it has.
  void send_request();

  /// Waits for the pages, and submits tasks in place of the chunks that have failed.
  void wait_for_pages();
  /// Errors: those of a TaskFuture.
  Status wait_for_tasks();
  /// Call it after those two, with ascending frames. Sources may be read concurrently. If it
  /// returns false, the calls that `sink` has got are void, and all three must be called again.
  /// Errors: kCorruption for a task's result; the sink's.
  Result<bool> read_frame(size_t source_index, size_t frame_index, ThreadPool& thread_pool,
                          CallStorage& storage, const CarrierSink& sink);

 private:
  /// Once the request is sent, exactly one of `pages` and `tasks` is set.
  struct Source {
    std::span<const TileSamples> tiles;
    std::unique_ptr<SparseCallSource> pages;
    bool has_common_carriers = true;
    std::unique_ptr<TaskCallSource> tasks;
  };

  void submit_tasks(Source& source);

  TaskExecutor& executor_;
  const CallBatch& batch_;
  const uint32_t site_group_index_;
  const CarrierChunkList chunks_;
  std::vector<Source> sources_;
  std::vector<CallFrame> frames_;
  uint32_t selected_sample_count_ = 0;
  uint32_t record_count_ = 0;
  uint32_t last_unit_index_ = 0;
  /// Of the cells in BCF's layout, which are about twice their size in a task's result.
  uint64_t cell_bytes_ = 0;
  bool is_sent_ = false;
};

}  // namespace fidelis
