#pragma once

#include "catalog/catalog.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/withdrawal.h"
#include "model/manifest_encoding.h"

namespace fidelis {

/// Writes the event records of one catalog.
struct TestHistory {
  void add_event(const std::string& key, const google::protobuf::MessageLite& value) {
    proto::CatalogEvent event = make_next_event(
        records.empty() ? proto::CatalogEvent() : records.back().event(), epoch_number);
    if (!has_digests) event.clear_previous_digest();
    event.add_writes()->set_key(key);
    event.mutable_writes(0)->set_value(value.SerializeAsString());
    *records.emplace_back().mutable_event() = event;
  }

  /// Each character of `samples` is a name. `version` distinguishes their contents.
  void commit_batch(uint64_t attempt_id, const std::string& name, const std::string& samples,
                    const std::string& version = "") {
    proto::Manifest manifest;
    manifest.set_format_version(1);
    manifest.set_attempt_id(attempt_id);
    manifest.set_content_digest(samples + version);
    for (const char sample : samples) manifest.add_sample_names(std::string(1, sample));
    manifests[attempt_id] = manifest;
    const std::string frame = compress_manifest(manifest);
    proto::BatchRecord& batch = batches[attempt_id];
    batch.set_attempt_id(attempt_id);
    batch.set_batch_name(name);
    batch.set_state(proto::BATCH_STATE_COMMITTED);
    batch.set_commit_sequence(records.size() + 1);
    std::vector<Transaction::Put> pages;
    *batch.mutable_manifest() = split_into_pages(make_manifest_prefix(attempt_id), frame, pages);
    add_event(make_batch_key(attempt_id), batch);
    records.back().set_paged_content(frame);
  }

  void withdraw_sample(uint64_t attempt_id, uint32_t sample_index) {
    batches[attempt_id].add_withdrawn_sample_indexes(sample_index);
    add_event(make_batch_key(attempt_id), batches[attempt_id]);
  }

  /// Appends the events that begin and commit a restripe to 10 stripes.
  void restripe_batch(uint64_t attempt_id, uint64_t writer_id) {
    proto::BatchRecord& batch = batches[attempt_id];
    proto::StripeRange range;
    range.set_first_stripe_index(batch.issued_stripe_count() + 1);
    range.set_end_stripe_index(range.first_stripe_index() + 10);
    range.set_writer_id(writer_id);
    batch.set_issued_stripe_count(range.end_stripe_index());
    *batch.mutable_restripe()->mutable_stripes() = range;
    add_event(make_batch_key(attempt_id), batch);
    batch.clear_restripe();
    *batch.mutable_current_stripes() = range;
    add_event(make_batch_key(attempt_id), batch);
  }

  void decide_info_keys(uint64_t attempt_id) {
    proto::BatchRecord& batch = batches[attempt_id];
    batch.set_decided_withdrawal_count(batch.withdrawn_sample_indexes_size());
    add_event(make_batch_key(attempt_id), batch);
  }

  void withdraw_batch(uint64_t attempt_id) {
    for (const uint32_t index : batches[attempt_id].withdrawn_sample_indexes()) {
      batches[attempt_id].add_withdrawn_name_hashes(
          hash_sample_name(manifests[attempt_id].sample_names(static_cast<int>(index))));
    }
    batches[attempt_id].clear_withdrawn_sample_indexes();
    batches[attempt_id].set_state(proto::BATCH_STATE_WITHDRAWN);
    batches[attempt_id].clear_manifest();
    add_event(make_batch_key(attempt_id), batches[attempt_id]);
  }

  void create_freeze(const std::string& name) {
    proto::FreezeRecord freeze;
    freeze.set_name(name);
    freeze.set_sequence(records.size() + 1);
    add_event(kFreezePrefix + name, freeze);
  }

  /// Appends the event that ends a recovery.
  void end_recovery(std::initializer_list<uint64_t> absent_sequences = {}) {
    epoch_number += has_digests;
    add_event("", proto::FreezeRecord());
    proto::CatalogEvent& event = *records.back().mutable_event();
    event.clear_writes();
    event.mutable_absent_sequences()->Assign(absent_sequences.begin(), absent_sequences.end());
  }

  std::set<std::string> list_record_names() const {
    std::set<std::string> names;
    for (const auto& record : records) names.insert(make_record_name(record.event()));
    return names;
  }

  /// False for release 0.1.0.
  bool has_digests = true;
  uint32_t epoch_number = 0;
  std::vector<proto::EventRecord> records;
  std::map<uint64_t, proto::BatchRecord> batches;
  std::map<uint64_t, proto::Manifest> manifests;
};

}  // namespace fidelis
