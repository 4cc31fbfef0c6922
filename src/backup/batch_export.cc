#include "backup/batch_export.h"

#include <algorithm>
#include <set>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/task_window.h"
#include "executor/chunk_recovery.h"

namespace fidelis {
namespace {

/// Each thread waits for one node and then for one fsync.
constexpr unsigned kCopyThreadCount = 16;
/// The sizes of the chunks in flight. A reconstruction holds about 3 times its chunk's size.
constexpr size_t kWindowBytes = size_t{256} << 20;
/// Also bounds the number of small chunks in flight.
constexpr size_t kMinTaskCostBytes = size_t{1} << 20;

using StripePage = std::shared_ptr<const proto::ExportStripesResponse>;

struct SlotOutcome {
  /// The copy that the backup has now.
  std::optional<BackupChunk> chunk;
  ErasureCounts erasure_counts;
  bool is_copied = false;
  /// The chunk's directory entry may not be durable.
  bool is_new = false;
  std::optional<Error> read_error;
};

/// Without the locations on machines that are down, which would each cost a timeout.
proto::Stripe select_live_chunks(proto::Stripe stripe, const NodeEndpoints& nodes) {
  const auto is_live = [&](const proto::Chunk& chunk) {
    const auto node = std::ranges::find(nodes, chunk.node_id(), &proto::NodeEndpoint::node_id);
    return node != nodes.end() && node->is_live();
  };
  for (proto::Slot& slot : *stripe.mutable_slots()) {
    if (!is_live(slot.primary())) slot.mutable_primary()->clear_node_id();
    if (slot.has_secondary() && !is_live(slot.secondary()))
      slot.mutable_secondary()->clear_node_id();
  }
  return stripe;
}

class BatchExport {
 public:
  BatchExport(Session& session, const BackupDirectory& directory, ErasureCounts required_counts,
              const std::function<void()>& report_chunk, const proto::BackupBatch& batch)
      : session_(session),
        directory_(directory),
        required_counts_(required_counts),
        report_chunk_(report_chunk),
        batch_(batch),
        files_(batch.files()),
        least_counts_(ErasureCounts::describe_record(batch.record())) {}

  Status copy_files(uint64_t epoch) {
    FIDELIS_TRY(copy_manifest());
    if (batch_.has_files()) {
      Result<ChunkList> chunks = directory_.load_chunk_list(batch_);
      if (FIDELIS_TRY(is_file_intact(chunks))) {
        earlier_chunks_ = chunks.take_value();
      } else {
        log_warning("replacing a chunk list: {}", chunks.get_error().message);
      }
    }
    FIDELIS_TRY(copy_chunks(epoch));
    std::ranges::sort(chunks_, {}, &BackupChunk::get_position);
    *files_.mutable_chunk_list() =
        FIDELIS_TRY(directory_.store_chunk_list(batch_.batch_id(), chunks_));
    files_.set_size_bytes(0);
    for (const BackupChunk& chunk : chunks_)
      files_.set_size_bytes(files_.size_bytes() + chunk.size_bytes);
    files_.set_missing_chunk_count(batch_.chunk_count() - chunks_.size());
    files_.set_erased_sample_count(least_counts_.sample_count);
    files_.set_has_private_marks(true);
    files_.set_erased_info_key_count(least_counts_.info_key_count);

    const std::filesystem::path batch_path = directory_.get_batch_path(batch_.batch_id());
    changed_directories_.insert({batch_path, batch_path.parent_path(), directory_.get_path()});
    const std::vector paths(changed_directories_.begin(), changed_directories_.end());
    return pool_.run_parallel(paths.size(),
                              [&](size_t index) { return sync_directory(paths[index]); });
  }

  const proto::BatchFiles& get_files() const { return files_; }
  const ExportOutcome& get_outcome() const { return outcome_; }
  /// The batch is no longer committed.
  bool is_removed() const { return is_removed_; }

 private:
  template <typename Response, typename Request>
  Result<Response> call_for_batch(Request request) {
    request.set_attempt_id(batch_.record().attempt_id());
    Result<Response> response = session_.call_coordinator<Response>(request, 2min);
    is_removed_ = response.has_code(ErrorCode::kNotFound);
    return response;
  }

  Status copy_manifest() {
    std::string digest = batch_.record().manifest().digest();
    // The first withdrawal erases the block ends.
    if (!batch_.record().withdrawn_sample_indexes().empty()) digest.push_back('\x01');
    if (files_.catalog_manifest_digest() == digest &&
        FIDELIS_TRY(is_file_intact(directory_.get_manifest_file(batch_).verify_content()))) {
      return {};
    }
    const auto response =
        FIDELIS_TRY(call_for_batch<proto::ExportManifestResponse>(proto::ExportManifestRequest()));
    *files_.mutable_manifest() = FIDELIS_TRY(
        directory_.store_manifest(batch_.batch_id(), view_as_bytes(response.manifest_frame())));
    files_.set_catalog_manifest_digest(digest);
    return {};
  }

  Status copy_chunks(uint64_t epoch) {
    TaskWindow<SlotOutcome> tasks(pool_, kWindowBytes, [this](const SlotOutcome& slot) {
      add_outcome(slot);
      return Status();
    });
    uint64_t writer_id = 0;
    for (proto::ExportStripesRequest request;;) {
      const StripePage page = std::make_shared<proto::ExportStripesResponse>(
          FIDELIS_TRY(call_for_batch<proto::ExportStripesResponse>(request)));
      if (page->epoch() != epoch) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the catalog was recovered during the backup; run it again");
      }
      outcome_.is_record_outdated |= !ErasureCounts::describe_record(batch_.record())
                                          .covers_counts(ErasureCounts::describe_page(*page));
      if (std::exchange(writer_id, page->writer_id()) != page->writer_id() &&
          request.first_stripe_index() != 0) {
        // A restripe has regrouped the chunks. The files that are finished are adopted.
        FIDELIS_TRY(tasks.consume_all());
        chunks_.clear();
        outcome_.unerased_chunk_count = outcome_.unreadable_chunk_count = 0;
        outcome_.read_error.reset();
        request.clear_first_stripe_index();
        continue;
      }
      hit_failpoint("backup.page_listed");
      if (page->stripes().empty()) return tasks.consume_all();
      for (int index = 0; index < page->stripes_size(); ++index) {
        const proto::Stripe& stripe = page->stripes(index);
        FIDELIS_TRY(validate_stripe(stripe));
        for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
          FIDELIS_TRY(tasks.submit_task(
              std::max(get_chunk(stripe, slot_index, false).size_bytes(), kMinTaskCostBytes),
              [this, page, index, slot_index] { return copy_slot(*page, index, slot_index); }));
        }
        request.set_first_stripe_index(stripe.stripe_index() + 1);
      }
    }
  }

  /// Thread-safe. The error is one of the directory.
  Result<SlotOutcome> copy_slot(const proto::ExportStripesResponse& page, int index,
                                uint32_t slot_index) const {
    const proto::Stripe& stripe = page.stripes(index);
    const auto chunk = BackupChunk::describe_slot(stripe.slots(static_cast<int>(slot_index)));
    const BackupChunk* earlier = find_chunk(earlier_chunks_, chunk);
    SlotOutcome kept{.erasure_counts = ErasureCounts::describe_marked_files(batch_.files())};
    if (earlier != nullptr) {
      const Status status = directory_.get_chunk_file(batch_.batch_id(), *earlier).check_size();
      if (FIDELIS_TRY(is_file_intact(status))) kept.chunk = *earlier;
    }
    SlotOutcome current{.chunk = chunk, .erasure_counts = ErasureCounts::describe_stripe(stripe)};
    const bool is_erased = current.erasure_counts.covers_counts(ErasureCounts::describe_page(page));
    if (kept.chunk && kept.chunk->digest == chunk.digest &&
        current.erasure_counts.covers_counts(kept.erasure_counts)) {
      return current;
    }
    if (!is_erased) return kept;
    const BackupFile file = directory_.get_chunk_file(batch_.batch_id(), chunk);
    current.is_new = true;
    if (FIDELIS_TRY(file.adopt_content())) return current;
    const Result<Buffer> payload = read_exported_chunk(session_, page, index, slot_index);
    if (!payload) {
      kept.read_error = payload.get_error();
      return kept;
    }
    // Later runs check only the size of a file that the previous snapshot lists.
    const bool is_listed = earlier != nullptr && earlier->digest == chunk.digest;
    FIDELIS_TRY(is_listed ? file.replace_content(*payload) : file.store_content(*payload));
    hit_failpoint("backup.chunk_copied");
    current.is_copied = true;
    return current;
  }

  void add_outcome(const SlotOutcome& slot) {
    report_chunk_();
    if (slot.chunk) {
      chunks_.push_back(*slot.chunk);
      least_counts_ = least_counts_.select_least_counts(slot.erasure_counts);
    }
    if (slot.is_new) {
      changed_directories_.insert(
          directory_.get_chunk_file(batch_.batch_id(), *slot.chunk).path.parent_path());
    }
    if (slot.is_copied) {
      ++outcome_.copied_chunk_count;
      outcome_.copied_bytes += slot.chunk->size_bytes;
    }
    if (slot.chunk && slot.erasure_counts.covers_counts(required_counts_)) return;
    ++(slot.read_error ? outcome_.unreadable_chunk_count : outcome_.unerased_chunk_count);
    if (slot.read_error &&
        (!outcome_.read_error || outcome_.read_error->code == ErrorCode::kCorruption)) {
      outcome_.read_error = slot.read_error;
    }
  }

  Session& session_;
  const BackupDirectory& directory_;
  const ErasureCounts required_counts_;
  const std::function<void()>& report_chunk_;
  const proto::BackupBatch& batch_;
  proto::BatchFiles files_;
  /// At most those of the record, whose order they refer to.
  ErasureCounts least_counts_;
  ChunkList earlier_chunks_;
  ChunkList chunks_;
  std::set<std::filesystem::path> changed_directories_;
  ExportOutcome outcome_;
  bool is_removed_ = false;
  ThreadPool pool_{kCopyThreadCount};
};

}  // namespace

Result<Buffer> read_exported_chunk(Session& session, const proto::ExportStripesResponse& page,
                                   int index, uint32_t slot_index) {
  TransferOptions options{.traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE};
  if (index < page.grants_size()) {
    options.access.grant = std::make_shared<const std::string>(page.grants(index));
    options.access.is_grant_renewed = true;
  }
  const auto recover_payload = [&](const proto::Stripe& stripe) -> Result<Buffer> {
    return FIDELIS_TRY(recover_chunk(session.get_rpc_client(), page.nodes(), stripe, slot_index,
                                     /*is_secondary=*/false, options))
        .payload.load_all();
  };
  const proto::Stripe& stripe = page.stripes(index);
  const proto::Stripe live_chunks = select_live_chunks(stripe, page.nodes());
  Result<Buffer> payload = recover_payload(live_chunks);
  if (!payload.has_code(ErrorCode::kCorruption) ||
      live_chunks.ByteSizeLong() == stripe.ByteSizeLong()) {
    return payload;
  }
  return make_error(ErrorCode::kUnavailable, "with the machines that are live, {}",
                    payload.get_error().message);
}

Result<ExportOutcome> export_batch(Session& session, const BackupDirectory& directory,
                                   uint64_t epoch, ErasureCounts required_counts,
                                   const std::function<void()>& report_chunk,
                                   proto::BackupBatch& batch) {
  BatchExport batch_export(session, directory, required_counts, report_chunk, batch);
  const Status status = batch_export.copy_files(epoch);
  if (batch_export.is_removed()) {
    return ExportOutcome{.unreadable_chunk_count = batch.chunk_count(),
                         .read_error = status.get_error(),
                         .is_record_outdated = true};
  }
  FIDELIS_TRY(Status(status));
  *batch.mutable_files() = batch_export.get_files();
  return batch_export.get_outcome();
}

}  // namespace fidelis
