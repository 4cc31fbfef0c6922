#include "client/data_management.h"

#include <algorithm>

#include "base/log.h"
#include "query/plan/carrierless_search.h"
#include "rpc/message.h"

namespace fidelis {
namespace {

/// Each batch is an event, and the nodes store the events' records one after another. The events of
/// an interrupted withdrawal are pending, and `scope` no longer lists their batches.
Duration compute_withdrawal_timeout(const proto::WithdrawResponse& scope) {
  constexpr Duration kMinTimeout = 30s;
  constexpr Duration kTimeoutPerEvent = 5s;
  constexpr Duration kMaxTimeout = 1h;
  const int64_t event_count = int64_t{scope.pending_event_count()} + scope.batch_names_size();
  return std::clamp(kMinTimeout + (event_count - 1) * kTimeoutPerEvent, kMinTimeout, kMaxTimeout);
}

Result<proto::WithdrawRequest> make_withdraw_request(const Withdrawal& withdrawal) {
  proto::WithdrawRequest request;
  if (const auto& names = withdrawal.sample_names) {
    if (names->empty()) return make_error(ErrorCode::kInvalidArgument, "the sample list is empty");
    request.mutable_sample_names()->Assign(names->begin(), names->end());
  }
  if (const auto& name = withdrawal.batch_name) {
    if (name->empty()) return make_error(ErrorCode::kInvalidArgument, "the batch name is empty");
    request.set_batch_name(*name);
  }
  if (const auto& keys = withdrawal.kept_info_keys) {
    if (keys->empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--keep-info is empty: expected INFO keys or none");
    }
    request.mutable_kept_info_keys()->Assign(keys->begin(), keys->end());
  }
  request.set_decides_info_keys(withdrawal.kept_info_keys || withdrawal.keeps_no_info_keys);
  request.set_allows_reused_names(withdrawal.allows_reused_names);
  return request;
}

}  // namespace

Status add_carrierless_sites(const proto::WithdrawResponse& scope,
                             const CarrierlessSearch& find_sites, proto::WithdrawRequest& request) {
  // An event has two copies of a record, within etcd's request limit.
  constexpr size_t kMaxCarrierlessRunCount = 262144;
  // The request has every batch's list within kMaxMessageBytes. A run has 2 to 4 bytes on average.
  size_t available_run_count = kMaxMessageBytes / 8;
  for (const auto& [attempt_id, name] : scope.unmarked_batches()) {
    if (available_run_count < kMaxCarrierlessRunCount) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "nothing was withdrawn: one command cannot list the records without a carrier of these "
          "{} batches of an earlier version; withdraw the samples of up to {} batches at a time",
          scope.unmarked_batches().size(), kMaxMessageBytes / 8 / kMaxCarrierlessRunCount);
    }
    auto sites = find_sites(attempt_id, name, kMaxCarrierlessRunCount);
    if (sites) {
      available_run_count -= std::min<size_t>(available_run_count, sites->bound_gaps_size() / 2);
      (*request.mutable_carrierless_sites())[attempt_id] = sites.take_value();
    } else if (!sites.has_code(ErrorCode::kConflict)) {
      log_warning(
          "cannot list the records without a carrier of batch \"{}\" ({}); after this withdrawal "
          "they all form no row if it was ingested with --unlisted reference, and otherwise they "
          "all keep their rows, the withdrawn samples' private variants included",
          name, sites.get_error().message);
    }
  }
  return {};
}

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

Result<proto::WithdrawResponse> withdraw_data(const std::shared_ptr<Session>& session,
                                              const Withdrawal& withdrawal) {
  proto::WithdrawRequest request = FIDELIS_TRY(make_withdraw_request(withdrawal));
  request.set_is_dry_run(true);
  auto scope = FIDELIS_TRY(session->call_coordinator<proto::WithdrawResponse>(request));
  if (withdrawal.is_dry_run) return scope;
  if (withdrawal.confirm_scope) FIDELIS_TRY(withdrawal.confirm_scope(scope));
  if (!scope.unmarked_batches().empty()) {
    ScanClient client(session, {.index_cache_bytes = 0, .site_cache_bytes = 0});
    FIDELIS_TRY(add_carrierless_sites(
        scope, std::bind_front(find_carrierless_sites, std::ref(client)), request));
  }
  request.set_is_dry_run(false);
  request.set_max_commit_sequence(scope.sequence());
  *request.mutable_decision_scope() = scope.decision_scope();
  const Duration timeout = compute_withdrawal_timeout(scope);
  // The response of a request that ran twice may be the second, which withdrew nothing.
  *scope.mutable_undecided_info_keys() =
      FIDELIS_TRY(session->call_coordinator<proto::WithdrawResponse>(request, timeout))
          .undecided_info_keys();
  return scope;
}

}  // namespace fidelis
