#include "model/sample_runs.h"

#include <algorithm>
#include <numeric>

namespace fidelis {

void sort_sample_indexes(std::vector<uint32_t>& sample_indexes) {
  std::ranges::sort(sample_indexes);
  sample_indexes.erase(std::ranges::unique(sample_indexes).begin(), sample_indexes.end());
}

SampleRuns encode_sample_runs(std::span<const uint32_t> sample_indexes) {
  SampleRuns runs;
  uint32_t previous_end = 0;
  while (!sample_indexes.empty()) {
    const uint32_t& first = sample_indexes.front();
    const auto is_in_run = [&](const uint32_t& index) { return index - first == &index - &first; };
    const auto length = static_cast<uint32_t>(
        std::ranges::partition_point(sample_indexes, is_in_run) - sample_indexes.begin());
    runs.Add(first - previous_end);
    runs.Add(length);
    previous_end = first + length;
    sample_indexes = sample_indexes.subspan(length);
  }
  return runs;
}

Result<std::vector<uint32_t>> decode_sample_runs(const SampleRuns& runs, uint32_t sample_count) {
  const uint64_t end_index = std::accumulate(runs.begin(), runs.end(), uint64_t{0});
  if (runs.size() % 2 != 0 || end_index > sample_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid sample_runs: length_count={} end_index={} sample_count={}",
                      runs.size(), end_index, sample_count);
  }
  std::vector<uint32_t> sample_indexes;
  uint32_t next_index = 0;
  for (int position = 0; position < runs.size(); position += 2) {
    const uint32_t length = runs[position + 1];
    sample_indexes.resize(sample_indexes.size() + length);
    std::iota(sample_indexes.end() - length, sample_indexes.end(), next_index + runs[position]);
    next_index += runs[position] + length;
  }
  return sample_indexes;
}

}  // namespace fidelis
