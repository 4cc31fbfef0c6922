#include "catalog/catalog_recovery.h"

#include "base/failpoint.h"
#include "base/log.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_guard.h"
#include "catalog/catalog_keys.h"
#include "catalog/manifest_encoding.h"
#include "catalog/node_calls.h"
#include "catalog/node_list.h"
#include "catalog/stripe_recovery.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

constexpr Duration kDescriptorTimeout = 10min;
constexpr size_t kMaxPutCount = 100;
constexpr size_t kMaxPutBytes = 1 << 20;

/// One run. It collects the final value of each key in memory, and then writes them.
class CatalogRecovery {
 public:
  CatalogRecovery(const CoordinatorContext& context, EtcdClient& etcd, const RecordSurvey& survey,
                  const CatalogSnapshot& snapshot, bool allows_incomplete)
      : context_(context),
        etcd_(etcd),
        survey_(survey),
        snapshot_(snapshot),
        allows_incomplete_(allows_incomplete) {}

  Result<proto::RecoverCatalogResponse> run_recovery(uint64_t recorded_sequence) {
    FIDELIS_TRY(tolerate_loss(check_survey_coverage(survey_, snapshot_, context_.registry)));
    const uint64_t last_sequence = std::max(snapshot_.get_last_sequence(), recorded_sequence);
    FIDELIS_TRY(read_events(last_sequence));
    hit_failpoint("recovery_before_fence");
    // A delayed copy of the request must not restore its snapshot over a later catalog.
    fence_revision_ = snapshot_.get_mod_revision(kRecoveryKey);
    fence_revision_ = FIDELIS_TRY(commit_fenced_transaction(
        Transaction()
            .require_revision(kHeadKey, snapshot_.get_mod_revision(kHeadKey))
            .put_value(kRecoveryKey, "the recovery of the catalog has not finished")));
    for (const auto& [node_id, node] :
         recover_node_list(context_.session.get_rpc_client(), survey_.get_nodes())) {
      FIDELIS_TRY(put_value(make_node_key(node_id), node.SerializeAsString()));
    }
    for (const auto& [key, value] : values_) {
      FIDELIS_TRY(restore_value(key, value));
    }
    FIDELIS_TRY(flush_writes());
    hit_failpoint("recovery_before_end");
    // An empty event puts the recovered catalog ahead of every watermark.
    convert_to_event(last_sequence + 1, pending_.delete_key(kRecoveryKey));
    FIDELIS_TRY(flush_writes());
    response_.set_was_behind(true);
    return response_;
  }

 private:
  Status tolerate_loss(const Status& status) {
    if (status) return {};
    if (!allows_incomplete_) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{}; start the missing machines, or accept the loss with --allow-incomplete",
          status.get_error().message);
    }
    response_.add_warnings(status.get_error().message);
    return {};
  }

  /// The catalog's own events come first: it may hold some that were never acknowledged.
  Result<proto::EventRecord> read_event(uint64_t sequence) const {
    if (sequence > snapshot_.get_last_sequence()) return survey_.read_event(sequence);
    proto::EventRecord record;
    *record.mutable_event() = snapshot_.parse_value<proto::CatalogEvent>(make_event_key(sequence));
    return record;
  }

  Status read_events(uint64_t last_sequence) {
    for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
      Result<proto::EventRecord> record = read_event(sequence);
      if (!record) {
        FIDELIS_TRY(tolerate_loss(record.get_error()));
        record = proto::EventRecord();
      }
      FIDELIS_TRY(check_catalog_format(record->format_version()));
      record->mutable_event()->set_sequence(sequence);
      values_[make_event_key(sequence)] = record->event().SerializeAsString();
      for (const proto::CatalogWrite& write : record->event().writes()) {
        values_[write.key()] = write.value();
        if (write.key() == kAnnotationKey) annotation_sequence_ = sequence;
      }
      paged_contents_[sequence] = record->paged_content();
    }
    response_.set_event_count(last_sequence);
    return {};
  }

  Status restore_value(const std::string& key, const std::string& value) {
    if (key.starts_with(kBatchPrefix)) return restore_batch(key, value);
    return key == kAnnotationKey ? restore_annotation(value) : put_value(key, value);
  }

  Status restore_annotation(const std::string& value) {
    proto::PagedValue reference;
    reference.ParseFromString(value);
    if (snapshot_.read_paged_value(reference)) return put_value(kAnnotationKey, value);
    std::vector<Transaction::Put> pages;
    if (split_into_pages(kAnnotationPagePrefix, paged_contents_[annotation_sequence_], pages)
            .digest() != reference.digest()) {
      response_.add_warnings("no live node holds the gene annotation; repeat `genes import`");
      return {};
    }
    for (Transaction::Put& page : pages) {
      FIDELIS_TRY(put_value(std::move(page.key), std::move(page.value)));
    }
    return put_value(kAnnotationKey, value);
  }

  Status restore_batch(const std::string& key, const std::string& value) {
    proto::BatchRecord record;
    record.ParseFromString(value);
    if (record.state() == proto::BATCH_STATE_COMMITTED) {
      const Status status = restore_content(record);
      if (status) return {};
      if (!status.has_code(ErrorCode::kNotFound)) return status;
      FIDELIS_TRY(tolerate_loss(status.get_error().add_context(
          fmt::format("batch \"{}\" cannot be restored", record.batch_name()))));
    }
    // A batch that cannot be restored leaves the catalog without a tombstone: its chunks stay.
    FIDELIS_TRY(flush_writes());
    add_attempt_deletions(record.attempt_id(), pending_);
    record.state() == proto::BATCH_STATE_COMMITTED ? pending_.delete_key(key)
                                                   : pending_.put_value(key, value);
    return flush_writes();
  }

  /// Errors: kNotFound, before any write, when the manifest or a whole stripe is missing.
  Status restore_content(const proto::BatchRecord& record) {
    const uint64_t attempt_id = record.attempt_id();
    const Batch* known = snapshot_.find_batch(attempt_id);
    const std::string& frame = known != nullptr && known->is_committed()
                                   ? *known->compressed_manifest
                                   : paged_contents_[record.commit_sequence()];
    std::vector<Transaction::Put> writes;
    if (split_into_pages(make_manifest_prefix(attempt_id), frame, writes).digest() !=
        record.manifest().digest()) {
      return make_error(ErrorCode::kNotFound, "no live node holds its manifest");
    }
    const proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(frame));
    auto copies = FIDELIS_TRY(collect_copies(attempt_id));
    for (uint32_t index = 0; index < manifest.stripe_count(); ++index) {
      if (copies[index].empty()) {
        return make_error(ErrorCode::kNotFound, "no live node holds stripe_index={}", index);
      }
      const RecoveredStripe recovered = recover_stripe(std::move(copies[index]));
      if (!recovered.is_readable) {
        FIDELIS_TRY(tolerate_loss(make_error(ErrorCode::kNotFound,
                                             "stripe_index={} of batch \"{}\" has too few chunks",
                                             index, record.batch_name())));
      }
      writes.push_back({make_stripe_key(attempt_id, index), recovered.stripe.SerializeAsString()});
    }
    for (Transaction::Put& write : writes) {
      FIDELIS_TRY(put_value(std::move(write.key), std::move(write.value)));
    }
    pending_.delete_key(make_lease_key(attempt_id));
    response_.set_batch_count(response_.batch_count() + 1);
    response_.set_stripe_count(response_.stripe_count() + manifest.stripe_count());
    return put_value(make_batch_key(attempt_id), record.SerializeAsString());
  }

  /// Returns the attempt's chunk files by stripe index.
  Result<std::map<uint32_t, std::vector<DescribedChunk>>> collect_copies(
      uint64_t attempt_id) const {
    proto::GetDescriptorsRequest request;
    request.set_attempt_id(attempt_id);
    auto replies = call_nodes<proto::GetDescriptorsResponse>(context_.session.get_rpc_client(),
                                                             survey_.get_nodes(), request,
                                                             {.timeout = kDescriptorTimeout});
    std::map<uint32_t, std::vector<DescribedChunk>> copies;
    for (size_t index = 0; index < replies.size(); ++index) {
      const proto::HeartbeatRequest& node = survey_.get_nodes()[index];
      if (!replies[index]) {
        return make_error(ErrorCode::kUnavailable, "node_id={} did not list its chunks: {}",
                          node.node_id(), replies[index].get_error().message);
      }
      for (proto::ChunkDescriptor& descriptor : *replies[index]->message.mutable_descriptors()) {
        const proto::ChunkId chunk_id = descriptor.chunk_id();
        if (validate_stripe_chunk(descriptor.stripe(), chunk_id.slot_index(),
                                  chunk_id.is_secondary())) {
          copies[chunk_id.stripe_index()].push_back(
              {node.node_id(), node.machine(), std::move(descriptor)});
        }
      }
    }
    return copies;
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

  Status flush_writes() {
    pending_bytes_ = 0;
    FIDELIS_TRY(commit_fenced_transaction(std::exchange(pending_, {})));
    return {};
  }

  /// The other recovery is usually a copy of the same request, so the error is retryable.
  Result<int64_t> commit_fenced_transaction(Transaction transaction) {
    Result<int64_t> revision =
        etcd_.commit_transaction(transaction.require_revision(kRecoveryKey, fence_revision_));
    if (!revision.has_code(ErrorCode::kConflict)) return revision;
    return make_error(ErrorCode::kUnavailable, "another recovery has taken over");
  }

  const CoordinatorContext& context_;
  EtcdClient& etcd_;
  const RecordSurvey& survey_;
  const CatalogSnapshot& snapshot_;
  const bool allows_incomplete_;
  int64_t fence_revision_ = 0;

  std::map<std::string, std::string> values_;
  /// By the sequence of their event.
  std::map<uint64_t, std::string> paged_contents_;
  uint64_t annotation_sequence_ = 0;
  Transaction pending_;
  size_t pending_bytes_ = 0;
  proto::RecoverCatalogResponse response_;
};

}  // namespace

Result<proto::RecoverCatalogResponse> recover_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd,
                                                      const proto::RecoverCatalogRequest& request) {
  const uint64_t epoch = FIDELIS_TRY(context.catalog.get_epoch());
  FIDELIS_TRY(context.registry.check_first_contact());
  const RecordSurvey survey = context.event_log.survey_records();
  const CatalogPosition expected = survey.read_position();
  const SnapshotPointer snapshot = FIDELIS_TRY(context.catalog.synchronize_epoch(epoch));
  proto::RecoverCatalogResponse response;
  if (snapshot->find_value(kRecoveryKey) != nullptr ||
      CatalogPosition::from_snapshot(*snapshot) < expected) {
    log_warning("recovering the catalog from machine_count={}", survey.list_machines().size());
    response =
        FIDELIS_TRY(CatalogRecovery(context, etcd, survey, *snapshot, request.allows_incomplete())
                        .run_recovery(expected.sequence));
  } else if (!context.catalog.is_admitted(epoch) && !request.allows_incomplete()) {
    FIDELIS_TRY(check_survey_coverage(survey, *snapshot, context.registry));
  }
  context.catalog.admit_epoch(epoch);
  return response;
}

}  // namespace fidelis
