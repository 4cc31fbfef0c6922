#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "executor/session.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// Names the committed batches. It is durable on return, and safe to repeat. Needs the ingester or
/// admin role. Errors: kAlreadyExists when the name belongs to a freeze of other batches.
Result<proto::FreezeSummary> create_freeze(Session& session, const std::string& name);

/// In order of creation.
Result<std::vector<proto::FreezeSummary>> list_freezes(Session& session);

/// Has samples, a batch, or only a decision on INFO keys. An empty list or name is an error.
struct Withdrawal {
  std::optional<std::vector<std::string>> sample_names;
  std::optional<std::string> batch_name;
  /// Only reports what would be withdrawn.
  bool is_dry_run = false;
  /// Erases the other INFO keys that the withdrawal hides; absent leaves them hidden and stored.
  /// Without samples it applies to every batch that awaits this decision.
  std::optional<std::vector<std::string>> kept_info_keys;
  /// As `kept_info_keys`, and erases all of those keys.
  bool keeps_no_info_keys = false;
  /// Accepts a name that was withdrawn before and now belongs to a later batch.
  bool allows_reused_names = false;
  /// Receives what would be withdrawn, and may prevent it with an error.
  std::function<Status(const proto::WithdrawResponse&)> confirm_scope = nullptr;
};

/// As find_carrierless_sites().
using CarrierlessSearch = std::function<Result<proto::SiteRuns>(
    uint64_t attempt_id, const std::string& batch_name, size_t max_run_count)>;

/// A step of withdraw_data(), which adds a list to `request` for each unmarked batch of `scope`. A
/// failed search only warns, because no damage may prevent a withdrawal.
/// Errors: kInvalidArgument if the lists may not fit one request.
Status add_carrierless_sites(const proto::WithdrawResponse& scope,
                             const CarrierlessSearch& find_sites, proto::WithdrawRequest& request);

/// On return no new scan has the samples, and the cluster erases them. It cannot be undone, and is
/// safe to repeat. Needs the admin role. Errors: kNotFound for a name, and nothing is withdrawn;
/// kFailedPrecondition when a name has passed to a later batch.
Result<proto::WithdrawResponse> withdraw_data(const std::shared_ptr<Session>& session,
                                              const Withdrawal& withdrawal);

}  // namespace fidelis
