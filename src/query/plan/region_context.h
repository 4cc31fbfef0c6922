#pragma once

#include "matrix/matrix_options.h"
#include "query/plan/scan_client.h"

namespace fidelis {

struct RegionContext {
  /// The ranges that reach outside the regions, and whose records decide absent cells inside them.
  RegionSet ranges;
  /// The whole spans of the records on the edges that are longer than their context.
  RegionSet long_spans;
};

/// Examines the sites on the edges of the regions of `plan`. For few sites it runs the scan's own
/// search, and leaves the result in `plan`. Errors: those of Scan::run_scan().
Result<RegionContext> find_region_context(ScanClient& client, RowForm row_form, ScanPlan& plan);

/// Whether `snapshot` lists the slots of every site group that overlaps `regions`.
bool covers_regions(const ScanSnapshot& snapshot, const RegionSet& regions);
bool covers_regions(const ScanBatch& batch, const RegionSet& regions);

RegionSet unite_regions(const RegionSet& left, const RegionSet& right);

}  // namespace fidelis
