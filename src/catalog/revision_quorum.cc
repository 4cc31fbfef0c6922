#include "catalog/revision_quorum.h"

#include <algorithm>
#include <thread>
#include <tuple>

#include "catalog/pending_events.h"
#include "catalog/reply_collector.h"
#include "proto/quorum.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

/// Each refresh is a round, so a coordinator knows that it is cut off before a client asks.
constexpr Duration kRefreshInterval = 100ms;
/// Calls outlast their round, so that an unresponsive voter stays known as such.
constexpr Duration kVoteLifetime = 20s;
constexpr Duration kVotePollInterval = 50ms;
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 50ms;
/// A cache that is this many refreshes behind another one stops serving, since its chunk locations
/// grow stale.
constexpr size_t kMaxLagRefreshCount = 10;
/// After refreshes have failed for this long, the voter check looks for damage.
constexpr Duration kMaxDisagreementDuration = 1s;

/// Returns for how much longer the voter at `address` is awaited if it sends nothing. That is at
/// least `timeout` in all, and more for one that has been slow.
Duration get_remaining_wait(const RpcClient& rpc_client, const std::string& address,
                            Duration timeout) {
  return std::max(timeout, rpc_client.get_inactivity_allowance(address)) -
         rpc_client.get_inactivity_duration(address);
}

/// Returns the same for the most responsive majority of `voters`.
Duration get_majority_wait(const RpcClient& rpc_client, const VoterSet& voters, Duration timeout) {
  std::vector<Duration> durations;
  durations.reserve(voters.coordinator_addresses.size());
  for (const std::string& address : voters.coordinator_addresses) {
    durations.push_back(get_remaining_wait(rpc_client, address, timeout));
  }
  std::ranges::sort(durations, std::greater());
  return durations.at(voters.get_quorum_count() - 1);
}

/// Counts the unresponsive voters that have recently answered late.
size_t count_slow_voters(const RpcClient& rpc_client, const VoterSet& voters, Duration timeout) {
  return std::ranges::count_if(voters.coordinator_addresses, [&](const std::string& address) {
    return rpc_client.get_inactivity_duration(address) > timeout &&
           rpc_client.get_inactivity_allowance(address) > timeout;
  });
}

}  // namespace

RevisionQuorum::RevisionQuorum(Catalog& catalog, VoterCheck& voter_check, RpcServer& server,
                               RpcClient& rpc_client, std::function<Status(uint32_t)> check_lease,
                               Duration timeout)
    : catalog_(catalog),
      voter_check_(voter_check),
      rpc_client_(rpc_client),
      check_lease_(std::move(check_lease)),
      timeout_(timeout),
      refresh_task_(kRefreshInterval, [this] { refresh_state(); }) {
  server.add_async_method<proto::RequireVersionRequest>(
      Access::kServerOnly, [this](const proto::RequireVersionRequest& request, const auto& call) {
        const Result<ContentVersion> version =
            require_version(request.voter_set_id(), {request.revision(), request.digest()});
        if (!version) return call->send_error(version.get_error());
        proto::RequireVersionResponse response;
        response.set_revision(version->revision);
        response.set_digest(version->digest);
        call->send_response(response);
      });
}

Result<SnapshotPointer> RevisionQuorum::read_snapshot(TimePoint arrival_time) {
  Result<SnapshotPointer> snapshot = read_.get_result(arrival_time);
  // Beside faulty voters, a start can outlast a scan's timeout, which kBusy restarts.
  if (snapshot.has_code(ErrorCode::kUnavailable) && voter_check_.get_voters().is_starting)
    return Error{ErrorCode::kBusy, snapshot.get_error().message};
  return snapshot;
}

Result<SnapshotPointer> RevisionQuorum::read_confirmed_snapshot() {
  const uint64_t load_id = FIDELIS_TRY(catalog_.get_admitted_load_id());
  const Result<std::vector<ContentVersion>> votes = request_votes(load_id, {});
  if (votes.has_code(ErrorCode::kTimeout)) {
    return Error{ErrorCode::kUnavailable, votes.get_error().message};
  }
  if (votes.has_code(ErrorCode::kBusy)) return votes.get_error();
  SnapshotPointer snapshot;
  if (votes) {
    snapshot = FIDELIS_TRY(apply_votes(load_id, *votes));
  } else {
    // Voters refuse while they load the catalog or change their set. etcd has every confirmed
    // revision too.
    const Result<VerifiedLoad> load = voter_check_.verify_load();
    if (!load) return Error{ErrorCode::kUnavailable, load.get_error().message};
    snapshot = FIDELIS_TRY(catalog_.wait_for_revision(load->snapshot->get_revision(), timeout_));
  }
  FIDELIS_TRY(confirm_revision(get_event_revision(*snapshot)));
  FIDELIS_TRY(check_lease_(get_epoch_number(snapshot->get_epoch())));
  if (snapshot != reverted_source_.lock()) {
    reverted_snapshot_.reset();
    reverted_source_.reset();
    if (!has_pending_events(*snapshot)) return snapshot;
    reverted_snapshot_ = FIDELIS_TRY(revert_pending_events(snapshot));
    reverted_source_ = snapshot;
  }
  return reverted_snapshot_;
}

Status RevisionQuorum::confirm_revision(int64_t revision) {
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay); !is_confirmed(revision);) {
    const Status status = run_confirmation(revision);
    if (status) break;
    if (Clock::now() > deadline) {
      return make_error(
          status.has_code(ErrorCode::kBusy) ? ErrorCode::kBusy : ErrorCode::kUnavailable,
          "revision={} is not confirmed: {}", revision, status.get_error().message);
    }
    std::this_thread::sleep_for(backoff.take_delay());
  }
  return {};
}

RevisionQuorum::State RevisionQuorum::get_state() const {
  const MutexLock lock(mutex_);
  return state_;
}

DigestLookup RevisionQuorum::make_digest_lookup(uint64_t load_id) const {
  return [this, load_id](int64_t revision) { return catalog_.find_digest(load_id, revision); };
}

bool RevisionQuorum::is_confirmed(int64_t revision) const {
  const State state = get_state();
  return revision == 0 ||
         (revision <= state.confirmed_revision && catalog_.is_serving(state.load_id));
}

Result<ContentVersion> RevisionQuorum::require_version(uint64_t voter_set_id,
                                                       ContentVersion version) {
  MutexLock lock(mutex_);
  if (state_.voter_set_id == voter_set_id) {
    state_.required_version =
        cast_vote(state_.required_version, version, make_digest_lookup(state_.load_id));
    const State state = state_;
    lock.unlock();
    // Checked last, to show that neither the load nor the voter set had ended at the vote.
    if (catalog_.is_serving(state.load_id) && voter_check_.get_voters().id == voter_set_id) {
      return state.required_version;
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "this coordinator's catalog is not synchronized for voter_set_id={:016x}",
                    voter_set_id);
}

Result<std::vector<ContentVersion>> RevisionQuorum::request_votes(uint64_t load_id,
                                                                  ContentVersion version) {
  const VoterSet voters = voter_check_.get_voters();
  FIDELIS_TRY(require_version(voters.id, {}));
  proto::RequireVersionRequest request;
  request.set_voter_set_id(voters.id);
  request.set_revision(version.revision);
  request.set_digest(version.digest);
  std::vector<std::string> addresses = voters.coordinator_addresses;
  std::erase_if(addresses, [&](const std::string& address) {
    return get_remaining_wait(rpc_client_, address, timeout_) < Duration::zero();
  });
  ReplyCollector<proto::RequireVersionResponse> replies(
      rpc_client_, addresses, request,
      {.timeout = timeout_ + kVoteLifetime, .waits_for_slow_server = true});
  const auto is_unresponsive = [&](const std::string& address) {
    return rpc_client_.get_inactivity_duration(address) > timeout_;
  };
  const size_t quorum_count = voters.get_quorum_count();
  std::vector<ContentVersion> votes;
  for (size_t reply_count = 0; votes.size() < quorum_count;) {
    // A busy voter sends keepalives, so it is awaited for longer than an unresponsive one.
    const Duration timeout = get_majority_wait(rpc_client_, voters, timeout_);
    if (timeout <= Duration::zero()) {
      const size_t response_count = replies.get_responses().size();
      const bool is_busy =
          response_count + count_slow_voters(rpc_client_, voters, timeout_) >= quorum_count;
      return make_error(is_busy ? ErrorCode::kBusy : ErrorCode::kTimeout,
                        "the catalog has no quorum: coordinator_count={} required_count={}",
                        response_count, quorum_count);
    }
    const size_t required_count = reply_count + quorum_count - votes.size();
    // Once a majority has answered, another round costs less than the wait for a paused voter.
    if (!replies.wait_for_count(required_count, std::min(timeout, kVotePollInterval)) &&
        (replies.count_answers() < quorum_count ||
         !std::ranges::all_of(replies.list_pending_addresses(), is_unresponsive))) {
      continue;
    }
    const std::vector<proto::RequireVersionResponse> responses = replies.get_responses();
    if (responses.size() < required_count) {
      return make_error(replies.has_slow_server() ? ErrorCode::kBusy : ErrorCode::kUnavailable,
                        "too few coordinators have voted: vote_count={} required_count={}",
                        quorum_count + responses.size() - required_count, quorum_count);
    }
    for (; reply_count < required_count; ++reply_count) {
      const ContentVersion vote{responses[reply_count].revision(), responses[reply_count].digest()};
      if (is_vote_counted(vote, version.revision, make_digest_lookup(load_id))) {
        votes.push_back(vote);
      }
    }
  }
  return votes;
}

Result<SnapshotPointer> RevisionQuorum::apply_votes(uint64_t load_id,
                                                    const std::vector<ContentVersion>& votes) {
  const auto [lowest, highest] = std::ranges::minmax(votes, {}, &ContentVersion::revision);
  SnapshotPointer snapshot = FIDELIS_TRY(catalog_.wait_for_revision(highest.revision, timeout_));
  // A vote that was ahead of the cache can be compared only now.
  for (const ContentVersion& vote : votes) {
    if (!is_vote_counted(vote, 0, make_digest_lookup(load_id)) || !catalog_.is_serving(load_id)) {
      return make_error(ErrorCode::kUnavailable, "a voter has another content at revision={}",
                        vote.revision);
    }
  }
  const MutexLock lock(mutex_);
  if (state_.load_id == load_id) {
    state_.confirmed_revision = std::max(state_.confirmed_revision, lowest.revision);
  }
  return snapshot;
}

Status RevisionQuorum::run_confirmation(int64_t revision) {
  const uint64_t load_id = get_state().load_id;
  const std::optional<uint64_t> digest = catalog_.find_digest(load_id, revision);
  // The cache has no digest for a revision from before its load.
  const ContentVersion version =
      digest ? ContentVersion{revision, *digest} : catalog_.get_snapshot()->get_version();
  if (version.revision < revision) {
    return make_error(ErrorCode::kUnavailable, "the catalog has been reloaded");
  }
  FIDELIS_TRY(apply_votes(load_id, FIDELIS_TRY(request_votes(load_id, version))));
  return {};
}

void RevisionQuorum::refresh_state() {
  const Result<uint64_t> load_id = catalog_.get_admitted_load_id();
  if (!load_id) return;
  const uint64_t voter_set_id = voter_check_.get_voters().id;
  const State state = get_state();
  if (state.load_id != *load_id || state.voter_set_id != voter_set_id) {
    const Result<VerifiedLoad> load = voter_check_.verify_load();
    if (!load) return;
    recent_revisions_.clear();
    agreement_time_ = Clock::now();
    const MutexLock lock(mutex_);
    state_ = {
        .load_id = load->load_id,
        .voter_set_id = voter_set_id,
        .required_version = load->snapshot->get_version(),
        .confirmed_revision = state_.load_id == load->load_id ? state_.confirmed_revision : 0};
  }
  recent_revisions_.push_back(catalog_.get_snapshot()->get_revision());
  if (recent_revisions_.size() > kMaxLagRefreshCount) recent_revisions_.pop_front();
  // A reader that has to turn to etcd then also finds the last event confirmed already.
  const Status status = run_confirmation(recent_revisions_.front());
  if (status.has_code(ErrorCode::kUnavailable)) {
    if (Clock::now() < agreement_time_ + kMaxDisagreementDuration) return;
    std::ignore = voter_check_.verify_load();
  }
  agreement_time_ = Clock::now();
}

}  // namespace fidelis
