#include "catalog/request_log.h"

#include <algorithm>

#include "base/random.h"
#include "etcd/voter_set.h"
#include "proto/request_log.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

const std::string kOutcomePrefix = "outcomes/";
const std::string kHorizonKey = "outcome_horizon";
constexpr size_t kMaxContentBytes = 64 << 10;
/// One transaction deletes this fraction of a full log.
constexpr size_t kDeletionDivisor = 16;

/// One copy of a write, while the constructing thread executes it.
struct Execution {
  static inline thread_local const Execution* current = nullptr;

  explicit Execution(const RequestId& id, bool is_replay = false)
      : request_id(id), is_replay(is_replay) {
    current = this;
  }
  Execution(const Execution&) = delete;
  ~Execution() { current = nullptr; }

  const RequestId request_id;
  const bool is_replay;
  const uint64_t execution_id = generate_random_id();
};

std::string make_outcome_key(const RequestId& id) {
  return fmt::format("{}{:016x}", kOutcomePrefix, id.value);
}

bool has_outcome(const CatalogSnapshot& snapshot, const RequestId& id) {
  return snapshot.find_value(make_outcome_key(id)) != nullptr;
}

/// Returns a number that increases across recoveries too, each of which restarts etcd's revisions.
int64_t add_epoch_number(const CatalogSnapshot& snapshot, int64_t revision) {
  constexpr int kRevisionBitCount = 40;
  return static_cast<int64_t>(uint64_t{get_epoch_number(snapshot.get_epoch())}
                              << kRevisionBitCount) +
         revision;
}

/// Succeeds if the absence of an outcome from `snapshot` shows that there never was one.
Status check_horizon(const CatalogSnapshot& snapshot, const RequestId& id) {
  const int64_t horizon = add_epoch_number(
      snapshot, snapshot.parse_value<proto::OutcomeHorizon>(kHorizonKey).revision());
  const int64_t revision = add_epoch_number(snapshot, snapshot.get_revision());
  if (horizon <= id.base_revision && id.base_revision <= revision) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "request_id={:016x} has expired, and may or may not have taken effect; run the "
                    "command again: base_revision={} is not between {} and {}",
                    id.value, id.base_revision, horizon, revision);
}

void add_outcome(const Execution& execution, const Result<std::string>& response,
                 Transaction& transaction) {
  proto::RequestOutcome outcome;
  outcome.set_execution_id(execution.execution_id);
  if (!response) {
    outcome.set_error_code(static_cast<uint32_t>(response.get_error().code));
    outcome.set_content(response.get_error().message.substr(0, kMaxContentBytes));
  } else if (response->size() > kMaxContentBytes) {
    outcome.set_omits_response(true);
  } else {
    outcome.set_content(*response);
  }
  transaction.put_value(make_outcome_key(execution.request_id), outcome.SerializeAsString());
}

/// Returns the status of `handler`. Unless the client will send the request again, that is only
/// once the catalog has an outcome of `id`, from this copy or another one.
Status run_handler(Catalog& catalog, const RequestId& id,
                   const google::protobuf::MessageLite& response,
                   const std::function<Status()>& handler) {
  const Execution execution(id);
  Status status = handler();
  if (status.has_code(ErrorCode::kCancelled) ||
      (!status && may_be_server_fault(status.get_error())) ||
      has_outcome(*catalog.get_snapshot(), id)) {
    return status;
  }
  Status stored = retry_transaction(catalog, [&](const CatalogSnapshot&) -> Status {
    Transaction transaction;
    add_outcome(execution,
                status ? Result<std::string>(response.SerializeAsString()) : status.get_error(),
                transaction);
    FIDELIS_TRY(catalog.commit_transaction(std::move(transaction)));
    return {};
  });
  // Any other failure means that the catalog refuses the transactions of every copy.
  return !stored && stored.get_error().is_retryable() ? stored : status;
}

}  // namespace

void RequestLog::attach_to_server(RpcServer& server, ThreadPool& pool,
                                  const std::function<Status()>& check_epoch) {
  server.set_write_executor([this, check_epoch](const RequestId& id,
                                                google::protobuf::MessageLite& response,
                                                const std::function<Status()>& handler) -> Status {
    Status status = execute_write(id, response, handler);
    if (!status && !status.get_error().is_retryable()) FIDELIS_TRY(check_epoch());
    return status;
  });
  server.add_method<proto::GetRevisionRequest>(
      Access::kAnyRole, pool,
      [this, check_epoch](const auto&, ServerCall&) -> Result<proto::GetRevisionResponse> {
        proto::GetRevisionResponse response;
        const SnapshotPointer snapshot = FIDELIS_TRY(catalog_.synchronize_snapshot());
        FIDELIS_TRY(check_epoch());
        response.set_revision(add_epoch_number(*snapshot, snapshot->get_revision()));
        return response;
      });
}

Status RequestLog::execute_write(const RequestId& id, google::protobuf::MessageLite& response,
                                 const std::function<Status()>& handler) {
  if (id.value == 0) return make_error(ErrorCode::kInvalidArgument, "a write has request_id=0");
  SnapshotPointer snapshot = FIDELIS_TRY(catalog_.synchronize_snapshot());
  if (has_outcome(*snapshot, id)) return replay_outcome(*snapshot, id, response, handler);
  FIDELIS_TRY(check_horizon(*snapshot, id));
  delete_oldest_outcomes(*snapshot);

  Status status = run_handler(catalog_, id, response, handler);
  if (!status && status.get_error().is_retryable()) return status;
  snapshot = catalog_.get_snapshot();
  const bool is_stored_success =
      snapshot->parse_value<proto::RequestOutcome>(make_outcome_key(id)).error_code() == 0;
  if (!has_outcome(*snapshot, id) || (status && is_stored_success)) return status;
  return replay_outcome(*snapshot, id, response, handler);
}

void RequestLog::delete_oldest_outcomes(const CatalogSnapshot& snapshot) {
  std::vector<const KeyValue*> entries = snapshot.list_values(kOutcomePrefix);
  if (entries.size() < capacity_) return;
  std::ranges::sort(entries, {}, &KeyValue::mod_revision);
  entries.resize(1 + (capacity_ / kDeletionDivisor));
  proto::OutcomeHorizon horizon;
  horizon.set_revision(entries.back()->mod_revision);
  Transaction transaction;
  transaction.require_revision(kHorizonKey, snapshot.get_mod_revision(kHorizonKey))
      .put_value(kHorizonKey, horizon.SerializeAsString());
  for (const KeyValue* entry : entries) transaction.delete_key(entry->key);
  // After a failure, the next write deletes them.
  std::ignore = catalog_.commit_transaction(std::move(transaction));
}

Status RequestLog::replay_outcome(const CatalogSnapshot& snapshot, const RequestId& id,
                                  google::protobuf::MessageLite& response,
                                  const std::function<Status()>& handler) const {
  const std::string key = make_outcome_key(id);
  const auto outcome = snapshot.parse_value<proto::RequestOutcome>(key);
  if (outcome.error_code() != 0) {
    return Error{static_cast<ErrorCode>(outcome.error_code()), outcome.content()};
  }
  if (outcome.omits_response()) {
    // add_request_guards() refuses every transaction of this execution.
    const Execution execution(id, /*is_replay=*/true);
    FIDELIS_TRY(handler());
  } else if (!response.ParseFromString(outcome.content())) {
    return make_error(ErrorCode::kCorruption, "invalid response: key={}", key);
  }
  // The copy that committed the change may have stopped before this step.
  return make_durable_();
}

bool is_executing_write() { return Execution::current != nullptr; }

bool is_replaying_write() { return Execution::current != nullptr && Execution::current->is_replay; }

Status add_request_guards(const CatalogSnapshot& snapshot, Transaction& transaction) {
  if (Execution::current == nullptr) return {};
  const Execution& execution = *Execution::current;
  const std::string key = make_outcome_key(execution.request_id);
  if (has_outcome(snapshot, execution.request_id)) {
    if (snapshot.parse_value<proto::RequestOutcome>(key).execution_id() == execution.execution_id) {
      return {};
    }
    return make_error(ErrorCode::kAlreadyExists, "another copy of request_id={:016x} has completed",
                      execution.request_id.value);
  }
  FIDELIS_TRY(check_horizon(snapshot, execution.request_id));
  transaction.require_revision(key, 0).require_revision(kHorizonKey,
                                                        snapshot.get_mod_revision(kHorizonKey));
  if (transaction.response) add_outcome(execution, *transaction.response, transaction);
  return {};
}

}  // namespace fidelis
