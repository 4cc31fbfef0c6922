#include "maintenance/etcd_defragmenter.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "catalog/pending_events.h"

namespace fidelis {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kRequestTimeout = 60s;

int64_t find_batch_withdrawal_revision(const CatalogSnapshot& snapshot) {
  int64_t revision = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN) {
      revision = std::max(revision, batch->mod_revision);
    }
  }
  return revision;
}

}  // namespace

EtcdDefragmenter::EtcdDefragmenter(const Catalog& catalog, const EtcdConfig& config,
                                   const EtcdSupervisor& supervisor)
    : catalog_(catalog),
      config_(config),
      supervisor_(supervisor),
      client_(config.client_address, config.tls),
      task_(kInterval, [this] { run_round(); }) {}

void EtcdDefragmenter::run_round() {
  const std::vector<std::string> voters = supervisor_.get_voter_machines();
  const auto voter_index = std::ranges::find(voters, config_.machine) - voters.begin();
  if (voter_index == std::ssize(voters)) return;
  // Coordinators that are loading the catalog still need the history. A member answers nothing
  // during its defragmentation, so the voters start at different times.
  const TimePoint next_start_time = Clock::now() + config_.history_duration +
                                    config_.history_duration * voter_index / kVoterCount;
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  if (snapshot->get_epoch() != run_.epoch) run_ = {.epoch = snapshot->get_epoch()};
  if (!run_.start_time) {
    // A withdrawal keeps the manifest until its publication.
    if (!has_pending_events(*snapshot) &&
        find_batch_withdrawal_revision(*snapshot) > run_.revision) {
      run_ = {run_.epoch, get_event_revision(*snapshot), next_start_time};
    }
    return;
  }
  if (Clock::now() < *run_.start_time) return;
  if (const Status status = defragment_member(run_.revision); !status) {
    log_warning("cannot defragment the etcd member: {}", status.get_error().message);
    run_.start_time = next_start_time;
    return;
  }
  log_info("defragmented the etcd member: compact_revision={}", run_.revision);
  run_.start_time.reset();
}

Status EtcdDefragmenter::defragment_member(int64_t revision) {
  const Result<nlohmann::json> compaction = client_.post_request(
      "/v3/kv/compaction", {{"revision", std::to_string(revision)}, {"physical", true}},
      kRequestTimeout);
  // kNotFound: the revision is already compacted.
  if (!compaction && !compaction.has_code(ErrorCode::kNotFound)) return compaction.get_error();
  FIDELIS_TRY(client_.post_request("/v3/maintenance/defragment", nlohmann::json::object(),
                                   kRequestTimeout));
  return {};
}

}  // namespace fidelis
