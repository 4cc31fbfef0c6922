#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// Repeats a read that takes several calls while it fails with kConflict. Each repetition follows a
/// change of the catalog between two of its calls.
template <typename Function>
auto repeat_on_conflict(const Function& read_catalog) {
  while (true) {
    auto result = read_catalog();
    if (!result.has_code(ErrorCode::kConflict)) return result;
  }
}

/// With `thread_pool`, parses the batches in parallel. Errors: kCorruption.
Result<proto::PlanScanResponse> parse_scan_plan(const proto::SerializedPlan& serialized_plan,
                                                ThreadPool* thread_pool = nullptr);

/// Sets `sample_names` of `request`, or `located_samples` for a list that takes several pages.
/// Its other selections and `snapshot_token` must be set already. The token of a long exclusion
/// list gets a QuerySnapshot if it has none. Errors: kNotFound for a sample or the freeze.
Status add_sample_selection(Session& session, std::span<const std::string> sample_names,
                            proto::PlanScanRequest& request);

/// Returns the ascending indexes of the names that are withdrawn or in no selected batch.
/// Errors: kNotFound for a batch or a freeze; kConflict for `query_snapshot`.
Result<std::vector<size_t>> find_unknown_samples(
    Session& session, std::span<const std::string> sample_names,
    const std::vector<std::string>& batch_names = {}, const std::string& freeze_name = "",
    const proto::QuerySnapshot* query_snapshot = nullptr);

/// Errors: kNotFound for a name that no sample has, and no withdrawn one had.
Status check_excluded_samples(Session& session, std::span<const std::string> sample_names);

/// Returns the plan with all of its slots, however many responses they take.
/// Errors: kConflict after a withdrawal between two calls.
Result<proto::PlanScanResponse> request_scan_plan(Session& session,
                                                  const proto::PlanScanRequest& request,
                                                  ThreadPool* thread_pool = nullptr);

/// Returns the committed batches of the store, or of a freeze, in commit order.
Result<std::vector<proto::BatchSummary>> list_batches(Session& session,
                                                      const std::string& freeze_name = "");

/// Returns the state of the store, or of a freeze, as the first request of a query.
Result<proto::ListContigsResponse> fetch_store_state(Session& session,
                                                     const std::string& freeze_name);

/// Returns the QuerySnapshot of `state`, with the annotation only if the query `uses_genes`.
proto::QuerySnapshot get_query_snapshot(const proto::ListContigsResponse& state,
                                        bool uses_genes = false);

/// Returns the contigs of the store, or of a freeze, in output order.
Result<std::vector<proto::Contig>> list_contigs(Session& session,
                                                const std::string& freeze_name = "");

/// Returns the samples that are not withdrawn, in the order of an unrestricted scan. Empty
/// `batch_names` selects all batches. Errors: kNotFound for a batch or a freeze.
Result<std::vector<std::string>> list_samples(Session& session,
                                              const std::vector<std::string>& batch_names = {},
                                              const std::string& freeze_name = "");

}  // namespace fidelis
