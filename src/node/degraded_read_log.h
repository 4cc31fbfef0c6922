#pragma once

#include <functional>
#include <map>

#include "base/mutex.h"
#include "base/time.h"
#include "model/stripe_record.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// Adds up what the degraded reads of a node's chunks cost, so that the maintenance leader can
/// build the counterparts that scans need first (journal/demanded-builds.md). Thread-safe.
class DegradedReadLog {
 public:
  static constexpr size_t kMaxReportedChunkCount = 16;
  /// A chunk is reported for this long after its last read, because its stripe may be busy.
  static constexpr Duration kReportDuration = 3s;
  /// Its sum is kept for this long after its last read.
  static constexpr Duration kRetentionDuration = 60s;

  /// `send_report` is called when an unreported chunk is read, at most 4 times a second.
  explicit DegradedReadLog(std::function<void()> send_report)
      : send_report_(std::move(send_report)) {}

  /// The counterpart would have taken `cost_bytes` divided by `amplification`, which is not 0.
  void record_read(const ChunkKey& key, uint64_t cost_bytes, uint32_t amplification, TimePoint now);
  /// Counts a read of a primary that was computed from other slots. It is reported as a read of the
  /// secondary, which makes the leader build the primary.
  void record_reconstruction(ChunkKey key, uint64_t size_bytes, TimePoint now);

  /// Returns the chunks with the most excess bytes, the most first.
  google::protobuf::RepeatedPtrField<proto::DegradedChunk> make_report(TimePoint now);

 private:
  struct Entry {
    uint64_t excess_bytes = 0;
    TimePoint read_time = TimePoint::min();
  };

  const std::function<void()> send_report_;
  Mutex mutex_;
  std::map<ChunkKey, Entry> entries_ FIDELIS_GUARDED_BY(mutex_);
  TimePoint next_prompt_time_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
