#pragma once

#include <set>
#include <string>
#include <vector>

#include "proto/snapshot_check.pb.h"
#include "query/output/view/view.h"

namespace fidelis {

/// What the views of a dataset's chunks must share with the view that was indexed.
struct DatasetPlan {
  /// The SnapshotToken of all chunks together.
  proto::CheckSnapshotRequest dependencies;
  /// These three are for ScanRequest.
  std::vector<std::string> contig_order;
  std::vector<std::string> stored_ploidy_batch_names;
  KeyVersions key_versions;
  /// By batch, Scan::estimate_stored_site_size() of all indexed rows.
  std::vector<double> stored_site_sizes;
  /// For ViewOptions.
  bool has_implicit_info_keys = false;
  /// For ScanRequest; null without a variant list.
  std::shared_ptr<const VariantMatches> variants;
  /// The batches of `dependencies` whose withdrawal changes no row.
  std::set<uint64_t> optional_attempt_ids;
  /// The columns of variant_filter.
  std::vector<std::string> filter_names;
  /// For ScanRequest.
  PrivateSiteKeys private_site_keys;
  /// From list_renamed_keys().
  std::vector<std::string> renamed_key_names;
};

/// The result does not depend on spans.
DatasetPlan make_dataset_plan(const View& view);

/// Adds the spans of each batch that may have FORMAT/LEN in a record of `block`. The withdrawal of
/// any of its samples may shorten them.
void add_span_dependencies(const ScanSnapshot& snapshot, const RowBlock& block, DatasetPlan& plan);

/// Sets `optional_attempt_ids`. `has_records` tells, by batch, whether it has a record in or near
/// the dataset's rows.
void find_optional_batches(const ScanSnapshot& snapshot, const std::vector<bool>& has_records,
                           DatasetPlan& plan);

/// As open_view(), for a request that selects no more than the one of `plan` did.
/// Errors: also kConflict when a withdrawal has changed what the view returns.
Result<View> open_dataset_view(ScanClient& client, ScanRequest request, const ViewOptions& options,
                               const DatasetPlan& plan);

}  // namespace fidelis
