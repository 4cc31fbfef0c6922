#include "executor/catalog_queries.h"

namespace fidelis {
namespace {

/// About half a millisecond of parsing; less is not worth waking a thread for.
constexpr size_t kParseTaskBytes = 128 << 10;

Status fetch_deferred_slots(Session& session, const proto::PlanScanRequest& plan_request,
                            proto::BatchPlan& plan) {
  proto::GetSlotsRequest request;
  request.set_attempt_id(plan.attempt_id());
  *request.mutable_regions() = plan_request.regions();
  *request.mutable_sample_indexes() = plan.sample_indexes();
  request.set_selects_all_samples(plan.selects_all_samples());
  request.set_omits_tiles(plan_request.omits_tiles());
  while (plan.has_deferred_slots()) {
    request.set_skipped_slot_count(plan.slots_size());
    auto page = FIDELIS_TRY(session.call_coordinator<proto::BatchPlan>(request));
    for (proto::LocatedSlot& slot : *page.mutable_slots()) *plan.add_slots() = std::move(slot);
    plan.set_has_deferred_slots(page.has_deferred_slots());
  }
  return {};
}

Result<proto::PlanScanResponse> fetch_whole_plan(Session& session,
                                                 const proto::PlanScanRequest& request,
                                                 ThreadPool* thread_pool) {
  const auto serialized_plan = FIDELIS_TRY(
      session.call_coordinator<proto::SerializedPlan>(request, 30s, Session::kScanSilenceLimit));
  auto response = FIDELIS_TRY(parse_scan_plan(serialized_plan, thread_pool));
  for (proto::BatchPlan& plan : *response.mutable_batches()) {
    if (plan.has_deferred_slots()) FIDELIS_TRY(fetch_deferred_slots(session, request, plan));
  }
  return response;
}

}  // namespace

Result<proto::PlanScanResponse> parse_scan_plan(const proto::SerializedPlan& serialized_plan,
                                                ThreadPool* thread_pool) {
  proto::PlanScanResponse plan;
  const auto& serialized_batches = serialized_plan.batches();
  std::vector<proto::BatchPlan> batches(serialized_batches.size());
  const size_t task_count =
      thread_pool != nullptr ? 1 + (serialized_plan.ByteSizeLong() / kParseTaskBytes) : 1;
  const auto parse_share = [&](size_t task_index) -> Status {
    bool is_valid = true;
    if (task_index == 0) {
      for (const std::string& part : serialized_plan.parts())
        is_valid &= plan.MergeFromString(part);
    }
    // Counting from the last task spares the first, which has the parts, an odd batch.
    for (size_t index = task_count - 1 - task_index; index < batches.size(); index += task_count) {
      is_valid &= batches[index].ParseFromString(serialized_batches[static_cast<int>(index)]);
    }
    return is_valid ? Status() : make_error(ErrorCode::kCorruption, "invalid scan plan");
  };
  FIDELIS_TRY(task_count > 1 ? thread_pool->run_parallel(task_count, parse_share) : parse_share(0));
  for (proto::BatchPlan& batch : batches) *plan.add_batches() = std::move(batch);
  return plan;
}

Result<proto::PlanScanResponse> request_scan_plan(Session& session,
                                                  const proto::PlanScanRequest& request,
                                                  ThreadPool* thread_pool) {
  // Each repetition follows a withdrawal between two pages.
  while (true) {
    Result<proto::PlanScanResponse> response = fetch_whole_plan(session, request, thread_pool);
    if (!response.has_code(ErrorCode::kConflict)) return response;
  }
}

Result<std::vector<proto::BatchSummary>> list_batches(Session& session,
                                                      const std::string& freeze_name) {
  proto::ListBatchesRequest request;
  request.set_freeze_name(freeze_name);
  const auto response = FIDELIS_TRY(session.call_coordinator<proto::ListBatchesResponse>(request));
  return std::vector(response.batches().begin(), response.batches().end());
}

Result<std::vector<std::string>> list_samples(Session& session,
                                              const std::vector<std::string>& batch_names,
                                              const std::string& freeze_name) {
  proto::ListBatchesRequest request;
  request.mutable_batch_names()->Assign(batch_names.begin(), batch_names.end());
  request.set_freeze_name(freeze_name);
  request.set_includes_sample_names(true);
  const auto response = FIDELIS_TRY(session.call_coordinator<proto::ListBatchesResponse>(request));
  std::vector<std::string> names;
  for (const proto::BatchSummary& batch : response.batches()) {
    names.insert(names.end(), batch.sample_names().begin(), batch.sample_names().end());
  }
  return names;
}

}  // namespace fidelis
