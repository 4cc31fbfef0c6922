#include "node/degraded_read_log.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace fidelis {

void DegradedReadLog::record_read(const ChunkKey& key, uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  bytes_read_[key] += size_bytes;
}

bool DegradedReadLog::record_reconstruction(ChunkKey key, uint64_t size_bytes) {
  key.is_secondary = true;
  const MutexLock lock(mutex_);
  bytes_read_[key] += size_bytes * kMaxDataSlotCount;
  if (Clock::now() < next_prompt_time_) return false;
  next_prompt_time_ = Clock::now() + 1s;
  return true;
}

google::protobuf::RepeatedPtrField<proto::DegradedChunk> DegradedReadLog::take_report() {
  using Entry = std::pair<ChunkKey, uint64_t>;
  MutexLock lock(mutex_);
  const auto bytes_read = std::exchange(bytes_read_, {});
  lock.unlock();
  std::vector<Entry> entries(std::min(bytes_read.size(), kMaxReportedChunkCount));
  std::partial_sort_copy(
      bytes_read.begin(), bytes_read.end(), entries.begin(), entries.end(),
      [](const Entry& left, const Entry& right) { return left.second > right.second; });

  google::protobuf::RepeatedPtrField<proto::DegradedChunk> report;
  for (const auto& [key, size_bytes] : entries) {
    proto::DegradedChunk& chunk = *report.Add();
    *chunk.mutable_chunk_id() = make_chunk_id(key);
    chunk.set_bytes_read(size_bytes);
  }
  return report;
}

}  // namespace fidelis
