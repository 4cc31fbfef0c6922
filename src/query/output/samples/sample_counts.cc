#include "query/output/samples/sample_counts.h"

#include <fmt/format.h>

namespace fidelis {

std::array<int64_t, kSampleCountNames.size()> get_sample_counts(const SampleSumTable& table,
                                                                size_t sample_index) {
  using enum SampleColumn;
  const auto get_sum = [&](SampleColumn column) { return table.get_sum(column, sample_index); };
  const auto row_count = static_cast<int64_t>(table.stats.allele_count);
  return {get_sum(kCalled),     row_count - get_sum(kCalled), get_sum(kHeterozygous),
          get_sum(kHomozygous), get_sum(kHemizygous),         get_sum(kSingleton),
          get_sum(kTransition), get_sum(kTransversion),       get_sum(kIndel)};
}

std::optional<double> compute_mean_depth(const SampleSumTable& table, size_t sample_index) {
  const int64_t depth_count = table.get_sum(SampleColumn::kDepthCount, sample_index);
  if (depth_count == 0) return std::nullopt;
  return static_cast<double>(table.get_sum(SampleColumn::kDepthSum, sample_index)) /
         static_cast<double>(depth_count);
}

std::string format_sample_count_header() {
  return fmt::format("#SAMPLE\t{}\tMEAN_DP\n", fmt::join(kSampleCountNames, "\t"));
}

void append_sample_count_row(const SampleSumTable& table, size_t sample_index, std::string& text) {
  text += table.get_name(sample_index);
  for (const int64_t count : get_sample_counts(table, sample_index)) {
    const fmt::format_int digits(count);
    text.append(1, '\t').append(digits.data(), digits.size());
  }
  const std::optional<double> depth = compute_mean_depth(table, sample_index);
  text += depth ? fmt::format("\t{:.2f}\n", *depth) : "\t.\n";
}

}  // namespace fidelis
