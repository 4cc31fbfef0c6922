#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "query/output/arrays/ragged_array.h"
#include "query/output/view/view.h"

/// A scan that returns the stored records of each batch by themselves, and so no absent cell.
namespace fidelis {

/// How the records of one batch become arrays, as in a view of only that batch.
struct BatchSchema {
  explicit BatchSchema(ViewPlan view_plan);
  BatchSchema(const BatchSchema&) = delete;
  BatchSchema& operator=(const BatchSchema&) = delete;

  /// Each returned FORMAT key, with its index in ColumnBatch::fields.
  const std::vector<std::pair<ArrayKey, uint32_t>> fields;
  /// Its header has no FORMAT line and no contig line.
  const ViewPlan plan;
  const ArraySchema site_schema;
};

/// A scan that has not run yet.
struct BatchScan {
  /// Its plan has the contigs of all batches.
  View view;
  /// By ScanSnapshot::batches.
  std::vector<std::unique_ptr<const BatchSchema>> schemas;
};

/// Consecutive records of one batch, at least one, on one contig.
struct BatchArrays {
  size_t batch_index = 0;
  ArraySet sites;
  std::vector<RaggedArray> fields;
};

/// Errors: kInvalidArgument, which names the option, if one would change or derive cells; those of
/// open_view().
Result<BatchScan> open_batch_scan(ScanClient& client, ScanRequest request, ViewOptions options);

/// Runs the scan in bounded memory. For each of its blocks, calls `consume` with each batch that
/// has a record, in commit order. Errors: as for scan_arrays().
Status scan_batch_arrays(const BatchScan& scan, const std::function<Status(BatchArrays)>& consume);

}  // namespace fidelis
