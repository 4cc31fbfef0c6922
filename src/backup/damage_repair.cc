#include "backup/damage_repair.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "backup/backup_directory.h"
#include "backup/catalog_export.h"
#include "backup/repair_source.h"
#include "backup/snapshot_merge.h"
#include "base/failpoint.h"
#include "base/task_window.h"
#include "executor/chunk_transfer.h"
#include "ingest/damage_query.h"
#include "model/stripe_record.h"
#include "proto/coordinator.pb.h"
#include "proto/maintenance.pb.h"

namespace fidelis {
namespace {

constexpr unsigned kWriteThreadCount = 8;
constexpr size_t kWindowBytes = size_t{256} << 20;
constexpr size_t kMinTaskCostBytes = size_t{4} << 20;
constexpr int kMaxFailedNodeCount = 8;
/// Without a further readable stripe.
constexpr Duration kAdoptionTimeout = 120s;
/// After a catalog recovery, the nodes refuse writes until they have its access list.
constexpr Duration kWriteRetryTimeout = 15s;
constexpr Duration kPollInterval = 500ms;

/// An attempt ID, a stripe index and a slot index.
using SlotId = std::tuple<uint64_t, uint32_t, uint32_t>;

SlotId get_slot_id(const proto::LostSlot& lost) {
  return {lost.attempt_id(), lost.stripe_index(), lost.slot_index()};
}

class DamageRepair {
 public:
  DamageRepair(Session& session, const RestoreOptions& options, const BackupDirectory& directory,
               proto::BackupSnapshot snapshot)
      : session_(session),
        options_(options),
        directory_(directory),
        snapshot_(std::move(snapshot)) {}

  Result<BackupReport> run_repair() {
    const std::vector<proto::LostSlot> slots = FIDELIS_TRY(list_selected_slots());
    // Later than the slots, so that it has every withdrawal that they reflect.
    catalog_ = FIDELIS_TRY(export_catalog(session_, false));
    FIDELIS_TRY(check_batch_names());
    std::map<uint64_t, std::vector<const proto::LostSlot*>> slots_by_attempt;
    RestorePlan plan{.cluster_id = snapshot_.cluster_id(),
                     .unix_seconds = snapshot_.unix_seconds()};
    for (const proto::LostSlot& slot : slots) {
      slots_by_attempt[slot.attempt_id()].push_back(&slot);
      plan.size_bytes += slot.slot().primary().size_bytes();
    }
    for (const auto& [attempt_id, lost] : slots_by_attempt) {
      plan.batch_descriptions.push_back(
          fmt::format("{} lost chunks of batch \"{}\"", lost.size(), lost.front()->batch_name()));
    }
    if (options_.confirm_plan && !slots.empty()) FIDELIS_TRY(options_.confirm_plan(plan));
    report_.unix_seconds = snapshot_.unix_seconds();
    report_.batch_count = slots_by_attempt.size();
    retry_deadline_ = Clock::now() + kWriteRetryTimeout;
    for (const auto& [attempt_id, lost] : slots_by_attempt)
      FIDELIS_TRY(repair_batch(attempt_id, lost, plan.size_bytes));
    std::vector<proto::LostSlot> remaining_slots = FIDELIS_TRY(wait_for_adoption());
    if (!rewritten_slots_.empty()) {
      for (const auto& [attempt_id, lost] : slots_by_attempt)
        restripe_batch(attempt_id, remaining_slots);
      remaining_slots = FIDELIS_TRY(list_selected_slots());
    }
    for (const proto::LostSlot& slot : remaining_slots) report_lost_slot(slot);
    return report_;
  }

 private:
  Result<std::vector<proto::LostSlot>> list_selected_slots() const {
    std::vector<proto::LostSlot> slots = FIDELIS_TRY(list_lost_slots(session_));
    std::erase_if(slots, [&](const proto::LostSlot& slot) {
      return !options_.batch_names.empty() &&
             std::ranges::count(options_.batch_names, slot.batch_name()) == 0;
    });
    return slots;
  }

  Status check_batch_names() const {
    for (const std::string& name : options_.batch_names) {
      if (std::ranges::none_of(catalog_.batches(), [&](const proto::BackupBatch& batch) {
            return is_committed(batch) && batch.record().batch_name() == name;
          })) {
        return make_error(ErrorCode::kNotFound, "the cluster has no batch \"{}\"", name);
      }
    }
    return {};
  }

  Result<const proto::BackupBatch*> get_stored_batch(uint64_t attempt_id) const {
    for (const proto::BackupBatch& batch : catalog_.batches()) {
      if (is_committed(batch) && batch.record().attempt_id() == attempt_id) return &batch;
    }
    return make_error(ErrorCode::kNotFound, "that batch has been withdrawn");
  }

  Result<RepairSource> load_source(uint64_t attempt_id) const {
    return RepairSource::load_source(directory_, snapshot_,
                                     *FIDELIS_TRY(get_stored_batch(attempt_id)));
  }

  void count_chunk(const proto::LostSlot& lost) {
    ++report_.chunk_count;
    report_.size_bytes += lost.slot().primary().size_bytes();
  }

  Status repair_batch(uint64_t attempt_id, std::span<const proto::LostSlot* const> slots,
                      uint64_t total_bytes) {
    using Outcome = std::pair<const proto::LostSlot*, Result<bool>>;
    const Result<RepairSource> source = load_source(attempt_id);
    ThreadPool pool(kWriteThreadCount);
    TaskWindow<Outcome> tasks(pool, kWindowBytes, [&](const Outcome& outcome) {
      const auto& [lost, is_written] = outcome;
      if (!is_written) {
        errors_.emplace(get_slot_id(*lost), is_written.get_error());
      } else if (*is_written) {
        written_slots_.insert(get_slot_id(*lost));
        count_chunk(*lost);
        options_.observer.report_progress(report_.size_bytes, total_bytes);
      } else {
        rewritten_slots_.insert(get_slot_id(*lost));
      }
      return Status();
    });
    for (const proto::LostSlot* lost : slots) {
      const size_t cost = std::max(lost->slot().primary().size_bytes(), kMinTaskCostBytes);
      FIDELIS_TRY(tasks.submit_task(cost, [&, lost] {
        return Outcome(lost, source ? repair_slot(*source, *lost) : source.get_error());
      }));
    }
    return tasks.consume_all();
  }

  /// Thread-safe. Returns false, and writes nothing, if the backup has only another version.
  Result<bool> repair_slot(const RepairSource& source, const proto::LostSlot& lost) const {
    const RestoredChunk restored =
        FIDELIS_TRY(source.select_chunk(lost.slot(), lost.erased_sample_count()));
    if (restored.chunk.digest != get_content(lost.slot().primary()).digest) return false;
    FIDELIS_TRY(write_slot(lost, ByteSource(FIDELIS_TRY(restored.load_content()))));
    return true;
  }

  Status write_slot(const proto::LostSlot& lost, const ByteSource& payload) const {
    proto::PlaceRestoredChunkRequest request;
    *request.mutable_chunk_id() = make_chunk_id({.attempt_id = lost.attempt_id(),
                                                 .stripe_index = lost.stripe_index(),
                                                 .slot_index = lost.slot_index(),
                                                 .version = lost.slot().primary().version()});
    while (true) {
      const auto placement =
          FIDELIS_TRY(session_.call_coordinator<proto::PlaceStripeResponse>(request));
      const uint32_t node_id = get_chunk(placement.stripe(), lost.slot_index(), false).node_id();
      Status status = write_chunk(
          session_.get_rpc_client(), FIDELIS_TRY(find_node_address(placement.nodes(), node_id)),
          placement.stripe(), lost.slot_index(), /*is_secondary=*/false, payload,
          {.traffic_class = proto::TRAFFIC_CLASS_INGEST,
           .access = {.grant = std::make_shared<const std::string>(placement.grant())}});
      hit_failpoint("restore.chunk_written");
      if (status || request.failed_node_ids_size() == kMaxFailedNodeCount) return status;
      if (status.has_code(ErrorCode::kUnavailable) && Clock::now() < retry_deadline_) {
        std::this_thread::sleep_for(kPollInterval);
      } else {
        request.add_failed_node_ids(node_id);
      }
    }
  }

  /// Returns the slots that stay lost. One that was not written is rebuilt too, if its stripe has
  /// enough parity left.
  Result<std::vector<proto::LostSlot>> wait_for_adoption() {
    size_t least_count = SIZE_MAX;
    for (TimePoint deadline;; std::this_thread::sleep_for(kPollInterval)) {
      std::vector<proto::LostSlot> slots = FIDELIS_TRY(list_selected_slots());
      const size_t pending_count = std::ranges::count_if(
          slots, [&](const auto& slot) { return written_slots_.contains(get_slot_id(slot)); });
      if (pending_count < least_count) deadline = Clock::now() + kAdoptionTimeout;
      least_count = std::min(least_count, pending_count);
      is_paused_ =
          pending_count != 0 &&
          FIDELIS_TRY(session_.call_coordinator<proto::ClusterStatus>(proto::GetStatusRequest()))
              .is_paused();
      if (pending_count == 0 || is_paused_ || Clock::now() >= deadline) return slots;
    }
  }

  /// Another version of a chunk does not match its stripe's parity, so the batch gets new stripes.
  void restripe_batch(uint64_t attempt_id, std::span<const proto::LostSlot> slots) {
    std::set<SlotId> lost_ids;
    std::vector<const proto::LostSlot*> rewritten_slots;
    for (const proto::LostSlot& slot : slots) {
      if (slot.attempt_id() != attempt_id) continue;
      lost_ids.insert(get_slot_id(slot));
      if (rewritten_slots_.contains(get_slot_id(slot))) rewritten_slots.push_back(&slot);
    }
    if (rewritten_slots.empty()) return;
    options_.observer.report_notice(fmt::format(
        "an erasure separates {} lost chunks of batch \"{}\" from the backup's versions, so the "
        "batch is restriped; `fidelis wait` then waits for any erasure that is repeated",
        rewritten_slots.size(), rewritten_slots.front()->batch_name()));
    const Status status = replace_stripes(attempt_id, lost_ids);
    for (const proto::LostSlot* slot : rewritten_slots) {
      if (status) {
        count_chunk(*slot);
      } else {
        errors_.emplace(get_slot_id(*slot),
                        status.get_error().add_context("cannot restripe the batch"));
      }
    }
  }

  Status replace_stripes(uint64_t attempt_id, const std::set<SlotId>& lost_ids) {
    // It must have every withdrawal that the stripes reflect.
    catalog_ = FIDELIS_TRY(export_catalog(session_, false));
    const RepairSource source = FIDELIS_TRY(load_source(attempt_id));
    const proto::BatchRecord& record = FIDELIS_TRY(get_stored_batch(attempt_id))->record();
    return restripe_with_restored_chunks(
        session_, record,
        [&](const proto::Stripe& stripe, uint32_t slot_index,
            bool has_grant) -> Result<std::optional<RestoredChunk>> {
          if (has_grant && !lost_ids.contains({attempt_id, stripe.stripe_index(), slot_index}))
            return std::nullopt;
          if (std::cmp_greater(stripe.erased_sample_count(),
                               record.withdrawn_sample_indexes_size())) {
            return make_error(ErrorCode::kFailedPrecondition,
                              "a sample was withdrawn during the restore; run it again");
          }
          return FIDELIS_TRY(source.select_chunk(stripe.slots(static_cast<int>(slot_index)),
                                                 stripe.erased_sample_count()));
        });
  }

  void report_lost_slot(const proto::LostSlot& lost) {
    std::string cause = "it was lost during the restore; run it again";
    if (const auto error = errors_.find(get_slot_id(lost)); error != errors_.end()) {
      cause = error->second.message;
    } else if (written_slots_.contains(get_slot_id(lost))) {
      cause = is_paused_ ? "it is written, but maintenance is paused"
                         : "it is written, but maintenance has found no machine for it; replace or "
                           "add machines";
    }
    report_.failures.push_back(fmt::format(
        "the {} in stripe_index={} slot_index={} of batch \"{}\" is still unreadable: {}",
        lost.slot().kind() == proto::SLOT_KIND_SITE ? "site chunk" : "tile", lost.stripe_index(),
        lost.slot_index(), lost.batch_name(), cause));
  }

  Session& session_;
  const RestoreOptions& options_;
  const BackupDirectory& directory_;
  const proto::BackupSnapshot snapshot_;
  proto::BackupSnapshot catalog_;
  TimePoint retry_deadline_;
  std::set<SlotId> written_slots_;
  /// The backup has another version of these.
  std::set<SlotId> rewritten_slots_;
  bool is_paused_ = false;
  std::map<SlotId, Error> errors_;
  BackupReport report_;
};

}  // namespace

Result<BackupReport> restore_lost_chunks(Session& session, const RestoreOptions& options) {
  const auto directory = FIDELIS_TRY(BackupDirectory::open_for_reading(options.directory));
  return DamageRepair(session, options, directory, FIDELIS_TRY(directory.load_committed_snapshot()))
      .run_repair();
}

}  // namespace fidelis
