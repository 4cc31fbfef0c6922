#pragma once

#include <map>

#include "base/mutex.h"
#include "base/time.h"
#include "model/stripe_record.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// Counts the degraded reads of a node's chunks between two heartbeats, so that the maintenance
/// leader can build the counterparts that scans need first. Thread-safe.
class DegradedReadLog {
 public:
  static constexpr size_t kMaxReportedChunkCount = 4;

  void record_read(const ChunkKey& key, uint64_t size_bytes);
  /// Counts a read of a primary that was computed from other slots. It is reported as a read of the
  /// secondary, which makes the leader build the primary. Returns whether a report should be sent
  /// now, which holds at most once a second.
  bool record_reconstruction(ChunkKey key, uint64_t size_bytes);

  /// Returns the chunks with the most bytes read, the most first, and resets all counts.
  google::protobuf::RepeatedPtrField<proto::DegradedChunk> take_report();

 private:
  Mutex mutex_;
  std::map<ChunkKey, uint64_t> bytes_read_ FIDELIS_GUARDED_BY(mutex_);
  TimePoint next_prompt_time_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
