#include "backup/batch_restripe.h"

#include <algorithm>
#include <map>
#include <thread>

#include "backup/batch_export.h"
#include "backup/batch_import.h"
#include "backup/catalog_export.h"
#include "backup/snapshot_merge.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "base/random.h"
#include "ingest/stripe_writer.h"
#include "proto/maintenance.pb.h"
#include "proto/restripe.pb.h"

namespace fidelis {
namespace {

constexpr unsigned kReadThreadCount = 16;
constexpr size_t kReadWindowBytes = size_t{256} << 20;
constexpr size_t kMinReadCostBytes = size_t{1} << 20;
constexpr Duration kRestripeRenewalInterval = 2s;
constexpr Duration kRestripeCallTimeout = 10s;
constexpr Duration kRestripeCommitTimeout = 2min;

using StripePage = std::shared_ptr<const proto::ExportStripesResponse>;
using StripeVisitor = std::function<Status(const StripePage& page, int index)>;

Result<StripePage> fetch_page(Session& session, uint64_t attempt_id, uint32_t first_stripe_index) {
  proto::ExportStripesRequest request;
  request.set_attempt_id(attempt_id);
  request.set_first_stripe_index(first_stripe_index);
  auto page = FIDELIS_TRY(session.call_coordinator<proto::ExportStripesResponse>(request, 2min));
  for (const proto::Stripe& stripe : page.stripes()) FIDELIS_TRY(validate_stripe(stripe));
  return std::make_shared<const proto::ExportStripesResponse>(std::move(page));
}

Status visit_stripes(Session& session, uint64_t attempt_id, const StripeVisitor& visit_stripe) {
  for (uint32_t next_index = 0;;) {
    const StripePage page = FIDELIS_TRY(fetch_page(session, attempt_id, next_index));
    if (page->stripes().empty()) return {};
    for (int index = 0; index < page->stripes_size(); ++index)
      FIDELIS_TRY(visit_stripe(page, index));
    next_index = page->stripes().rbegin()->stripe_index() + 1;
  }
}

/// Returns the data slot of a new stripe that has `chunk` in place of `source`.
proto::Slot copy_slot(const proto::Slot& source, const BackupChunk& chunk) {
  proto::Slot slot = chunk.make_slot();
  *slot.mutable_intervals() = source.intervals();
  return slot;
}

void add_stripe(size_t data_slot_count, uint64_t max_chunk_bytes, StripeShape& shape) {
  if (data_slot_count == 0) return;
  ++shape.stripe_count;
  shape.data_slot_count = std::max<uint32_t>(shape.data_slot_count, data_slot_count);
  shape.parity_bytes += kParitySlotCount * max_chunk_bytes;
}

bool is_erased(const proto::ExportStripesResponse& page, const proto::Stripe& stripe) {
  return ErasureCounts::describe_stripe(stripe).covers_counts(ErasureCounts::describe_page(page));
}

/// A server needs no grants.
bool is_readable(const proto::ExportStripesResponse& page, const proto::Stripe& stripe) {
  return page.grants().empty() || is_erased(page, stripe);
}

Error make_pending_erasure_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "its erasure is pending, and only servers can read its chunks until then; "
                    "run `fidelis wait`, or if the erasure lacks machines, run the restripe on "
                    "a server with --node-config");
}

/// Rewrites one batch. Not thread-safe.
class BatchRestripe {
 public:
  BatchRestripe(Session& session, const RestripeOptions& options, const proto::BatchRecord& record)
      : session_(session),
        options_(options),
        plan_{.batch_name = record.batch_name(), .attempt_id = record.attempt_id()},
        attempt_(session, /*is_part=*/false, record.attempt_id()) {}

  /// Packs the chunks as the writer will, so that it reserves exactly its stripes.
  Status make_plan(const RestoredChunkSelector& select_chunk = {}) {
    proto::PlanRestripeRequest request;
    request.set_attempt_id(plan_.attempt_id);
    cluster_ = FIDELIS_TRY(session_.call_coordinator<proto::PlanRestripeResponse>(request));
    StripePacker packer(cluster_.data_slot_count());
    const auto add_planned_stripe = [&](const PendingStripe& chunks) {
      if (!chunks.empty())
        add_stripe(chunks.size(), chunks.front().slot.primary().size_bytes(), plan_.planned);
    };
    FIDELIS_TRY(
        visit_stripes(session_, plan_.attempt_id, [&](const StripePage& page, int index) -> Status {
          const proto::Stripe& stripe = page->stripes(index);
          add_stripe(get_data_slot_count(stripe), stripe.slots().rbegin()->primary().size_bytes(),
                     plan_.current);
          const ErasureCounts counts = ErasureCounts::describe_stripe(stripe);
          least_counts_ = least_counts_.select_least_counts(counts);
          awaits_erasure_ |= !is_erased(*page, stripe);
          const bool has_grant = is_readable(*page, stripe);
          for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
            proto::Slot slot = stripe.slots(static_cast<int>(slot_index));
            std::optional<RestoredChunk> restored;
            if (select_chunk) restored = FIDELIS_TRY(select_chunk(stripe, slot_index, has_grant));
            lacks_grants_ |= !has_grant && !restored;
            if (restored) {
              slot = copy_slot(slot, restored->chunk);
              least_counts_ = least_counts_.select_least_counts(restored->erasure_counts);
              restored_chunks_.emplace(restored->chunk.get_position(), std::move(*restored));
            }
            plan_.data_bytes += slot.primary().size_bytes();
            add_planned_stripe(packer.add_chunk({.slot = slot}));
          }
          return Status();
        }));
    std::ranges::for_each(packer.take_remaining_stripes(), add_planned_stripe);
    return {};
  }

  const BatchRestripePlan& get_plan() const { return plan_; }
  bool lacks_grants() const { return lacks_grants_; }
  bool awaits_erasure() const { return awaits_erasure_; }

  bool is_needed() const {
    return plan_.planned.data_slot_count < plan_.current.data_slot_count ||
           (plan_.planned.data_slot_count > plan_.current.data_slot_count &&
            plan_.planned.parity_bytes < plan_.current.parity_bytes);
  }

  Status run_restripe(const std::function<void(uint64_t size_bytes)>& report_chunk) {
    if (lacks_grants_) return make_pending_erasure_error();
    FIDELIS_TRY(check_maintenance_runs());
    Status status = replace_stripes(report_chunk);
    if (status) return {};
    const CoordinatorCallScope uncancellable_scope({});
    if (const auto response = call_as_writer<proto::Empty>(proto::CancelRestripeRequest());
        !response) {
      log_warning("the new stripes stay until the restripe expires: {}",
                  response.get_error().message);
    }
    return status;
  }

 private:
  template <typename Response, typename Request>
  Result<Response> call_as_writer(Request request, Duration timeout = kRestripeCallTimeout) const {
    request.set_attempt_id(plan_.attempt_id);
    request.set_writer_id(writer_id_);
    return session_.call_coordinator<Response>(request, timeout);
  }

  Status check_maintenance_runs() const {
    const auto status = session_.call_coordinator<proto::ClusterStatus>(proto::GetStatusRequest(),
                                                                        kRestripeCallTimeout);
    if (!status || !status->is_paused()) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "maintenance is paused, so the new stripes would get no second layout");
  }

  Status replace_stripes(const std::function<void(uint64_t)>& report_chunk) {
    hit_failpoint("restripe.planned");
    proto::BeginRestripeRequest request;
    request.set_attempt_id(plan_.attempt_id);
    request.set_data_slot_count(cluster_.data_slot_count());
    request.set_has_restored_chunks(!restored_chunks_.empty());
    proto::StripeRange& range = *request.mutable_stripes();
    range.set_first_stripe_index(cluster_.first_stripe_index());
    range.set_end_stripe_index(cluster_.first_stripe_index() + plan_.planned.stripe_count);
    range.set_writer_id(writer_id_);
    FIDELIS_TRY(session_.call_coordinator<proto::Empty>(request));
    const PeriodicTask renewal_task(kRestripeRenewalInterval, [this] {
      const auto response = call_as_writer<proto::Empty>(proto::RenewRestripeRequest());
      if (response.has_code(ErrorCode::kFailedPrecondition))
        attempt_.record_failure(response.get_error());
    });
    hit_failpoint("restripe.begun");
    if (const Status status = write_stripes(report_chunk); !status) {
      // A cancellation also fails the reads and the writes, with less helpful errors.
      const auto renewal = call_as_writer<proto::Empty>(proto::RenewRestripeRequest());
      return renewal.has_code(ErrorCode::kFailedPrecondition) ? renewal.get_error() : status;
    }
    hit_failpoint("restripe.before_commit");
    FIDELIS_TRY(commit_stripes());
    hit_failpoint("restripe.after_commit");
    return {};
  }

  Status write_stripes(const std::function<void(uint64_t)>& report_chunk) {
    proto::Stripe fields;
    fields.set_erased_sample_count(least_counts_.sample_count);
    fields.set_erased_info_key_count(least_counts_.info_key_count);
    fields.set_has_redacted_fields(least_counts_.sample_count != 0);
    fields.set_writer_id(writer_id_);
    const IngestOptions options = FIDELIS_TRY(make_write_options());
    const MemoryPlan memory = plan_memory(options);
    const WriteWindow window = plan_write_window(options);
    ThreadPool parity_pool(options.thread_count);
    SpillStore store(options.spill_directory, memory.chunk_store_bytes);
    PartAllocator allocator(attempt_, window.stripe_count, cluster_.first_stripe_index());
    StripeWriter writer(attempt_, allocator, cluster_.data_slot_count(), window, memory, store,
                        parity_pool);
    writer.set_record_fields(std::move(fields));
    ThreadPool read_pool(kReadThreadCount);
    TaskWindow<PendingChunk> reads(read_pool, kReadWindowBytes, [&](PendingChunk chunk) {
      report_chunk(chunk.payload.get_size());
      return writer.add_chunk(std::move(chunk));
    });
    const auto copy_stripe = [&](const StripePage& page, int index) -> Status {
      const proto::Stripe& stripe = page->stripes(index);
      for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
        FIDELIS_TRY(reads.submit_task(
            std::max(get_chunk(stripe, slot_index, false).size_bytes(), kMinReadCostBytes),
            [this, &store, page, index, slot_index] {
              return read_slot(page, index, slot_index, store);
            }));
      }
      return {};
    };
    Status status = visit_stripes(session_, plan_.attempt_id, copy_stripe);
    if (status) status = reads.consume_all();
    if (!status) attempt_.record_failure(status.get_error());
    FIDELIS_TRY(status);
    FIDELIS_TRY(writer.finish_stripes());
    return {};
  }

  /// Thread-safe. It fetches the record again after a failure, since the chunks may have moved.
  Result<PendingChunk> read_slot(StripePage page, int index, uint32_t slot_index,
                                 SpillStore& store) const {
    const proto::Slot& source = page->stripes(index).slots(static_cast<int>(slot_index));
    if (const auto found = restored_chunks_.find(BackupChunk::describe_slot(source).get_position());
        found != restored_chunks_.end()) {
      Buffer content = FIDELIS_TRY(found->second.load_content());
      return PendingChunk{copy_slot(source, found->second.chunk),
                          FIDELIS_TRY(store.store_bytes(std::move(content))).get_source()};
    }
    const uint32_t stripe_index = page->stripes(index).stripe_index();
    const TimePoint deadline = Clock::now() + options_.timeout;
    int loss_count = 0;
    for (Backoff backoff(100ms, 2s);; std::this_thread::sleep_for(backoff.take_delay())) {
      FIDELIS_TRY(attempt_.check_active());
      Result<Buffer> payload = read_exported_chunk(session_, *page, index, slot_index);
      if (payload) {
        const proto::Slot& slot = page->stripes(index).slots(static_cast<int>(slot_index));
        return PendingChunk{copy_slot(slot, BackupChunk::describe_slot(slot)),
                            FIDELIS_TRY(store.store_bytes(payload.take_value())).get_source()};
      }
      loss_count += payload.has_code(ErrorCode::kCorruption) ? 1 : 0;
      if (loss_count == kMaxLossCount || Clock::now() > deadline) return payload.get_error();
      page = FIDELIS_TRY(fetch_page(session_, plan_.attempt_id, stripe_index));
      index = 0;
      if (page->stripes().empty() || page->stripes(0).stripe_index() != stripe_index)
        return payload.get_error();
      // A withdrawal between the plan and the start has not cancelled the restripe.
      if (!is_readable(*page, page->stripes(0))) return make_pending_erasure_error();
    }
  }

  Status commit_stripes() const {
    proto::CommitRestripeRequest request;
    for (const auto& [position, restored] : restored_chunks_)
      request.add_restored_digests(restored.chunk.digest.serialize_bytes());
    if (options_.min_rack_margin) request.set_min_rack_margin(*options_.min_rack_margin);
    uint32_t least_count = UINT32_MAX;
    TimePoint deadline;
    for (Backoff backoff(100ms, 5s);; std::this_thread::sleep_for(backoff.take_delay())) {
      const uint32_t stripe_count = FIDELIS_TRY(call_as_writer<proto::CommitRestripeResponse>(
                                                    request, kRestripeCommitTimeout))
                                        .incomplete_stripe_count();
      if (stripe_count == 0) return {};
      if (stripe_count < least_count) deadline = Clock::now() + options_.timeout;
      least_count = std::min(least_count, stripe_count);
      if (Clock::now() <= deadline) continue;
      return make_error(ErrorCode::kTimeout,
                        "{} new stripes lack their second layout or the batch's margin: "
                        "timeout_seconds={}; see `fidelis status`",
                        stripe_count, convert_to_seconds(options_.timeout));
    }
  }

  /// Reads that find no source, after which a chunk counts as lost.
  static constexpr int kMaxLossCount = 3;

  Session& session_;
  const RestripeOptions& options_;
  const uint64_t writer_id_ = generate_random_id();
  BatchRestripePlan plan_;
  proto::PlanRestripeResponse cluster_;
  /// A chunk may have more erasures than its stripe's record, which maintenance then repeats.
  ErasureCounts least_counts_{UINT32_MAX, UINT32_MAX};
  bool lacks_grants_ = false;
  bool awaits_erasure_ = false;
  /// By BackupChunk::get_position().
  std::map<std::pair<uint32_t, uint32_t>, RestoredChunk> restored_chunks_;
  IngestAttempt attempt_;
};

Result<std::vector<proto::BatchRecord>> select_batches(Session& session,
                                                       const std::vector<std::string>& names) {
  const proto::BackupSnapshot catalog = FIDELIS_TRY(export_catalog(session, false));
  std::vector<proto::BatchRecord> records;
  for (const proto::BackupBatch& batch : catalog.batches()) {
    if (is_committed(batch) &&
        (names.empty() || std::ranges::count(names, batch.record().batch_name()) != 0)) {
      records.push_back(batch.record());
    }
  }
  for (const std::string& name : names) {
    if (std::ranges::count(records, name, &proto::BatchRecord::batch_name) != 0) continue;
    return make_error(ErrorCode::kNotFound, "the cluster has no batch \"{}\"", name);
  }
  return records;
}

}  // namespace

Result<size_t> restripe_batches(Session& session, const RestripeOptions& options) {
  std::vector<proto::BatchRecord> records;
  std::vector<BatchRestripePlan> plans;
  uint64_t total_bytes = 0;
  for (const proto::BatchRecord& record :
       FIDELIS_TRY(select_batches(session, options.batch_names))) {
    BatchRestripe restripe(session, options, record);
    FIDELIS_TRY(restripe.make_plan());
    if (!restripe.is_needed()) continue;
    // While machines are lacking, only these batches can be restriped. Without a server's
    // certificate they fail, and so keep their turn.
    const bool is_urgent = restripe.awaits_erasure() && !restripe.lacks_grants();
    records.insert(is_urgent ? records.begin() : records.end(), record);
    total_bytes += plans.emplace_back(restripe.get_plan()).data_bytes;
  }
  if (options.confirm_plans && !plans.empty()) FIDELIS_TRY(options.confirm_plans(plans));
  uint64_t copied_bytes = 0;
  const auto report_chunk = [&](uint64_t size_bytes) {
    copied_bytes = std::min(copied_bytes + size_bytes, total_bytes);
    options.observer.report_progress(copied_bytes, total_bytes);
  };
  size_t batch_count = 0;
  for (const proto::BatchRecord& record : records) {
    // The earlier batches may have taken hours.
    BatchRestripe restripe(session, options, record);
    Status status = restripe.make_plan();
    if (status && !restripe.is_needed()) continue;
    if (status) status = restripe.run_restripe(report_chunk);
    if (!status) {
      return status.get_error().add_context(
          fmt::format("cannot restripe batch \"{}\"", record.batch_name()));
    }
    ++batch_count;
  }
  return batch_count;
}

Status restripe_with_restored_chunks(Session& session, const proto::BatchRecord& record,
                                     const RestoredChunkSelector& select_chunk) {
  // A batch with a lost stripe has no margin to keep, whatever its records say.
  const RestripeOptions options{.min_rack_margin = 0};
  BatchRestripe restripe(session, options, record);
  FIDELIS_TRY(restripe.make_plan(select_chunk));
  return restripe.run_restripe([](uint64_t) {});
}

}  // namespace fidelis
