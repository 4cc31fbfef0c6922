#include "catalog/part_recovery.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <set>
#include <utility>

#include "catalog/batch_origins.h"
#include "catalog/catalog.h"
#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "catalog/part_set.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

Result<std::string> restore_pages(const MergedHistory& history, const std::string& key_prefix,
                                  const proto::PagedValue& reference,
                                  std::vector<Transaction::Put>& writes) {
  const auto content = history.paged_contents.find(reference.digest());
  if (content == history.paged_contents.end()) {
    return make_error(ErrorCode::kNotFound, "no live node holds {}", reference.key_prefix());
  }
  restore_paged_value(key_prefix, reference, content->second, writes);
  return content->second;
}

/// Appends to `all_writes` only on success.
Result<proto::PartDescription> restore_part(const MergedHistory& history, uint64_t attempt_id,
                                            const proto::FinishedPart& part,
                                            const StripeRecords& stripes,
                                            std::vector<Transaction::Put>& all_writes) {
  const PartKeys keys(attempt_id);
  std::vector<Transaction::Put> writes;
  const std::string frame =
      FIDELIS_TRY(restore_pages(history, keys.page_prefix, part.description(), writes));
  proto::PartDescription description = FIDELIS_TRY(decompress_description(frame));
  FIDELIS_TRY(check_unambiguous_stripes(
      stripes, {part.writer().stripe_indexes().begin(), part.writer().stripe_indexes().end()}));
  for (const uint32_t index : part.writer().stripe_indexes()) {
    const auto stripe = stripes.find(index);
    if (stripe == stripes.end() || !stripe->second.is_readable) {
      return make_error(ErrorCode::kNotFound, "stripe_index={} has too few chunks", index);
    }
    writes.push_back({make_stripe_key(attempt_id, index), stripe->second.content});
  }
  writes.push_back({keys.make_finished_key(part.writer().part_index()), part.SerializeAsString()});
  std::ranges::move(writes, std::back_inserter(all_writes));
  return description;
}

/// Also counts the parts without any chunk, since those may return.
uint32_t find_last_stripe_index(const MergedHistory& history, const PartKeys& keys,
                                const StripeRecords& stripes) {
  uint32_t last_index = stripes.empty() ? 0 : stripes.rbegin()->first;
  for (const proto::CatalogEvent& event : history.events) {
    for (const proto::CatalogWrite& write : event.writes()) {
      proto::FinishedPart part;
      if (!write.key().starts_with(keys.finished_prefix) || !part.ParseFromString(write.value()))
        continue;
      for (const uint32_t index : part.writer().stripe_indexes())
        last_index = std::max(last_index, index);
    }
  }
  return last_index;
}

/// Returns the attempt IDs, by batch name, of the committed batches that are not left out.
std::map<std::string, uint64_t> list_committed_attempts(const MergedHistory& history,
                                                        const EventValues& values) {
  std::map<std::string, uint64_t> attempt_ids;
  for (const proto::BatchRecord& record : list_batch_records(values)) {
    if (record.state() == proto::BATCH_STATE_COMMITTED &&
        !history.absent_sequences.contains(record.commit_sequence()) &&
        !history.former_absent_sequences.contains(record.commit_sequence())) {
      attempt_ids[record.batch_name()] = record.attempt_id();
    }
  }
  return attempt_ids;
}

std::vector<proto::PartPlan> list_uncommitted_plans(const MergedHistory& history,
                                                    const EventValues& values) {
  std::map<std::string, proto::PartPlan> latest_plans;
  for (const auto& [key, value] : values) {
    // After a merge, an aborted plan can have a higher sequence than another history's open one.
    if (proto::PartPlan plan; key.starts_with(kPartPrefix) && key.ends_with(kPartPlanSuffix) &&
                              plan.ParseFromString(value) &&
                              !values.contains(make_batch_key(plan.reservation().attempt_id()))) {
      proto::PartPlan& latest = latest_plans[plan.reservation().batch_name()];
      if (plan.sequence() > latest.sequence()) latest = plan;
    }
  }
  const auto committed_attempts = list_committed_attempts(history, values);
  std::vector<proto::PartPlan> plans;
  for (const auto& [name, plan] : latest_plans) {
    if (!committed_attempts.contains(name)) plans.push_back(plan);
  }
  return plans;
}

/// Returns the names that were already withdrawn when a restore committed `record`.
std::set<uint64_t> list_imported_withdrawals(const MergedHistory& history,
                                             const proto::BatchRecord& record) {
  const uint64_t event_index = record.commit_sequence() - 1;
  if (event_index >= history.events.size()) return {};
  const proto::CatalogEvent& event = history.events[event_index];
  if (!event.merged_record_names().empty() ||
      !has_write(event, make_origin_key(record.attempt_id()))) {
    return {};
  }
  const std::vector<proto::BatchRecord> records = list_batch_writes(event);
  return records.empty() ? std::set<uint64_t>() : history.list_withdrawn_hashes(records.front());
}

/// Returns a record with which a merge has withdrawn one of `hashes` for the first time, after
/// `plan`. A page of names has no commit sequence that would show this.
std::optional<proto::BatchRecord> find_merged_withdrawal(const MergedHistory& history,
                                                         const proto::PartPlan& plan,
                                                         std::set<uint64_t> hashes) {
  EventValues former_values;
  EventValues merged_values;
  uint32_t open_epoch_number = 0;
  for (const proto::CatalogEvent& event : history.events) {
    if (ends_recovery(event)) open_epoch_number = event.epoch_number();
    if (event.sequence() <= plan.sequence()) {
      replay_event(event, former_values);
    } else if (event.epoch_number() != open_epoch_number) {
      replay_event(event, merged_values);
    }
  }
  if (merged_values.empty()) return std::nullopt;
  for (const proto::BatchRecord& record : list_batch_records(former_values)) {
    for (const uint64_t hash : history.list_withdrawn_hashes(record)) hashes.erase(hash);
  }
  for (const proto::BatchRecord& record : list_batch_records(merged_values)) {
    if (std::ranges::any_of(history.list_withdrawn_hashes(record),
                            [&](uint64_t hash) { return hashes.contains(hash); })) {
      return record;
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<proto::PartPlan> list_uncommitted_plans(const MergedHistory& history) {
  return list_uncommitted_plans(history, history.values);
}

std::set<std::string> list_displaced_parts(const MergedHistory& merged,
                                           const std::vector<const EventValues*>& final_values) {
  const auto committed_attempts = list_committed_attempts(merged, merged.values);
  std::set<std::string> descriptions;
  for (const EventValues* values : final_values) {
    for (const proto::PartPlan& plan : list_uncommitted_plans(merged, *values)) {
      const proto::BatchRecord& reservation = plan.reservation();
      const auto committed = committed_attempts.find(reservation.batch_name());
      if (committed == committed_attempts.end() ||
          merged.values.contains(make_batch_key(reservation.attempt_id())))
        continue;
      const PartKeys keys(reservation.attempt_id());
      for (uint32_t part_index = 0; part_index < plan.part_count(); ++part_index) {
        const std::string key = keys.make_finished_key(part_index);
        // A history with both the part and the batch had released the name itself.
        const auto has_only_batch = [&](const EventValues* other) {
          return other->contains(make_batch_key(committed->second)) && !other->contains(key);
        };
        if (!values->contains(key) || std::ranges::none_of(final_values, has_only_batch)) continue;
        descriptions.insert(
            fmt::format(R"(the parts of batch "{}" with attempt_id={:016x} are left out, because )"
                        "another history has committed a batch of that name",
                        reservation.batch_name(), reservation.attempt_id()));
      }
    }
  }
  return descriptions;
}

Status check_reservation(const MergedHistory& history, const proto::PartPlan& plan) {
  const proto::BatchRecord& reservation = plan.reservation();
  const std::vector<uint64_t>& reserved_hashes =
      history.summarize_manifest(reservation).name_hashes;
  const std::set hashes(reserved_hashes.begin(), reserved_hashes.end());
  // A plan that was merged from another history was checked against none of these batches.
  const bool is_merged =
      plan.sequence() > history.events.size() ||
      std::ranges::count(history.events[plan.sequence() - 1].writes(),
                         PartKeys(reservation.attempt_id()).plan, &proto::CatalogWrite::key) == 0;
  // These only repeat the withdrawals of batches that precede the plan.
  std::set<std::string> tombstone_keys;
  for (const proto::BatchRecord& record : list_batch_records(history.values)) {
    if (tombstone_keys.contains(make_batch_key(record.attempt_id()))) continue;
    if (!is_merged && history.is_imported_withdrawal(record)) continue;
    // The plan has taken the name while a recovery had left this batch out.
    const bool has_returned = record.batch_name() == reservation.batch_name() &&
                              !history.absent_sequences.contains(record.commit_sequence());
    const bool is_later =
        record.commit_sequence() > plan.sequence() ||
        ((is_merged || has_returned) && record.state() == proto::BATCH_STATE_COMMITTED);
    if (!is_later && !is_merged) {
      tombstone_keys.insert(make_name_tombstone_key(record));
      continue;
    }
    std::set<uint64_t> taken_hashes = history.list_withdrawn_hashes(record);
    if (is_later) {
      const std::vector<uint64_t>& name_hashes = history.summarize_manifest(record).name_hashes;
      taken_hashes.insert(name_hashes.begin(), name_hashes.end());
    }
    if (!is_merged) {
      for (const uint64_t hash : list_imported_withdrawals(history, record))
        taken_hashes.erase(hash);
    }
    if ((is_later && record.batch_name() == reservation.batch_name()) ||
        std::ranges::any_of(taken_hashes, [&](uint64_t hash) { return hashes.contains(hash); })) {
      return make_error(ErrorCode::kConflict,
                        R"(the parts of batch "{}" are left out, because batch "{}" has since )"
                        "had their name or samples",
                        reservation.batch_name(), record.batch_name());
    }
  }
  if (const auto record = find_merged_withdrawal(history, plan, hashes)) {
    return make_error(ErrorCode::kConflict,
                      R"(the parts of batch "{}" are left out, because another history has )"
                      R"(withdrawn one of their samples from batch "{}")",
                      reservation.batch_name(), record->batch_name());
  }
  return {};
}

std::set<uint64_t> list_finished_writers(const MergedHistory& history, uint64_t attempt_id) {
  const PartKeys keys(attempt_id);
  std::set<uint64_t> writer_ids;
  for (const auto& [key, value] : history.values) {
    if (proto::FinishedPart part;
        key.starts_with(keys.finished_prefix) && part.ParseFromString(value)) {
      writer_ids.insert(part.writer().writer_id());
    }
  }
  return writer_ids;
}

RecoveredParts recover_parts(const MergedHistory& history, const proto::PartPlan& plan,
                             const StripeRecords& stripes) {
  const proto::BatchRecord& record = plan.reservation();
  const PartKeys keys(record.attempt_id());
  RecoveredParts recovered;
  std::vector<Transaction::Put> writes;
  const Result<std::string> manifest =
      restore_pages(history, make_manifest_prefix(record.attempt_id()), record.manifest(), writes);
  proto::PartAllocation allocation;
  std::string dictionary_text;
  std::set<uint64_t> absent_sequences;
  const uint64_t plan_sequence = history.find_last_write(keys.plan);
  recovered.absent_sequences = {plan_sequence};
  for (uint32_t part_index = 0; part_index < plan.part_count(); ++part_index) {
    const auto value = history.values.find(keys.make_finished_key(part_index));
    proto::FinishedPart part;
    if (value == history.values.end() || !part.ParseFromString(value->second)) continue;
    const uint64_t sequence = history.find_last_write(value->first);
    const bool was_absent = history.former_absent_sequences.contains(sequence);
    const auto description = [&]() -> Result<proto::PartDescription> {
      if (!manifest) return manifest.get_error();
      if (was_absent)
        return make_error(ErrorCode::kNotFound, "an earlier recovery has left it out");
      return restore_part(history, record.attempt_id(), part, stripes, writes);
    }();
    if (!description) {
      absent_sequences.insert(sequence);
      if (was_absent) recovered.absent_sequences.insert(sequence);
      const bool is_accepted =
          was_absent || history.former_absent_sequences.contains(plan_sequence);
      (is_accepted ? recovered.warnings : recovered.losses)
          .push_back(fmt::format("part {}/{} of batch \"{}\" has to be ingested again: {}",
                                 part_index + 1, plan.part_count(), record.batch_name(),
                                 description.get_error().message));
      continue;
    }
    allocation.set_sample_group_count(description->sample_group_starts_size() - 1);
    for (const uint32_t index : part.writer().site_group_indexes()) {
      allocation.set_site_group_count(std::max(allocation.site_group_count(), index + 1));
    }
    if (description->dictionary_version() > allocation.dictionary_version()) {
      allocation.set_dictionary_version(description->dictionary_version());
      dictionary_text = description->dictionary_text();
    }
  }
  if (dictionary_text.empty()) return recovered;
  allocation.set_stripe_count(find_last_stripe_index(history, keys, stripes) + kStripeIndexGap);
  *allocation.mutable_dictionary() = split_into_pages(keys.page_prefix, dictionary_text, writes);
  writes.push_back({keys.allocation, allocation.SerializeAsString()});
  writes.push_back({keys.plan, plan.SerializeAsString()});
  writes.push_back({make_lease_key(record.attempt_id()), ""});
  writes.push_back({make_batch_key(record.attempt_id()), record.SerializeAsString()});
  recovered.writes = std::move(writes);
  recovered.absent_sequences = std::move(absent_sequences);
  return recovered;
}

}  // namespace fidelis
