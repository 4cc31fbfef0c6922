#pragma once

#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// With `thread_pool`, parses the batches in parallel. Errors: kCorruption.
Result<proto::PlanScanResponse> parse_scan_plan(const proto::SerializedPlan& serialized_plan,
                                                ThreadPool* thread_pool = nullptr);

/// Returns the plan with all of its slots, however many responses they take.
Result<proto::PlanScanResponse> request_scan_plan(Session& session,
                                                  const proto::PlanScanRequest& request,
                                                  ThreadPool* thread_pool = nullptr);

/// Returns the committed batches of the store, or of a freeze, in commit order.
Result<std::vector<proto::BatchSummary>> list_batches(Session& session,
                                                      const std::string& freeze_name = "");

/// Returns the samples that are not withdrawn, in the order of an unrestricted scan. Empty
/// `batch_names` selects all batches. Errors: kNotFound for a batch or a freeze.
Result<std::vector<std::string>> list_samples(Session& session,
                                              const std::vector<std::string>& batch_names = {},
                                              const std::string& freeze_name = "");

}  // namespace fidelis
