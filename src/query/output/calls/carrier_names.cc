#include "query/output/calls/carrier_names.h"

#include <algorithm>

#include "base/large_allocator.h"

namespace fidelis {

CarrierNames::CarrierNames(const ScanSnapshot& snapshot, uint64_t memory_limit_bytes)
    : snapshot_(snapshot),
      max_copy_bytes_(std::min<uint64_t>(memory_limit_bytes / 16, UINT32_MAX)) {
  for (const ScanBatch& batch : snapshot.batches)
    first_indexes_.push_back(first_indexes_.back() + batch.sample_names.size());
}

void CarrierNames::copy_names() {
  uint64_t size_bytes = 0;
  for (const ScanBatch& batch : snapshot_.batches) {
    for (const std::string_view name : batch.sample_names) size_bytes += name.size();
  }
  const size_t offset_count = first_indexes_.back() + 1;
  if (size_bytes < kHugePageBytes ||
      size_bytes + (offset_count * sizeof(uint32_t)) > max_copy_bytes_)
    return;
  text_ = allocate_large_memory(size_bytes);
  offsets_.reserve(offset_count);
  offsets_.push_back(0);
  for (const ScanBatch& batch : snapshot_.batches) {
    for (const std::string_view name : batch.sample_names) {
      std::ranges::copy(view_as_bytes(name), text_.get() + offsets_.back());
      offsets_.push_back(offsets_.back() + name.size());
    }
  }
  has_copy_ = true;
}

std::vector<std::string_view> CarrierNames::list_names(std::span<const CallRun> runs) {
  size_t call_count = 0;
  for (const CallRun& run : runs) call_count += run.end_index - run.first_index;
  // The copy costs about as much as it saves on one call per sample.
  const uint64_t min_call_count = 2 * first_indexes_.back();
  const uint64_t earlier_count = call_count_.fetch_add(call_count);
  if (earlier_count < min_call_count && earlier_count + call_count >= min_call_count) copy_names();

  const bool has_copy = has_copy_;
  std::vector<std::string_view> names(call_count + kPaddingCount);
  std::string_view* next_name = names.data();
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    constexpr size_t kRunDistance = 8;
    if (run_index + kRunDistance < runs.size())
      __builtin_prefetch(runs[run_index + kRunDistance].calls->sample_indexes.data());
    const auto& [calls, first_index, end_index] = runs[run_index];
    const auto sample_indexes = calls->sample_indexes.first(end_index).subspan(first_index);
    if (has_copy) {
      const auto* const text = reinterpret_cast<const char*>(text_.get());
      const uint32_t* const offsets =
          &offsets_[first_indexes_[calls->batch - snapshot_.batches.data()]];
      for (const uint32_t index : sample_indexes)
        *next_name++ = {text + offsets[index], text + offsets[index + 1]};
    } else {
      const auto batch_names = calls->batch->sample_names.begin();
      for (const uint32_t index : sample_indexes) *next_name++ = batch_names[index];
    }
  }
  return names;
}

}  // namespace fidelis
