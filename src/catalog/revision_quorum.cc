#include "catalog/revision_quorum.h"

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "catalog/catalog_keys.h"
#include "proto/coordinator.pb.h"

namespace fidelis {
namespace {

/// Each refresh is a round, so a coordinator knows that it is cut off before a client asks.
constexpr Duration kRefreshInterval = 100ms;
/// Calls outlast their round, so that a silent voter stays known as such.
constexpr Duration kVoteLifetime = 5s;
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
/// A cache that is this many refreshes behind another one stops serving, since its chunk locations
/// grow stale.
constexpr size_t kMaxLagRefreshCount = 10;

/// Shared with the callbacks of the calls, which outlive the round.
struct Round {
  std::mutex mutex;
  std::condition_variable condition;
  std::vector<int64_t> revisions;
  size_t pending_count = 0;
};

/// Returns the votes once they are a majority, or cannot become one.
/// Errors: kTimeout when so many voters are silent that the others are no majority.
Result<std::vector<int64_t>> request_votes(RpcClient& rpc_client, const VoterSet& voters,
                                           int64_t revision, Duration silence_timeout) {
  proto::RequireRevisionRequest request;
  request.set_voter_set_id(voters.id);
  request.set_revision(revision);
  const size_t quorum_count = voters.get_quorum_count();
  const auto round = std::make_shared<Round>();
  const auto is_decided = [round, quorum_count] {
    return round->revisions.size() >= quorum_count ||
           round->revisions.size() + round->pending_count < quorum_count;
  };
  std::vector<Duration> silences;
  std::unique_lock lock(round->mutex);
  for (const std::string& address : voters.coordinator_addresses) {
    silences.push_back(rpc_client.get_silence_duration(address));
    if (address.empty() || silences.back() > silence_timeout) continue;
    ++round->pending_count;
    rpc_client.start_call<proto::RequireRevisionResponse>(
        address, request, {.timeout = silence_timeout + kVoteLifetime},
        [round, is_decided](const auto& reply) {
          const std::lock_guard callback_lock(round->mutex);
          --round->pending_count;
          if (reply) round->revisions.push_back(reply->message.revision());
          if (is_decided()) round->condition.notify_all();
        });
  }
  std::ranges::sort(silences);
  const Duration timeout = silence_timeout - silences.at(quorum_count - 1);
  if (timeout > Duration::zero() && round->condition.wait_for(lock, timeout, is_decided)) {
    return round->revisions;
  }
  return make_error(ErrorCode::kTimeout,
                    "the catalog has no quorum: coordinator_count={} required_count={}",
                    round->revisions.size(), quorum_count);
}

}  // namespace

RevisionQuorum::RevisionQuorum(Catalog& catalog, RpcServer& server,
                               std::unique_ptr<RpcClient> rpc_client,
                               std::function<VoterSet()> get_voters, Duration timeout)
    : catalog_(catalog),
      rpc_client_(std::move(rpc_client)),
      get_voters_(std::move(get_voters)),
      timeout_(timeout),
      refresh_task_(kRefreshInterval, [this] { refresh_state(); }) {
  server.add_async_method<proto::RequireRevisionRequest>(
      Access::kServerOnly, [this](const proto::RequireRevisionRequest& request, const auto& call) {
        const Result<int64_t> revision = cast_vote(request.voter_set_id(), request.revision());
        if (!revision) return call->send_error(revision.get_error());
        proto::RequireRevisionResponse response;
        response.set_revision(*revision);
        call->send_response(response);
      });
}

Result<SnapshotPointer> RevisionQuorum::read_snapshot() {
  const Result<int64_t> revision = collect_votes(0);
  if (revision.has_code(ErrorCode::kTimeout)) {
    return Error{ErrorCode::kUnavailable, revision.get_error().message};
  }
  // Voters refuse while they load the catalog or change their set. etcd has every confirmed
  // revision too.
  SnapshotPointer snapshot = FIDELIS_TRY(revision ? catalog_.wait_for_revision(*revision, timeout_)
                                                  : catalog_.synchronize_snapshot());
  FIDELIS_TRY(confirm_revision(snapshot->get_mod_revision(kHeadKey)));
  return snapshot;
}

Status RevisionQuorum::confirm_revision(int64_t revision) {
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  while (!is_confirmed(revision)) {
    const Result<int64_t> votes = collect_votes(revision);
    if (votes) break;
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::kUnavailable, "revision={} is not confirmed: {}", revision,
                        votes.get_error().message);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  return {};
}

RevisionQuorum::State RevisionQuorum::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

bool RevisionQuorum::is_confirmed(int64_t revision) const {
  const State state = get_state();
  return revision == 0 ||
         (revision <= state.confirmed_revision && catalog_.is_serving(state.epoch));
}

Result<int64_t> RevisionQuorum::cast_vote(uint64_t voter_set_id, int64_t revision) {
  std::unique_lock lock(mutex_);
  if (state_.voter_set_id == voter_set_id) {
    state_.required_revision = std::max(state_.required_revision, revision);
    const State state = state_;
    lock.unlock();
    // Checked last, to show that neither the epoch nor the voter set had ended at the vote.
    if (catalog_.is_serving(state.epoch) && get_voters_().id == voter_set_id) {
      return state.required_revision;
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "this coordinator's catalog is not synchronized for voter_set_id={:016x}",
                    voter_set_id);
}

Result<int64_t> RevisionQuorum::collect_votes(int64_t revision) {
  const uint64_t epoch = get_state().epoch;
  const VoterSet voters = get_voters_();
  // Revisions are comparable only if this cache has the others' history. One from before a reload
  // may belong to another history, and would stop every reader.
  FIDELIS_TRY(cast_vote(voters.id, 0));
  if (revision > catalog_.get_snapshot()->get_revision()) {
    return make_error(ErrorCode::kUnavailable, "the catalog has been reloaded");
  }
  const std::vector<int64_t> revisions =
      FIDELIS_TRY(request_votes(*rpc_client_, voters, revision, timeout_));
  if (revisions.size() < voters.get_quorum_count()) {
    return make_error(ErrorCode::kUnavailable,
                      "too few coordinators have voted: vote_count={} required_count={}",
                      revisions.size(), voters.get_quorum_count());
  }
  const auto [lowest_revision, highest_revision] = std::ranges::minmax(revisions);
  const std::lock_guard lock(mutex_);
  if (state_.epoch == epoch) {
    state_.confirmed_revision = std::max(state_.confirmed_revision, lowest_revision);
  }
  return highest_revision;
}

void RevisionQuorum::refresh_state() {
  const Result<uint64_t> epoch = catalog_.get_epoch();
  if (!epoch || !catalog_.is_serving(*epoch)) return;
  const uint64_t voter_set_id = get_voters_().id;
  const State state = get_state();
  if (state.epoch != *epoch || state.voter_set_id != voter_set_id) {
    const Result<SnapshotPointer> snapshot = catalog_.synchronize_epoch(*epoch);
    if (!snapshot) return;
    recent_revisions_.clear();
    const std::lock_guard lock(mutex_);
    state_ = {.epoch = *epoch,
              .voter_set_id = voter_set_id,
              .required_revision = (*snapshot)->get_revision(),
              .confirmed_revision = state_.epoch == *epoch ? state_.confirmed_revision : 0};
  }
  recent_revisions_.push_back(catalog_.get_snapshot()->get_revision());
  if (recent_revisions_.size() > kMaxLagRefreshCount) recent_revisions_.pop_front();
  // A reader that has to turn to etcd then also finds the last event confirmed already.
  std::ignore = collect_votes(recent_revisions_.front());
}

}  // namespace fidelis
