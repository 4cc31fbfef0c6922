#include "maintenance/ploidy_migration.h"

#include "base/log.h"
#include "base/periodic_task.h"
#include "maintenance/maintenance_keys.h"
#include "model/manifest_encoding.h"
#include "model/profile_version.h"
#include "query/plan/profile_correction.h"
#include "query/plan/record_kind_probe.h"

namespace fidelis {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMaxRetryDelay = 10min;
constexpr unsigned kScanThreadCount = 2;
constexpr size_t kScanMemoryBytes = size_t{256} << 20;

class PloidyMigration {
 public:
  PloidyMigration(const CoordinatorContext& context, const std::atomic<bool>& is_leader)
      : context_(context),
        is_leader_(is_leader),
        task_(kPollInterval, [this] { migrate_batches(); }) {}
  ~PloidyMigration() { stop_source_.request_stop(); }

 private:
  struct BatchProgress {
    AutosomalZones zones;
    Backoff backoff{kPollInterval, kMaxRetryDelay};
    TimePoint retry_time;
  };

  bool may_start_batch() const {
    return is_leader_ && !stop_source_.stop_requested() &&
           !parse_maintenance_settings(*context_.catalog.get_snapshot()).is_paused();
  }

  static bool needs_migration(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
    return needs_record_kinds(snapshot, attempt_id) || needs_ploidies(snapshot, attempt_id);
  }

  static bool needs_record_kinds(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
    const Batch* batch = snapshot.find_batch(attempt_id);
    return batch != nullptr && batch->is_committed() && !batch->manifest->has_record_kinds() &&
           snapshot.find_value(make_record_kinds_key(attempt_id)) == nullptr;
  }

  static bool needs_ploidies(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
    const Batch* batch = snapshot.find_batch(attempt_id);
    return batch != nullptr && batch->is_committed() &&
           batch->manifest->profile_version() < kExactProfileVersion &&
           snapshot.find_value(make_ploidy_key(attempt_id)) == nullptr;
  }

  /// Returns the names by attempt ID.
  std::map<uint64_t, std::string> list_pending_batches() const {
    const SnapshotPointer snapshot = context_.catalog.get_snapshot();
    std::map<uint64_t, std::string> names;
    for (const auto& [attempt_id, batch] : snapshot->get_batches()) {
      if (needs_migration(*snapshot, attempt_id)) names[attempt_id] = batch->record.batch_name();
    }
    return names;
  }

  void migrate_batches() {
    const std::map<uint64_t, std::string> names = list_pending_batches();
    std::erase_if(progress_, [&](const auto& entry) { return !names.contains(entry.first); });
    for (const auto& [attempt_id, name] : names) {
      if (!may_start_batch()) return;
      BatchProgress& progress = progress_[attempt_id];
      if (Clock::now() < progress.retry_time) continue;
      const Status status = migrate_batch(attempt_id, name, progress.zones);
      if (status) {
        progress_.erase(attempt_id);
      } else if (!status.has_code(ErrorCode::kCancelled)) {
        log_warning("cannot measure the profile of batch_name={} yet: {}", name,
                    status.get_error().message);
        progress.retry_time = Clock::now() + progress.backoff.take_delay();
      }
    }
  }

  Status migrate_batch(uint64_t attempt_id, const std::string& name, AutosomalZones& zones) const {
    const SnapshotPointer first_snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
    if (!needs_migration(*first_snapshot, attempt_id)) return {};
    // With a session of its own, the coordinator's calls do not queue behind chunk data.
    SessionConfig config = context_.config.session;
    config.coordinator_addresses = context_.session.get_coordinator_addresses();
    ScanClient client(FIDELIS_TRY(Session::create_session(std::move(config))),
                      {.thread_pool = std::make_shared<ThreadPool>(kScanThreadCount),
                       .index_cache_bytes = 0,
                       .site_cache_bytes = 0});
    const ScanRequest request{.memory_limit_bytes = kScanMemoryBytes,
                              .traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE};
    if (needs_record_kinds(*first_snapshot, attempt_id)) {
      const ProbedRecordKinds kinds = FIDELIS_TRY(
          probe_record_kinds(client, request, attempt_id, name, stop_source_.get_token()));
      FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
        return needs_record_kinds(snapshot, attempt_id)
                   ? store_record_kinds(*snapshot.find_batch(attempt_id), kinds)
                   : Status();
      }));
    }
    if (!needs_ploidies(*first_snapshot, attempt_id)) return {};
    FIDELIS_TRY(measure_autosomal_ploidies(client, request, attempt_id, name,
                                           stop_source_.get_token(), zones));
    return retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
      return needs_ploidies(snapshot, attempt_id)
                 ? store_ploidies(*snapshot.find_batch(attempt_id), zones)
                 : Status();
    });
  }

  Status store_record_kinds(const Batch& batch, const ProbedRecordKinds& kinds) const {
    proto::Manifest addition;
    addition.mutable_record_kinds()->set_has_monomorphic_records(kinds.has_monomorphic_records);
    addition.mutable_record_kinds()->set_has_untracked_ploidies(
        !kinds.high_ploidy_contigs.empty() ||
        make_record_schema(*batch.manifest).fields.corrects_block_genotypes());
    *addition.mutable_record_kinds()->mutable_shift_ranges() = kinds.shift_ranges;
    const uint64_t attempt_id = batch.record.attempt_id();
    Transaction transaction;
    transaction.require_revision(make_batch_key(attempt_id), batch.mod_revision)
        .put_value(make_record_kinds_key(attempt_id), addition.SerializeAsString())
        .put_value(kPloidyRevisionKey, "");
    FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    log_info("measured the record kinds of batch_name={}", batch.record.batch_name());
    return {};
  }

  Status store_ploidies(const Batch& batch, const AutosomalZones& zones) const {
    proto::Manifest addition;
    addition.set_format_version(batch.manifest->format_version());
    *addition.mutable_measured_ploidies() = collect_measured_ploidies(zones);
    const std::string key = make_ploidy_key(batch.record.attempt_id());
    Transaction transaction;
    transaction.require_revision(make_batch_key(batch.record.attempt_id()), batch.mod_revision)
        .require_revision(key, 0);
    const proto::PagedValue reference = FIDELIS_TRY(
        context_.catalog.write_paged_value(key + "/", compress_manifest(addition), transaction));
    transaction.put_value(key, reference.SerializeAsString()).put_value(kPloidyRevisionKey, "");
    FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    log_info("measured the ploidies of batch_name={}", batch.record.batch_name());
    return {};
  }

  const CoordinatorContext& context_;
  const std::atomic<bool>& is_leader_;
  std::stop_source stop_source_;
  /// By attempt ID. A scan that a withdrawal or an outage has ended resumes at its contig.
  std::map<uint64_t, BatchProgress> progress_;
  PeriodicTask task_;
};

}  // namespace

std::shared_ptr<void> start_ploidy_migration(const CoordinatorContext& context,
                                             const std::atomic<bool>& is_leader) {
  return std::make_shared<PloidyMigration>(context, is_leader);
}

}  // namespace fidelis
