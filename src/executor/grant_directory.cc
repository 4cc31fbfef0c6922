#include "executor/grant_directory.h"

#include "executor/coordinator_call.h"
#include "executor/snapshot_token.h"
#include "model/sample_runs.h"

namespace fidelis {

SlotGrant GrantDirectory::find_grant(const ScanBatch& batch, uint32_t stripe_index,
                                     uint32_t slot_index) const {
  const auto renewal = renewals_.find(&batch);
  const BatchGrants* const grants = renewal != renewals_.end() && renewal->second.grants
                                        ? renewal->second.grants.get()
                                        : batch.grants.get();
  return grants != nullptr ? grants->find_grant(stripe_index, slot_index) : SlotGrant();
}

bool GrantDirectory::lacks_grant(const ScanBatch& batch, uint32_t stripe_index,
                                 uint32_t slot_index) const {
  return batch.grants && !batch.grants->is_empty() &&
         !find_grant(batch, stripe_index, slot_index).signed_grant;
}

void GrantDirectory::renew_grants(const ScanBatch& batch, Callback callback) {
  std::vector<Callback>& waiters = renewals_[&batch].waiters;
  waiters.push_back(std::move(callback));
  if (waiters.size() > 1) return;
  const proto::PlanScanRequest& plan_request = *batch.grants->get_request();
  proto::GetGrantsRequest request;
  request.set_attempt_id(batch.manifest->attempt_id());
  *request.mutable_regions() = plan_request.regions();
  *request.mutable_sample_runs() = encode_sample_runs(batch.sample_indexes);
  request.set_omits_tiles(plan_request.omits_tiles());
  *request.mutable_field_names() = plan_request.field_names();
  loop_.offload_task(
      resources_.coordinator_pool,
      [transport = resources_.transport, token = batch.token, request = std::move(request),
       stop_token = loop_.get_stop_token()] {
        const CoordinatorCallScope scope(stop_token);
        return SnapshotToken::check_reply(token.get(), *transport, transport->get_grants(request));
      },
      [this, &batch, &waiters](Result<proto::GetGrantsResponse> reply) {
        const Status status = store_response(batch, std::move(reply));
        for (const Callback& waiter : std::exchange(waiters, {})) waiter(status);
      });
}

Status GrantDirectory::store_response(const ScanBatch& batch,
                                      Result<proto::GetGrantsResponse> reply) {
  proto::GetGrantsResponse response = FIDELIS_TRY(std::move(reply));
  renewals_[&batch].grants = FIDELIS_TRY(BatchGrants::parse_grants(
      std::move(*response.mutable_grants()), batch.grants->get_request()));
  if (batch.report_grants) batch.report_grants(renewals_[&batch].grants);
  return {};
}

}  // namespace fidelis
