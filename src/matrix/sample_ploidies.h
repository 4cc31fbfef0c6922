#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "proto/manifest.pb.h"

namespace fidelis {

/// Summarizes the recorded ploidies of a batch's selected samples, whatever its declaration.
class SamplePloidies {
 public:
  /// `manifest` must outlive the result.
  SamplePloidies(const proto::Manifest& manifest, std::span<const uint32_t> sample_indexes);

  /// Returns the greatest known ploidy at the zero-based `position`, or kUnknownPloidy.
  uint8_t find_max_ploidy(const proto::Contig& contig, int64_t position) const;
  /// The samples with a known ploidy on chrY, or with haploid calls on chrX. All of them for a
  /// batch without recorded ploidies.
  /// The result has ascending indexes among the selected samples.
  const std::vector<uint32_t>& get_chromosome_y_samples() const { return chromosome_y_samples_; }
  uint32_t get_chromosome_y_sample_count() const { return chromosome_y_samples_.size(); }

 private:
  const proto::Manifest* manifest_;
  bool has_samples_;
  /// By contig and start of the zone.
  std::map<std::pair<std::string_view, int64_t>, uint8_t> max_ploidies_;
  std::vector<uint32_t> chromosome_y_samples_;
};

}  // namespace fidelis
