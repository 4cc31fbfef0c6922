#include "client/data_management.h"

namespace fidelis {

Result<proto::FreezeSummary> create_freeze(Session& session, const std::string& name) {
  proto::CreateFreezeRequest request;
  request.set_name(name);
  return session.call_coordinator<proto::FreezeSummary>(request);
}

Result<std::vector<proto::FreezeSummary>> list_freezes(Session& session) {
  const auto response = FIDELIS_TRY(
      session.call_coordinator<proto::ListFreezesResponse>(proto::ListFreezesRequest()));
  return std::vector(response.freezes().begin(), response.freezes().end());
}

Result<proto::WithdrawResponse> withdraw_data(Session& session, const Withdrawal& withdrawal) {
  proto::WithdrawRequest request;
  request.mutable_sample_names()->Assign(withdrawal.sample_names.begin(),
                                         withdrawal.sample_names.end());
  request.set_batch_name(withdrawal.batch_name);
  request.set_allows_reused_names(withdrawal.allows_reused_names);
  if (const auto& keys = withdrawal.kept_info_keys) {
    request.set_decides_info_keys(true);
    request.mutable_kept_info_keys()->Assign(keys->begin(), keys->end());
  }
  request.set_is_dry_run(true);
  auto scope = FIDELIS_TRY(session.call_coordinator<proto::WithdrawResponse>(request));
  if (withdrawal.is_dry_run) return scope;
  if (withdrawal.confirm_scope) FIDELIS_TRY(withdrawal.confirm_scope(scope));
  request.set_is_dry_run(false);
  request.set_max_commit_sequence(scope.sequence());
  // The response of a request that ran twice may be the second, which withdrew nothing.
  FIDELIS_TRY(session.call_coordinator<proto::WithdrawResponse>(request));
  return scope;
}

}  // namespace fidelis
