#include "catalog/omitted_withdrawals.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <unordered_set>

#include "base/random.h"
#include "catalog/batch_transitions.h"
#include "catalog/event_history.h"
#include "catalog/name_hash_pages.h"
#include "catalog/omitted_batches.h"
#include "catalog/withdrawal.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

using Events = std::span<const proto::CatalogEvent>;

/// Removes the names that a batch or a repeated withdrawal after `sequence` has withdrawn.
void erase_later_withdrawals(const CatalogSnapshot& snapshot, Events events, uint64_t sequence,
                             std::unordered_set<uint64_t>& hashes) {
  for (const proto::CatalogEvent& event : events | std::views::drop(sequence)) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      const Batch* batch = snapshot.find_batch(record.attempt_id());
      if (batch == nullptr || !(record.repeats_withdrawal() || publishes_manifest(event, record)))
        continue;
      for (const uint64_t hash : hash_withdrawn_names(*batch)) hashes.erase(hash);
    }
  }
}

/// Returns an empty manifest if no live node holds it.
Result<proto::Manifest> read_manifest(RecordReplicas& replicas, Events events,
                                      const proto::BatchRecord& omitted) {
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      if (record.attempt_id() != omitted.attempt_id() || !publishes_manifest(event, record))
        continue;
      const proto::EventRecord commit = FIDELIS_TRY(replicas.read_event(make_record_name(event)));
      if (!commit.paged_content().empty()) return decompress_manifest(commit.paged_content());
    }
  }
  return proto::Manifest();
}

Status check_omitted_samples(RecordReplicas& replicas, const CatalogSnapshot& snapshot,
                             Events events, const proto::BatchRecord& omitted,
                             std::unordered_set<uint64_t> hashes) {
  erase_later_withdrawals(snapshot, events, omitted.commit_sequence(), hashes);
  if (hashes.empty()) return {};
  const proto::Manifest manifest = FIDELIS_TRY(read_manifest(replicas, events, omitted));
  const std::unordered_set withdrawn_indexes(omitted.withdrawn_sample_indexes().begin(),
                                             omitted.withdrawn_sample_indexes().end());
  for (int index = 0; index < manifest.sample_names_size(); ++index) {
    const std::string& name = manifest.sample_names(index);
    if (withdrawn_indexes.contains(index) || !hashes.contains(hash_sample_name(name))) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "sample \"{}\" was withdrawn, and batch \"{}\", which a recovery has left "
                      "out, has the name too; pass --allow-reused-names to withdraw that one",
                      name, omitted.batch_name());
  }
  return {};
}

Status append_repeated_withdrawal(Catalog& catalog, EventLog& event_log,
                                  const std::unordered_set<uint64_t>& hashes) {
  proto::BatchRecord names;
  names.set_attempt_id(generate_random_id());
  names.set_batch_name("(omitted)");
  names.set_state(proto::BATCH_STATE_ABORTED);
  names.mutable_withdrawn_name_hashes()->Assign(hashes.begin(), hashes.end());
  std::vector<proto::BatchRecord> pages = take_name_hash_pages(names);
  pages.push_back(std::move(names));
  for (proto::BatchRecord& page : pages) {
    page.set_repeats_withdrawal(true);
    FIDELIS_TRY(retry_transaction(catalog, [&](const CatalogSnapshot& current) -> Status {
      if (current.find_batch(page.attempt_id()) != nullptr) return {};
      Transaction creation;
      add_record_change({}, page, creation);
      FIDELIS_TRY(event_log.append_event(current, std::move(creation)));
      return {};
    }));
  }
  return {};
}

}  // namespace

Status withdraw_omitted_samples(Catalog& catalog, EventLog& event_log,
                                const CatalogSnapshot& snapshot,
                                const proto::WithdrawRequest& request,
                                const proto::WithdrawResponse& response) {
  if (response.former_name_indexes().empty()) return {};
  std::unordered_set<uint64_t> hashes;
  for (const uint32_t index : response.former_name_indexes()) {
    hashes.insert(hash_sample_name(request.sample_names(static_cast<int>(index))));
  }
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  const std::vector<proto::BatchRecord> omitted_batches = list_omitted_batches(snapshot);
  if (!request.allows_reused_names()) {
    if (omitted_batches.empty()) return {};
    RecordReplicas replicas = event_log.list_replicas();
    for (const proto::BatchRecord& omitted : omitted_batches) {
      FIDELIS_TRY(check_omitted_samples(replicas, snapshot, events, omitted, hashes));
    }
    return {};
  }
  uint64_t absent_sequence = omitted_batches.empty() ? 0 : omitted_batches.back().commit_sequence();
  for (const proto::CatalogEvent& event : events) {
    if (is_placeholder(event)) absent_sequence = std::max(absent_sequence, event.sequence());
  }
  if (absent_sequence == 0 || request.is_dry_run()) return {};
  erase_later_withdrawals(snapshot, events, absent_sequence, hashes);
  return hashes.empty() ? Status() : append_repeated_withdrawal(catalog, event_log, hashes);
}

Status check_omitted_batch_name(const CatalogSnapshot& snapshot, const std::string& batch_name) {
  // Of the latest commit and of the latest withdrawal of a withdrawn batch with that name.
  uint64_t commit_sequence = 0;
  uint64_t withdrawal_sequence = 0;
  uint64_t lost_sequence = 0;
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    if (is_placeholder(event)) lost_sequence = event.sequence();
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      if (record.batch_name() != batch_name || snapshot.find_batch(record.attempt_id()) == nullptr)
        continue;
      if (publishes_manifest(event, record)) commit_sequence = event.sequence();
      if (record.state() == proto::BATCH_STATE_WITHDRAWN) withdrawal_sequence = event.sequence();
    }
  }
  const bool is_omitted =
      std::ranges::any_of(list_omitted_batches(snapshot), [&](const proto::BatchRecord& omitted) {
        return omitted.batch_name() == batch_name && omitted.commit_sequence() > commit_sequence;
      });
  if (!is_omitted && lost_sequence <= withdrawal_sequence) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "batch \"{}\" was withdrawn, but a recovery has {}; repeat this withdrawal "
                    "once `admin recover-catalog` or `backup restore` returns such a batch",
                    batch_name,
                    is_omitted ? "left out another batch of that name"
                               : fmt::format("lost the later record of sequence={}, which may be "
                                             "another batch of that name",
                                             lost_sequence));
}

}  // namespace fidelis
