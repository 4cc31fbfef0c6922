#include "backup/backup_restoration.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "backup/backup_verification.h"
#include "backup/batch_import.h"
#include "backup/catalog_export.h"
#include "backup/damage_report.h"
#include "backup/lost_commits.h"
#include "backup/replaced_batches.h"
#include "backup/restore_announcement.h"
#include "backup/snapshot_merge.h"
#include "base/compression.h"
#include "base/failpoint.h"
#include "executor/catalog_queries.h"
#include "model/sample_name_hash.h"
#include "proto/genes.pb.h"

namespace fidelis {
namespace {

constexpr size_t kMaxListedSampleCount = 20;

std::vector<std::string> select_names(const auto& sample_names, const NameHashes& hashes) {
  std::vector<std::string> names;
  for (const std::string& name : sample_names) {
    if (hashes.contains(hash_sample_name(name))) names.push_back(name);
  }
  return names;
}

Error make_sample_error(const std::string& batch_description, size_t sample_count,
                        std::span<const std::string> names) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the backup has withdrawn {} samples of {} that the cluster has, among them "
                    "[{}]; run `fidelis withdraw` first",
                    sample_count, batch_description,
                    fmt::join(names.first(std::min(names.size(), kMaxListedSampleCount)), ", "));
}

class BackupRestoration {
 public:
  BackupRestoration(const std::shared_ptr<Session>& session, const RestoreOptions& options,
                    const BackupDirectory& directory, proto::BackupSnapshot snapshot)
      : session_(session),
        options_(options),
        directory_(directory),
        snapshot_(std::move(snapshot)) {}

  Result<BackupReport> run_restore() {
    const IngestOptions write_options = FIDELIS_TRY(make_write_options());
    for (const Error& error : FIDELIS_TRY(directory_.list_snapshot_errors(snapshot_)))
      options_.observer.report_notice(error.message + "; the snapshot's other file is used");
    catalog_ = FIDELIS_TRY(export_resolved_catalog(true));
    FIDELIS_TRY(check_withdrawals(catalog_));
    std::vector<const proto::BackupBatch*> batches = FIDELIS_TRY(select_batches());
    std::erase_if(batches, [&](const proto::BackupBatch* batch) {
      const Status status = check_complete_batch(snapshot_, *batch);
      if (!status) report_.failures.push_back(status.get_error().message);
      return !status;
    });
    replacements_ = postpone_replaced_batches(
        directory_, options_.batch_names.empty() ? list_unstored_batches() : batches, batches);
    RestorePlan plan{.cluster_id = snapshot_.cluster_id(),
                     .unix_seconds = snapshot_.unix_seconds()};
    for (const proto::BackupBatch* batch : batches) {
      plan.batch_descriptions.push_back(describe_batch(snapshot_, *batch) +
                                        (is_committed(*batch) ? "" : ", which was withdrawn"));
      plan.size_bytes += batch->files().size_bytes();
    }
    if (options_.confirm_plan) {
      FIDELIS_TRY(options_.confirm_plan(plan));
      // The question may have been open during an ingest.
      FIDELIS_TRY(check_withdrawals(FIDELIS_TRY(export_resolved_catalog(false))));
    }
    report_.unix_seconds = snapshot_.unix_seconds();
    const bool is_whole = options_.batch_names.empty();
    for (const proto::BackupBatch& page :
         list_restore_announcements(directory_, snapshot_, catalog_)) {
      FIDELIS_TRY(import_withdrawal(page));
    }
    // These precede the batches, since they hide the header lines that name their samples in every
    // batch.
    for (const proto::BackupBatch& page : catalog_.batches()) {
      if (page.omission_sequence() != 0) FIDELIS_TRY(import_withdrawal(page));
    }
    for (const proto::BackupBatch& batch : snapshot_.batches()) {
      const proto::BackupBatch* stored = find_batch(catalog_, batch.batch_id());
      if (stored == nullptr) {
        const bool is_copied =
            (is_whole && !is_committed(batch)) || batch.record().announces_restore();
        FIDELIS_TRY(is_copied ? import_withdrawal(batch) : import_withdrawn_names(batch));
      } else if (!is_committed(*stored)) {
        FIDELIS_TRY(import_added_names(batch));
      }
    }
    for (const proto::BackupBatch* batch : batches)
      FIDELIS_TRY(import_batch(*batch, write_options, plan.size_bytes));
    if (is_whole) {
      FIDELIS_TRY(import_annotation());
      FIDELIS_TRY(import_freezes());
    }
    if (!stored_batch_names_.empty()) {
      report_lost_chunks(
          *session_, [&](const std::string& name) { return stored_batch_names_.contains(name); },
          options_.observer, report_);
    }
    return report_;
  }

 private:
  Result<proto::BackupSnapshot> export_resolved_catalog(bool includes_annotation) const {
    proto::BackupSnapshot catalog = FIDELIS_TRY(export_catalog(*session_, includes_annotation));
    resolve_lost_commits(directory_, snapshot_, catalog);
    return catalog;
  }

  /// Includes the withdrawn and the incomplete ones.
  std::vector<const proto::BackupBatch*> list_unstored_batches() const {
    std::vector<const proto::BackupBatch*> batches;
    for (const proto::BackupBatch& batch : snapshot_.batches()) {
      const proto::BackupBatch* stored = find_batch(catalog_, batch.batch_id());
      if (batch.record().state() != proto::BATCH_STATE_ABORTED &&
          (stored == nullptr || !is_committed(*stored))) {
        batches.push_back(&batch);
      }
    }
    return batches;
  }

  /// Returns nothing unless a batch that this restore has not committed has replaced `batch`.
  std::optional<std::string> describe_absent_replacement(const proto::BackupBatch& batch) const {
    if (options_.batch_names.empty() && is_omitted(batch) &&
        !batch.deleted_replacement_name().empty())
      return fmt::format("the deleted batch \"{}\"", batch.deleted_replacement_name());
    const auto replacement = replacements_.find(batch.batch_id());
    if (replacement == replacements_.end() ||
        restored_batch_ids_.contains(replacement->second->batch_id()))
      return std::nullopt;
    return describe_batch(snapshot_, *replacement->second);
  }

  /// Returns the batches that the cluster lacks, in commit order.
  Result<std::vector<const proto::BackupBatch*>> select_batches() {
    std::vector<const proto::BackupBatch*> candidates;
    for (const proto::BackupBatch& batch : snapshot_.batches()) {
      if (batch.has_files() || is_committed(batch)) candidates.push_back(&batch);
    }
    std::set<uint64_t> selected_ids;
    for (const std::string& name : options_.batch_names) {
      selected_ids.insert(FIDELIS_TRY(select_batch(candidates, name))->batch_id());
    }
    const bool is_whole = options_.batch_names.empty();
    std::vector<const proto::BackupBatch*> batches;
    for (const proto::BackupBatch& batch : snapshot_.batches()) {
      if (!is_whole && !selected_ids.contains(batch.batch_id())) continue;
      const proto::BackupBatch* stored = find_batch(catalog_, batch.batch_id());
      if (stored == nullptr) {
        if (!is_whole || is_committed(batch)) batches.push_back(&batch);
      } else if (is_committed(*stored)) {
        stored_batch_names_.insert(stored->record().batch_name());
      } else if (!is_whole) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the cluster has withdrawn {}, which a restore never undoes; restore it "
                          "to a new cluster, before any other restore",
                          describe_batch(snapshot_, batch));
      } else if (is_committed(batch)) {
        options_.observer.report_notice(
            fmt::format("{} is left out, because the cluster has withdrawn it",
                        describe_batch(snapshot_, batch)));
      }
    }
    return batches;
  }

  /// A restore erases nothing that the cluster has, so it refuses one that has withdrawn data.
  Status check_withdrawals(const proto::BackupSnapshot& catalog) const {
    const NameHashes added_names = find_added_withdrawals(snapshot_, catalog);
    for (const proto::BackupBatch& stored : catalog.batches()) {
      if (!is_committed(stored)) continue;
      const proto::BackupBatch* batch = find_batch(snapshot_, stored.batch_id());
      if (batch != nullptr) FIDELIS_TRY(check_stored_withdrawals(*batch, stored));
      // The backup records which of its withdrawals apply to such a batch.
      const bool is_tracked = batch != nullptr && (is_committed(*batch) || batch->has_files());
      NameHashes hashes = is_tracked ? NameHashes(batch->unresolved_name_hashes().begin(),
                                                  batch->unresolved_name_hashes().end())
                                     : added_names;
      if (!is_tracked) hashes.merge(find_unchecked_names(catalog, stored));
      if (hashes.empty()) continue;
      const std::string& batch_name = stored.record().batch_name();
      const std::vector<std::string> names =
          select_names(FIDELIS_TRY(list_samples(*session_, {batch_name})), hashes);
      if (!names.empty())
        return make_sample_error(describe_batch(catalog, stored), names.size(), names);
    }
    return {};
  }

  Status check_stored_withdrawals(const proto::BackupBatch& batch,
                                  const proto::BackupBatch& stored) const {
    const std::string name = describe_batch(snapshot_, batch);
    if (!is_committed(batch) &&
        count_undone_withdrawals(stored) <= count_undone_withdrawals(batch)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the backup has withdrawn {}, and the cluster has not; run `fidelis "
                        "withdraw --batch` first",
                        name);
    }
    NameHashes hashes(batch.withdrawn_name_hashes().begin(), batch.withdrawn_name_hashes().end());
    for (const uint64_t hash : stored.withdrawn_name_hashes()) hashes.erase(hash);
    if (!hashes.empty()) {
      const proto::Manifest manifest =
          batch.has_files() ? FIDELIS_TRY(directory_.load_manifest(batch)) : proto::Manifest();
      return make_sample_error(name, hashes.size(), select_names(manifest.sample_names(), hashes));
    }
    proto::BackupBatch erased = stored;
    const size_t key_count = adopt_erased_keys(snapshot_, erased);
    if (key_count == 0) return {};
    const auto& keys = erased.record().erased_info_keys();
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the backup has erased the INFO keys [{}] of {}, and the cluster has not; run `fidelis "
        "withdraw` for a withdrawn sample of it first, with a --keep-info that lacks them",
        fmt::join(keys.end() - static_cast<int>(key_count), keys.end(), ", "), name);
  }

  Status import_withdrawal(const proto::BackupBatch& batch) {
    proto::ImportWithdrawalRequest request;
    request.set_source_batch_id(batch.source_batch_id());
    request.set_undo_count(count_undone_withdrawals(batch));
    proto::BatchRecord& record = *request.mutable_record();
    *record.mutable_erased_info_keys() = batch.record().erased_info_keys();
    record.set_attempt_id(batch.batch_id());
    record.set_batch_name(batch.record().batch_name());
    record.set_state(batch.record().state());
    record.set_commit_unix_seconds(batch.record().commit_unix_seconds());
    *record.mutable_withdrawn_name_hashes() = batch.withdrawn_name_hashes();
    *record.mutable_long_name_sizes() = batch.record().long_name_sizes();
    *record.mutable_reused_name_hashes() = batch.record().reused_name_hashes();
    record.set_announces_restore(batch.record().announces_restore());
    FIDELIS_TRY(session_->call_coordinator<proto::Empty>(request));
    hit_failpoint("restore.withdrawal_imported");
    return {};
  }

  /// For a batch that the cluster has withdrawn itself, before it knew all withdrawn names.
  Status import_added_names(proto::BackupBatch batch) {
    const NameHashes added_names = find_added_withdrawals(batch, catalog_);
    const std::set<uint64_t> hashes(added_names.begin(), added_names.end());
    batch.mutable_withdrawn_name_hashes()->Assign(hashes.begin(), hashes.end());
    return import_withdrawn_names(batch);
  }

  Status import_withdrawn_names(const proto::BackupBatch& batch) {
    for (const proto::BackupBatch& page : make_name_pages(batch))
      FIDELIS_TRY(import_withdrawal(page));
    return {};
  }

  /// Leaves the batch out only if no repetition would restore it, since that changes the order.
  Status import_batch(const proto::BackupBatch& batch, const IngestOptions& write_options,
                      uint64_t total_bytes) {
    // No conflict would keep out a batch whose replacement is left out too.
    if (const std::optional<std::string> replacement = describe_absent_replacement(batch)) {
      report_.failures.push_back(fmt::format(
          "{} is not restored, because {} has or may have replaced it; --batch restores it "
          "nevertheless",
          describe_batch(snapshot_, batch), *replacement));
      return {};
    }
    BatchImport batch_import(session_, write_options, directory_, snapshot_, batch,
                             options_.observer, options_.is_same_deployment);
    const Status status = batch_import.import_batch([&](uint64_t size_bytes) {
      ++report_.chunk_count;
      options_.observer.report_progress(report_.size_bytes += size_bytes, total_bytes);
    });
    if (status) {
      ++report_.batch_count;
      restored_batch_ids_.insert(batch.batch_id());
      hit_failpoint("restore.batch_imported");
      return report_changed_order(batch);
    }
    const Error error = status.get_error().add_context(
        fmt::format("{} is not restored", describe_batch(snapshot_, batch)));
    const bool is_replaced = is_omitted(batch) && batch_import.has_conflict();
    if (!batch_import.has_file_error() && !is_replaced) return error;
    // A target that was unmounted or has failed is no damage of one batch.
    FIDELIS_TRY(directory_.load_committed_snapshot());
    report_.failures.push_back(error.message);
    return {};
  }

  /// A batch that a recovery has omitted regains its position, so only the catalog can tell.
  Status report_changed_order(const proto::BackupBatch& batch) const {
    const proto::BackupSnapshot catalog = FIDELIS_TRY(export_catalog(*session_, false));
    std::set<uint64_t> preceding_ids;
    for (const proto::BackupBatch& stored : catalog.batches()) {
      if (stored.batch_id() == batch.batch_id()) break;
      if (is_committed(stored)) preceding_ids.insert(stored.batch_id());
    }
    const auto& batches = snapshot_.batches();
    const auto position =
        std::ranges::find(batches, batch.batch_id(), &proto::BackupBatch::batch_id);
    const auto later = std::find_if(position, batches.end(), [&](const proto::BackupBatch& other) {
      return preceding_ids.contains(other.batch_id());
    });
    if (later == batches.end()) return {};
    options_.observer.report_notice(
        fmt::format("{} now follows {}, so the order of the samples differs from the backup's",
                    describe_batch(snapshot_, batch), describe_batch(snapshot_, *later)));
    return {};
  }

  Status import_annotation() {
    if (snapshot_.annotation_frame().empty()) return {};
    const auto decompress_frame = [](const proto::BackupSnapshot& snapshot) {
      return decompress_zstd(view_as_bytes(snapshot.annotation_frame()), kMaxMessageBytes);
    };
    const Buffer bytes = FIDELIS_TRY(decompress_frame(snapshot_));
    if (!catalog_.annotation_frame().empty()) {
      if (!std::ranges::equal(bytes, FIDELIS_TRY(decompress_frame(catalog_)))) {
        options_.observer.report_notice(
            "the cluster keeps its gene annotation, which differs from the backup's");
      }
      return {};
    }
    proto::ImportGenesRequest request;
    if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return make_error(ErrorCode::kCorruption, "the backup's gene annotation is invalid");
    }
    FIDELIS_TRY(session_->call_coordinator<proto::Empty>(request));
    return {};
  }

  /// Applies --backup-origin to the undecided batches of `freeze`, or else reports a failure.
  bool decide_members(proto::BackupFreeze& freeze) {
    for (const uint64_t batch_id : freeze.undecided_batch_ids()) {
      const proto::BackupBatch* batch = find_batch(snapshot_, batch_id);
      if (batch == nullptr) continue;
      if (!options_.is_same_deployment) {
        report_.failures.push_back(fmt::format(
            "freeze \"{}\" is not restored, because it has {} only if the cluster was not deployed "
            "again between the two. Pass --backup-origin=same-deployment if so, or else "
            "--backup-origin=other-deployment",
            freeze.record().name(), describe_batch(snapshot_, *batch)));
        return false;
      }
      if (*options_.is_same_deployment) freeze.add_batch_ids(batch_id);
    }
    return true;
  }

  Status import_freezes() {
    const proto::BackupSnapshot catalog = FIDELIS_TRY(export_resolved_catalog(false));
    for (proto::BackupFreeze freeze : snapshot_.freezes()) {
      if (!decide_members(freeze)) continue;
      const auto is_missing = [&](uint64_t batch_id) {
        const proto::BackupBatch* batch = find_batch(snapshot_, batch_id);
        return batch != nullptr && is_committed(*batch) && find_batch(catalog, batch_id) == nullptr;
      };
      if (const auto missing = std::ranges::find_if(freeze.batch_ids(), is_missing);
          missing != freeze.batch_ids().end()) {
        report_.failures.push_back(fmt::format(
            "freeze \"{}\" is not restored, because the cluster lacks {}", freeze.record().name(),
            describe_batch(snapshot_, *find_batch(snapshot_, *missing))));
        continue;
      }
      proto::ImportFreezeRequest request;
      *request.mutable_freeze() = freeze;
      const auto response = session_->call_coordinator<proto::Empty>(request);
      if (!response && !response.has_code(ErrorCode::kAlreadyExists)) return response.get_error();
      if (!response) report_.failures.push_back(response.get_error().message);
    }
    return {};
  }

  const std::shared_ptr<Session> session_;
  const RestoreOptions& options_;
  const BackupDirectory& directory_;
  const proto::BackupSnapshot snapshot_;
  /// Of the cluster, before any change.
  proto::BackupSnapshot catalog_;
  /// Of the selected batches that the cluster has already.
  std::set<std::string> stored_batch_names_;
  std::map<uint64_t, const proto::BackupBatch*> replacements_;
  std::set<uint64_t> restored_batch_ids_;
  BackupReport report_;
};

}  // namespace

Result<BackupReport> restore_backup(const std::shared_ptr<Session>& session,
                                    const RestoreOptions& options) {
  const auto directory = FIDELIS_TRY(BackupDirectory::open_for_reading(options.directory));
  return BackupRestoration(session, options, directory,
                           FIDELIS_TRY(directory.load_committed_snapshot()))
      .run_restore();
}

}  // namespace fidelis
