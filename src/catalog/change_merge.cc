#include "catalog/change_merge.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/digest.h"
#include "base/random.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog.h"
#include "catalog/catalog_keys.h"
#include "catalog/part_conflicts.h"
#include "catalog/user_merge.h"
#include "catalog/value_parsing.h"
#include "catalog/withdrawal.h"
#include "catalog/withdrawal_counts.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

using proto::BatchRecord;

std::vector<BatchRecord> list_committed_batches(const EventValues& values) {
  std::vector<BatchRecord> records = list_batch_records(values);
  std::erase_if(records,
                [](const auto& record) { return record.state() != proto::BATCH_STATE_COMMITTED; });
  return records;
}

template <typename List>
void append_missing(const List& source, List& target) {
  std::unordered_set<typename List::value_type> present(target.begin(), target.end());
  for (const auto& element : source) {
    if (present.insert(element).second) *target.Add() = element;
  }
}

bool is_prefix(const auto& prefix, const auto& list) {
  return prefix.size() <= list.size() && std::equal(prefix.begin(), prefix.end(), list.begin());
}

void add_withdrawals(const google::protobuf::RepeatedField<uint32_t>& sample_indexes,
                     BatchRecord& record) {
  append_missing(sample_indexes, *record.mutable_withdrawn_sample_indexes());
}

/// Both records have the same samples. Optional INFO keys stay visible if a decision has followed
/// every withdrawal.
void merge_withdrawals(const BatchRecord& incoming, BatchRecord& record) {
  std::set<uint32_t> decided_indexes;
  for (const BatchRecord* source : {&incoming, &std::as_const(record)}) {
    const auto indexes =
        source->withdrawn_sample_indexes() | std::views::take(source->decided_withdrawal_count());
    decided_indexes.insert(indexes.begin(), indexes.end());
  }
  add_withdrawals(incoming.withdrawn_sample_indexes(), record);
  append_missing(incoming.erased_info_keys(), *record.mutable_erased_info_keys());
  if (incoming.has_carrierless_sites())
    *record.mutable_carrierless_sites() = incoming.carrierless_sites();
  if (std::cmp_equal(decided_indexes.size(), record.withdrawn_sample_indexes_size())) {
    record.set_decided_withdrawal_count(decided_indexes.size());
  }
}

/// The suffix depends only on `origin`, so a repeated merge gives the same name.
std::string make_alternative_name(const std::string& name, std::string_view origin) {
  return fmt::format("{}.recovered-{:.8}", name,
                     compute_digest(view_as_bytes(origin)).format_hex());
}

/// Adds the names that were withdrawn from `source`.
void add_withdrawn_names(const BatchRecord& source, const MergedHistory& merged,
                         BatchRecord& withdrawn) {
  const std::set<uint64_t> hashes = merged.list_withdrawn_hashes(source);
  append_missing({hashes.begin(), hashes.end()}, *withdrawn.mutable_withdrawn_name_hashes());
  auto sizes = source.long_name_sizes();
  const auto& sizes_by_index = merged.summarize_manifest(source).long_name_sizes;
  for (const uint32_t index : source.withdrawn_sample_indexes()) {
    if (sizes_by_index.contains(index)) sizes.Add(sizes_by_index.at(index));
  }
  append_missing(sizes, *withdrawn.mutable_long_name_sizes());
}

int get_count(const WithdrawalCounts& counts, uint64_t hash) {
  const auto found = counts.find(hash);
  return found == counts.end() ? 0 : found->second;
}

/// Raises `counts` by the withdrawals that the catalog had at the first commit of `record`. A
/// recovery may have left their batches out since, or moved them to the end. No count rises above
/// that of `merged`, so none is forwarded.
void add_preceding_withdrawals(const BatchRecord& record, const MergedHistory& merged,
                               WithdrawalCounts& counts) {
  const uint64_t commit_sequence = find_first_commits(merged.events)[record.attempt_id()];
  if (commit_sequence == 0 || commit_sequence > merged.events.size()) return;
  const uint32_t epoch_number = merged.events[commit_sequence - 1].epoch_number();
  const auto events = merged.events | std::views::take(commit_sequence - 1);
  std::set<uint64_t> absent_sequences;
  for (const proto::CatalogEvent& event : events) {
    if (ends_recovery(event) && event.epoch_number() == epoch_number)
      absent_sequences = {event.absent_sequences().begin(), event.absent_sequences().end()};
  }
  EventValues values;
  for (const proto::CatalogEvent& event : events) {
    // Without a list, which an earlier release or a lost record withholds, only the events of the
    // same epoch are certain. Release 0.1.0 had neither epochs nor digests.
    const bool was_present =
        absent_sequences.empty()
            ? event.epoch_number() == epoch_number && !event.previous_digest().empty()
            : !absent_sequences.contains(event.sequence());
    if (was_present) replay_event(event, values);
  }
  // That catalog had the withdrawn names of an omitted batch only if it had a name tombstone.
  for (const BatchRecord& other : list_committed_batches(values)) {
    if (absent_sequences.contains(other.commit_sequence()))
      values.erase(make_batch_key(other.attempt_id()));
  }
  for (const auto& [hash, count] : count_withdrawn_names(values, merged)) {
    const int known_count = std::min(count, get_count(merged.withdrawal_counts, hash));
    if (known_count > get_count(counts, hash)) counts[hash] = known_count;
  }
}

/// Merges the writes of one event.
class ChangeMerger {
 public:
  ChangeMerger(const ChangeOrigin& origin, MergedHistory& merged)
      : origin_(origin), merged_(merged), sequence_(merged.events.size() + 1) {}

  void merge_write(const std::string& key, const std::string& value) {
    if (key.starts_with(kBatchPrefix)) {
      const auto record = parse_message<BatchRecord>(value);
      merge_batch(key, record);
      return forward_withdrawals(record, parse_value<BatchRecord>(origin_.former_values, key));
    }
    if (key.starts_with(kFreezePrefix)) return merge_freeze(value);
    const auto current = merged_.values.find(key);
    if (key.starts_with(kPartPrefix) && current == merged_.values.end() &&
        omit_conflicting_parts(key, value, origin_, merged_)) {
      return;
    }
    const auto base = origin_.former_values.find(key);
    if (current == merged_.values.end() || current->second == value ||
        (base != origin_.former_values.end() && base->second == current->second)) {
      writes_[key] = value;
      return;
    }
    if (key.starts_with(kRevocationPrefix)) {
      if (parse_message<proto::ListedKey>(value).revokes_machine()) writes_[key] = value;
      return;
    }
    if (key.starts_with(kPartPrefix) && report_different_part(key, current->second, value, merged_))
      return;
    merged_.warnings.push_back(fmt::format("two histories changed key={}; check its state", key));
    if (key.starts_with(kUserPrefix)) {
      writes_[key] = merge_user(key, parse_message<proto::UserRecord>(value), origin_, merged_)
                         .SerializeAsString();
    }
  }

  EventValues take_writes() { return std::move(writes_); }

 private:
  void write_batch(const BatchRecord& record) {
    writes_[make_batch_key(record.attempt_id())] = record.SerializeAsString();
  }

  void merge_batch(const std::string& key, BatchRecord incoming) {
    auto current = parse_value<BatchRecord>(merged_.values, key);
    if (incoming.state() == proto::BATCH_STATE_WITHDRAWN) {
      if (!merged_.values.contains(key)) withdraw_repeated_ingest(incoming);
      std::swap(current, incoming);
    }
    if (current.state() == proto::BATCH_STATE_WITHDRAWN) {
      add_withdrawn_names(incoming, merged_, current);
      write_batch(current);
    } else if (current.state() == proto::BATCH_STATE_COMMITTED) {
      if (incoming.state() == proto::BATCH_STATE_COMMITTED &&
          incoming.batch_name() == current.batch_name() &&
          incoming.manifest().digest() != current.manifest().digest()) {
        merged_.other_commits[current.attempt_id()].push_back(incoming);
      } else if (incoming.state() == proto::BATCH_STATE_COMMITTED) {
        merge_restripe(parse_value<BatchRecord>(origin_.former_values, key), incoming, current);
      }
      current.set_issued_stripe_count(
          std::max(current.issued_stripe_count(), incoming.issued_stripe_count()));
      merge_withdrawals(incoming, current);
      write_batch(current);
    } else if (incoming.state() == proto::BATCH_STATE_COMMITTED) {
      add_batch(std::move(incoming), !origin_.former_values.contains(key));
    } else {
      write_batch(incoming);
    }
  }

  /// Repeats a restripe's commit if `current` has the stripes that it replaced. Either catalog may
  /// have deleted the other's stripes, so both stay candidates of the recovery.
  void merge_restripe(const BatchRecord& former, const BatchRecord& incoming,
                      BatchRecord& current) {
    const auto get_writer_id = [](const BatchRecord& record) {
      return record.current_stripes().writer_id();
    };
    if (get_writer_id(incoming) == get_writer_id(current)) return;
    BatchRecord other = current;
    other.clear_restripe();
    other.clear_current_stripes();
    if (incoming.has_current_stripes())
      *other.mutable_current_stripes() = incoming.current_stripes();
    if (former.has_manifest() && get_writer_id(former) == get_writer_id(current))
      std::swap(other, current);
    std::vector<BatchRecord>& others = merged_.other_commits[current.attempt_id()];
    if (std::ranges::none_of(others, [&](const BatchRecord& known) {
          return get_writer_id(known) == get_writer_id(other) &&
                 known.manifest().digest() == other.manifest().digest();
        })) {
      others.push_back(std::move(other));
    }
  }

  bool is_in_origin(const BatchRecord& record) const {
    return origin_.former_values.contains(make_batch_key(record.attempt_id()));
  }

  /// A batch that vanished has often been ingested again. Returns that ingest of the content of
  /// `record`, also if withdrawn. If both histories withdrew the content and ingested it again,
  /// their ingests correspond in order.
  std::optional<BatchRecord> find_repeated_ingest(const BatchRecord& record) const {
    const std::string content = identify_content(record);
    auto earlier_count = std::ranges::count_if(
        list_batch_records(origin_.former_values), [&](const BatchRecord& other) {
          return other.commit_sequence() < record.commit_sequence() &&
                 identify_content(other) == content &&
                 origin_.committed_attempt_ids.contains(other.attempt_id()) &&
                 !merged_.has_commit(other);
        });
    for (const BatchRecord& other : list_batch_records(merged_.values)) {
      // An abort withdraws nothing, so another history's commit of that attempt replaces it.
      if (other.state() == proto::BATCH_STATE_ABORTED) continue;
      if (is_in_origin(other) || identify_content(other) != content) continue;
      if (earlier_count-- == 0) return other;
    }
    return std::nullopt;
  }

  void withdraw_repeated_ingest(const BatchRecord& record) {
    const std::optional<BatchRecord> repeated = find_repeated_ingest(record);
    if (!repeated || repeated->state() != proto::BATCH_STATE_COMMITTED) return;
    // The manifest may be lost or erased.
    Batch batch{.record = *repeated};
    batch.record.clear_withdrawn_sample_indexes();
    add_withdrawn_names(*repeated, merged_, batch.record);
    Transaction removal;
    add_batch_removal(batch, proto::BATCH_STATE_WITHDRAWN, "", removal);
    for (const Transaction::Put& put : removal.puts) writes_[put.key] = put.value;
  }

  /// Returns `record` without the withdrawals that its name tombstone had when `repeated` was
  /// committed. That ingest has reused those names deliberately.
  BatchRecord exclude_reused_names(BatchRecord record, const BatchRecord& repeated) const {
    const std::string key = make_name_tombstone_key(record);
    BatchRecord tombstone;
    for (const proto::CatalogEvent& event : merged_.events) {
      if (event.sequence() >= repeated.commit_sequence()) break;
      for (const proto::CatalogWrite& write : event.writes()) {
        if (write.key() == key) tombstone.ParseFromString(write.value());
      }
    }
    for (const BatchRecord& page : list_batch_records(merged_.values)) {
      if (page.state() == proto::BATCH_STATE_ABORTED &&
          page.batch_name() == tombstone.batch_name() &&
          merged_.find_last_write(make_batch_key(page.attempt_id())) < repeated.commit_sequence()) {
        tombstone.mutable_withdrawn_name_hashes()->MergeFrom(page.withdrawn_name_hashes());
      }
    }
    const auto reused_indexes = merged_.find_withdrawn_names(tombstone, record);
    if (reused_indexes.empty()) return record;
    const auto indexes = std::exchange(*record.mutable_withdrawn_sample_indexes(), {});
    const auto decided_count = record.decided_withdrawal_count();
    for (int index = 0; index < indexes.size(); ++index) {
      if (!std::ranges::binary_search(reused_indexes, indexes[index])) {
        record.add_withdrawn_sample_indexes(indexes[index]);
      } else if (std::cmp_less(index, decided_count)) {
        record.set_decided_withdrawal_count(record.decided_withdrawal_count() - 1);
      }
    }
    if (record.withdrawn_sample_indexes().empty()) record.clear_erased_info_keys();
    return record;
  }

  /// The matrix has each sample once, so a batch whose samples another one has is left out.
  void add_batch(BatchRecord record, bool is_commit) {
    const auto describe_omission = [&](const BatchRecord& other, std::string_view reason) {
      return fmt::format(R"(batch "{}" with attempt_id={:016x} is left out, because batch "{}" {})",
                         record.batch_name(), record.attempt_id(), other.batch_name(), reason);
    };
    if (std::optional<BatchRecord> repeated = find_repeated_ingest(record)) {
      const bool is_committed = repeated->state() == proto::BATCH_STATE_COMMITTED;
      is_committed ? merge_withdrawals(exclude_reused_names(record, *repeated), *repeated)
                   : add_withdrawn_names(record, merged_, *repeated);
      if (is_commit) {
        merged_.warnings.push_back(
            describe_omission(*repeated, is_committed ? "has the same content"
                                                      : "was withdrawn with the same content"));
      }
      return write_batch(*repeated);
    }
    // A sample that either history withdraws is no conflict.
    const auto final_record =
        parse_value<BatchRecord>(*origin_.final_values, make_batch_key(record.attempt_id()));
    add_withdrawals(final_record.withdrawn_sample_indexes(), record);
    const size_t adopted_count = adopt_withdrawals(record);
    const auto samples = list_remaining_samples(record);
    std::vector<std::string> conflicts;
    bool is_name_taken = false;
    for (const BatchRecord& other : list_committed_batches(merged_.values)) {
      is_name_taken |= other.batch_name() == record.batch_name();
      if (std::ranges::any_of(list_remaining_samples(other),
                              [&](const auto& sample) { return samples.contains(sample.first); })) {
        conflicts.push_back(describe_omission(other, "has other content for some of its samples"));
      }
    }
    const bool is_replaced = !conflicts.empty();
    if (!is_replaced) {
      const Status status = compare_with_unknown_batches(record);
      if (!status) conflicts.push_back(status.get_error().message);
    }
    const bool is_accepted =
        origin_.is_earlier && merged_.former_absent_sequences.contains(record.commit_sequence());
    if (!conflicts.empty()) {
      if (is_commit && final_record.state() != proto::BATCH_STATE_WITHDRAWN) {
        std::vector<std::string>& messages =
            is_accepted && is_replaced ? merged_.warnings : merged_.losses;
        messages.insert(messages.end(), conflicts.begin(), conflicts.end());
      }
      if (const auto tombstone = make_name_tombstone(record, merged_)) write_batch(*tombstone);
      return;
    }
    if (is_name_taken) rename_batch(merged_.load_manifest(record), record);
    report_withdrawals(record, adopted_count);
    record.set_commit_sequence(sequence_);
    record.clear_former_commit_sequence();
    // An accepted loss stays accepted under the new commit sequence.
    if (is_accepted) merged_.former_absent_sequences.insert(sequence_);
    write_batch(record);
  }

  /// Its ingest has compared `record` only with the batches of its own history.
  Status compare_with_unknown_batches(const BatchRecord& record) const {
    for (const BatchRecord& other : list_committed_batches(merged_.values)) {
      if (is_in_origin(other)) continue;
      if (const Status status = merged_.compare_batches(record, other); !status) {
        return status.get_error().add_context(fmt::format(
            R"(batch "{}" with attempt_id={:016x} is left out, because it cannot join batch "{}")",
            record.batch_name(), record.attempt_id(), other.batch_name()));
      }
    }
    return {};
  }

  /// Returns the indexes of the samples that are not withdrawn, by the hash of their name.
  std::unordered_map<uint64_t, uint32_t> list_remaining_samples(const BatchRecord& record) const {
    const std::vector<uint64_t>& hashes = merged_.summarize_manifest(record).name_hashes;
    std::unordered_map<uint64_t, uint32_t> samples;
    for (uint32_t index = 0; index < hashes.size(); ++index) samples[hashes[index]] = index;
    for (const uint64_t hash : merged_.list_withdrawn_hashes(record)) samples.erase(hash);
    return samples;
  }

  /// Applies another history's withdrawal of `hashes` to `record`, and returns the sample count.
  /// A sample stays if that history has ingested it again with the content of `record`, and still
  /// has it in its `final_values`.
  size_t withdraw_names(const std::set<uint64_t>& hashes, const EventValues& final_values,
                        BatchRecord& record) const {
    auto samples = list_remaining_samples(record);
    std::erase_if(samples, [&](const auto& sample) { return !hashes.contains(sample.first); });
    if (samples.empty()) return 0;
    for (const BatchRecord& other : list_committed_batches(final_values)) {
      if (identify_content(other) != identify_content(record)) continue;
      for (const auto& [hash, index] : list_remaining_samples(other)) samples.erase(hash);
    }
    std::set<uint32_t> indexes;
    for (const auto& [hash, index] : samples) indexes.insert(index);
    add_withdrawals({indexes.begin(), indexes.end()}, record);
    return indexes.size();
  }

  /// Withdraws the names from `record` that another history has withdrawn more often than its own.
  /// Its ingest has reused the other withdrawn names deliberately. Returns the sample count.
  size_t adopt_withdrawals(BatchRecord& record) const {
    std::set<uint64_t> hashes;
    for (const auto& [hash, count] : merged_.withdrawal_counts) {
      if (count > get_count(origin_.withdrawal_counts, hash)) hashes.insert(hash);
    }
    return withdraw_names(hashes, merged_.kept_values, record);
  }

  /// The reverse of adopt_withdrawals(), for the names that `record` withdraws after `former`.
  void forward_withdrawals(const BatchRecord& record, const BatchRecord& former) {
    std::set<uint64_t> hashes;
    for (const uint64_t hash : merged_.list_withdrawn_hashes(record, former)) {
      const int count = get_count(origin_.withdrawal_counts, hash);
      if (count <= get_count(merged_.withdrawal_counts, hash)) continue;
      merged_.withdrawal_counts[hash] = count;
      hashes.insert(hash);
    }
    if (hashes.empty()) return;
    EventValues values = writes_;
    values.insert(merged_.values.begin(), merged_.values.end());
    for (BatchRecord& other : list_committed_batches(values)) {
      const size_t sample_count = withdraw_names(hashes, *origin_.final_values, other);
      report_withdrawals(other, sample_count);
      if (sample_count != 0) write_batch(other);
    }
  }

  void report_withdrawals(const BatchRecord& record, size_t sample_count) {
    if (sample_count == 0) return;
    merged_.warnings.push_back(fmt::format(
        R"(batch "{}" loses sample_count={}, whose names another history has withdrawn)",
        record.batch_name(), sample_count));
  }

  void rename_batch(proto::Manifest manifest, BatchRecord& record) {
    const std::string prefix = make_manifest_prefix(record.attempt_id());
    const std::string name = make_alternative_name(record.batch_name(), prefix);
    merged_.warnings.push_back(fmt::format(R"(two histories have a batch "{}"; one is now "{}")",
                                           record.batch_name(), name));
    record.set_batch_name(name);
    if (manifest.sample_names().empty()) return;
    manifest.set_batch_name(name);
    const std::string frame = compress_manifest(manifest);
    std::vector<Transaction::Put> pages;
    *record.mutable_manifest() = split_into_pages(prefix, frame, pages);
    merged_.paged_contents[record.manifest().digest()] = frame;
  }

  /// Equal for a batch and for a repetition of its ingest.
  std::string identify_content(const BatchRecord& record) const {
    const std::string& digest = merged_.summarize_manifest(record).content_digest;
    return digest.empty() ? make_batch_key(record.attempt_id()) : digest;
  }

  void merge_freeze(const std::string& value) {
    auto freeze = parse_message<proto::FreezeRecord>(value);
    std::set<uint64_t> attempt_ids;
    for (const BatchRecord& batch : list_committed_batches(origin_.former_values)) {
      if (!is_in_freeze(batch, freeze)) continue;
      if (merged_.values.contains(make_batch_key(batch.attempt_id()))) {
        attempt_ids.insert(batch.attempt_id());
      } else if (const std::optional<BatchRecord> repeated = find_repeated_ingest(batch)) {
        attempt_ids.insert(repeated->attempt_id());
      }
    }
    const auto current =
        parse_value<proto::FreezeRecord>(merged_.values, kFreezePrefix + freeze.name());
    bool has_same_batches = true;
    freeze.set_sequence(sequence_);
    freeze.clear_excluded_attempt_ids();
    for (const BatchRecord& batch : list_committed_batches(merged_.values)) {
      const bool is_member = attempt_ids.contains(batch.attempt_id());
      if (!is_member) freeze.add_excluded_attempt_ids(batch.attempt_id());
      has_same_batches &= is_member == is_in_freeze(batch, current);
    }
    if (!current.name().empty()) {
      if (has_same_batches) return;
      freeze.set_name(make_alternative_name(current.name(), value));
      merged_.warnings.push_back(fmt::format(R"(two histories have a freeze "{}"; one is now "{}")",
                                             current.name(), freeze.name()));
    }
    writes_[kFreezePrefix + freeze.name()] = freeze.SerializeAsString();
  }

  const ChangeOrigin& origin_;
  MergedHistory& merged_;
  /// Of the event that the writes will form.
  const uint64_t sequence_;
  EventValues writes_;
};

}  // namespace

EventValues merge_changes(const proto::CatalogEvent& event, const ChangeOrigin& origin,
                          MergedHistory& merged) {
  ChangeMerger merger(origin, merged);
  for (const auto& write : event.writes()) merger.merge_write(write.key(), write.value());
  return merger.take_writes();
}

EventValues merge_value(const std::string& key, const std::string& value, ChangeOrigin origin,
                        MergedHistory& merged) {
  if (key.starts_with(kBatchPrefix) && origin.is_earlier) {
    const auto incoming = parse_message<BatchRecord>(value);
    for (const BatchRecord& record : list_batch_records(merged.values)) {
      if (record.commit_sequence() >= incoming.commit_sequence()) break;
      origin.former_values[make_batch_key(record.attempt_id())] = record.SerializeAsString();
    }
    EventValues values = origin.former_values;
    values[key] = value;
    origin.withdrawal_counts = count_withdrawn_names(values, merged);
    EventValues kept_values = merged.values;
    if (origin.was_batch_known) kept_values[key] = value;
    merged.withdrawal_counts = count_withdrawn_names(kept_values, merged);
    add_preceding_withdrawals(incoming, merged, origin.withdrawal_counts);
  }
  ChangeMerger merger(origin, merged);
  merger.merge_write(key, value);
  return merger.take_writes();
}

uint64_t make_name_tombstone_id(uint64_t omitted_attempt_id) {
  return mix_bits(omitted_attempt_id);
}

std::string make_name_tombstone_key(const BatchRecord& omitted) {
  return make_batch_key(make_name_tombstone_id(omitted.attempt_id()));
}

std::optional<BatchRecord> make_name_tombstone(const BatchRecord& omitted,
                                               const MergedHistory& merged) {
  if (merged.list_withdrawn_hashes(omitted).empty()) return std::nullopt;
  const uint64_t attempt_id = make_name_tombstone_id(omitted.attempt_id());
  const std::string key = make_batch_key(attempt_id);
  auto tombstone = parse_value<BatchRecord>(merged.values, key);
  tombstone.set_attempt_id(attempt_id);
  tombstone.set_batch_name(make_alternative_name(omitted.batch_name(), key));
  tombstone.set_state(proto::BATCH_STATE_WITHDRAWN);
  if (tombstone.commit_sequence() == 0) tombstone.set_commit_sequence(merged.events.size() + 1);
  add_withdrawn_names(omitted, merged, tombstone);
  append_missing(omitted.erased_info_keys(), *tombstone.mutable_erased_info_keys());
  return tombstone;
}

void mark_reordered_batches(const proto::CatalogEvent& event, MergedHistory& merged) {
  for (const proto::CatalogWrite& write : event.writes()) {
    if (!write.key().starts_with(kBatchPrefix)) continue;
    const auto former = parse_message<BatchRecord>(write.value());
    const auto latest = parse_value<BatchRecord>(merged.values, write.key());
    if (!is_prefix(former.withdrawn_sample_indexes(), latest.withdrawn_sample_indexes()) ||
        !is_prefix(former.erased_info_keys(), latest.erased_info_keys())) {
      merged.reordered_attempt_ids.insert(former.attempt_id());
    }
  }
}

}  // namespace fidelis
