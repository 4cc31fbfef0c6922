#pragma once

#include <map>

#include "base/mutex.h"
#include "base/time.h"
#include "model/stripe_record.h"

namespace fidelis {

/// The chunks whose decode from parity readers have found wrong. The heartbeats name them, so that
/// the maintenance leader scrubs their stripes. Thread-safe.
class MisdecodeLog {
 public:
  void record_chunk(const ChunkKey& key, TimePoint now) {
    const MutexLock lock(mutex_);
    if (end_times_.size() < kMaxChunkCount) end_times_.try_emplace(key, now + kReportDuration);
  }

  google::protobuf::RepeatedPtrField<proto::ChunkId> make_report(TimePoint now) {
    const MutexLock lock(mutex_);
    std::erase_if(end_times_, [&](const auto& entry) { return entry.second <= now; });
    google::protobuf::RepeatedPtrField<proto::ChunkId> report;
    for (const auto& [key, end_time] : end_times_) *report.Add() = make_chunk_id(key);
    return report;
  }

 private:
  static constexpr size_t kMaxChunkCount = 16;
  /// Spans an election of the leader.
  static constexpr Duration kReportDuration = 30s;

  Mutex mutex_;
  std::map<ChunkKey, TimePoint> end_times_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
