#include "catalog/catalog_recovery.h"

#include <fmt/format.h>

#include <optional>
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
#include "catalog/catalog_guard.h"
#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "catalog/history_merge.h"
#include "catalog/node_calls.h"
#include "catalog/node_list.h"
#include "catalog/part_recovery.h"
#include "catalog/part_set.h"
#include "catalog/part_verification.h"
#include "catalog/reply_collector.h"
#include "catalog/stripe_origins.h"
#include "catalog/stripe_recovery.h"
#include "executor/chunk_recovery.h"
#include "model/format_version.h"
#include "model/manifest_encoding.h"
#include "model/stripe_record.h"
#include "proto/membership.pb.h"

namespace fidelis {
namespace {

constexpr Duration kDescriptorTimeout = 10min;
constexpr Duration kRunRenewalInterval = 500ms;
/// A run that has not renewed kRecoveryLeaseKey for this long is taken over.
constexpr Duration kRunTimeout = 3s;
/// Exceeds the timeout of a node's listing.
constexpr Duration kNodeCountTimeout = 15s;
constexpr Duration kNodeCountInactivityTimeout = 2s;
/// Each relay makes the voters call every node once more.
constexpr size_t kMaxRelayCount = 10;
constexpr int kMaxStopAttemptCount = 10;
constexpr size_t kMaxPutCount = 100;
constexpr size_t kMaxPutBytes = 1 << 20;
/// The parsed descriptors of one stripe take up to 400 KB.
constexpr uint32_t kRangeStripeCount = 256;

struct StripeRange {
  /// The chunk files by stripe index.
  std::map<uint32_t, std::vector<DescribedChunk>> copies;
  /// The first stripe after the range that has a chunk file.
  std::optional<uint32_t> next_stripe_index;
};

Error describe_loss(const std::string& message) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}; start any missing machines, or accept the loss with --allow-incomplete",
                    message);
}

proto::CountReachableNodesResponse request_node_counts(
    const CoordinatorContext& context, const std::vector<std::string>& addresses,
    const proto::CountReachableNodesRequest& request = {}) {
  const Duration timeout =
      request.relayed_addresses().empty() ? kNodeCountTimeout : 2 * kNodeCountTimeout;
  ReplyCollector<proto::CountReachableNodesResponse> replies(
      context.session.get_rpc_client(), addresses, request,
      CallOptions{.timeout = timeout, .inactivity_timeout = kNodeCountInactivityTimeout});
  replies.wait_for_all(timeout);
  proto::CountReachableNodesResponse counts;
  for (const auto& response : replies.get_responses()) counts.MergeFrom(response);
  return counts;
}

/// A silent voter may only lack a link to this coordinator, so others relay the request to it.
proto::CountReachableNodesResponse collect_voter_node_counts(const CoordinatorContext& context) {
  const std::vector<std::string> voter_addresses = context.session.get_coordinator_addresses();
  proto::CountReachableNodesResponse counts = request_node_counts(context, voter_addresses);
  proto::CountReachableNodesRequest request;
  std::set<std::string> excluded_addresses = {context.config.advertise_address};
  for (const std::string& address : voter_addresses) {
    if (!counts.node_counts().contains(address) && excluded_addresses.insert(address).second) {
      request.add_relayed_addresses(address);
    }
  }
  if (request.relayed_addresses().empty()) return counts;
  std::vector<std::string> relay_addresses;
  const SessionConfig& config = context.config.session;
  for (const auto* addresses :
       {&voter_addresses, &config.standby_addresses, &config.coordinator_addresses}) {
    for (const std::string& address : *addresses) {
      if (relay_addresses.size() < kMaxRelayCount && excluded_addresses.insert(address).second) {
        relay_addresses.push_back(address);
      }
    }
  }
  counts.MergeFrom(request_node_counts(context, relay_addresses, request));
  return counts;
}

/// Fails with kUnavailable, so that the client asks another coordinator, if `min_peer_count` of
/// them reach more nodes than have answered in `replicas`.
Status compare_reachable_nodes(const CoordinatorContext& context, const RecordReplicas& replicas,
                               int min_peer_count) {
  const proto::CountReachableNodesResponse counts = collect_voter_node_counts(context);
  const size_t node_count = replicas.get_nodes().size();
  const auto peer_count = std::ranges::count_if(
      counts.node_counts(), [&](const auto& entry) { return entry.second > node_count; });
  if (peer_count < min_peer_count) return {};
  return make_error(ErrorCode::kUnavailable,
                    "machine={} reaches node_count={}, and coordinator_count={} reach more",
                    context.config.machine, node_count, peer_count);
}

/// The next epoch has only what the nodes hold, so this stores the events of the catalog that it
/// replaces, also of a fenced one. Fails if `snapshot` may still have the only copy of an event.
Status save_events(const CatalogSnapshot& snapshot, RecordReplicas& replicas) {
  const RecordSummary& listing = replicas.get_listing();
  const Status status = EventLog::replicate_events(
      snapshot, replicas,
      std::max(get_position(snapshot).epoch_number, listing.highest_fence.epoch_number));
  if (status) return {};
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    if (listing.event_record_names.contains(make_record_name(event))) continue;
    return make_error(ErrorCode::kUnavailable, "only etcd has the event of sequence={}: {}",
                      event.sequence(), status.get_error().message);
  }
  return {};
}

/// Returns the batches that are committed in `values`, and unknown to `snapshot`.
std::vector<proto::BatchRecord> list_omitted_batches(const EventValues& values,
                                                     const CatalogSnapshot& snapshot) {
  std::vector<proto::BatchRecord> records = list_batch_records(values);
  std::erase_if(records, [&](const proto::BatchRecord& record) {
    return record.state() != proto::BATCH_STATE_COMMITTED ||
           snapshot.find_batch(record.attempt_id()) != nullptr;
  });
  return records;
}

bool has_omitted_batch(const CatalogSnapshot& snapshot) {
  EventValues values;
  for (const proto::CatalogEvent& event : list_events(snapshot)) replay_event(event, values);
  return !list_omitted_batches(values, snapshot).empty();
}

/// Returns the committed batches, and the ingests with a finished part.
std::set<uint64_t> list_attempts_with_content(const CatalogSnapshot& snapshot) {
  std::set<uint64_t> attempt_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_committed() ||
        !snapshot.list_values(PartKeys(attempt_id).finished_prefix).empty()) {
      attempt_ids.insert(attempt_id);
    }
  }
  return attempt_ids;
}

/// Stops the serving catalog, of which a dry run has checked the snapshot in `load`.
/// Errors: kUnavailable if another ingest has gained content since, so that the dry run is
/// repeated.
Status stop_checked_catalog(Catalog& catalog, EtcdClient& etcd, const VerifiedLoad& load) {
  const std::set<uint64_t> checked_ids = list_attempts_with_content(*load.snapshot);
  for (int attempt = 0; attempt < kMaxStopAttemptCount; ++attempt) {
    const SnapshotPointer latest = FIDELIS_TRY(catalog.synchronize_load(load.load_id));
    if (!std::ranges::includes(checked_ids, list_attempts_with_content(*latest))) break;
    const Result<int64_t> revision = etcd.commit_transaction(
        Transaction()
            .require_revision(kHeadKey, latest->get_mod_revision(kHeadKey))
            .put_value(kRecoveryKey, "the restoration of an omitted batch has not finished"));
    if (revision) return {};
    if (!revision.has_code(ErrorCode::kConflict)) return revision.get_error();
  }
  return make_error(ErrorCode::kUnavailable,
                    "the catalog has changed since the restoration was checked at sequence={}",
                    load.snapshot->get_last_sequence());
}

Error describe_omission(const proto::BatchRecord& record, const Error& error) {
  return error.add_context(fmt::format("batch \"{}\" cannot be restored", record.batch_name()));
}

/// One run. It collects the final value of each key in memory, and then writes them into the
/// unrestored catalog of `snapshot`.
class CatalogRecovery {
 public:
  CatalogRecovery(const CoordinatorContext& context, EtcdClient& etcd, RecordReplicas& replicas,
                  const CatalogSnapshot& snapshot, const proto::RecoverCatalogRequest& request)
      : context_(context),
        etcd_(etcd),
        replicas_(replicas),
        snapshot_(snapshot),
        allows_incomplete_(request.allows_incomplete()),
        chosen_origin_ids_(request.chosen_origin_ids().begin(), request.chosen_origin_ids().end()) {
  }

  /// Returns whether a run would restore a batch that the current catalog of `snapshot` omits, and
  /// adds a warning to `response` for each that it would not. Writes nothing.
  /// Errors: kFailedPrecondition if that run would stop at a loss, or a chosen content is in vain.
  Result<bool> can_restore_omitted_batch(CatalogPosition watermark,
                                         proto::RecoverCatalogResponse& response) {
    is_dry_run_ = true;
    FIDELIS_TRY(read_history(watermark));
    bool is_restorable = false;
    for (const proto::BatchRecord& record : list_omitted_batches(history_.values, snapshot_)) {
      const Status status = check_content(record);
      if (status.has_code(ErrorCode::kNotFound)) {
        response.add_warnings(status.get_error().message);
        continue;
      }
      FIDELIS_TRY(status);
      is_restorable = true;
    }
    if (!is_restorable && !response.warnings().empty() && !chosen_origin_ids_.empty()) {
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

  Result<proto::RecoverCatalogResponse> run_recovery(CatalogPosition watermark) {
    const TimePoint lease_expiry_time = Clock::now() + kLeaseExpiryDelay;
    FIDELIS_TRY(read_history(watermark));
    FIDELIS_TRY(report_history_losses());
    hit_failpoint("recovery_before_fence");
    FIDELIS_TRY(begin_run());
    const PeriodicTask renewal_task(kRunRenewalInterval, [this] {
      std::ignore = commit_fenced_transaction(Transaction().put_value(kRecoveryLeaseKey, ""));
    });
    for (const auto& [node_id, node] :
         recover_node_list(context_.session.get_rpc_client(), replicas_.get_nodes())) {
      FIDELIS_TRY(put_value(make_node_key(node_id), node.SerializeAsString()));
    }
    FIDELIS_TRY(restore_values());
    for (const auto& event : std::span(history_.events).first(history_.events.size() - 1)) {
      FIDELIS_TRY(put_value(make_event_key(event.sequence()), event.SerializeAsString()));
    }
    FIDELIS_TRY(flush_writes());
    hit_failpoint("recovery_before_end");
    std::this_thread::sleep_until(lease_expiry_time);
    history_.events.back().mutable_absent_sequences()->Assign(history_.absent_sequences.begin(),
                                                              history_.absent_sequences.end());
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
            return load_site_chunk(attempt_id == manifest.attempt_id() ? manifest : earlier,
                                   site_group_index);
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
    return key == kAnnotationKey ? restore_annotation(value) : put_value(key, value);
  }

  Status restore_parts(const proto::PartPlan& plan) {
    const uint64_t attempt_id = plan.reservation().attempt_id();
    Status evidence = AttemptEvidence(context_, attempt_id).check_not_aborted();
    if (evidence.has_code(ErrorCode::kFailedPrecondition)) return {};
    FIDELIS_TRY(evidence);
    if (const Status reservation = check_reservation(history_, plan); !reservation) {
      response_.add_warnings(reservation.get_error().message);
      return {};
    }
    StripeRecords stripes =
        FIDELIS_TRY(recover_stripes(attempt_id, list_finished_writers(history_, attempt_id)));
    FIDELIS_TRY(resolve_stripes(plan.reservation(), stripes));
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

  /// Two histories can commit one ingest in parts with different stripes. A catalog deletes the
  /// other's stripes on returning machines until it learns of the fork.
  Status select_readable_commit(proto::BatchRecord& record) {
    const auto others = history_.other_commits.find(record.attempt_id());
    if (others == history_.other_commits.end() || FIDELIS_TRY(is_commit_readable(record)))
      return {};
    for (const proto::BatchRecord& other : others->second) {
      if (!FIDELIS_TRY(is_commit_readable(other))) continue;
      if (history_.summarize_manifest(other).content_digest !=
          history_.summarize_manifest(record).content_digest) {
        FIDELIS_TRY(tolerate_loss(make_error(
            ErrorCode::kNotFound, "batch \"{}\" is readable only with another history's content",
            record.batch_name())));
      }
      *record.mutable_manifest() = other.manifest();
      *record.mutable_abandoned_stripe_bounds() = other.abandoned_stripe_bounds();
      history_.record_batch(record);
      break;
    }
    return {};
  }

  Result<bool> is_commit_readable(const proto::BatchRecord& record) const {
    const proto::Manifest manifest = history_.load_manifest(record);
    if (manifest.sample_names().empty()) return false;
    const StripeRecords stripes = FIDELIS_TRY(recover_stripes(manifest));
    for (uint32_t index = 0; index < manifest.stripe_count(); ++index) {
      if (is_stripe_abandoned(record, index)) continue;
      const auto stripe = stripes.find(index);
      if (stripe == stripes.end() || stripe->second.is_ambiguous || !stripe->second.is_readable)
        return false;
    }
    return true;
  }

  /// Returns the stripes of the committed `record`, without the abandoned ones.
  /// Errors: kNotFound when the manifest or a whole stripe is missing, or a stripe is ambiguous.
  Result<StripeRecords> recover_content(const proto::BatchRecord& record) const {
    const auto frame = history_.paged_contents.find(record.manifest().digest());
    if (frame == history_.paged_contents.end()) {
      return make_error(ErrorCode::kNotFound, "no live node holds its manifest");
    }
    const proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(frame->second));
    StripeRecords stripes = FIDELIS_TRY(recover_stripes(manifest));
    FIDELIS_TRY(resolve_stripes(record, stripes));
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < manifest.stripe_count(); ++index) {
      if (is_stripe_abandoned(record, index)) continue;
      if (!stripes.contains(index)) {
        return make_error(ErrorCode::kNotFound, "no live node holds stripe_index={}", index);
      }
      indexes.push_back(index);
    }
    FIDELIS_TRY(check_unambiguous_stripes(stripes, indexes));
    StripeRecords committed_stripes;
    for (const uint32_t index : indexes) committed_stripes.insert(stripes.extract(index));
    return committed_stripes;
  }

  /// Errors: kNotFound unless every stripe of the committed `record` is readable.
  Status check_content(const proto::BatchRecord& record) const {
    const Result<StripeRecords> stripes = recover_content(record);
    if (!stripes) return describe_omission(record, stripes.get_error());
    for (const auto& [index, stripe] : *stripes) {
      if (stripe.is_readable) continue;
      return describe_omission(
          record, make_error(ErrorCode::kNotFound, "stripe_index={} has too few chunks", index));
    }
    return {};
  }

  /// Errors: kNotFound, before any write, as in recover_content(), or when a batch that the
  /// previous recovery left out is still unreadable.
  Status restore_content(const proto::BatchRecord& record) {
    const uint64_t attempt_id = record.attempt_id();
    StripeRecords stripes = FIDELIS_TRY(recover_content(record));
    std::vector<Transaction::Put> writes;
    split_into_pages(make_manifest_prefix(attempt_id),
                     history_.paged_contents.at(record.manifest().digest()), writes);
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
      if (history_.reordered_attempt_ids.contains(attempt_id)) {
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

  /// Errors: kNotFound when its stripe has too few chunks; those of recover_chunk().
  Result<Buffer> load_site_chunk(const proto::Manifest& manifest, uint32_t site_group_index) {
    const uint64_t attempt_id = manifest.attempt_id();
    if (!compared_stripes_.contains(attempt_id)) {
      compared_stripes_[attempt_id] = FIDELIS_TRY(recover_stripes(manifest));
    }
    for (const auto& [index, record] : compared_stripes_[attempt_id]) {
      const auto [stripe, is_readable] = record.parse_stripe();
      const auto slot = std::ranges::find_if(stripe.slots(), [&](const proto::Slot& candidate) {
        return candidate.kind() == proto::SLOT_KIND_SITE &&
               candidate.site_group_index() == site_group_index;
      });
      if (!is_readable || slot == stripe.slots().end()) continue;
      return load_primary(stripe, slot - stripe.slots().begin());
    }
    return make_error(ErrorCode::kNotFound, "no live node holds site_group_index={}",
                      site_group_index);
  }

  Result<Buffer> load_primary(const proto::Stripe& stripe, uint32_t slot_index) const {
    NodeEndpoints nodes;
    for (const proto::HeartbeatRequest& node : replicas_.get_nodes()) {
      proto::NodeEndpoint& endpoint = *nodes.Add();
      endpoint.set_node_id(node.node_id());
      endpoint.set_address(node.address());
      endpoint.set_is_live(true);
    }
    return FIDELIS_TRY(recover_chunk(context_.session.get_rpc_client(), nodes, stripe, slot_index,
                                     false, {.traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE}))
        .payload.load_all();
  }

  Status resolve_stripes(const proto::BatchRecord& record, StripeRecords& stripes) const {
    return resolve_ambiguous_stripes(
        history_, record, std::bind_front(&CatalogRecovery::load_primary, this), stripes);
  }

  Result<StripeRecords> recover_stripes(const proto::Manifest& manifest) const {
    const auto& writer_ids = manifest.part_writer_ids();
    return recover_stripes(manifest.attempt_id(), {writer_ids.begin(), writer_ids.end()},
                           &manifest);
  }

  /// Reads the descriptors in ranges of stripes, because each repeats its whole stripe.
  Result<StripeRecords> recover_stripes(uint64_t attempt_id, const std::set<uint64_t>& writer_ids,
                                        const proto::Manifest* manifest = nullptr) const {
    const uint32_t epoch_number = get_restored_epoch_number();
    const StripeOriginIds origin_ids = list_origin_ids(history_, attempt_id, writer_ids, manifest);
    StripeRecords stripes;
    for (std::optional<uint32_t> first_index = 0; first_index;) {
      StripeRange range = FIDELIS_TRY(collect_copies(attempt_id, *first_index));
      for (const auto& [index, copies] : range.copies) {
        std::optional<SerializedStripe> stripe =
            origin_ids.contains(index)
                ? recover_origin_stripe(copies, origin_ids.at(index), epoch_number)
                : recover_writer_stripe(copies, writer_ids, manifest, epoch_number);
        if (!stripe) continue;
        stripes[index] =
            stripe->is_ambiguous
                ? recover_origin_stripe(copies, chosen_origin_ids_, epoch_number).value_or(*stripe)
                : std::move(*stripe);
      }
      first_index = range.next_stripe_index;
    }
    return stripes;
  }

  Result<StripeRange> collect_copies(uint64_t attempt_id, uint32_t first_stripe_index) const {
    proto::GetDescriptorsRequest request;
    request.set_attempt_id(attempt_id);
    request.set_first_stripe_index(first_stripe_index);
    const uint64_t end_index = uint64_t{first_stripe_index} + kRangeStripeCount;
    if (std::in_range<uint32_t>(end_index)) request.set_end_stripe_index(end_index);
    auto replies = call_nodes<proto::GetDescriptorsResponse>(context_.session.get_rpc_client(),
                                                             replicas_.get_nodes(), request,
                                                             {.timeout = kDescriptorTimeout});
    StripeRange range;
    for (size_t index = 0; index < replies.size(); ++index) {
      const proto::HeartbeatRequest& node = replicas_.get_nodes()[index];
      if (!replies[index]) {
        return make_error(ErrorCode::kUnavailable, "node_id={} did not list its chunks: {}",
                          node.node_id(), replies[index].get_error().message);
      }
      if (const uint32_t next_index = replies[index]->message.next_stripe_index();
          next_index != 0) {
        range.next_stripe_index =
            std::min(next_index, range.next_stripe_index.value_or(next_index));
      }
      for (proto::ChunkDescriptor& descriptor : *replies[index]->message.mutable_descriptors()) {
        const proto::ChunkId chunk_id = descriptor.chunk_id();
        if (validate_stripe_chunk(descriptor.stripe(), chunk_id.slot_index(),
                                  chunk_id.is_secondary())) {
          range.copies[chunk_id.stripe_index()].push_back(
              {node.node_id(), node.machine(), std::move(descriptor)});
        }
      }
    }
    return range;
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
  const std::set<uint64_t> chosen_origin_ids_;
  int64_t fence_revision_ = 0;
  /// `snapshot_` is the current catalog, and flush_writes() discards the writes.
  bool is_dry_run_ = false;
  std::set<uint64_t> restored_attempt_ids_;

  MergedHistory history_;
  /// By attempt ID.
  std::map<uint64_t, StripeRecords> compared_stripes_;
  Transaction pending_;
  size_t pending_bytes_ = 0;
  proto::RecoverCatalogResponse response_;
};

}  // namespace

Result<proto::RecoverCatalogResponse> recover_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd, EtcdSupervisor& supervisor,
                                                      VoterCheck& voter_check,
                                                      const proto::RecoverCatalogRequest& request) {
  using Kind = RecoveryStep::Kind;
  FIDELIS_TRY(context.registry.check_first_contact());
  const uint64_t cold_start_id = supervisor.get_cold_start_id();
  // Everything else is read after these two, so a delayed call claims a number that is taken.
  const uint64_t epoch = supervisor.get_voter_set().epoch;
  RecordReplicas replicas = context.event_log.list_replicas();
  Status coverage = check_replica_coverage(context, replicas);
  // A standby receives no heartbeats, so the client must ask another coordinator.
  if (!has_coverage(replicas.list_machines().size(), 0)) return coverage.get_error();
  const RecordSummary records = replicas.read_summary();
  const Result<VerifiedLoad> load = voter_check.verify_load();
  std::optional<CatalogSummary> catalog;
  if (load) {
    catalog = summarize_catalog(*load->snapshot);
  } else if (!load.has_code(ErrorCode::kCorruption) &&
             (!supervisor.needs_reset() || supervisor.probe_for_leader())) {
    return load.get_error();
  }
  const Error pending{ErrorCode::kUnavailable, "an empty etcd cluster is starting"};
  if (supervisor.get_voter_set().epoch != epoch) return pending;

  RecoveryStep step =
      plan_recovery(get_epoch_number(epoch), catalog ? &*catalog : nullptr, records);
  proto::RecoverCatalogResponse response;
  bool replaces_current_catalog = false;
  if (step.kind == Kind::kNone && has_omitted_batch(*load->snapshot) &&
      FIDELIS_TRY(CatalogRecovery(context, etcd, replicas, *load->snapshot, request)
                      .can_restore_omitted_batch(records.watermark, response))) {
    hit_failpoint("recovery_after_dry_run");
    replaces_current_catalog = true;
    step = plan_recovery(get_epoch_number(epoch), nullptr, records);
  }
  if (request.allows_incomplete() && step.kind == Kind::kNone && needs_set_reset(replicas)) {
    FIDELIS_TRY(compare_reachable_nodes(context, replicas, kQuorumCount));
    FIDELIS_TRY(save_events(*load->snapshot, replicas));
    FIDELIS_TRY(reset_record_set(*load->snapshot, replicas));
    response.add_warnings("the record set had fewer than 4 writable members, and was replaced");
  }
  if (step.kind == Kind::kNone && context.catalog.is_admitted(load->load_id)) return response;
  if (coverage && step.kind != Kind::kNone && !request.allows_incomplete() &&
      context.registry.has_recent_node_start()) {
    // The stripes are restored from the chunks, which may be on machines without any record.
    FIDELIS_TRY(replicas.check_coverage(list_data_holders(replicas.read_machine_record())));
  }
  if (!coverage && !request.allows_incomplete()) {
    // After a power failure the machines start one by one, so the client retries.
    if (step.kind == Kind::kNone || context.registry.has_recent_node_start()) {
      return coverage.get_error();
    }
    FIDELIS_TRY(compare_reachable_nodes(context, replicas, 1));
    return describe_loss(coverage.get_error().message);
  }
  if (request.allows_incomplete() &&
      (step.kind == Kind::kRestore || (step.kind == Kind::kStartEpoch && !coverage))) {
    // The client may have no link to 3 of them.
    FIDELIS_TRY(compare_reachable_nodes(context, replicas, kQuorumCount));
  }
  if (step.kind == Kind::kStartEpoch) {
    FIDELIS_TRY(supervisor.start_epoch(step.epoch_number, [&]() -> Status {
      if (supervisor.get_voter_set().epoch != epoch) return pending;
      Status saved = load ? save_events(*load->snapshot, replicas) : Status();
      if (!saved && !request.allows_incomplete()) return saved;
      if (replaces_current_catalog) FIDELIS_TRY(stop_checked_catalog(context.catalog, etcd, *load));
      return replicas.claim_epoch(step.epoch_number);
    }));
    return pending;
  }
  if (step.kind == Kind::kExtendFence) {
    // The nodes that have the fence already refuse it.
    std::ignore = replicas.claim_epoch(step.epoch_number);
    return pending;
  }
  if (step.kind == Kind::kRestore) {
    Result<proto::RecoverCatalogResponse> outcome =
        CatalogRecovery(context, etcd, replicas, *load->snapshot, request)
            .run_recovery(records.watermark);
    if (outcome.has_code(ErrorCode::kFailedPrecondition)) {
      FIDELIS_TRY(compare_reachable_nodes(context, replicas, 1));
    }
    response = FIDELIS_TRY(std::move(outcome));
    // After a failure the maintenance leader does it, and the warnings still reach the client.
    if (const Result<SnapshotPointer> restored = context.catalog.synchronize_load(load->load_id)) {
      std::ignore = EventLog::replicate_events(**restored, replicas);
      if (request.allows_incomplete() && needs_set_reset(replicas) &&
          !reset_record_set(**restored, replicas)) {
        response.add_warnings("the record set was not replaced; repeat this command");
      }
    }
  }
  if (step.kind == Kind::kNone) {
    FIDELIS_TRY(
        publish_recorded_events(context.catalog, etcd, load->load_id, *load->snapshot, replicas));
  }
  if (!coverage) response.add_warnings(coverage.get_error().message);
  context.catalog.admit_load(load->load_id, cold_start_id);
  return response;
}

proto::CountReachableNodesResponse count_reachable_nodes(
    const CoordinatorContext& context, const proto::CountReachableNodesRequest& request) {
  if (!request.relayed_addresses().empty()) {
    std::vector<std::string> addresses = context.session.get_coordinator_addresses();
    std::erase_if(addresses, [&](const std::string& address) {
      return std::ranges::count(request.relayed_addresses(), address) == 0;
    });
    return request_node_counts(context, addresses);
  }
  proto::CountReachableNodesResponse response;
  (*response.mutable_node_counts())[context.config.advertise_address] =
      context.event_log.list_replicas().get_nodes().size();
  return response;
}

}  // namespace fidelis
