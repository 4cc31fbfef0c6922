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
constexpr Duration kFirstRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 50ms;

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
                                           Duration silence_timeout) {
  proto::GetRevisionRequest request;
  request.set_voter_set_id(voters.id);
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
    rpc_client.start_call<proto::GetRevisionResponse>(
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
  server.add_async_method<proto::GetRevisionRequest>(
      Access::kServerOnly, [this](const proto::GetRevisionRequest& request, const auto& call) {
        const Result<int64_t> revision = cast_vote(request.voter_set_id());
        if (!revision) return call->send_error(revision.get_error());
        proto::GetRevisionResponse response;
        response.set_revision(*revision);
        call->send_response(response);
      });
}

Result<SnapshotPointer> RevisionQuorum::read_snapshot() {
  const Result<int64_t> revision = collect_votes();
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
  for (Duration delay{}; !is_confirmed(revision);
       delay = std::clamp(2 * delay, kFirstRetryDelay, kMaxRetryDelay)) {
    std::this_thread::sleep_for(delay);
    const Result<int64_t> highest_revision = collect_votes();
    if (Clock::now() < deadline || is_confirmed(revision)) continue;
    return make_error(ErrorCode::kUnavailable, "revision={} is not confirmed: {}", revision,
                      highest_revision ? "too few coordinators have reached it"
                                       : highest_revision.get_error().message);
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

Result<int64_t> RevisionQuorum::cast_vote(uint64_t voter_set_id) const {
  // In this order: the revision is read after the state's linearizable read, and the checks show
  // that neither the epoch nor the voter set had ended by then.
  const State state = get_state();
  const int64_t revision = catalog_.get_snapshot()->get_revision();
  if (state.voter_set_id == voter_set_id && catalog_.is_serving(state.epoch) &&
      get_voters_().id == voter_set_id) {
    return revision;
  }
  return make_error(ErrorCode::kUnavailable,
                    "this coordinator's catalog is not synchronized for voter_set_id={:016x}",
                    voter_set_id);
}

Result<int64_t> RevisionQuorum::collect_votes() {
  const uint64_t epoch = get_state().epoch;
  const VoterSet voters = get_voters_();
  // The others' revisions are comparable only if this cache has the same history.
  FIDELIS_TRY(cast_vote(voters.id));
  std::vector<int64_t> revisions = FIDELIS_TRY(request_votes(*rpc_client_, voters, timeout_));
  if (revisions.size() < voters.get_quorum_count()) {
    return make_error(ErrorCode::kUnavailable,
                      "too few coordinators have voted: vote_count={} required_count={}",
                      revisions.size(), voters.get_quorum_count());
  }
  std::ranges::sort(revisions, std::greater());
  const std::lock_guard lock(mutex_);
  if (state_.epoch == epoch) {
    state_.confirmed_revision =
        std::max(state_.confirmed_revision, revisions[voters.get_quorum_count() - 1]);
  }
  return revisions.front();
}

void RevisionQuorum::refresh_state() {
  const Result<uint64_t> epoch = catalog_.get_epoch();
  if (!epoch || !catalog_.is_serving(*epoch)) return;
  const uint64_t voter_set_id = get_voters_().id;
  const State state = get_state();
  if (state.epoch != *epoch || state.voter_set_id != voter_set_id) {
    if (!catalog_.synchronize_epoch(*epoch)) return;
    const std::lock_guard lock(mutex_);
    state_ = {*epoch, voter_set_id, state_.epoch == *epoch ? state_.confirmed_revision : 0};
  }
  // A reader that has to turn to etcd then finds the last event confirmed already.
  std::ignore = collect_votes();
}

}  // namespace fidelis
