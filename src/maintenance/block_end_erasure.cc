#include "maintenance/block_end_erasure.h"

#include "base/failpoint.h"
#include "base/log.h"
#include "base/periodic_task.h"
#include "catalog/block_ends.h"
#include "catalog/restripe_state.h"
#include "codec/site_chunk.h"
#include "executor/chunk_recovery.h"
#include "maintenance/job_executor.h"
#include "maintenance/maintenance_keys.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kMaxRetryDelay = 10s;

using SiteGroups = google::protobuf::RepeatedPtrField<proto::SiteGroup>;

void set_exact_ends(std::span<const SitePage> pages, proto::SiteGroup& group) {
  for (proto::SiteSpan& span : *group.mutable_spans()) {
    span.set_max_end(span.last_position() + 1);
    for (const SitePage& page : pages) {
      if (page.first_site_index < span.first_site_index() + span.site_count() &&
          span.first_site_index() < page.first_site_index + page.site_count) {
        span.set_max_end(std::max(span.max_end(), page.max_end));
      }
    }
  }
}

class BlockEndErasure {
 public:
  BlockEndErasure(const CoordinatorContext& context, const std::atomic<bool>& is_leader)
      : context_(context), is_leader_(is_leader), task_(kPollInterval, [this] { run_round(); }) {}
  ~BlockEndErasure() { stop_source_.request_stop(); }

 private:
  struct Measurement {
    /// The manifest whose `groups` these are. Each withdrawal and restripe loads another.
    std::shared_ptr<const proto::Manifest> manifest;
    SiteGroups groups;
    uint32_t next_stripe_index = 0;
  };

  bool may_run() const {
    return is_leader_ && !stop_source_.stop_requested() &&
           !parse_maintenance_settings(*context_.catalog.get_snapshot()).is_paused();
  }

  void run_round() {
    if (Clock::now() < retry_time_ || !may_run()) return;
    const SnapshotPointer snapshot = context_.catalog.get_snapshot();
    std::erase_if(measurements_, [&](const auto& entry) {
      const Batch* batch = snapshot->find_batch(entry.first);
      return batch == nullptr || batch->manifest != entry.second.manifest;
    });
    bool has_failed = false;
    for (const auto& [attempt_id, batch] : snapshot->get_batches()) {
      Status status;
      if (has_outdated_block_ends(*snapshot, *batch)) {
        status = erase_ends(*snapshot, *batch);
      } else if (needs_block_ends(*snapshot, *batch)) {
        status = measure_ends(*batch);
      }
      if (status || status.has_code(ErrorCode::kCancelled) || status.has_code(ErrorCode::kConflict))
        continue;
      log_warning("cannot update the block ends of batch_name={} yet: {}",
                  batch->record.batch_name(), status.get_error().message);
      has_failed = true;
    }
    if (!has_failed) backoff_ = Backoff(kPollInterval, kMaxRetryDelay);
    retry_time_ = has_failed ? Clock::now() + backoff_.take_delay() : TimePoint();
  }

  Status erase_ends(const CatalogSnapshot& snapshot, const Batch& batch) const {
    const uint64_t attempt_id = batch.record.attempt_id();
    const std::string& page_prefix = batch.record.manifest().key_prefix();
    const std::string key = make_replacement_key(page_prefix);
    const std::string ends_key = make_block_ends_key(attempt_id);
    Transaction transaction;
    transaction.require_revision(make_batch_key(attempt_id), batch.mod_revision)
        .require_revision(key, snapshot.get_mod_revision(key))
        .require_revision(ends_key, snapshot.get_mod_revision(ends_key));
    if (snapshot.find_value(key) == nullptr) {
      const proto::PagedValue replacement = FIDELIS_TRY(context_.catalog.write_paged_value(
          key + "/", FIDELIS_TRY(make_replacement_frame(*batch.compressed_manifest)), transaction));
      hit_failpoint("maintenance_before_manifest_replacement");
      // The key of each original page continues with a zero.
      transaction.put_value(key, replacement.SerializeAsString()).delete_prefix(page_prefix + "0");
    }
    transaction.delete_key(ends_key).put_value(kPloidyRevisionKey, "");
    FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    FIDELIS_TRY(context_.catalog.synchronize_snapshot());
    return {};
  }

  Status measure_ends(const Batch& batch) {
    const uint64_t attempt_id = batch.record.attempt_id();
    const auto [entry, is_new] = measurements_.try_emplace(attempt_id);
    Measurement& measurement = entry->second;
    if (is_new) measurement = {batch.manifest, batch.manifest->site_groups()};
    for (uint32_t& index = measurement.next_stripe_index; index < batch.stripes.size(); ++index) {
      const SnapshotPointer snapshot = context_.catalog.get_snapshot();
      const Batch* current = snapshot->find_batch(attempt_id);
      if (!may_run() || current == nullptr || current->manifest != batch.manifest)
        return make_error(ErrorCode::kCancelled, "the measurement is superseded");
      if (const StoredStripe* stripe = find_current_stripe(*current, index))
        FIDELIS_TRY(measure_stripe(*snapshot, *stripe, measurement.groups));
    }
    Transaction transaction;
    transaction.require_revision(make_batch_key(attempt_id), batch.mod_revision)
        .put_value(make_block_ends_key(attempt_id),
                   make_block_ends(batch.record, measurement.groups).SerializeAsString())
        .put_value(kPloidyRevisionKey, "");
    FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    log_info("measured the block ends of batch_name={}", batch.record.batch_name());
    FIDELIS_TRY(context_.catalog.synchronize_snapshot());
    return {};
  }

  Status measure_stripe(const CatalogSnapshot& snapshot, const StoredStripe& stored,
                        SiteGroups& groups) const {
    const proto::Stripe stripe = stored.parse_stripe();
    NodeEndpoints nodes;
    add_stripe_endpoints(snapshot, stripe, nodes);
    for (uint32_t slot_index = 0; slot_index < stored.data_slots.size(); ++slot_index) {
      const SlotExtent& slot = stored.data_slots[slot_index];
      if (!slot.is_site || std::cmp_greater_equal(slot.site_group_index, groups.size())) continue;
      const RecoveredChunk chunk = FIDELIS_TRY(
          recover_chunk(context_.session.get_rpc_client(), nodes, stripe, slot_index, false,
                        {proto::TRAFFIC_CLASS_MAINTENANCE, stop_source_.get_token()}));
      const auto reader =
          FIDELIS_TRY(SiteChunkReader::open_index(FIDELIS_TRY(chunk.payload.load_all())));
      set_exact_ends(reader->get_pages(), groups[static_cast<int>(slot.site_group_index)]);
    }
    return {};
  }

  const CoordinatorContext& context_;
  const std::atomic<bool>& is_leader_;
  std::stop_source stop_source_;
  /// By attempt ID. A measurement that an outage has ended resumes at its stripe.
  std::map<uint64_t, Measurement> measurements_;
  Backoff backoff_{kPollInterval, kMaxRetryDelay};
  TimePoint retry_time_;
  PeriodicTask task_;
};

}  // namespace

std::shared_ptr<void> start_block_end_erasure(const CoordinatorContext& context,
                                              const std::atomic<bool>& is_leader) {
  return std::make_shared<BlockEndErasure>(context, is_leader);
}

}  // namespace fidelis
