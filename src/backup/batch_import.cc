#include "backup/batch_import.h"

#include <algorithm>
#include <set>
#include <thread>

#include "backup/catalog_export.h"
#include "backup/lost_commits.h"
#include "backup/snapshot_merge.h"
#include "base/failpoint.h"
#include "ingest/batch_commit.h"
#include "ingest/repair_wait.h"
#include "ingest/stripe_writer.h"
#include "model/manifest_encoding.h"
#include "model/slot_intervals.h"

namespace fidelis {
namespace {

/// These threads verify files ahead of the writer, which then reads them from the page cache.
constexpr unsigned kReadThreadCount = 8;
/// Only parity and the transfers are in memory. Parity beyond its share is spilled.
constexpr uint64_t kMaxMemoryLimitBytes = uint64_t{2} << 30;
/// At most 80 machines are written at once, as by the parts of an ingest.
constexpr unsigned kWriteWindow = 4;
/// A batch that is left out loses its position, so one failed read must not decide that.
constexpr int kMaxReadCount = 3;

}  // namespace

Result<IngestOptions> make_write_options() {
  IngestOptions options = FIDELIS_TRY(complete_options({.write_window = kWriteWindow}));
  options.memory_limit_bytes = std::min(options.memory_limit_bytes, kMaxMemoryLimitBytes);
  return options;
}

BatchImport::BatchImport(const std::shared_ptr<Session>& session, const IngestOptions& options,
                         const BackupDirectory& directory, const proto::BackupSnapshot& snapshot,
                         const proto::BackupBatch& batch, const BackupObserver& observer,
                         std::optional<bool> is_same_deployment)
    : session_(session),
      options_(options),
      directory_(directory),
      snapshot_(snapshot),
      observer_(observer),
      is_same_deployment_(is_same_deployment),
      batch_(batch),
      attempt_(*session, /*is_part=*/false),
      thread_pool_(std::make_shared<ThreadPool>(options.thread_count)),
      reference_store_(options.spill_directory, plan_memory(options).reference_store_bytes) {}

template <typename Read>
auto BatchImport::read_backup_file(const Read& read) -> decltype(read()) {
  auto result = read();
  Backoff backoff(100ms, 1s);
  for (int count = 1; count < kMaxReadCount && result.has_code(ErrorCode::kIoError); ++count) {
    std::this_thread::sleep_for(backoff.take_delay());
    result = read();
  }
  if (!result && !result.has_code(ErrorCode::kResourceExhausted)) has_file_error_ = true;
  return result;
}

Status BatchImport::import_batch(const std::function<void(uint64_t)>& report_chunk) {
  Status status = run_attempt(report_chunk);
  const auto is_aborted = [&] {
    return attempt_.call_as_writer<proto::Empty>(proto::RenewIngestRequest())
        .has_code(ErrorCode::kFailedPrecondition);
  };
  has_conflict_ = status.has_code(ErrorCode::kAlreadyExists) ||
                  (status.has_code(ErrorCode::kFailedPrecondition) && !is_aborted());
  if (!status) attempt_.abort_attempt(status.get_error());
  return status;
}

Status BatchImport::run_attempt(const std::function<void(uint64_t)>& report_chunk) {
  manifest_ = FIDELIS_TRY(read_backup_file([&] { return directory_.load_manifest(batch_); }));
  chunks_ = FIDELIS_TRY(read_backup_file([&] { return directory_.load_chunk_list(batch_); }));
  // A missing file shows now and not hours later.
  FIDELIS_TRY(thread_pool_->run_parallel(chunks_.size(), [&](size_t index) {
    const BackupFile file = directory_.get_chunk_file(batch_.batch_id(), chunks_[index]);
    return read_backup_file([&] { return file.check_size(); });
  }));
  manifest_.set_attempt_id(attempt_.get_attempt_id());
  manifest_.set_batch_name(batch_.record().batch_name());
  withdraw_names(take_unresolved_names(batch_), manifest_, batch_);
  FIDELIS_TRY(adopt_withdrawals());
  const proto::BeginIngestResponse cluster = FIDELIS_TRY(reserve_names());
  FIDELIS_TRY(write_stripes(cluster.max_data_slot_count(), report_chunk));
  return commit_batch();
}

Result<proto::BackupSnapshot> BatchImport::adopt_withdrawals() {
  proto::BackupSnapshot catalog = FIDELIS_TRY(export_catalog(*session_, false));
  resolve_lost_commits(directory_, snapshot_, catalog);
  const size_t sample_count =
      withdraw_names(find_added_withdrawals(catalog, snapshot_), manifest_, batch_);
  adopt_erased_keys(catalog, batch_);
  adopt_omitted_withdrawals(catalog, batch_);
  if (sample_count != 0) {
    observer_.report_notice(fmt::format(
        "{} samples of {} stay withdrawn, because the cluster has withdrawn their names",
        sample_count, describe_batch(snapshot_, batch_)));
  }
  return catalog;
}

Result<proto::BeginIngestResponse> BatchImport::reserve_names() {
  proto::BeginIngestRequest request;
  request.set_allows_reused_names(true);
  proto::Manifest& reservation = *request.mutable_manifest();
  reservation.set_format_version(manifest_.format_version());
  reservation.set_attempt_id(manifest_.attempt_id());
  reservation.set_batch_name(manifest_.batch_name());
  const auto& withdrawn_indexes = batch_.record().withdrawn_sample_indexes();
  const std::set<uint32_t> withdrawn(withdrawn_indexes.begin(), withdrawn_indexes.end());
  for (int index = 0; index < manifest_.sample_names_size(); ++index) {
    if (!withdrawn.contains(index)) reservation.add_sample_names(manifest_.sample_names(index));
  }
  proto::BeginIngestResponse response = FIDELIS_TRY(attempt_.begin_attempt(request));
  if (response.committed_attempt_id() == 0) return response;
  return make_error(ErrorCode::kAlreadyExists, "the cluster has another batch of that name");
}

Status BatchImport::write_stripes(uint32_t data_slot_count,
                                  const std::function<void(uint64_t)>& report_chunk) {
  proto::Stripe fields;
  fields.set_erased_sample_count(batch_.files().erased_sample_count());
  fields.set_erased_info_key_count(batch_.files().erased_info_key_count());
  fields.set_has_redacted_fields(fields.erased_sample_count() != 0 &&
                                 batch_.files().has_private_marks());
  // A recovery trusts a part's stripe only if the manifest names its writer.
  manifest_.clear_part_writer_ids();
  while (manifest_.part_writer_ids_size() < manifest_.part_digests_size()) {
    manifest_.add_part_writer_ids(attempt_.get_attempt_id());
    fields.set_writer_id(attempt_.get_attempt_id());
  }
  std::vector<std::string> contig_names;
  for (const proto::Contig& contig : manifest_.contigs()) contig_names.push_back(contig.name());

  const MemoryPlan memory = plan_memory(options_);
  const WriteWindow window = plan_write_window(options_);
  SpillStore parity_store(options_.spill_directory, memory.chunk_store_bytes);
  PartAllocator allocator(attempt_, window.stripe_count);
  StripeWriter writer(attempt_, allocator, data_slot_count, window, memory, parity_store,
                      *thread_pool_);
  writer.set_record_fields(std::move(fields));
  ThreadPool read_pool(kReadThreadCount);
  TaskWindow<PendingChunk> reads(read_pool, size_t{4} * kReadThreadCount, [&](PendingChunk chunk) {
    report_chunk(chunk.payload.get_size());
    return writer.add_chunk(std::move(chunk));
  });
  for (const BackupChunk& chunk : chunks_) {
    if (std::cmp_greater_equal(chunk.site_group_index, manifest_.site_groups_size())) {
      has_file_error_ = true;
      return make_error(ErrorCode::kCorruption, "the manifest lacks site_group_index={}",
                        chunk.site_group_index);
    }
    FIDELIS_TRY(reads.submit_task(1, [&]() -> Result<PendingChunk> {
      proto::Slot slot = chunk.make_slot();
      set_slot_intervals(manifest_.site_groups(static_cast<int>(chunk.site_group_index)),
                         contig_names, slot);
      const BackupFile file = directory_.get_chunk_file(batch_.batch_id(), chunk);
      const ByteSource content =
          FIDELIS_TRY(read_backup_file([&] { return file.open_verified_content(); }));
      return PendingChunk{std::move(slot),
                          ByteSource(content.get_size(), [this, content](ByteRange range) {
                            return read_backup_file([&] { return content.load_range(range); });
                          })};
    }));
  }
  FIDELIS_TRY(reads.consume_all());
  manifest_.set_stripe_count(FIDELIS_TRY(writer.finish_stripes()).stripe_count);
  return {};
}

Result<bool> BatchImport::compare_references(const proto::BackupSnapshot& catalog) {
  foreign_attempt_ids_.clear();
  for (const proto::BackupBatch& stored : catalog.batches()) {
    if (!is_committed(stored)) continue;
    const proto::BackupBatch* known = find_batch(snapshot_, stored.batch_id());
    if (known != nullptr && were_in_one_store(*known, batch_)) {
      checked_attempt_ids_.push_back(stored.record().attempt_id());
    } else {
      foreign_attempt_ids_.push_back(stored.record().attempt_id());
    }
  }
  if (foreign_attempt_ids_.empty()) return false;
  if (!references_) {
    references_.emplace(reference_store_);
    for (const BackupChunk& chunk : chunks_) {
      if (!chunk.is_site()) continue;
      const BackupFile file = directory_.get_chunk_file(batch_.batch_id(), chunk);
      const Buffer content = FIDELIS_TRY(read_backup_file([&] { return file.load_content(); }));
      FIDELIS_TRY(references_->add_site_chunk(manifest_, content));
    }
  }
  ScanClient scan_client(session_, {.thread_pool = thread_pool_, .site_cache_bytes = 0});
  FIDELIS_TRY(references_->compare_batches(scan_client, checked_attempt_ids_));
  return true;
}

void BatchImport::list_later_batches(const proto::BackupSnapshot& catalog,
                                     proto::BatchOrigin& origin) const {
  std::set<uint64_t> earlier_ids;
  for (const proto::BackupBatch& other : snapshot_.batches()) {
    if (other.batch_id() == batch_.batch_id()) break;
    earlier_ids.insert(other.batch_id());
  }
  std::set<uint64_t> later_ids(batch_.later_batch_ids().begin(), batch_.later_batch_ids().end());
  for (const proto::BackupBatch& stored : catalog.batches()) {
    if (is_committed(stored) && !earlier_ids.contains(stored.batch_id()))
      later_ids.insert(stored.batch_id());
  }
  origin.mutable_later_batch_ids()->Assign(later_ids.begin(), later_ids.end());
}

Status BatchImport::commit_batch() {
  proto::CommitImportRequest request;
  request.set_attempt_id(attempt_.get_attempt_id());
  request.mutable_origin()->set_batch_id(batch_.batch_id());
  const uint32_t undo_count = count_undone_withdrawals(batch_) + (is_committed(batch_) ? 0 : 1);
  request.mutable_origin()->set_was_withdrawn(undo_count != 0);
  request.mutable_origin()->set_undo_count(undo_count);
  request.set_manifest_frame(FIDELIS_TRY(compress_new_manifest(manifest_)));
  // Each conflict means that another event was appended, so their number has no limit.
  for (Backoff backoff(10ms, 100ms);; std::this_thread::sleep_for(backoff.take_delay())) {
    const proto::BackupSnapshot catalog = FIDELIS_TRY(adopt_withdrawals());
    request.set_sequence(catalog.sequence());
    request.set_compares_definitions(FIDELIS_TRY(compare_references(catalog)));
    request.mutable_foreign_attempt_ids()->Assign(foreign_attempt_ids_.begin(),
                                                  foreign_attempt_ids_.end());
    list_later_batches(catalog, *request.mutable_origin());
    describe_former_commit(batch_, snapshot_, catalog, is_same_deployment_, request);
    hit_failpoint("restore.before_commit");
    Status status = call_until_repaired(*session_, request, kMinCommitTimeout);
    if (!status.has_code(ErrorCode::kConflict)) return status;
  }
}

}  // namespace fidelis
