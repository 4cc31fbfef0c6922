#pragma once

#include <vector>

#include "codec/tile_encoder.h"

namespace fidelis {

/// Predicts the encoded size of blocks of sites, because a site group has to end before its last
/// segments are encoded. It encodes about 1 in 128 cells. The result does not depend on timing.
class SizeEstimator {
 public:
  /// `sample_group_starts` must outlive this.
  explicit SizeEstimator(const std::vector<uint32_t>& sample_group_starts)
      : sample_group_starts_(sample_group_starts) {}

  /// `cells` has all samples. Errors: those of estimate_encoded_size().
  Result<uint64_t> estimate_size(const TileSchema& schema, const CellBlock& cells);

 private:
  const std::vector<uint32_t>& sample_group_starts_;
  /// Counts each block once per sample group.
  uint64_t part_count_ = 0;
  uint64_t probe_count_ = 0;
  /// Sums over the probes, in which earlier ones fade.
  double input_size_bytes_ = 0;
  double encoded_size_bytes_ = 0;
};

}  // namespace fidelis
