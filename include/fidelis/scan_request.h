#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fidelis/data_types.h"  // IWYU pragma: export

namespace fidelis::api {

/// Genomic regions. The ranges may be unsorted, overlapping or empty.
struct RegionSet {
  using RangesByContig = std::map<std::string, std::vector<PositionRange>>;

  /// Selects nothing.
  RegionSet() = default;
  explicit RegionSet(RangesByContig ranges_by_contig) : ranges(std::move(ranges_by_contig)) {}
  RegionSet(const std::string& contig, PositionRange range) : ranges{{contig, {range}}} {}

  RangesByContig ranges;
};

/// What a scan selects, and how it runs. The default selects the whole matrix.
struct ScanRequest {
  /// Absent for the whole genome. A record that overlaps any region is returned, once.
  std::optional<RegionSet> regions = {};
  /// Empty for all samples. Blocks hold samples in batch order, not in this order.
  std::vector<std::string> sample_names = {};
  /// Selects every sample but `sample_names`.
  bool excludes_samples = false;
  /// Empty for all batches.
  std::vector<std::string> batch_names = {};
  /// Empty for the current catalog.
  std::string freeze_name = {};

  /// FORMAT keys. Absent for all of them; empty for a site-only scan, which reads no cell.
  std::optional<std::vector<std::string>> field_names = {};
  /// Returns each GT cell as one int8, as PLINK 2 does: its number of non-REF alleles, or -9 if
  /// one is missing. `field_names` must be only GT.
  bool returns_alternate_counts = false;
  SiteColumnMask site_columns = kAllSiteColumns;
  /// With kSiteInfo, the keys that are read; absent for all of them.
  std::optional<std::vector<std::string>> info_key_names = {};
  /// False leaves ScanBatch::sample_names empty, which saves fetching them.
  bool loads_sample_names = true;

  /// Absent for the cheapest source. A forced layout never falls back to the other one.
  std::optional<Layout> layout = {};
  /// False delivers each block as soon as it is processed, in any order.
  bool is_ordered = true;
  /// Bounds the scan's buffers. Absent for a share of the process's memory.
  std::optional<size_t> memory_limit_bytes = {};
};

}  // namespace fidelis::api
