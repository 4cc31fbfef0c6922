#include "backup/damage_repair.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <thread>

#include "backup/backup_directory.h"
#include "backup/catalog_export.h"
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
constexpr Duration kPollInterval = 500ms;

/// An attempt ID, a stripe index and a slot index.
using SlotId = std::tuple<uint64_t, uint32_t, uint32_t>;

SlotId get_slot_id(const proto::LostSlot& lost) {
  return {lost.attempt_id(), lost.stripe_index(), lost.slot_index()};
}

/// What the backup and the cluster have of one batch.
struct BatchSource {
  proto::BackupBatch stored;
  proto::Manifest manifest;
  ChunkList chunks;
};

/// Returns the content that the record of `lost` names, given the backup's earlier version.
Result<ByteSource> repeat_erasures(const BatchSource& source, const proto::LostSlot& lost,
                                   const BackupChunk& chunk, const Buffer& content) {
  if (!chunk.is_site()) {
    const auto& starts = source.manifest.sample_group_starts();
    const uint32_t start = starts.at(static_cast<int>(chunk.column_index));
    const uint32_t end = starts.at(static_cast<int>(chunk.column_index + 1));
    std::vector<uint32_t> indexes;
    for (const uint32_t index : source.stored.record().withdrawn_sample_indexes() |
                                    std::views::take(lost.erased_sample_count())) {
      if (index >= start && index < end) indexes.push_back(index - start);
    }
    std::ranges::sort(indexes);
    const EncodedTile tile =
        FIDELIS_TRY(erase_samples(ByteSource(content), chunk.cell_digest, indexes));
    if (tile.sample_major.digest == get_content(lost.slot().primary()).digest)
      return tile.sample_major_chunk;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "an erasure has rewritten it since the backup; restore the backup to a new "
                    "cluster, and repeat the later withdrawals");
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
    for (const auto& [attempt_id, lost] : slots_by_attempt)
      FIDELIS_TRY(repair_batch(attempt_id, lost, plan.size_bytes));
    FIDELIS_TRY(wait_for_adoption());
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

  Result<BatchSource> load_source(uint64_t attempt_id) const {
    const auto stored = std::ranges::find(catalog_.batches(), attempt_id, [](const auto& batch) {
      return batch.record().attempt_id();
    });
    const proto::BackupBatch* batch =
        stored == catalog_.batches().end() ? nullptr : find_batch(snapshot_, stored->batch_id());
    if (batch == nullptr || !batch->has_files())
      return make_error(ErrorCode::kNotFound, "the backup lacks that batch");
    proto::Manifest manifest = FIDELIS_TRY(directory_.load_manifest(*batch));
    return BatchSource{*stored, std::move(manifest),
                       FIDELIS_TRY(directory_.load_chunk_list(*batch))};
  }

  Status repair_batch(uint64_t attempt_id, std::span<const proto::LostSlot* const> slots,
                      uint64_t total_bytes) {
    using Outcome = std::pair<const proto::LostSlot*, Status>;
    const Result<BatchSource> source = load_source(attempt_id);
    ThreadPool pool(kWriteThreadCount);
    TaskWindow<Outcome> tasks(pool, kWindowBytes, [&](const Outcome& outcome) {
      const auto& [lost, status] = outcome;
      if (status) {
        written_slots_.insert(get_slot_id(*lost));
        ++report_.chunk_count;
        report_.size_bytes += lost->slot().primary().size_bytes();
        options_.observer.report_progress(report_.size_bytes, total_bytes);
      } else {
        errors_.emplace(get_slot_id(*lost), status.get_error());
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

  /// Thread-safe.
  Status repair_slot(const BatchSource& source, const proto::LostSlot& lost) const {
    const auto expected = BackupChunk::describe_slot(lost.slot());
    const BackupChunk* chunk = find_chunk(source.chunks, expected);
    if (chunk == nullptr) return make_error(ErrorCode::kNotFound, "the backup lacks that chunk");
    const Buffer content =
        FIDELIS_TRY(directory_.get_chunk_file(source.stored.batch_id(), *chunk).load_content());
    const ByteSource payload = chunk->digest == expected.digest
                                   ? ByteSource(content)
                                   : FIDELIS_TRY(repeat_erasures(source, lost, *chunk, content));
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
      request.add_failed_node_ids(node_id);
    }
  }

  /// A slot that could not be written is rebuilt too, if its stripe has enough parity left.
  Status wait_for_adoption() {
    size_t least_count = SIZE_MAX;
    for (TimePoint deadline;; std::this_thread::sleep_for(kPollInterval)) {
      const std::vector<proto::LostSlot> slots = FIDELIS_TRY(list_selected_slots());
      const size_t pending_count = std::ranges::count_if(
          slots, [&](const auto& slot) { return written_slots_.contains(get_slot_id(slot)); });
      if (pending_count < least_count) deadline = Clock::now() + kAdoptionTimeout;
      least_count = std::min(least_count, pending_count);
      const bool is_paused =
          pending_count != 0 &&
          FIDELIS_TRY(session_.call_coordinator<proto::ClusterStatus>(proto::GetStatusRequest()))
              .is_paused();
      if (pending_count != 0 && !is_paused && Clock::now() < deadline) continue;
      for (const proto::LostSlot& slot : slots) report_lost_slot(slot, is_paused);
      return {};
    }
  }

  void report_lost_slot(const proto::LostSlot& lost, bool is_paused) {
    std::string cause = "it was lost during the restore; run it again";
    if (const auto error = errors_.find(get_slot_id(lost)); error != errors_.end()) {
      cause = error->second.message;
    } else if (written_slots_.contains(get_slot_id(lost))) {
      cause = is_paused ? "it is written, but maintenance is paused"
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
  std::set<SlotId> written_slots_;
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
