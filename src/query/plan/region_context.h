#pragma once

#include "matrix/matrix_options.h"
#include "query/plan/scan_client.h"

namespace fidelis {

struct RegionContext {
  /// The ranges that reach outside the regions, and whose records decide absent cells inside them.
  RegionSet ranges;
  /// The whole spans of the records on the edges that are longer than their context.
  RegionSet long_spans;
  /// Of the reads that found them.
  ScanStats stats;
};

/// Reads the sites on the edges of the regions of `request`, which `snapshot` covers.
/// Errors: those of Scan::run_scan().
Result<RegionContext> find_region_context(ScanClient& client, const ScanRequest& request,
                                          const ScanSnapshot& snapshot, RowForm row_form);

/// Whether `snapshot` lists the slots of every site group that overlaps `regions`.
bool covers_regions(const ScanSnapshot& snapshot, const RegionSet& regions);

RegionSet unite_regions(const RegionSet& left, const RegionSet& right);

}  // namespace fidelis
