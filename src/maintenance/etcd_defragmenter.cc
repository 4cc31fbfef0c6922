#include "maintenance/etcd_defragmenter.h"

#include <fcntl.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/log.h"
#include "base/metrics.h"
#include "catalog/catalog_keys.h"
#include "catalog/pending_events.h"
#include "etcd/etcd_process.h"
#include "etcd/gateway_json.h"

namespace fidelis {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kRequestTimeout = 60s;
/// For the writes that the member receives meanwhile.
constexpr uint64_t kReservedBytes = 16 << 20;
constexpr int kMaxBackoffExponent = 8;

int64_t find_batch_withdrawal_revision(const CatalogSnapshot& snapshot) {
  int64_t revision = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN) {
      revision = std::max(revision, batch->mod_revision);
    } else if (batch->has_erased_ends) {
      revision = std::max(
          {revision, snapshot.get_mod_revision(make_block_ends_key(attempt_id)),
           snapshot.get_mod_revision(make_replacement_key(batch->record.manifest().key_prefix()))});
    }
  }
  return revision;
}

void report_blockage(bool is_blocked) {
  get_gauge("fidelis_etcd_defragmentation_blocked",
            "1 while this voter cannot remove a withdrawn batch from its etcd database.")
      .set_value(is_blocked ? 1 : 0);
}

}  // namespace

EtcdDefragmenter::EtcdDefragmenter(const Catalog& catalog, const EtcdConfig& config,
                                   EtcdSupervisor& supervisor)
    : catalog_(catalog),
      config_(config),
      supervisor_(supervisor),
      client_(config.client_address, config.tls),
      task_(kInterval, [this] { run_round(); }) {
  report_blockage(false);
}

void EtcdDefragmenter::run_round() {
  const std::vector<std::string> voters = supervisor_.get_voter_machines();
  const auto voter_index = std::ranges::find(voters, config_.machine) - voters.begin();
  if (voter_index == std::ssize(voters)) {
    report_blockage(false);
    return;
  }
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  if (snapshot->get_epoch() != epoch_) {
    epoch_ = snapshot->get_epoch();
    schedule_ = DefragmentationSchedule(config_.history_duration);
    failure_count_ = 0;
  }
  const TimePoint now = Clock::now();
  // A withdrawal keeps the manifest until its publication.
  if (const int64_t withdrawal_revision = find_batch_withdrawal_revision(*snapshot);
      !has_pending_events(*snapshot) && withdrawal_revision > schedule_.get_last_revision()) {
    schedule_.add_withdrawal(std::max(withdrawal_revision, get_event_revision(*snapshot)), now);
  }
  // A member answers nothing during its defragmentation, so the voters start at different times.
  const Duration offset = config_.history_duration * voter_index / kVoterCount;
  const std::optional<int64_t> revision = schedule_.find_due_revision(now, offset);
  if (!revision) return;
  const Status status = defragment_member(*revision);
  report_blockage(!status);
  if (!status) {
    log_warning("cannot defragment the etcd member: {}", status.get_error().message);
    const int exponent = std::min(failure_count_, kMaxBackoffExponent);
    schedule_.delay_next_run(now + offset + config_.history_duration * (1 << exponent));
    return;
  }
  log_info("defragmented the etcd member: compact_revision={}", *revision);
  schedule_.record_success(*revision, now);
  failure_count_ = 0;
}

Status EtcdDefragmenter::defragment_member(int64_t revision) {
  const Result<nlohmann::json> compaction = client_.post_request(
      "/v3/kv/compaction", {{"revision", std::to_string(revision)}, {"physical", true}},
      kRequestTimeout);
  // kNotFound: the revision is already compacted.
  if (!compaction && !compaction.has_code(ErrorCode::kNotFound)) return compaction.get_error();
  FIDELIS_TRY(check_free_space());
  const Result<nlohmann::json> response =
      client_.post_request("/v3/maintenance/defragment", nlohmann::json::object(), kRequestTimeout);
  if (response) return {};
  ++failure_count_;
  // After a timeout the member is still copying. Otherwise it stops before it panics, since
  // repeated exits would count as damage, and start a new copy that needs more space.
  if (!response.has_code(ErrorCode::kTimeout))
    supervisor_.report_member_fault(MemberFault::kFailedDefragmentation);
  return response.get_error();
}

Status EtcdDefragmenter::check_free_space() {
  const nlohmann::json member = FIDELIS_TRY(
      client_.post_request("/v3/maintenance/status", nlohmann::json::object(), kRequestTimeout));
  const auto used_bytes = gateway::get_integer<uint64_t>(member, "dbSizeInUse");
  const uint64_t copy_bytes = used_bytes + (used_bytes / 4);
  const std::filesystem::path directory = get_etcd_directory(config_, epoch_);
  std::error_code error;
  const uint64_t available_bytes = std::filesystem::space(directory, error).available;
  if (!error && available_bytes < copy_bytes + kReservedBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "too little free space in {}: available_bytes={} required_bytes={}",
                      directory.string(), available_bytes, copy_bytes + kReservedBytes);
  }
  // The free space reflects neither a user's quota nor a read-only mount.
  const File file = FIDELIS_TRY(File::create_temporary(directory));
  errno = posix_fallocate(file.get_descriptor(), 0, static_cast<off_t>(copy_bytes));
  return errno == 0 ? Status() : make_errno_error("fallocate", directory);
}

}  // namespace fidelis
