#include "ingest/size_estimator.h"

namespace fidelis {
namespace {

constexpr uint64_t kPartsPerProbe = 128;
/// The size of one block of GT varies by tens of percent, so many probes are averaged.
constexpr double kProbeRetention = 31.0 / 32;

}  // namespace

Result<uint64_t> SizeEstimator::estimate_size(const TileSchema& schema, const CellBlock& cells) {
  const size_t group_count = sample_group_starts_.size() - 1;
  // A site without cells still stores its allele count.
  const auto sample_size_bytes = static_cast<double>(cells.sum_cell_sizes() + 1);
  if (part_count_ >= probe_count_ * kPartsPerProbe) {
    const size_t group = probe_count_++ % group_count;
    const uint32_t sample_count = sample_group_starts_[group + 1] - sample_group_starts_[group];
    const uint64_t size_bytes = FIDELIS_TRY(estimate_encoded_size(
        schema, slice_samples(cells, sample_group_starts_[group], sample_count)));
    input_size_bytes_ = input_size_bytes_ * kProbeRetention + sample_size_bytes * sample_count;
    encoded_size_bytes_ = encoded_size_bytes_ * kProbeRetention + static_cast<double>(size_bytes);
  }
  part_count_ += group_count;
  return static_cast<uint64_t>(sample_size_bytes * cells.sample_count * encoded_size_bytes_ /
                               input_size_bytes_);
}

}  // namespace fidelis
