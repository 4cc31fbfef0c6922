#include "backup/backup_creation.h"

#include <algorithm>
#include <cstdio>
#include <map>
#include <set>
#include <thread>

#include "backup/backup_verification.h"
#include "backup/batch_export.h"
#include "backup/catalog_export.h"
#include "backup/damage_report.h"
#include "backup/lost_commits.h"
#include "backup/replaced_batches.h"
#include "backup/snapshot_merge.h"
#include "base/failpoint.h"
#include "executor/catalog_queries.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
/// A chunk that has just moved or been erased looks lost, until its stripe is exported again.
constexpr int kMaxLossRetryCount = 3;

struct BatchProgress {
  bool is_finished() const {
    return outcome && (outcome->is_complete() || loss_count > kMaxLossRetryCount);
  }

  /// The withdrawals that preceded the run, or the batch's first export.
  ErasureCounts required_counts;
  std::optional<ExportOutcome> outcome;
  /// The successive attempts that found only lost chunks.
  int loss_count = 0;
};

/// Returns null for a withdrawn batch without files, so that the repetition of a run succeeds.
Result<const proto::BackupBatch*> select_pruned_batch(const proto::BackupSnapshot& snapshot,
                                                      const std::string& name) {
  std::vector<const proto::BackupBatch*> kept_batches;
  std::vector<const proto::BackupBatch*> removed_batches;
  for (const proto::BackupBatch& batch : snapshot.batches()) {
    if (batch.divergence() == proto::DIVERGENCE_OMITTED || !is_committed(batch))
      (batch.has_files() ? kept_batches : removed_batches).push_back(&batch);
  }
  auto batch = select_batch(kept_batches, name);
  if (!batch.has_code(ErrorCode::kNotFound)) return batch;
  if (!select_batch(removed_batches, name).has_code(ErrorCode::kNotFound)) return nullptr;
  return batch.get_error().add_context(
      "--prune-batch takes a batch that the cluster has withdrawn or lost");
}

class BackupCreation {
 public:
  BackupCreation(Session& session, const CreationOptions& options, const BackupDirectory& directory)
      : session_(session), options_(options), directory_(directory) {}

  Result<BackupReport> run_backup(const std::string& cluster_id) {
    FIDELIS_TRY(claim_directory(cluster_id));
    // A catalog from before the directory's lock could be older than the previous snapshot.
    const proto::BackupSnapshot catalog = FIDELIS_TRY(export_resolved_catalog());
    epoch_ = catalog.epoch();
    FIDELIS_TRY(prune_batches(catalog));
    FIDELIS_TRY(apply_catalog(catalog));
    while (!FIDELIS_TRY(export_batches())) {
      FIDELIS_TRY(apply_catalog(FIDELIS_TRY(export_resolved_catalog())));
    }
    const Status comparison = mark_batches_replaced_in_cluster(session_, directory_, snapshot_);
    const UnlistedFiles files = FIDELIS_TRY(commit_snapshot());
    report_unknown_files(files, options_.observer);
    report_.failures = files.failures;
    if (!comparison) {
      report_.failures.push_back(
          fmt::format("cannot tell whether a withdrawn batch has replaced a lost one: {}",
                      comparison.get_error().message));
    }
    report_.unix_seconds = snapshot_.unix_seconds();
    for (const proto::BackupBatch& batch : snapshot_.batches()) report_batch(batch);
    if (has_outdated_annotation_) {
      report_.failures.emplace_back(
          "the cluster has lost its latest gene annotation, which the backup keeps; run `fidelis "
          "genes import` again");
    }
    // The run has read no chunk that the backup already had.
    report_lost_chunks(
        session_, [](const std::string&) { return true; }, options_.observer, report_);
    if (report_.failures.empty()) record_backup(catalog.withdrawal_digest());
    return report_;
  }

 private:
  Status claim_directory(const std::string& cluster_id) {
    Result<proto::BackupSnapshot> previous = directory_.load_snapshot();
    if (previous.has_code(ErrorCode::kNotFound)) {
      snapshot_.set_cluster_id(cluster_id);
      return directory_.commit_snapshot(snapshot_);
    }
    snapshot_ = FIDELIS_TRY(previous);
    if (snapshot_.cluster_id() == cluster_id) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is the backup of another cluster: cluster_id={} expected={}",
                      directory_.get_path().string(), snapshot_.cluster_id(), cluster_id);
  }

  Result<proto::BackupSnapshot> export_resolved_catalog() const {
    proto::BackupSnapshot catalog = FIDELIS_TRY(export_whole_catalog(session_, snapshot_));
    resolve_lost_commits(directory_, snapshot_, catalog);
    return catalog;
  }

  Status apply_catalog(const proto::BackupSnapshot& catalog) {
    if (catalog.epoch() != epoch_) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the catalog was recovered during the backup; run it again");
    }
    const NameHashes withdrawn_names = find_added_withdrawals(catalog, snapshot_);
    proto::BackupSnapshot merged = merge_catalog(snapshot_, catalog);
    FIDELIS_TRY(mark_returned_samples(catalog, merged));
    snapshot_ = std::move(merged);
    catalog_unix_seconds_ = catalog.unix_seconds();
    has_outdated_annotation_ = !catalog.annotation_frame().empty() &&
                               catalog.annotation_frame() != snapshot_.annotation_frame();
    // A name means one person, and no erasure reaches the batches that only the backup has.
    for (proto::BackupBatch& batch : *snapshot_.mutable_batches()) {
      if (follows_cluster(batch) || !batch.has_files()) continue;
      apply_withdrawals(withdrawn_names, batch);
      adopt_omitted_withdrawals(catalog, batch);
    }
    return {};
  }

  /// The ingest of a new batch could not refuse the withdrawn names that the cluster lacks.
  Status mark_returned_samples(const proto::BackupSnapshot& catalog,
                               proto::BackupSnapshot& merged) const {
    const NameHashes added_names = find_added_withdrawals(snapshot_, catalog);
    for (proto::BackupBatch& batch : *merged.mutable_batches()) {
      if (!is_committed(batch) || find_batch(snapshot_, batch.batch_id()) != nullptr) continue;
      NameHashes lost_names = find_unchecked_names(catalog, batch);
      lost_names.insert(added_names.begin(), added_names.end());
      if (lost_names.empty()) continue;
      for (const std::string& name :
           FIDELIS_TRY(list_samples(session_, {batch.record().batch_name()}))) {
        if (const uint64_t hash = hash_sample_name(name); lost_names.contains(hash))
          batch.add_unresolved_name_hashes(hash);
      }
    }
    return {};
  }

  /// Without a readable manifest, the names wait in `batch` for a later run or for its restore.
  void apply_withdrawals(NameHashes names, proto::BackupBatch& batch) {
    names.merge(take_unresolved_names(batch));
    if (names.empty()) return;
    const Result<proto::Manifest> manifest = directory_.load_manifest(batch);
    if (manifest) {
      withdraw_names(names, *manifest, batch);
      return;
    }
    batch.mutable_unresolved_name_hashes()->Assign(names.begin(), names.end());
    manifest_errors_[batch.batch_id()] = manifest.get_error().message;
  }

  /// Commits the previous snapshot without them, so that their space is free for this run.
  Status prune_batches(const proto::BackupSnapshot& catalog) {
    const proto::BackupSnapshot merged = merge_catalog(snapshot_, catalog);
    std::set<const proto::BackupBatch*> batches;
    for (const std::string& name : options_.pruned_batch_names) {
      if (const auto* batch = FIDELIS_TRY(select_pruned_batch(merged, name))) batches.insert(batch);
    }
    for (const proto::BackupBatch* batch : batches) {
      mark_replaced_batches(directory_, merged, *batch, snapshot_);
      prune_batch(*batch, snapshot_);
    }
    if (!batches.empty()) FIDELIS_TRY(commit_snapshot());
    return {};
  }

  /// Returns whether `snapshot_` is ready for its commit.
  Result<bool> export_batches() {
    const TimePoint start_time = Clock::now();
    std::vector<proto::BackupBatch*> batches;
    for (proto::BackupBatch& batch : *snapshot_.mutable_batches()) {
      if (!follows_cluster(batch)) continue;
      const auto [progress, is_new] = progress_.try_emplace(batch.batch_id());
      if (is_new) {
        progress->second.required_counts = ErasureCounts::describe_record(batch.record());
        total_chunk_count_ += batch.chunk_count();
      }
      if (!progress->second.is_finished() && (is_new || !has_timed_out_)) batches.push_back(&batch);
    }
    bool is_outdated = false;
    const proto::BackupBatch* waiting_batch = nullptr;
    for (proto::BackupBatch* batch : batches) {
      BatchProgress& progress = progress_[batch->batch_id()];
      FIDELIS_TRY(attempt_export(*batch, progress));
      is_outdated |= progress.outcome->is_record_outdated;
      if (!progress.is_finished() && waiting_batch == nullptr) waiting_batch = batch;
    }
    if (waiting_batch == nullptr) return !is_outdated;
    has_timed_out_ = has_timed_out_ || Clock::now() - progress_time_ >= options_.timeout;
    if (has_timed_out_ || is_outdated) return !is_outdated;
    if (!std::exchange(has_reported_wait_, true)) {
      options_.observer.report_notice("waiting: " + describe_incomplete_batch(*waiting_batch));
    }
    // Each attempt checks all files of a batch, so a large one is polled less often.
    std::this_thread::sleep_for(std::max(
        kMinRetryDelay, std::min<Duration>(Clock::now() - start_time, options_.timeout / 8)));
    return false;
  }

  Status attempt_export(proto::BackupBatch& batch, BatchProgress& progress) {
    const auto count_pending = [](const ExportOutcome& outcome) {
      return outcome.unerased_chunk_count + outcome.unreadable_chunk_count;
    };
    const auto report_chunk = [&] {
      if (!progress.outcome)
        options_.observer.report_progress(std::min(++visited_chunk_count_, total_chunk_count_),
                                          total_chunk_count_);
    };
    const ExportOutcome outcome = FIDELIS_TRY(
        export_batch(session_, directory_, epoch_, progress.required_counts, report_chunk, batch));
    if (!progress.outcome || count_pending(outcome) < count_pending(*progress.outcome))
      progress_time_ = Clock::now();
    const bool has_only_losses = outcome.unerased_chunk_count == 0 && outcome.read_error &&
                                 outcome.read_error->code == ErrorCode::kCorruption;
    progress.loss_count = has_only_losses ? progress.loss_count + 1 : 0;
    progress.outcome = outcome;
    report_.chunk_count += outcome.copied_chunk_count;
    report_.size_bytes += outcome.copied_bytes;
    return {};
  }

  std::string describe_incomplete_batch(const proto::BackupBatch& batch) const {
    const ExportOutcome& outcome = *progress_.at(batch.batch_id()).outcome;
    const std::string name = describe_batch(snapshot_, batch);
    if (outcome.read_error) {
      return fmt::format("the cluster cannot read {} chunks of {}: {:.600}",
                         outcome.unreadable_chunk_count, name, outcome.read_error->message);
    }
    return fmt::format("the erasure of {} chunks of {} is pending; `fidelis wait` waits for it",
                       outcome.unerased_chunk_count, name);
  }

  /// Also deletes the obsolete files.
  Result<UnlistedFiles> commit_snapshot() {
    snapshot_.set_run_number(snapshot_.run_number() + 1);
    hit_failpoint("backup.before_commit");
    FIDELIS_TRY(directory_.commit_snapshot(snapshot_));
    hit_failpoint("backup.after_commit");
    UnlistedFiles files = FIDELIS_TRY(directory_.list_unlisted_files(snapshot_));
    std::set<std::filesystem::path> changed_directories;
    for (const std::filesystem::path& path : files.obsolete_paths) {
      if (std::remove(path.c_str()) != 0) return make_errno_error("delete", path);
      hit_failpoint("backup.file_deleted");
      changed_directories.erase(path);
      changed_directories.insert(path.parent_path());
    }
    for (const auto& path : changed_directories) FIDELIS_TRY(sync_directory(path));
    return files;
  }

  void report_batch(const proto::BackupBatch& batch) {
    const std::string name = describe_batch(snapshot_, batch);
    std::vector<std::string>& failures = report_.failures;
    const bool has_unerased_files =
        batch.has_files() &&
        !ErasureCounts::describe_files(batch.files())
             .covers_counts(follows_cluster(batch)
                                ? progress_.at(batch.batch_id()).required_counts
                                : ErasureCounts::describe_record(batch.record()));
    if (is_committed(batch)) ++report_.batch_count;
    if (follows_cluster(batch)) {
      if (!batch.unresolved_name_hashes().empty()) {
        failures.push_back(
            fmt::format("{} has {} samples that the backup had withdrawn before; run `fidelis "
                        "withdraw` for those of your list of withdrawn samples",
                        name, batch.unresolved_name_hashes_size()));
      }
      if (progress_.at(batch.batch_id()).outcome->is_complete()) return;
      failures.push_back(describe_incomplete_batch(batch) +
                         (!batch.has_files() || batch.files().missing_chunk_count() != 0
                              ? ". The backup cannot restore that batch"
                              : ". The backup keeps their earlier versions") +
                         (has_unerased_files ? ", which hold withdrawn values" : ""));
      return;
    }
    if (batch.has_files() && !batch.unresolved_name_hashes().empty()) {
      failures.push_back(
          fmt::format("the files of {} may hold values of withdrawn samples, and {}; repair that "
                      "file, or pass --prune-batch",
                      name, manifest_errors_.at(batch.batch_id())));
    }
    if (batch.divergence() == proto::DIVERGENCE_LOST_WITHDRAWAL) {
      failures.push_back(fmt::format(
          "the cluster has lost a withdrawal of {}, which the backup keeps; repeat it", name));
    } else if (batch.divergence() == proto::DIVERGENCE_OMITTED) {
      failures.push_back(fmt::format(
          "the cluster has lost {}, which the backup keeps; restore it, or pass --prune-batch",
          name));
    } else if (has_unerased_files) {
      failures.push_back(fmt::format(
          "the files of the withdrawn {} hold values of withdrawn samples; pass --prune-batch",
          name));
    } else if (batch.has_files()) {
      options_.observer.report_notice(
          fmt::format("the withdrawn {} stays in the backup until --prune-batch names it", name));
    }
  }

  void record_backup(uint64_t withdrawal_digest) const {
    proto::RecordBackupRequest request;
    request.mutable_record()->set_unix_seconds(catalog_unix_seconds_);
    request.mutable_record()->set_sequence(snapshot_.sequence());
    request.mutable_record()->set_withdrawal_digest(withdrawal_digest);
    if (const auto response = session_.call_coordinator<proto::Empty>(request); !response) {
      options_.observer.report_notice("`fidelis status` will not show this backup: " +
                                      response.get_error().message);
    }
  }

  Session& session_;
  const CreationOptions& options_;
  const BackupDirectory& directory_;
  uint64_t epoch_ = 0;
  /// The previous snapshot, and then the next one.
  proto::BackupSnapshot snapshot_;
  int64_t catalog_unix_seconds_ = 0;
  /// These two are by batch ID.
  std::map<uint64_t, BatchProgress> progress_;
  std::map<uint64_t, std::string> manifest_errors_;
  uint64_t visited_chunk_count_ = 0;
  uint64_t total_chunk_count_ = 0;
  TimePoint progress_time_ = Clock::now();
  bool has_reported_wait_ = false;
  bool has_timed_out_ = false;
  bool has_outdated_annotation_ = false;
  BackupReport report_;
};

}  // namespace

Result<BackupReport> create_backup(Session& session, const CreationOptions& options) {
  // A caller without the role creates no directory.
  const std::string cluster_id = FIDELIS_TRY(export_catalog(session, false)).cluster_id();
  const auto directory = FIDELIS_TRY(BackupDirectory::open_for_writing(options.directory));
  return BackupCreation(session, options, directory).run_backup(cluster_id);
}

}  // namespace fidelis
