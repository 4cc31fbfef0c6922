#include "catalog/withdrawal.h"

#include <algorithm>
#include <set>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/text.h"
#include "catalog/header_redaction.h"
#include "catalog/restripe_state.h"
#include "matrix/ploidy_tracker.h"
#include "matrix/sample_phases.h"
#include "model/header_line.h"
#include "model/info_keys.h"
#include "model/name_index.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

std::vector<std::string> list_stored_optional_keys(const proto::Manifest& manifest,
                                                   const proto::BatchRecord& record) {
  const NameSet erased_keys = make_name_set(record.erased_info_keys());
  std::vector<std::string> names;
  for (const proto::KeyDefinition& key : manifest.info_keys()) {
    if (!is_structural_info_key(key.name()) && !is_recomputed_info_key(key.name()) &&
        !erased_keys.contains(key.name())) {
      names.push_back(key.name());
    }
  }
  return names;
}

bool defines_info_key(const HeaderLine& line, const NameSet& names) {
  return line.get_kind() == "INFO" && names.contains(line.find_attribute("ID"));
}

}  // namespace

void redact_ploidies(const proto::BatchRecord& record, const proto::Manifest& manifest,
                     google::protobuf::RepeatedPtrField<proto::PloidyZone>& redacted_zones) {
  const std::set<uint32_t> withdrawn(record.withdrawn_sample_indexes().begin(),
                                     record.withdrawn_sample_indexes().end());
  uint32_t remaining_index = 0;
  while (withdrawn.contains(remaining_index)) ++remaining_index;
  google::protobuf::RepeatedPtrField<proto::PloidyZone> stored_zones;
  stored_zones.Swap(&redacted_zones);
  const auto contigs = index_by_name(manifest.contigs());
  for (proto::PloidyZone& zone : stored_zones) {
    if (std::string& ploidies = *zone.mutable_ploidies(); ploidies.size() > 1) {
      const char ploidy = remaining_index < ploidies.size() ? ploidies[remaining_index] : '\0';
      for (const uint32_t index : withdrawn) {
        if (index < ploidies.size()) ploidies[index] = ploidy;
      }
    }
    auto& exceptions = *zone.mutable_exceptions();
    const auto is_withdrawn = [&](const proto::PloidyException& exception) {
      return withdrawn.contains(exception.sample_index());
    };
    exceptions.erase(std::remove_if(exceptions.begin(), exceptions.end(), is_withdrawn),
                     exceptions.end());
    const auto contig = contigs.find(zone.contig());
    const PloidyZones zones(zone.contig(), contig == contigs.end() ? 0 : contig->second->length(),
                            manifest.contigs());
    const uint8_t default_ploidy = zones.get_default_ploidy(zones.find_zone(zone.start()));
    if (auto compacted = compact_zone(std::move(zone), default_ploidy)) {
      *redacted_zones.Add() = std::move(*compacted);
    }
  }
}

std::vector<std::string> list_undecided_info_keys(const proto::Manifest& manifest,
                                                  const proto::BatchRecord& record) {
  if (std::cmp_equal(record.decided_withdrawal_count(), record.withdrawn_sample_indexes_size())) {
    return {};
  }
  return list_stored_optional_keys(manifest, record);
}

std::vector<std::string> list_hidden_info_keys(const proto::Manifest& manifest,
                                               const proto::BatchRecord& record) {
  std::vector<std::string> names = list_undecided_info_keys(manifest, record);
  names.insert(names.end(), record.erased_info_keys().begin(), record.erased_info_keys().end());
  return names;
}

std::vector<std::string> decide_info_keys(const proto::Manifest& manifest,
                                          std::span<const std::string> kept_keys,
                                          proto::BatchRecord& record) {
  std::vector<std::string> names = list_stored_optional_keys(manifest, record);
  const NameSet kept_names = make_name_set(kept_keys);
  std::erase_if(names, [&](const std::string& name) { return kept_names.contains(name); });
  record.mutable_erased_info_keys()->Add(names.begin(), names.end());
  record.set_decided_withdrawal_count(record.withdrawn_sample_indexes_size());
  return names;
}

std::vector<int32_t> find_erased_key_indexes(const proto::Manifest& manifest,
                                             const proto::BatchRecord& record) {
  const NameSet erased_keys = make_name_set(record.erased_info_keys());
  std::vector<int32_t> indexes;
  for (const HeaderLine& line : parse_header_lines(manifest.header_text())) {
    if (defines_info_key(line, erased_keys)) indexes.push_back(line.dictionary_index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

InfoRedaction make_info_redaction(const proto::Manifest& manifest,
                                  const proto::BatchRecord& record) {
  InfoRedaction redaction;
  if (record.withdrawn_sample_indexes().empty()) return redaction;
  const std::vector<std::string> hidden_keys = list_hidden_info_keys(manifest, record);
  const NameSet hidden_names = make_name_set(hidden_keys);
  const std::vector<std::string> optional_keys = list_stored_optional_keys(manifest, record);
  const NameSet optional_names = make_name_set(optional_keys);
  for (const HeaderLine& line : parse_header_lines(manifest.header_text())) {
    if (defines_info_key(line, hidden_names)) {
      redaction.hidden_key_indexes.push_back(line.dictionary_index);
    } else if (defines_info_key(line, optional_names)) {
      redaction.visible_key_indexes.push_back(line.dictionary_index);
    } else if (line.get_kind() == "INFO" && is_recomputed_info_key(line.find_attribute("ID"))) {
      redaction.count_key_indexes.push_back(line.dictionary_index);
    }
  }
  std::ranges::sort(redaction.hidden_key_indexes);
  std::ranges::sort(redaction.count_key_indexes);
  redaction.has_undecided_keys = !list_undecided_info_keys(manifest, record).empty();
  redaction.has_optional_keys = !optional_keys.empty();
  redaction.has_block_spans = make_span_keys(manifest).block_length && !lacks_block_spans(manifest);
  redaction.has_sample_dependent_info = redaction.has_block_spans ||
                                        !redaction.count_key_indexes.empty() ||
                                        redaction.has_optional_keys;
  return redaction;
}

proto::Manifest redact_manifest(const proto::Manifest& manifest, const proto::BatchRecord& record,
                                std::span<const uint32_t> naming_line_indexes) {
  proto::Manifest redacted = manifest;
  const std::string header_text =
      redact_header_lines(manifest.header_text(), naming_line_indexes, manifest.batch_name());
  redacted.set_header_text(header_text);
  redacted.set_is_fully_phased(is_fully_phased(manifest, record.withdrawn_sample_indexes()));
  redacted.clear_sample_phases();
  const RenamedKeys renamed(manifest, naming_line_indexes);
  for (auto* const keys : {redacted.mutable_info_keys(), redacted.mutable_format_keys()}) {
    for (proto::KeyDefinition& key : *keys) key.set_name(std::string(renamed.get_name(key.name())));
  }
  if (record.withdrawn_sample_indexes().empty()) return redacted;
  std::vector<std::string> hidden_keys = list_hidden_info_keys(manifest, record);
  for (std::string& name : hidden_keys) name = renamed.get_name(name);
  const NameSet hidden_names = make_name_set(hidden_keys);
  redacted.mutable_hidden_info_keys()->Assign(hidden_keys.begin(), hidden_keys.end());
  for (const std::string& name : list_undecided_info_keys(manifest, record))
    redacted.add_undecided_info_keys(renamed.get_name(name));
  if (record.has_carrierless_sites())
    *redacted.mutable_carrierless_sites() = record.carrierless_sites();
  redacted.clear_content_digest();
  redacted.clear_part_digests();
  redact_ploidies(record, manifest, *redacted.mutable_ploidy_zones());
  if (redacted.has_measured_ploidies())
    redact_ploidies(record, manifest, *redacted.mutable_measured_ploidies()->mutable_zones());
  for (const proto::KeyDefinition& key : std::exchange(*redacted.mutable_info_keys(), {})) {
    if (!hidden_names.contains(key.name())) *redacted.add_info_keys() = key;
  }
  redacted.clear_header_text();
  for (const std::string_view text : split_text(header_text, '\n')) {
    for (const HeaderLine& line : parse_header_lines(text)) {
      if (defines_info_key(line, hidden_names)) {
        redacted.add_hidden_info_key_indexes(line.dictionary_index);
      } else {
        redacted.mutable_header_text()->append(text).push_back('\n');
      }
    }
  }
  std::ranges::sort(*redacted.mutable_hidden_info_key_indexes());
  return redacted;
}

std::vector<uint64_t> hash_withdrawn_names(const Batch& batch) {
  std::vector<uint64_t> hashes(batch.record.withdrawn_name_hashes().begin(),
                               batch.record.withdrawn_name_hashes().end());
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) {
    hashes.push_back(hash_sample_name(batch.manifest->sample_names(static_cast<int>(index))));
  }
  return hashes;
}

std::set<uint32_t> list_long_name_sizes(const Batch& batch) {
  std::set sizes(batch.record.long_name_sizes().begin(), batch.record.long_name_sizes().end());
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) {
    const size_t size = batch.manifest->sample_names(static_cast<int>(index)).size();
    if (size > kMaxShortNameBytes) sizes.insert(size);
  }
  return sizes;
}

google::protobuf::RepeatedPtrField<proto::BatchWithdrawals> list_batch_withdrawals(
    const CatalogSnapshot& snapshot) {
  constexpr int kMaxListedSampleCount = 1024;
  google::protobuf::RepeatedPtrField<proto::BatchWithdrawals> withdrawals;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    const bool is_withdrawn = batch->record.state() == proto::BATCH_STATE_WITHDRAWN;
    const auto& sample_indexes = batch->record.withdrawn_sample_indexes();
    if (!is_withdrawn && sample_indexes.empty()) continue;
    proto::BatchWithdrawals& entry = *withdrawals.Add();
    entry.set_attempt_id(attempt_id);
    entry.set_is_batch_withdrawn(!batch->is_committed());
    if (!batch->is_committed()) continue;
    entry.set_withdrawn_sample_count(sample_indexes.size());
    entry.set_erased_info_key_count(batch->record.erased_info_keys_size());
    const auto& starts = batch->manifest->sample_group_starts();
    for (int rank = std::max(0, sample_indexes.size() - kMaxListedSampleCount);
         rank < sample_indexes.size(); ++rank) {
      const auto start = std::ranges::upper_bound(starts, sample_indexes[rank]) - 1;
      entry.add_sample_group_indexes(start - starts.begin());
      entry.add_sample_indexes(sample_indexes[rank] - *start);
    }
  }
  return withdrawals;
}

uint64_t compute_withdrawal_digest(const CatalogSnapshot& snapshot) {
  uint64_t sum = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    const proto::BatchRecord& record = batch->record;
    if (record.state() == proto::BATCH_STATE_WITHDRAWN ||
        !record.withdrawn_sample_indexes().empty()) {
      const Digest digest =
          compute_digest(view_as_bytes(omit_restripe_fields(record).SerializeAsString()));
      sum += ByteReader(digest.bytes).read_fixed<uint64_t>();
    }
  }
  return sum;
}

WithdrawnNames::WithdrawnNames(const CatalogSnapshot& snapshot) {
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    for (const uint64_t hash : hash_withdrawn_names(*batch)) {
      const Batch*& latest = batches_by_hash_[hash];
      if (latest == nullptr || latest->record.commit_sequence() < batch->record.commit_sequence()) {
        latest = batch.get();
      }
    }
  }
}

const Batch* WithdrawnNames::find_batch(std::string_view sample_name) const {
  const auto found = batches_by_hash_.find(hash_sample_name(sample_name));
  return found == batches_by_hash_.end() ? nullptr : found->second;
}

}  // namespace fidelis
