#include "catalog/change_merge.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "base/digest.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog.h"
#include "catalog/catalog_keys.h"
#include "catalog/withdrawal.h"
#include "model/manifest_encoding.h"
#include "proto/user.pb.h"

namespace fidelis {
namespace {

using proto::BatchRecord;

template <typename Message>
Message parse_message(const std::string& value) {
  Message message;
  message.ParseFromString(value);
  return message;
}

/// An absent key gives the default message.
template <typename Message>
Message parse_value(const EventValues& values, const std::string& key) {
  const auto found = values.find(key);
  return found == values.end() ? Message() : parse_message<Message>(found->second);
}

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
  if (std::cmp_equal(decided_indexes.size(), record.withdrawn_sample_indexes_size())) {
    record.set_decided_withdrawal_count(decided_indexes.size());
  }
}

/// The suffix depends only on `origin`, so a repeated merge gives the same name.
std::string make_alternative_name(const std::string& name, std::string_view origin) {
  return fmt::format("{}.recovered-{:.8}", name,
                     compute_digest(view_as_bytes(origin)).format_hex());
}

/// Merges the writes of one event.
class ChangeMerger {
 public:
  ChangeMerger(const EventValues& origin_values, MergedHistory& merged)
      : origin_values_(origin_values), merged_(merged), sequence_(merged.events.size() + 1) {}

  void merge_write(const std::string& key, const std::string& value) {
    if (key.starts_with(kBatchPrefix)) return merge_batch(key, parse_message<BatchRecord>(value));
    if (key.starts_with(kFreezePrefix)) return merge_freeze(value);
    const auto current = merged_.values.find(key);
    const auto base = origin_values_.find(key);
    if (current == merged_.values.end() || current->second == value ||
        (base != origin_values_.end() && base->second == current->second)) {
      writes_[key] = value;
      return;
    }
    merged_.warnings.push_back(fmt::format("two histories changed key={}; check its state", key));
    if (key.starts_with(kUserPrefix)) merge_user(key, parse_message<proto::UserRecord>(value));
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
    } else if (current.state() == proto::BATCH_STATE_WITHDRAWN) {
      forward_withdrawals(incoming, current);
    }
    if (current.state() == proto::BATCH_STATE_WITHDRAWN) {
      const Batch other{
          .record = incoming,
          .manifest = std::make_shared<proto::Manifest>(merged_.load_manifest(incoming))};
      if (!other.manifest->sample_names().empty() || incoming.withdrawn_sample_indexes().empty()) {
        const std::vector<uint64_t> hashes = hash_withdrawn_names(other);
        append_missing({hashes.begin(), hashes.end()}, *current.mutable_withdrawn_name_hashes());
      }
      write_batch(current);
    } else if (current.state() == proto::BATCH_STATE_COMMITTED) {
      merge_withdrawals(incoming, current);
      write_batch(current);
    } else if (incoming.state() == proto::BATCH_STATE_COMMITTED) {
      add_batch(std::move(incoming), !origin_values_.contains(key));
    } else {
      write_batch(incoming);
    }
  }

  bool is_in_origin(const BatchRecord& record) const {
    return origin_values_.contains(make_batch_key(record.attempt_id()));
  }

  /// A batch that vanished has often been ingested again. Returns that ingest of the content of
  /// `record`, in any state. If both histories withdrew the content and ingested it again, their
  /// ingests correspond in order.
  std::optional<BatchRecord> find_repeated_ingest(const BatchRecord& record) const {
    const std::string content = identify_content(record);
    auto earlier_count =
        std::ranges::count_if(list_batch_records(origin_values_), [&](const BatchRecord& other) {
          return other.commit_sequence() < record.commit_sequence() && !merged_.has_commit(other) &&
                 identify_content(other) == content;
        });
    for (const BatchRecord& other : list_batch_records(merged_.values)) {
      if (is_in_origin(other) || identify_content(other) != content) continue;
      if (earlier_count-- == 0) return other;
    }
    return std::nullopt;
  }

  void withdraw_repeated_ingest(const BatchRecord& record) {
    const std::optional<BatchRecord> repeated = find_repeated_ingest(record);
    if (!repeated || repeated->state() != proto::BATCH_STATE_COMMITTED) return;
    Transaction removal;
    add_batch_removal(
        {.record = *repeated,
         .manifest = std::make_shared<proto::Manifest>(merged_.load_manifest(*repeated))},
        proto::BATCH_STATE_WITHDRAWN, "", removal);
    for (const Transaction::Put& put : removal.puts) writes_[put.key] = put.value;
  }

  /// The matrix has each sample once. So a batch whose samples another one has is left out, and its
  /// withdrawals apply to that one.
  void add_batch(BatchRecord record, bool is_commit) {
    const auto report_omission = [&](std::vector<std::string>& messages, const BatchRecord& other,
                                     std::string_view reason) {
      if (!is_commit) return;
      messages.push_back(
          fmt::format(R"(batch "{}" with attempt_id={:016x} is left out, because batch "{}" {})",
                      record.batch_name(), record.attempt_id(), other.batch_name(), reason));
    };
    if (std::optional<BatchRecord> repeated = find_repeated_ingest(record)) {
      if (repeated->state() != proto::BATCH_STATE_COMMITTED) {
        forward_withdrawals(record, *repeated);
        return report_omission(merged_.warnings, *repeated, "was withdrawn with the same content");
      }
      merge_withdrawals(record, *repeated);
      write_batch(*repeated);
      return report_omission(merged_.warnings, *repeated, "has the same content");
    }
    proto::Manifest manifest = merged_.load_manifest(record);
    std::unordered_map<std::string, bool> is_withdrawn_by_name;
    for (const std::string& name : manifest.sample_names()) is_withdrawn_by_name[name] = false;
    for (const uint32_t index : record.withdrawn_sample_indexes()) {
      if (std::cmp_less(index, manifest.sample_names_size())) {
        is_withdrawn_by_name[manifest.sample_names(static_cast<int>(index))] = true;
      }
    }
    bool is_left_out = false;
    bool is_name_taken = false;
    for (BatchRecord& other : list_committed_batches(merged_.values)) {
      is_name_taken |= other.batch_name() == record.batch_name();
      if (!transfer_withdrawals(is_withdrawn_by_name, other)) continue;
      is_left_out = true;
      report_omission(merged_.losses, other, "has other content for some of its samples");
    }
    if (is_left_out) return;
    if (const Status status = compare_with_unknown_batches(record); !status) {
      if (is_commit) merged_.losses.push_back(status.get_error().message);
      return;
    }
    adopt_withdrawals(manifest, record);
    if (is_name_taken) rename_batch(std::move(manifest), record);
    record.set_commit_sequence(sequence_);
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

  /// Withdraws the names from `record` that the kept history has withdrawn, except those that its
  /// own had withdrawn too: it has reused these deliberately.
  void adopt_withdrawals(const proto::Manifest& manifest, BatchRecord& record) const {
    std::set<uint32_t> indexes;
    for (const BatchRecord& other : list_batch_records(merged_.values)) {
      for (const uint32_t index : merged_.find_withdrawn_names(other, manifest)) {
        indexes.insert(index);
      }
    }
    for (const BatchRecord& other : list_batch_records(origin_values_)) {
      for (const uint32_t index : merged_.find_withdrawn_names(other, manifest)) {
        indexes.erase(index);
      }
    }
    add_withdrawals({indexes.begin(), indexes.end()}, record);
  }

  /// The kept history has withdrawn `counterpart` of `record`, and may have ingested its samples
  /// again. Passes on the withdrawals that `counterpart` lacked.
  void forward_withdrawals(const BatchRecord& record, const BatchRecord& counterpart) {
    const proto::Manifest manifest = merged_.load_manifest(record);
    if (manifest.sample_names().empty()) return;
    std::unordered_map<std::string, bool> is_withdrawn_by_name;
    for (const uint32_t index : record.withdrawn_sample_indexes()) {
      is_withdrawn_by_name[manifest.sample_names(static_cast<int>(index))] = true;
    }
    for (const uint32_t index : merged_.find_withdrawn_names(counterpart, manifest)) {
      is_withdrawn_by_name.erase(manifest.sample_names(static_cast<int>(index)));
    }
    for (BatchRecord& other : list_committed_batches(merged_.values)) {
      transfer_withdrawals(is_withdrawn_by_name, other);
    }
  }

  /// Returns whether `record` has one of the names, and it is not withdrawn there.
  bool transfer_withdrawals(const std::unordered_map<std::string, bool>& is_withdrawn_by_name,
                            BatchRecord& record) {
    const proto::Manifest manifest = merged_.load_manifest(record);
    const std::set withdrawn_indexes(record.withdrawn_sample_indexes().begin(),
                                     record.withdrawn_sample_indexes().end());
    bool has_name = false;
    google::protobuf::RepeatedField<uint32_t> sample_indexes;
    for (int index = 0; index < manifest.sample_names_size(); ++index) {
      const auto found = is_withdrawn_by_name.find(manifest.sample_names(index));
      if (found == is_withdrawn_by_name.end() || withdrawn_indexes.contains(index)) continue;
      // A batch of the same history has reused the name.
      if (found->second && is_in_origin(record)) continue;
      has_name = true;
      if (found->second) sample_indexes.Add(index);
    }
    add_withdrawals(sample_indexes, record);
    if (!sample_indexes.empty()) write_batch(record);
    return has_name;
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
    const std::string digest = merged_.load_manifest(record).content_digest();
    return digest.empty() ? make_batch_key(record.attempt_id()) : digest;
  }

  void merge_freeze(const std::string& value) {
    auto freeze = parse_message<proto::FreezeRecord>(value);
    std::set<uint64_t> attempt_ids;
    for (const BatchRecord& batch : list_committed_batches(origin_values_)) {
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

  /// What either history has revoked stays revoked.
  void merge_user(const std::string& key, const proto::UserRecord& incoming) {
    using Certificate = proto::UserCertificate;
    auto user = parse_value<proto::UserRecord>(merged_.values, key);
    const bool is_revoked = std::ranges::all_of(user.certificates(), &Certificate::is_revoked) ||
                            std::ranges::all_of(incoming.certificates(), &Certificate::is_revoked);
    // The latest certificate stays the last one.
    std::vector certificates(user.certificates().begin(), user.certificates().end());
    for (const Certificate& certificate : incoming.certificates()) {
      auto known =
          std::ranges::find(certificates, certificate.serial_number(), &Certificate::serial_number);
      if (known == certificates.end())
        known = certificates.insert(certificates.begin(), certificate);
      if (certificate.is_revoked()) known->set_is_revoked(true);
    }
    if (incoming.end_unix_seconds() != 0 &&
        (user.end_unix_seconds() == 0 || incoming.end_unix_seconds() < user.end_unix_seconds())) {
      user.set_end_unix_seconds(incoming.end_unix_seconds());
    }
    user.clear_certificates();
    for (Certificate& certificate : certificates) {
      if (is_revoked) certificate.set_is_revoked(true);
      *user.add_certificates() = std::move(certificate);
    }
    writes_[key] = user.SerializeAsString();
  }

  const EventValues& origin_values_;
  MergedHistory& merged_;
  /// Of the event that the writes will form.
  const uint64_t sequence_;
  EventValues writes_;
};

}  // namespace

EventValues merge_changes(const proto::CatalogEvent& event, const EventValues& origin_values,
                          MergedHistory& merged) {
  ChangeMerger merger(origin_values, merged);
  for (const auto& write : event.writes()) merger.merge_write(write.key(), write.value());
  return merger.take_writes();
}

EventValues merge_value(const std::string& key, const std::string& value, MergedHistory& merged) {
  EventValues origin_values;
  if (key.starts_with(kBatchPrefix)) {
    const uint64_t commit_sequence = parse_message<BatchRecord>(value).commit_sequence();
    for (const BatchRecord& record : list_batch_records(merged.values)) {
      if (record.commit_sequence() >= commit_sequence) break;
      origin_values[make_batch_key(record.attempt_id())] = record.SerializeAsString();
    }
  }
  ChangeMerger merger(origin_values, merged);
  merger.merge_write(key, value);
  return merger.take_writes();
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
