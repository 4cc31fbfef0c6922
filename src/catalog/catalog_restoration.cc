#include "catalog/catalog_restoration.h"

#include <fmt/format.h>

#include <span>
#include <thread>
#include <tuple>
#include <utility>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/periodic_task.h"
#include "catalog/attempt_evidence.h"
#include "catalog/batch_compatibility.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/erasure_counts.h"
#include "catalog/event_history.h"
#include "catalog/node_list.h"
#include "catalog/omitted_batches.h"
#include "catalog/part_recovery.h"
#include "catalog/part_set.h"
#include "catalog/part_verification.h"
#include "catalog/stripe_collector.h"
#include "catalog/stripe_origins.h"
#include "catalog/unreadable_stripes.h"
#include "catalog/value_parsing.h"
#include "model/format_version.h"
#include "proto/damage.pb.h"
#include "proto/maintenance.pb.h"

namespace fidelis {
namespace {

constexpr Duration kRunRenewalInterval = 500ms;
/// A run that has not renewed kRecoveryLeaseKey for this long is taken over.
constexpr Duration kRunTimeout = 3s;
constexpr size_t kMaxPutCount = 100;
constexpr size_t kMaxPutBytes = 1 << 20;

Error describe_omission(const proto::BatchRecord& record, const Error& error) {
  return error.add_context(fmt::format("batch \"{}\" cannot be restored", record.batch_name()));
}

/// One run. It collects the final value of each key in memory, and then writes them into the
/// unrestored catalog of `snapshot`.
class CatalogRestoration {
 public:
  CatalogRestoration(const CoordinatorContext& context, EtcdClient& etcd, RecordReplicas& replicas,
                     const CatalogSnapshot& snapshot, const proto::RecoverCatalogRequest& request,
                     bool is_dry_run)
      : context_(context),
        etcd_(etcd),
        replicas_(replicas),
        snapshot_(snapshot),
        allows_incomplete_(request.allows_incomplete()),
        has_chosen_content_(!request.chosen_origin_ids().empty()),
        is_dry_run_(is_dry_run),
        collector_(context.session.get_rpc_client(), replicas.get_nodes(), history_,
                   get_restored_epoch_number(),
                   {request.chosen_origin_ids().begin(), request.chosen_origin_ids().end()}) {}

  Result<bool> can_improve_catalog(CatalogPosition watermark,
                                   proto::RecoverCatalogResponse& response) {
    const UnreadableStripes unreadable_stripes =
        list_unreadable_stripes(snapshot_, replicas_.get_nodes());
    bool is_restorable = has_unverified_erasures(snapshot_);
    if (!is_restorable && unreadable_stripes.empty() && list_omitted_batches(snapshot_).empty()) {
      return false;
    }
    FIDELIS_TRY(read_history(watermark));
    for (proto::BatchRecord& record : list_batch_records(history_.values)) {
      const auto unreadable = unreadable_stripes.find(record.attempt_id());
      const bool is_omitted = snapshot_.find_batch(record.attempt_id()) == nullptr;
      if (record.state() != proto::BATCH_STATE_COMMITTED ||
          (!is_omitted && unreadable == unreadable_stripes.end())) {
        continue;
      }
      FIDELIS_TRY(select_readable_commit(record));
      if (!is_omitted) {
        is_restorable |= FIDELIS_TRY(can_replace_stripe(record, unreadable->second));
        continue;
      }
      const Status status = check_content(record);
      if (status.has_code(ErrorCode::kNotFound)) {
        response.add_warnings(status.get_error().message);
        continue;
      }
      FIDELIS_TRY(status);
      is_restorable = true;
    }
    if (!is_restorable && !response.warnings().empty() && has_chosen_content_) {
      return make_error(ErrorCode::kFailedPrecondition, "{}", fmt::join(response.warnings(), "; "));
    }
    if (!is_restorable) return false;
    // The run fences a catalog that is serving, so it must neither stop nor drop a batch.
    FIDELIS_TRY(report_history_losses());
    FIDELIS_TRY(restore_values());
    for (const uint64_t attempt_id : list_attempts_with_content(snapshot_)) {
      if (restored_attempt_ids_.contains(attempt_id)) continue;
      const Batch* batch = snapshot_.find_batch(attempt_id);
      response.add_warnings(fmt::format(
          "no omitted batch is restored, because that would drop batch \"{}\"; first {}",
          batch->record.batch_name(),
          batch->is_committed() ? "start its machines or withdraw it"
                                : "commit or abort its parts"));
      return false;
    }
    return true;
  }

  Result<proto::RecoverCatalogResponse> run_recovery(const RecordSummary& records) {
    const TimePoint lease_expiry_time = Clock::now() + kLeaseExpiryDelay;
    FIDELIS_TRY(read_history(records.watermark));
    FIDELIS_TRY(report_history_losses());
    hit_failpoint("recovery_before_fence");
    FIDELIS_TRY(begin_run());
    const PeriodicTask renewal_task(kRunRenewalInterval, [this] {
      std::ignore = commit_fenced_transaction(Transaction().put_value(kRecoveryLeaseKey, ""));
    });
    for (auto& [node_id, node] :
         recover_node_list(context_.session.get_rpc_client(), replicas_.get_nodes())) {
      node.clear_disk_revision();
      FIDELIS_TRY(put_value(make_node_key(node_id), node.SerializeAsString()));
    }
    FIDELIS_TRY(restore_values());
    if (records.is_paused) FIDELIS_TRY(restore_pause());
    for (const auto& event : std::span(history_.events).first(history_.events.size() - 1)) {
      FIDELIS_TRY(put_value(make_event_key(event.sequence()), event.SerializeAsString()));
    }
    FIDELIS_TRY(flush_writes());
    hit_failpoint("recovery_before_end");
    std::this_thread::sleep_until(lease_expiry_time);
    history_.events.back().mutable_absent_sequences()->Assign(history_.absent_sequences.begin(),
                                                              history_.absent_sequences.end());
    history_.events.back().mutable_unverified_erasure_attempt_ids()->Assign(
        unverified_attempt_ids_.begin(), unverified_attempt_ids_.end());
    add_last_event(history_.events.back(),
                   pending_.delete_key(kRecoveryKey).delete_key(kRecoveryLeaseKey));
    FIDELIS_TRY(flush_writes());
    response_.set_was_behind(true);
    return response_;
  }

 private:
  /// Fences an earlier run unless it is still running, and deletes its keys: that run may have read
  /// records that this one lacks.
  Status begin_run() {
    const int64_t lease_revision = snapshot_.get_mod_revision(kRecoveryLeaseKey);
    if (lease_revision != 0) std::this_thread::sleep_for(kRunTimeout);
    // A delayed copy of the request must not restore its snapshot over a later catalog.
    Transaction transaction;
    transaction.require_revision(kHeadKey, 0)
        .require_revision(kRecoveryLeaseKey, lease_revision)
        .put_value(kRecoveryKey, "the recovery of the catalog has not finished")
        .put_value(kRecoveryLeaseKey, "");
    // Both written keys start with kRecoveryKey, and every key starts with a letter.
    transaction.deletions = {{"\x01", kRecoveryKey}, {get_prefix_end(kRecoveryKey), "\x7f"}};
    fence_revision_ = FIDELIS_TRY(commit_transaction(transaction));
    log_warning("recovering the catalog from machine_count={}", replicas_.list_machines().size());
    return {};
  }

  uint32_t get_restored_epoch_number() const {
    return get_epoch_number(snapshot_.get_epoch()) + (is_dry_run_ ? 1 : 0);
  }

  Status tolerate_loss(const Error& error) {
    if (!allows_incomplete_) return describe_loss(error.message);
    response_.add_warnings(error.message);
    return {};
  }

  /// As tolerate_loss(), unless an earlier recovery has accepted the loss of that event.
  Status omit_event(uint64_t sequence, const Error& error) {
    history_.absent_sequences.insert(sequence);
    if (!history_.former_absent_sequences.contains(sequence)) return tolerate_loss(error);
    response_.add_warnings(error.message);
    return {};
  }

  Status read_history(CatalogPosition watermark) {
    std::vector<proto::EventRecord> records =
        FIDELIS_TRY(replicas_.read_events(allows_incomplete_));
    for (const auto& record : records)
      FIDELIS_TRY(check_format_version(kCatalogFormat, record.format_version()));
    Status read_status;
    const auto compare_batches = [&](const auto& manifest, const auto& earlier) -> Status {
      Status status = compare_stored_batches(
          manifest, earlier, [&](uint64_t attempt_id, uint32_t site_group_index) {
            return collector_.load_site_chunk(
                attempt_id == manifest.attempt_id() ? manifest : earlier, site_group_index);
          });
      if (status || status.has_code(ErrorCode::kFailedPrecondition)) return status;
      // restore_content() reports a stripe with too few chunks.
      if (!status.has_code(ErrorCode::kNotFound) && read_status) {
        read_status =
            status.get_error().is_retryable() ? status : tolerate_loss(status.get_error());
      }
      return {};
    };
    history_ = merge_histories(std::move(records), watermark, get_restored_epoch_number(),
                               FIDELIS_TRY(replicas_.read_history_names()), compare_batches);
    return read_status;
  }

  Status report_history_losses() {
    for (const std::string& loss : history_.losses) {
      FIDELIS_TRY(tolerate_loss({ErrorCode::kNotFound, loss}));
    }
    for (const std::string& warning : history_.warnings) response_.add_warnings(warning);
    response_.set_event_count(history_.events.size() - 1);
    return {};
  }

  Status restore_values() {
    for (const auto& [key, value] : history_.values) FIDELIS_TRY(restore_value(key, value));
    for (const auto& plan : list_uncommitted_plans(history_)) FIDELIS_TRY(restore_parts(plan));
    return {};
  }

  Status restore_value(const std::string& key, const std::string& value) {
    if (key.starts_with(kBatchPrefix)) return restore_batch(key, value);
    if (key.starts_with(kPartPrefix)) return {};
    if (key == kAcceptedDamageKey) {
      // The new catalog reuses revisions, and registers the present disks before every commit.
      auto damage = parse_message<proto::AcceptedDamage>(value);
      damage.clear_revision();
      return put_value(key, damage.SerializeAsString());
    }
    return key == kAnnotationKey ? restore_annotation(value) : put_value(key, value);
  }

  Status restore_pause() {
    response_.add_warnings(
        "maintenance is still paused; to end that, run `fidelis admin resume-maintenance`");
    proto::MaintenanceSettings settings;
    settings.set_is_paused(true);
    return put_value(kPauseKey, settings.SerializeAsString());
  }

  Status restore_parts(const proto::PartPlan& plan) {
    const uint64_t attempt_id = plan.reservation().attempt_id();
    Status evidence = AttemptEvidence(context_, attempt_id).check_not_aborted();
    if (evidence.has_code(ErrorCode::kFailedPrecondition)) return {};
    FIDELIS_TRY(evidence);
    if (const Status reservation = check_reservation(history_, plan); !reservation) {
      // can_improve_catalog() reports the parts of a catalog that is serving.
      const bool is_served = is_dry_run_ && snapshot_.find_batch(attempt_id) != nullptr;
      if (!is_served && !list_finished_writers(history_, attempt_id).empty()) {
        return omit_event(history_.find_last_write(PartKeys(attempt_id).plan),
                          reservation.get_error());
      }
      response_.add_warnings(reservation.get_error().message);
      return {};
    }
    StripeRecords stripes = FIDELIS_TRY(
        collector_.recover_stripes(attempt_id, list_finished_writers(history_, attempt_id)));
    FIDELIS_TRY(collector_.resolve_stripes(plan.reservation(), stripes));
    RecoveredParts parts = recover_parts(history_, plan, stripes);
    for (const std::string& loss : parts.losses) {
      FIDELIS_TRY(tolerate_loss({ErrorCode::kNotFound, loss}));
    }
    for (const std::string& warning : parts.warnings) response_.add_warnings(warning);
    history_.absent_sequences.merge(parts.absent_sequences);
    if (!parts.writes.empty()) restored_attempt_ids_.insert(attempt_id);
    return put_values(std::move(parts.writes));
  }

  Status restore_annotation(const std::string& value) {
    proto::PagedValue reference;
    reference.ParseFromString(value);
    std::vector<Transaction::Put> pages;
    if (split_into_pages(kAnnotationPagePrefix, history_.paged_contents[reference.digest()], pages)
            .digest() != reference.digest()) {
      return omit_event(
          history_.find_last_write(kAnnotationKey),
          {ErrorCode::kNotFound, "no live node holds the gene annotation; repeat `genes import`"});
    }
    FIDELIS_TRY(put_values(std::move(pages)));
    return put_value(kAnnotationKey, value);
  }

  Status restore_batch(const std::string& key, const std::string& value) {
    proto::BatchRecord record;
    record.ParseFromString(value);
    if (record.state() == proto::BATCH_STATE_COMMITTED) {
      FIDELIS_TRY(select_readable_commit(record));
      const Status status = restore_content(record);
      if (status) return {};
      if (!status.has_code(ErrorCode::kNotFound)) return status;
      FIDELIS_TRY(
          omit_event(record.commit_sequence(), describe_omission(record, status.get_error())));
      // Its file is probably ingested again next.
      if (const auto tombstone = make_name_tombstone(record, history_)) {
        // The event shows the next recovery that a later ingest has reused a name deliberately.
        history_.record_batch(*tombstone);
        // Its pages of name hashes have its batch_name.
        for (const proto::BatchRecord& other : list_batch_records(history_.values)) {
          if (other.has_manifest() || other.batch_name() != tombstone->batch_name()) continue;
          FIDELIS_TRY(put_value(make_batch_key(other.attempt_id()), other.SerializeAsString()));
        }
      }
    }
    // A batch that cannot be restored leaves the catalog without a tombstone: its chunks stay.
    FIDELIS_TRY(flush_writes());
    add_attempt_deletions(record.attempt_id(), pending_);
    record.state() == proto::BATCH_STATE_COMMITTED ? pending_.delete_key(key)
                                                   : pending_.put_value(key, value);
    return flush_writes();
  }

  /// Two histories can commit one ingest in parts with different stripes, and a restripe gives a
  /// batch others. A catalog deletes the other's on returning machines until it learns of the fork.
  Status select_readable_commit(proto::BatchRecord& record) {
    const auto others = history_.other_commits.find(record.attempt_id());
    if (others == history_.other_commits.end() ||
        FIDELIS_TRY(collector_.is_commit_readable(record)))
      return {};
    for (const proto::BatchRecord& other : others->second) {
      if (!FIDELIS_TRY(collector_.is_commit_readable(other))) continue;
      if (history_.summarize_manifest(other).content_digest !=
          history_.summarize_manifest(record).content_digest) {
        FIDELIS_TRY(tolerate_loss(make_error(
            ErrorCode::kNotFound, "batch \"{}\" is readable only with another history's content",
            record.batch_name())));
      }
      *record.mutable_manifest() = other.manifest();
      *record.mutable_abandoned_stripe_bounds() = other.abandoned_stripe_bounds();
      record.clear_current_stripes();
      if (other.has_current_stripes()) *record.mutable_current_stripes() = other.current_stripes();
      record.clear_restripe();
      history_.record_batch(record);
      break;
    }
    return {};
  }

  /// Errors: kNotFound unless every stripe of the committed `record` is readable.
  Status check_content(const proto::BatchRecord& record) const {
    const Result<StripeRecords> stripes = collector_.recover_content(record);
    if (!stripes) return describe_omission(record, stripes.get_error());
    for (const auto& [index, stripe] : *stripes) {
      if (stripe.is_readable) continue;
      return describe_omission(
          record, make_error(ErrorCode::kNotFound, "stripe_index={} has too few chunks", index));
    }
    return {};
  }

  /// Whether the chunks give a readable record in place of one of `unreadable_stripes`, which
  /// maintenance could not repair from them.
  Result<bool> can_replace_stripe(const proto::BatchRecord& record,
                                  std::span<const proto::Stripe> unreadable_stripes) const {
    const Result<StripeRecords> stripes = collector_.recover_content(record);
    if (stripes.has_code(ErrorCode::kNotFound)) return false;
    if (!stripes) return stripes.get_error();
    return std::ranges::any_of(unreadable_stripes, [&](const proto::Stripe& stripe) {
      const auto recovered = stripes->find(stripe.stripe_index());
      // Only a readable commit replaces the catalog's.
      return recovered == stripes->end() ||
             (recovered->second.is_readable &&
              !can_repair_stripe(stripe, recovered->second.parse_stripe().stripe));
    });
  }

  /// Whether the erasure counts in the trailers of `stripes` refer to the lists of `record`.
  bool verify_erasure_counts(const proto::BatchRecord& record, const StripeRecords& stripes) {
    const bool has_lost_erasure = std::ranges::any_of(stripes, [&](const auto& entry) {
      const proto::Stripe stripe = entry.second.parse_stripe().stripe;
      return exceeds_withdrawals(stripe.erased_sample_count(), stripe.erased_info_key_count(),
                                 record);
    });
    if (has_lost_erasure) {
      response_.add_warnings(fmt::format(
          "the chunks of batch \"{}\" have erased a withdrawal whose record is lost; repeat it",
          record.batch_name()));
    }
    if (has_lost_erasure || precedes_lost_event(record, history_.events) ||
        was_erasure_unverified(record, history_.events)) {
      unverified_attempt_ids_.insert(record.attempt_id());
      return false;
    }
    return !history_.reordered_attempt_ids.contains(record.attempt_id());
  }

  /// Errors: kNotFound, before any write, as in recover_content(), or when a batch that the
  /// previous recovery left out is still unreadable.
  Status restore_content(const proto::BatchRecord& record) {
    const uint64_t attempt_id = record.attempt_id();
    StripeRecords stripes = FIDELIS_TRY(collector_.recover_content(record));
    std::vector<Transaction::Put> writes;
    restore_paged_value(make_manifest_prefix(attempt_id), record.manifest(),
                        history_.paged_contents.at(record.manifest().digest()), writes);
    const bool has_valid_counts = verify_erasure_counts(record, stripes);
    for (auto& [index, serialized] : stripes) {
      RecoveredStripe recovered = std::exchange(serialized, {}).parse_stripe();
      if (!recovered.is_readable) {
        const Error error =
            make_error(ErrorCode::kNotFound, "stripe_index={} of batch \"{}\" has too few chunks",
                       index, record.batch_name());
        // It would fail every scan again, and displace the parts that are to replace it.
        if (history_.former_absent_sequences.contains(record.commit_sequence())) return error;
        FIDELIS_TRY(tolerate_loss(error));
      }
      if (!has_valid_counts) {
        recovered.stripe.clear_erased_sample_count();
        recovered.stripe.clear_erased_info_key_count();
      }
      writes.push_back({make_stripe_key(attempt_id, index), recovered.stripe.SerializeAsString()});
    }
    FIDELIS_TRY(put_values(std::move(writes)));
    restored_attempt_ids_.insert(attempt_id);
    response_.set_batch_count(response_.batch_count() + 1);
    response_.set_stripe_count(response_.stripe_count() + stripes.size());
    return put_value(make_batch_key(attempt_id), record.SerializeAsString());
  }

  Status put_value(std::string key, std::string value) {
    if (pending_.puts.size() + pending_.deletions.size() >= kMaxPutCount ||
        pending_bytes_ + value.size() > kMaxPutBytes) {
      FIDELIS_TRY(flush_writes());
    }
    pending_bytes_ += value.size();
    pending_.put_value(std::move(key), std::move(value));
    return {};
  }

  Status put_values(std::vector<Transaction::Put> writes) {
    for (Transaction::Put& write : writes) {
      FIDELIS_TRY(put_value(std::move(write.key), std::move(write.value)));
    }
    return {};
  }

  Status flush_writes() {
    pending_bytes_ = 0;
    Transaction transaction = std::exchange(pending_, {});
    if (!is_dry_run_) FIDELIS_TRY(commit_fenced_transaction(std::move(transaction)));
    return {};
  }

  Result<int64_t> commit_fenced_transaction(Transaction transaction) {
    return commit_transaction(transaction.require_revision(kRecoveryKey, fence_revision_));
  }

  /// The other recovery is usually a copy of the same request, so the error is retryable.
  Result<int64_t> commit_transaction(const Transaction& transaction) {
    Result<int64_t> revision = etcd_.commit_transaction(transaction);
    if (!revision.has_code(ErrorCode::kConflict)) return revision;
    return make_error(ErrorCode::kUnavailable, "another recovery is running");
  }

  const CoordinatorContext& context_;
  EtcdClient& etcd_;
  RecordReplicas& replicas_;
  const CatalogSnapshot& snapshot_;
  const bool allows_incomplete_;
  const bool has_chosen_content_;
  int64_t fence_revision_ = 0;
  /// `snapshot_` is the current catalog, and flush_writes() discards the writes.
  const bool is_dry_run_;
  std::set<uint64_t> restored_attempt_ids_;
  std::set<uint64_t> unverified_attempt_ids_;

  MergedHistory history_;
  StripeCollector collector_;
  Transaction pending_;
  size_t pending_bytes_ = 0;
  proto::RecoverCatalogResponse response_;
};

}  // namespace

Error describe_loss(const std::string& message) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}; start any missing machines, or accept the loss with --allow-incomplete",
                    message);
}

Result<proto::RecoverCatalogResponse> restore_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd, RecordReplicas& replicas,
                                                      const CatalogSnapshot& snapshot,
                                                      const proto::RecoverCatalogRequest& request,
                                                      const RecordSummary& records) {
  return CatalogRestoration(context, etcd, replicas, snapshot, request, /*is_dry_run=*/false)
      .run_recovery(records);
}

Result<bool> can_improve_catalog(const CoordinatorContext& context, EtcdClient& etcd,
                                 RecordReplicas& replicas, const CatalogSnapshot& snapshot,
                                 const proto::RecoverCatalogRequest& request,
                                 CatalogPosition watermark,
                                 proto::RecoverCatalogResponse& response) {
  return CatalogRestoration(context, etcd, replicas, snapshot, request, /*is_dry_run=*/true)
      .can_improve_catalog(watermark, response);
}

}  // namespace fidelis
