#include "coordinator/planning/matrix_index.h"

#include <algorithm>
#include <set>

#include "base/byte_io.h"
#include "base/metrics.h"
#include "base/near_match.h"
#include "base/text.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "model/annotation_assembly.h"
#include "model/contig_name.h"
#include "proto/coordinator.pb.h"

namespace fidelis {
namespace {

const std::string& get_sample_name(const IndexedBatch& batch, uint32_t sample_index) {
  return batch.manifest->sample_names(static_cast<int>(sample_index));
}

std::vector<proto::KeyDefinition> merge_keys(std::span<const IndexedBatch* const> batches,
                                             const auto& get_keys) {
  std::vector<proto::KeyDefinition> keys;
  std::unordered_map<std::string, size_t> key_indexes;
  for (const IndexedBatch* batch : batches) {
    const RenamedKeys renamed(*batch->manifest, batch->naming_line_indexes);
    for (const proto::KeyDefinition& key : get_keys(*batch->manifest)) {
      if (key.name().empty()) continue;
      const auto [entry, is_new] =
          key_indexes.try_emplace(renamed.get_name(key.name()), keys.size());
      if (is_new) {
        keys.emplace_back(key).set_name(entry->first);
      } else if (keys[entry->second].number() != key.number()) {
        keys[entry->second].set_number(".");
      }
    }
  }
  return keys;
}

/// Gives the contigs of `density` its order, in which shards are cut. The order of the remaining
/// batches may differ after a withdrawal. Other contigs keep their indexes.
void restore_contig_order(const proto::SiteDensity& density,
                          const std::unordered_map<std::string_view, size_t>& contig_indexes,
                          std::vector<proto::Contig>& contigs) {
  std::vector<size_t> indexes;
  std::vector<proto::Contig> ordered;
  for (const proto::ContigDensity& contig : density.contigs()) {
    const auto found = contig_indexes.find(contig.contig());
    if (found == contig_indexes.end()) continue;
    indexes.push_back(found->second);
    ordered.push_back(contigs[found->second]);
  }
  std::ranges::sort(indexes);
  for (size_t rank = 0; rank < indexes.size(); ++rank) contigs[indexes[rank]] = ordered[rank];
}

/// `density` is that of a freeze, or empty.
MergedContigs merge_contigs(std::span<const IndexedBatch* const> batches,
                            const proto::SiteDensity& density) {
  MergedContigs list;
  std::unordered_map<std::string_view, size_t> contig_indexes;
  std::set<Digest> merged_contig_digests;
  for (const IndexedBatch* batch : batches) {
    const proto::Manifest& manifest = *batch->manifest;
    if (!merged_contig_digests.insert(batch->index->get_contigs_digest()).second) continue;
    for (int rank = 0; rank < manifest.contigs_size(); ++rank) {
      const proto::Contig& contig = manifest.contigs(
          manifest.contig_order().empty() ? rank : static_cast<int>(manifest.contig_order(rank)));
      if (contig.name().empty()) continue;
      const auto [entry, is_new] = contig_indexes.try_emplace(contig.name(), list.contigs.size());
      if (is_new) {
        list.contigs.push_back(contig);
        list.names.insert(contig.name());
      } else if (list.contigs[entry->second].length() == 0) {
        list.contigs[entry->second].set_length(contig.length());
      }
    }
  }
  restore_contig_order(density, contig_indexes, list.contigs);
  // A query of such a name would return no rows, and a later batch could split the chromosome.
  std::vector<const proto::Manifest*> manifests;
  manifests.reserve(batches.size());
  for (const IndexedBatch* batch : batches) manifests.push_back(&*batch->manifest);
  const std::set<std::string> unused_names = list_unused_spellings(list.contigs, manifests);
  for (const std::string& name : unused_names) list.names.erase(name);
  std::erase_if(list.contigs,
                [&](const proto::Contig& contig) { return unused_names.contains(contig.name()); });
  proto::PlanScanResponse response;
  response.mutable_contigs()->Assign(list.contigs.begin(), list.contigs.end());
  list.serialized_contigs = response.SerializeAsString();
  return list;
}

std::string compute_contigs_digest(const MergedContigs& list) {
  return compute_digest(view_as_bytes(list.serialized_contigs)).serialize_bytes();
}

BatchSet make_batch_set(std::vector<const IndexedBatch*> batches, const MergedContigs& list,
                        const std::string& contigs_digest) {
  BatchSet set{std::move(batches), list.contigs, list.names, list.serialized_contigs,
               contigs_digest};
  set.format_keys =
      merge_keys(set.batches, [](const auto& manifest) -> auto& { return manifest.format_keys(); });
  set.info_keys =
      merge_keys(set.batches, [](const auto& manifest) -> auto& { return manifest.info_keys(); });
  proto::PlanScanResponse definitions;
  definitions.set_contigs_digest(set.contigs_digest);
  definitions.mutable_format_keys()->Assign(set.format_keys.begin(), set.format_keys.end());
  set.serialized_definitions = definitions.SerializeAsString();
  return set;
}

}  // namespace

Result<std::vector<const IndexedBatch*>> BatchSet::select_batches(
    const google::protobuf::RepeatedPtrField<std::string>& batch_names) const {
  if (batch_names.empty()) return batches;
  std::set<std::string_view> unknown_names(batch_names.begin(), batch_names.end());
  std::vector<const IndexedBatch*> selected;
  std::vector<std::string> known_names;
  for (const IndexedBatch* batch : batches) {
    known_names.push_back(batch->record.batch_name());
    if (unknown_names.erase(known_names.back()) != 0) selected.push_back(batch);
  }
  if (unknown_names.empty()) return selected;
  return make_error(ErrorCode::kNotFound, "unknown batch \"{}\"{}", *unknown_names.begin(),
                    suggest_near_match(*unknown_names.begin(), known_names));
}

Result<std::shared_ptr<const MatrixIndex>> MatrixIndex::build_index(const CatalogSnapshot& snapshot,
                                                                    const MatrixIndex* previous) {
  auto index = std::make_shared<MatrixIndex>();
  index->redacted_names_ = collect_redacted_names(snapshot);
  index->annotation_digest_ = snapshot.parse_value<proto::PagedValue>(kAnnotationKey).digest();
  const RedactedNames changed_names =
      previous != nullptr ? find_changed_names(previous->redacted_names_, index->redacted_names_)
                          : RedactedNames();
  for (const Batch* batch : snapshot.list_committed_batches()) {
    if (const Status status = index->add_batch(snapshot, *batch, changed_names, previous);
        !status) {
      return make_error(ErrorCode::kCorruption, "invalid catalog entry of batch_name={}: {}",
                        batch->record.batch_name(), status.get_error().message);
    }
  }
  for (const KeyValue* entry : snapshot.list_values(kFreezePrefix)) {
    auto freeze = snapshot.parse_value<proto::FreezeRecord>(entry->key);
    auto& serialized = index->serialized_freezes_[freeze.name()];
    if (previous != nullptr && previous->serialized_freezes_.contains(freeze.name())) {
      serialized = previous->serialized_freezes_.at(freeze.name());
    }
    if (!serialized || *serialized != entry->value) {
      serialized = std::make_shared<const std::string>(entry->value);
    }
    freeze.set_allocated_site_density(nullptr);
    index->freezes_.push_back(std::move(freeze));
  }
  std::ranges::sort(index->freezes_, {}, &proto::FreezeRecord::sequence);
  if (previous != nullptr) {
    const MutexLock lock(previous->mutex_);
    index->sample_table_ = previous->sample_table_;
  }
  return index;
}

Status MatrixIndex::add_batch(const CatalogSnapshot& snapshot, const Batch& batch,
                              const RedactedNames& changed_names, const MatrixIndex* previous) {
  const IndexedBatch* known =
      previous != nullptr ? previous->find_batch(batch.record.attempt_id()) : nullptr;
  IndexedBatch indexed{.record = batch.record, .manifest = batch.manifest};
  indexed.naming_line_indexes =
      known != nullptr
          ? find_naming_lines(batch, redacted_names_, changed_names, known->naming_line_indexes)
          : find_naming_lines(batch, redacted_names_, redacted_names_, {});
  // The record includes the digest of the stored manifest.
  Bytes identity;
  append_bytes(identity, view_as_bytes(omit_restripe_fields(batch.record).SerializeAsString()));
  for (const uint32_t line_index : indexed.naming_line_indexes) append_fixed(identity, line_index);
  const auto ploidies =
      snapshot.parse_value<proto::PagedValue>(make_ploidy_key(batch.record.attempt_id()));
  append_bytes(identity, view_as_bytes(ploidies.digest()));
  indexed.manifest_addition =
      snapshot.parse_value<proto::Manifest>(make_record_kinds_key(batch.record.attempt_id()));
  append_bytes(identity, view_as_bytes(indexed.manifest_addition.SerializeAsString()));
  if (batch.has_erased_ends) {
    for (const proto::SiteGroup& group : batch.manifest->site_groups()) {
      for (const proto::SiteSpan& span : group.spans()) append_fixed(identity, span.max_end());
    }
  }
  indexed.manifest_digest = compute_digest(identity).serialize_bytes();
  if (known != nullptr && known->manifest_digest == indexed.manifest_digest) {
    indexed.compressed_ploidies = known->compressed_ploidies;
  } else if (!ploidies.digest().empty()) {
    indexed.compressed_ploidies =
        std::make_shared<std::string>(FIDELIS_TRY(snapshot.read_paged_value(ploidies)));
  }
  indexed.info_redaction = known != nullptr && known->manifest_digest == indexed.manifest_digest
                               ? known->info_redaction
                               : make_info_redaction(*batch.manifest, batch.record);
  // A reload or a recovery gives the manifest a new address.
  indexed.index = known != nullptr && known->manifest == batch.manifest &&
                          known->record.current_stripes().writer_id() ==
                              batch.record.current_stripes().writer_id()
                      ? known->index
                      : std::make_shared<BatchIndex>(
                            FIDELIS_TRY(BatchIndex::build_index(*batch.manifest, batch)));
  std::vector<bool> is_withdrawn(batch.manifest->sample_names_size());
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) is_withdrawn[index] = true;
  indexed.sample_indexes.reserve(is_withdrawn.size());
  for (uint32_t index = 0; index < is_withdrawn.size(); ++index) {
    if (!is_withdrawn[index]) indexed.sample_indexes.push_back(index);
  }
  batches_.push_back(std::move(indexed));
  return {};
}

const SampleTable& MatrixIndex::get_sample_table() const {
  std::call_once(sample_table_flag_, [this] {
    SampleTable::Manifests manifests;
    std::ranges::transform(batches_, std::back_inserter(manifests), &IndexedBatch::manifest);
    auto table = SampleTable::build_table(manifests, sample_table_);
    const MutexLock lock(mutex_);
    sample_table_.swap(table);
  });
  return *sample_table_;
}

Result<const BatchSet*> MatrixIndex::get_batch_set(const std::string& freeze_name) const {
  const MutexLock lock(mutex_);
  if (const auto set = batch_sets_.find(freeze_name); set != batch_sets_.end()) return &set->second;
  const auto freeze = std::ranges::find(freezes_, freeze_name, &proto::FreezeRecord::name);
  if (!freeze_name.empty() && freeze == freezes_.end()) {
    std::vector<std::string> names;
    std::ranges::transform(freezes_, std::back_inserter(names), &proto::FreezeRecord::name);
    return make_error(ErrorCode::kNotFound, "unknown freeze \"{}\"{}", freeze_name,
                      suggest_near_match(freeze_name, names));
  }
  const auto batches = list_batches(freeze_name.empty() ? nullptr : &*freeze);
  MergedContigs list = merge_contigs(batches, parse_freeze(freeze_name).site_density());
  const std::string digest = compute_contigs_digest(list);
  const MergedContigs& shared_list =
      contig_lists_.try_emplace(digest, std::move(list)).first->second;
  return &batch_sets_.emplace(freeze_name, make_batch_set(batches, shared_list, digest))
              .first->second;
}

std::shared_ptr<const BatchSet> MatrixIndex::make_batch_subset(
    const std::string& freeze_name, std::vector<const IndexedBatch*> batches) const {
  const auto owner = std::make_shared<std::pair<MergedContigs, std::optional<BatchSet>>>();
  auto& [list, set] = *owner;
  list = merge_contigs(batches, parse_freeze(freeze_name).site_density());
  set.emplace(make_batch_set(std::move(batches), list, compute_contigs_digest(list)));
  return {owner, &*set};
}

proto::FreezeRecord MatrixIndex::parse_freeze(const std::string& freeze_name) const {
  proto::FreezeRecord freeze;
  const auto serialized = serialized_freezes_.find(freeze_name);
  if (serialized != serialized_freezes_.end()) freeze.ParseFromString(*serialized->second);
  return freeze;
}

std::vector<const IndexedBatch*> MatrixIndex::list_batches(
    const proto::FreezeRecord* freeze) const {
  std::vector<const IndexedBatch*> batches;
  for (const IndexedBatch& batch : batches_) {
    if (freeze == nullptr || is_in_freeze(batch.record, *freeze)) batches.push_back(&batch);
  }
  return batches;
}

const IndexedBatch* MatrixIndex::find_batch(uint64_t attempt_id) const {
  const auto batch = std::ranges::find(
      batches_, attempt_id, [](const IndexedBatch& entry) { return entry.record.attempt_id(); });
  return batch == batches_.end() ? nullptr : &*batch;
}

std::optional<SampleLocation> MatrixIndex::find_match(std::string_view sample_name,
                                                      bool is_withdrawn) const {
  std::optional<SampleLocation> location;
  get_sample_table().visit_matches(sample_name, [&](size_t batch_index, uint32_t sample_index) {
    const IndexedBatch& batch = batches_[batch_index];
    if (std::ranges::binary_search(batch.sample_indexes, sample_index) != is_withdrawn) {
      location = {&batch, sample_index};
    }
  });
  return location;
}

std::optional<SampleLocation> MatrixIndex::find_sample(std::string_view sample_name) const {
  return find_match(sample_name, /*is_withdrawn=*/false);
}

std::optional<SampleLocation> MatrixIndex::find_withdrawn_sample(
    std::string_view sample_name) const {
  return find_match(sample_name, /*is_withdrawn=*/true);
}

bool MatrixIndex::is_withdrawn_name(std::string_view sample_name) const {
  return redacted_names_.entries_by_hash.contains(hash_sample_name(sample_name));
}

Error MatrixIndex::describe_missing_sample(std::string_view sample_name) const {
  if (find_withdrawn_sample(sample_name)) {
    return make_error(ErrorCode::kNotFound, "sample \"{}\" has been withdrawn", sample_name);
  }
  NearMatchFinder finder(sample_name);
  for (const IndexedBatch& batch : batches_) {
    for (const uint32_t index : batch.sample_indexes) {
      finder.add_candidate(get_sample_name(batch, index));
    }
  }
  return make_error(ErrorCode::kNotFound, "unknown sample \"{}\"{}", sample_name,
                    finder.format_suggestion());
}

Result<std::shared_ptr<const MatrixIndex>> MatrixIndexCache::get_index(
    const CatalogSnapshot& snapshot) {
  // Only events and measured profiles change what the index holds. The whole event identifies the
  // state, because a recovered catalog may reuse a sequence.
  const int64_t ploidy_revision = snapshot.get_mod_revision(kPloidyRevisionKey);
  const KeyValue* entry = snapshot.find_value(make_event_key(snapshot.get_last_sequence()));
  const std::string_view last_event = entry != nullptr ? std::string_view(entry->value) : "";
  const MutexLock lock(mutex_);
  for (const Entry* cached : {&latest_, &previous_}) {
    if (cached->index && cached->last_event == last_event &&
        cached->ploidy_revision == ploidy_revision)
      return cached->index;
  }
  get_counter("fidelis_matrix_index_builds_total",
              "Builds of the batches' lookup tables, for which plans wait.")
      .add_value();
  auto index = FIDELIS_TRY(MatrixIndex::build_index(snapshot, latest_.index.get()));
  previous_ = std::exchange(latest_, {std::string(last_event), ploidy_revision, index});
  return index;
}

std::set<std::string> list_assembly_names(const BatchSet& set) {
  std::set<std::string> names;
  // check_assembly() then ignores the names, so a query need not search every header.
  if (has_known_length(set.contigs)) return names;
  for (const IndexedBatch* batch : set.batches)
    names.merge(find_header_assemblies(batch->manifest->header_text()));
  return names;
}

}  // namespace fidelis
