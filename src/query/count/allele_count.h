#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "operators/genotype_counts.h"

namespace fidelis {

/// An ALT allele without the bases that it shares with REF: first those at the end, then those at
/// the start, leaving at least one in each. Symbolic alleles and breakends stay as they are.
struct NormalizedAllele {
  /// Zero-based and half-open.
  int64_t position = 0;
  int64_t end = 0;
  std::string reference;
  std::string alternate;
  /// Tells symbolic alleles with one position and end apart; as SiteBlock::sv_lengths.
  std::string sv_lengths;

  bool operator==(const NormalizedAllele&) const = default;
};

/// One ALT allele's counts over the selected samples. Each of them is a carrier, a non-carrier,
/// missing or unlisted. The views are valid only during the callback that receives this.
struct AlleleCount {
  std::string_view contig;
  NormalizedAllele allele;
  /// AC and the carriers by genotype.
  AlleleTally tally;
  /// AN.
  uint32_t called_allele_count = 0;
  /// Samples with a called allele, but not this one.
  uint32_t non_carrier_count = 0;
  /// Samples whose batch lists the allele, without a called allele.
  uint32_t missing_count = 0;
  /// Samples whose batch does not list the allele. Nothing is known of their genotypes.
  uint32_t unlisted_count = 0;
  /// In the order of batch and input; empty unless requested.
  std::vector<std::string_view> carriers;

  /// Absent with unlisted samples: a batch tends to list an allele only if it has a carrier, so
  /// AC / AN would be too high. Also absent when AN is 0.
  std::optional<double> compute_frequency() const {
    if (unlisted_count != 0 || called_allele_count == 0) return std::nullopt;
    return static_cast<double>(tally.copy_count) / called_allele_count;
  }
};

struct CountStats {
  /// Site chunks, which give the positions and alleles.
  uint64_t site_bytes = 0;
  /// Requests to count one tile, and the bytes of their responses.
  uint64_t tile_request_count = 0;
  uint64_t count_bytes = 0;
  /// Tiles that no node could count, and the bytes that scanning them took.
  uint64_t fallback_tile_count = 0;
  uint64_t fallback_bytes = 0;
  uint64_t allele_count = 0;
  /// As ScanStats::has_withdrawn_samples. Later rows may count the sample as missing.
  bool has_withdrawn_samples = false;
};

}  // namespace fidelis
