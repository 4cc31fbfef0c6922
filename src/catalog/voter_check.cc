#include "catalog/voter_check.h"

#include <optional>
#include <vector>

#include "base/log.h"
#include "catalog/reply_collector.h"
#include "etcd/etcd_config.h"
#include "proto/quorum.pb.h"

namespace fidelis {
namespace {

constexpr Duration kReadingTimeout = 3s;
/// Damage to its applied index makes a member skip log entries, so that no barrier completes.
constexpr int kMaxUnansweredCount = 10;

Result<SnapshotPointer> read_member(Catalog& catalog, Result<uint64_t> load_id, uint64_t epoch) {
  SnapshotPointer snapshot = FIDELIS_TRY(catalog.synchronize_load(FIDELIS_TRY(load_id)));
  if (snapshot->get_epoch() == epoch) return snapshot;
  return make_error(ErrorCode::kUnavailable, "the etcd member has epoch={:016x}, expected {:016x}",
                    snapshot->get_epoch(), epoch);
}

Result<proto::ReadVersionResponse> read_version(Catalog& catalog, uint64_t epoch) {
  const uint64_t load_id = FIDELIS_TRY(catalog.get_load_id());
  const ContentVersion version = FIDELIS_TRY(read_member(catalog, load_id, epoch))->get_version();
  const std::optional<uint64_t> cold_start_id = catalog.find_admission(load_id);
  proto::ReadVersionResponse response;
  response.set_revision(version.revision);
  response.set_digest(version.digest);
  response.set_is_verified(catalog.is_verified(load_id));
  response.set_is_admitted(cold_start_id.has_value());
  response.set_cold_start_id(cold_start_id.value_or(0));
  return response;
}

}  // namespace

VoterCheck::VoterCheck(Catalog& catalog, RpcServer& server, RpcClient& rpc_client,
                       std::function<VoterSet()> get_voters,
                       std::function<void(MemberFault)> report_fault)
    : catalog_(catalog),
      rpc_client_(rpc_client),
      get_voters_(std::move(get_voters)),
      report_fault_(std::move(report_fault)),
      pool_(kVoterCount) {
  server.add_method<proto::ReadVersionRequest>(
      Access::kServerOnly, pool_,
      [this](const auto& request, ServerCall&) { return read_version(catalog_, request.epoch()); });
}

Result<VerifiedLoad> VoterCheck::run_check() {
  const VoterSet voters = get_voters_();
  const Result<uint64_t> load_id = catalog_.get_load_id();
  if (!load_id && !catalog_.is_member_corrupt()) return load_id.get_error();
  const Result<SnapshotPointer> first = read_member(catalog_, load_id, voters.epoch);
  const int64_t first_revision = first ? (*first)->get_revision() : 0;
  Result<SnapshotPointer> last = first;
  const DigestLookup find_digest = [&](int64_t revision) {
    return last ? catalog_.find_digest(*load_id, revision) : std::nullopt;
  };

  proto::ReadVersionRequest request;
  request.set_epoch(voters.epoch);
  ReplyCollector<proto::ReadVersionResponse> replies(rpc_client_, voters.coordinator_addresses,
                                                     request, kReadingTimeout);
  VerifiedLoad verified;
  const auto judge_replies = [&] {
    const std::vector<proto::ReadVersionResponse> responses = replies.get_responses();
    if (last) last = read_member(catalog_, load_id, voters.epoch);
    std::vector<VoterReading> readings;
    for (const proto::ReadVersionResponse& response : responses) {
      const ContentVersion version{response.revision(), response.digest()};
      readings.push_back({version, response.is_verified()});
      if (response.is_admitted() && matches_reading(version, first_revision, find_digest)) {
        verified.admitted_cold_start_ids.insert(response.cold_start_id());
      }
    }
    return judge_member(readings, voters.coordinator_addresses.size(), first_revision, find_digest);
  };
  replies.wait_for_count(std::min<size_t>(kQuorumCount, voters.get_quorum_count()),
                         kReadingTimeout);
  MemberVerdict verdict = judge_replies();
  if (verdict != MemberVerdict::kVerified && (last || !load_id)) {
    replies.wait_for_all(kReadingTimeout);
    verdict = judge_replies();
  }

  const bool is_unanswered = load_id && !last;
  // An intact member without a link to the leader cannot answer either.
  const bool is_suspect =
      is_unanswered && verdict == MemberVerdict::kDamaged && !voters.is_member_leaderless;
  unanswered_count_ = is_suspect ? unanswered_count_ + 1 : 0;
  if (unanswered_count_ == kMaxUnansweredCount) {
    log_warning("the etcd member answers no read: {}", last.get_error().message);
    unanswered_count_ = 0;
    report_fault_(MemberFault::kUnresponsive);
  }
  if (is_unanswered) return last.get_error();
  // A load that has ended has no digests, so every reading differs from it.
  if (load_id && !find_digest((*last)->get_revision())) {
    return make_error(ErrorCode::kUnavailable, "the catalog has been reloaded");
  }
  if (verdict == MemberVerdict::kVerified) {
    catalog_.mark_verified(*load_id);
    verified.load_id = *load_id;
    verified.snapshot = *first;
    return verified;
  }
  if (verdict == MemberVerdict::kDamaged) {
    log_error("the etcd member differs from the other voters': revision={}", first_revision);
    catalog_.revoke_admission();
    report_fault_(MemberFault::kDamaged);
  }
  const size_t answer_count = replies.get_responses().size();
  const bool is_unverifiable =
      verdict == MemberVerdict::kDisputed || (!load_id && answer_count == 0);
  return make_error(is_unverifiable ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                    "too few voters have this etcd member's content: answer_count={}",
                    answer_count);
}

}  // namespace fidelis
