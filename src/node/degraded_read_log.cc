#include "node/degraded_read_log.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace fidelis {
namespace {

constexpr Duration kMinPromptInterval = 250ms;

}  // namespace

void DegradedReadLog::record_read(const ChunkKey& key, uint64_t cost_bytes, uint32_t amplification,
                                  TimePoint now) {
  MutexLock lock(mutex_);
  Entry& entry = entries_[key];
  entry.excess_bytes += cost_bytes - (cost_bytes / amplification);
  const bool is_reported = now < std::exchange(entry.read_time, now) + kReportDuration;
  if (is_reported || now < next_prompt_time_) return;
  next_prompt_time_ = now + kMinPromptInterval;
  lock.unlock();
  send_report_();
}

void DegradedReadLog::record_reconstruction(ChunkKey key, uint64_t size_bytes, TimePoint now) {
  key.is_secondary = true;
  record_read(key, size_bytes * kMaxDataSlotCount, kMaxDataSlotCount, now);
}

google::protobuf::RepeatedPtrField<proto::DegradedChunk> DegradedReadLog::make_report(
    TimePoint now) {
  using ChunkSum = std::pair<ChunkKey, uint64_t>;
  std::vector<ChunkSum> sums;
  MutexLock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) {
    return now >= entry.second.read_time + kRetentionDuration;
  });
  for (const auto& [key, entry] : entries_) {
    if (now < entry.read_time + kReportDuration) sums.emplace_back(key, entry.excess_bytes);
  }
  lock.unlock();
  std::ranges::sort(sums, std::greater(), &ChunkSum::second);
  sums.resize(std::min(sums.size(), kMaxReportedChunkCount));

  google::protobuf::RepeatedPtrField<proto::DegradedChunk> report;
  for (const auto& [key, excess_bytes] : sums) {
    proto::DegradedChunk& chunk = *report.Add();
    *chunk.mutable_chunk_id() = make_chunk_id(key);
    chunk.set_excess_bytes(excess_bytes);
  }
  return report;
}

}  // namespace fidelis
