#include "backup/snapshot_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/digest.h"
#include "base/random.h"
#include "base/text.h"
#include "catalog/name_hash_pages.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

template <typename List>
void append_missing(const List& source, List& target) {
  std::set<typename List::value_type> present(target.begin(), target.end());
  for (const auto& element : source) {
    if (present.insert(element).second) *target.Add() = element;
  }
}

template <typename List>
bool is_subset(const List& subset, List list) {
  const int size = list.size();
  append_missing(subset, list);
  return list.size() == size;
}

bool is_prefix(const auto& prefix, const auto& list) {
  return std::ranges::mismatch(prefix, list).in1 == prefix.end();
}

bool is_subsequence(const auto& subsequence, const auto& list) {
  auto next = subsequence.begin();
  for (const auto& element : list) {
    if (next != subsequence.end() && *next == element) ++next;
  }
  return next == subsequence.end();
}

bool has_lost_withdrawal(const proto::BackupBatch& previous, const proto::BackupBatch& current) {
  const bool is_undone = count_undone_withdrawals(current) > count_undone_withdrawals(previous);
  return (!is_committed(previous) && !is_undone) || lacks_erasure(previous, current);
}

void merge_batch(const proto::BackupBatch& previous, proto::BackupBatch& current) {
  if (!is_committed(current)) {
    proto::BackupBatch merged = previous;
    merged.mutable_record()->set_state(current.record().state());
    merged.clear_divergence();
    merged.set_undo_count(
        std::max(count_undone_withdrawals(previous), count_undone_withdrawals(current)));
    if (merged.source_batch_id() == 0) merged.set_source_batch_id(current.source_batch_id());
    append_missing(current.withdrawn_name_hashes(), *merged.mutable_withdrawn_name_hashes());
    append_missing(current.record().long_name_sizes(),
                   *merged.mutable_record()->mutable_long_name_sizes());
    current = std::move(merged);
  } else if (has_lost_withdrawal(previous, current)) {
    current = previous;
    current.set_divergence(proto::DIVERGENCE_LOST_WITHDRAWAL);
  } else {
    if (previous.has_files()) *current.mutable_files() = rebase_files(previous, current);
    const NameHashes withdrawn(current.withdrawn_name_hashes().begin(),
                               current.withdrawn_name_hashes().end());
    for (const uint64_t hash : previous.unresolved_name_hashes()) {
      if (!withdrawn.contains(hash)) current.add_unresolved_name_hashes(hash);
    }
  }
}

/// Whether the sequences of `backup` are those of `catalog`. A restore changes the attempt IDs, and
/// a cluster that is deployed again keeps its ID.
proto::SequenceOrigin compare_histories(const proto::BackupSnapshot& backup,
                                        const proto::BackupSnapshot& catalog) {
  bool has_restored_batch = false;
  for (const proto::BackupBatch& batch : backup.batches()) {
    const proto::BackupBatch* stored = find_batch(catalog, batch.batch_id());
    if (stored == nullptr || !is_committed(*stored)) continue;
    if (stored->record().attempt_id() == batch.record().attempt_id())
      return proto::SEQUENCE_ORIGIN_SAME_HISTORY;
    has_restored_batch |= stored->record().former_commit_sequence() == 0;
  }
  if (has_restored_batch || backup.cluster_id() != catalog.cluster_id())
    return proto::SEQUENCE_ORIGIN_OTHER_HISTORY;
  if (backup.disk_ids().empty()) return proto::SEQUENCE_ORIGIN_UNKNOWN;
  return std::ranges::find_first_of(backup.disk_ids(), catalog.disk_ids()) !=
                 backup.disk_ids().end()
             ? proto::SEQUENCE_ORIGIN_SAME_HISTORY
             : proto::SEQUENCE_ORIGIN_OTHER_HISTORY;
}

/// Each follows its predecessor in `previous`. So does a withdrawn batch with files, since a
/// restore gives its record another sequence.
void add_absent_batches(const proto::BackupSnapshot& previous, proto::BackupSnapshot& catalog) {
  const proto::SequenceOrigin origin = compare_histories(previous, catalog);
  auto& batches = *catalog.mutable_batches();
  std::ptrdiff_t next_index = 0;
  for (const proto::BackupBatch& batch : previous.batches()) {
    const auto found = std::ranges::find(batches, batch.batch_id(), &proto::BackupBatch::batch_id);
    if (found != batches.end()) {
      const auto position = batches.pointer_begin() + (found - batches.begin());
      const auto next = batches.pointer_begin() + next_index;
      if (is_committed(*found)) {
        next_index = found - batches.begin() + 1;
      } else if (found->has_files() && position < next) {
        std::rotate(position, position + 1, next);
      } else if (found->has_files()) {
        std::rotate(next, position, position + 1);
        ++next_index;
      }
    } else if (!is_committed(batch) || batch.has_files()) {
      proto::BackupBatch& absent = *batches.Add() = batch;
      absent.set_sequence_origin(std::max(batch.sequence_origin(), origin));
      if (is_committed(batch) && !is_omitted(batch))
        absent.set_omission_run_number(previous.run_number() + 1);
      absent.set_divergence(is_committed(batch) ? proto::DIVERGENCE_OMITTED
                                                : proto::DIVERGENCE_NONE);
      std::rotate(batches.pointer_begin() + next_index++, batches.pointer_end() - 1,
                  batches.pointer_end());
    }
  }
}

/// Keeps the annotation of `previous` unless an import of `catalog` has followed it.
void merge_annotation(const proto::BackupSnapshot& previous, proto::BackupSnapshot& catalog) {
  if (previous.annotation_frame().empty() ||
      previous.annotation_frame() == catalog.annotation_frame())
    return;
  const auto& imports = catalog.annotation_digests();
  auto former_imports = previous.annotation_digests();
  if (former_imports.empty()) {
    // An earlier release recorded no imports, so one that the catalog lacks counts as the latest.
    const std::string digest =
        compute_digest(view_as_bytes(previous.annotation_frame())).serialize_bytes();
    if (std::ranges::count(imports, digest) != 0) return;
    former_imports = imports;
    *former_imports.Add() = digest;
  }
  // A coordinator of an earlier release lists no imports.
  if (imports.empty() ? !catalog.annotation_frame().empty()
                      : !is_subsequence(imports, former_imports))
    return;
  catalog.set_annotation_frame(previous.annotation_frame());
  *catalog.mutable_annotation_digests() = std::move(former_imports);
}

void merge_freeze(proto::BackupFreeze previous, proto::BackupSnapshot& catalog) {
  const auto find_freeze = [&] {
    return std::ranges::find(*catalog.mutable_freezes(), previous.record().name(),
                             [](const auto& freeze) { return freeze.record().name(); });
  };
  auto current = find_freeze();
  const int64_t creation_time = previous.record().creation_unix_seconds();
  if (current != catalog.freezes().end() &&
      current->record().creation_unix_seconds() != creation_time) {
    // The catalog has lost the freeze, and its name has been used again.
    *previous.mutable_record()->mutable_name() += fmt::format(".recovered-{:08x}", creation_time);
    current = find_freeze();
  }
  if (current == catalog.freezes().end()) {
    *catalog.add_freezes() = std::move(previous);
  } else {
    append_missing(previous.batch_ids(), *current->mutable_batch_ids());
    auto& undecided_ids = *current->mutable_undecided_batch_ids();
    const auto is_decided = [&](uint64_t batch_id) {
      return std::ranges::count(previous.undecided_batch_ids(), batch_id) == 0;
    };
    undecided_ids.erase(std::remove_if(undecided_ids.begin(), undecided_ids.end(), is_decided),
                        undecided_ids.end());
  }
}

}  // namespace

const proto::BackupBatch* find_batch(const proto::BackupSnapshot& snapshot, uint64_t batch_id) {
  const auto found = std::ranges::find(snapshot.batches(), batch_id, &proto::BackupBatch::batch_id);
  return found == snapshot.batches().end() ? nullptr : &*found;
}

std::string describe_batch(const proto::BackupSnapshot& snapshot, const proto::BackupBatch& batch) {
  const std::string& name = batch.record().batch_name();
  const bool is_ambiguous = std::ranges::any_of(snapshot.batches(), [&](const auto& other) {
    return other.has_files() && other.batch_id() != batch.batch_id() &&
           other.record().batch_name() == name;
  });
  return fmt::format("batch \"{}\"{}", name,
                     is_ambiguous ? fmt::format(" (ID {:016x})", batch.batch_id()) : "");
}

Result<const proto::BackupBatch*> select_batch(
    std::span<const proto::BackupBatch* const> candidates, const std::string& name) {
  const proto::BackupBatch* selected = nullptr;
  std::vector<std::string> names;
  std::vector<std::string> matches;
  for (const proto::BackupBatch* batch : candidates) {
    const std::string id = fmt::format("{:016x}", batch->batch_id());
    if (names.emplace_back(batch->record().batch_name()) != name && id != name) continue;
    selected = batch;
    matches.push_back(id + (is_committed(*batch) ? "" : " (withdrawn)"));
  }
  if (matches.size() == 1) return selected;
  if (matches.empty()) {
    return make_error(ErrorCode::kNotFound, "unknown batch \"{}\"{}", name,
                      suggest_near_match(name, names));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "several batches have the name \"{}\"; pass one of their IDs, in commit order: "
                    "{}",
                    name, fmt::join(matches, ", "));
}

bool lacks_erasure(const proto::BackupBatch& previous, const proto::BackupBatch& current) {
  return !is_subset(previous.record().withdrawn_sample_indexes(),
                    current.record().withdrawn_sample_indexes()) ||
         !is_subset(previous.record().erased_info_keys(), current.record().erased_info_keys());
}

void add_erasures(const proto::BackupBatch& source, proto::BackupBatch& batch) {
  proto::BatchRecord& record = *batch.mutable_record();
  append_missing(source.record().withdrawn_sample_indexes(),
                 *record.mutable_withdrawn_sample_indexes());
  append_missing(source.record().erased_info_keys(), *record.mutable_erased_info_keys());
}

std::vector<proto::BackupBatch> make_name_pages(const proto::BackupBatch& batch) {
  std::vector<proto::BackupBatch> pages;
  const auto& hashes = batch.withdrawn_name_hashes();
  for (int offset = 0; offset < hashes.size(); offset += kPageHashCount) {
    proto::BackupBatch page;
    page.set_source_batch_id(get_source_batch_id(batch));
    page.mutable_record()->set_batch_name(batch.record().batch_name());
    page.mutable_record()->set_state(proto::BATCH_STATE_ABORTED);
    *page.mutable_record()->mutable_long_name_sizes() = batch.record().long_name_sizes();
    page.set_batch_id(mix_bits(batch.batch_id()));
    for (const std::string& key : batch.record().erased_info_keys()) {
      page.mutable_record()->add_erased_info_keys(key);
      page.set_batch_id(mix_bits(page.batch_id() + hash_sample_name(key)));
    }
    for (int index = offset; index < std::min(hashes.size(), offset + kPageHashCount); ++index) {
      page.add_withdrawn_name_hashes(hashes[index]);
      page.set_batch_id(mix_bits(page.batch_id() + hashes[index]));
    }
    pages.push_back(std::move(page));
  }
  return pages;
}

proto::BatchFiles rebase_files(const proto::BackupBatch& previous,
                               const proto::BackupBatch& current) {
  proto::BatchFiles files = previous.files();
  const proto::BatchRecord& former = previous.record();
  // The counts refer to the order of the lists, which a merge of histories can change.
  if (!is_prefix(former.withdrawn_sample_indexes(), current.record().withdrawn_sample_indexes()))
    files.clear_erased_sample_count();
  if (!is_prefix(former.erased_info_keys(), current.record().erased_info_keys()))
    files.clear_erased_info_key_count();
  return files;
}

proto::BackupSnapshot merge_catalog(const proto::BackupSnapshot& previous,
                                    const proto::BackupSnapshot& catalog) {
  proto::BackupSnapshot merged = catalog;
  merged.clear_omitted_batches();
  for (proto::BackupBatch& batch : *merged.mutable_batches()) {
    const proto::BackupBatch* former = find_batch(previous, batch.batch_id());
    if (former == nullptr) {
      batch.set_first_run_number(previous.run_number() + 1);
      continue;
    }
    merge_batch(*former, batch);
    batch.set_first_run_number(former->first_run_number() != 0 ? former->first_run_number()
                                                               : previous.run_number());
  }
  add_absent_batches(previous, merged);
  for (proto::BackupBatch& batch : *merged.mutable_batches()) {
    if (follows_cluster(batch)) continue;
    adopt_erased_keys(catalog, batch);
    if (batch.divergence() != proto::DIVERGENCE_NONE ||
        (batch.has_files() && find_batch(catalog, batch.batch_id()) == nullptr)) {
      merged.set_unix_seconds(previous.unix_seconds());
    }
  }
  for (const proto::BackupFreeze& freeze : previous.freezes()) merge_freeze(freeze, merged);
  merge_annotation(previous, merged);
  merged.set_run_number(previous.run_number());
  *merged.mutable_pruned_batch_ids() = previous.pruned_batch_ids();
  return merged;
}

void describe_former_commit(const proto::BackupBatch& batch, const proto::BackupSnapshot& backup,
                            const proto::BackupSnapshot& catalog,
                            std::optional<bool> is_same_deployment,
                            proto::CommitImportRequest& request) {
  request.mutable_origin()->set_batch_id(batch.batch_id());
  *request.mutable_record() = batch.record();
  request.set_commit_event_digest(batch.commit_event_digest());
  const proto::SequenceOrigin origin =
      std::max(batch.sequence_origin(), compare_histories(backup, catalog));
  const bool is_unknown = origin == proto::SEQUENCE_ORIGIN_UNKNOWN;
  request.set_has_same_history(is_unknown ? is_same_deployment.value_or(true)
                                          : origin == proto::SEQUENCE_ORIGIN_SAME_HISTORY);
  request.set_is_history_assumed(is_unknown && !is_same_deployment);
}

void reorder_omitted_batches(proto::BackupSnapshot& snapshot) {
  const auto get_commit = [](const proto::BackupBatch* batch) {
    return std::pair(batch->record().commit_unix_seconds(), batch->record().commit_sequence());
  };
  auto& batches = *snapshot.mutable_batches();
  for (auto omitted = batches.pointer_begin(); omitted != batches.pointer_end(); ++omitted) {
    if ((*omitted)->divergence() != proto::DIVERGENCE_OMITTED) continue;
    const auto successor =
        std::find_if(batches.pointer_begin(), omitted, [&](const proto::BackupBatch* other) {
          return other->has_files() && get_commit(other) > get_commit(*omitted);
        });
    std::rotate(successor, omitted, omitted + 1);
  }
}

void prune_batch(const proto::BackupBatch& merged, proto::BackupSnapshot& snapshot) {
  const uint64_t batch_id = merged.batch_id();
  auto& batches = *snapshot.mutable_batches();
  const auto batch = std::ranges::find(batches, batch_id, &proto::BackupBatch::batch_id);
  snapshot.add_pruned_batch_ids(batch_id);
  if (is_committed(merged)) {
    batches.erase(batch);
    return;
  }
  batch->clear_files();
  batch->clear_unresolved_name_hashes();
  batch->mutable_record()->set_state(merged.record().state());
  batch->mutable_record()->clear_withdrawn_sample_indexes();
}

NameHashes find_added_withdrawals(const proto::BackupBatch& batch,
                                  const proto::BackupSnapshot& reference) {
  NameHashes added(batch.withdrawn_name_hashes().begin(), batch.withdrawn_name_hashes().end());
  for (const proto::BackupBatch& known : reference.batches()) {
    // A snapshot of an earlier release lacks the source of a recovery's record.
    if (known.batch_id() != batch.batch_id() &&
        get_source_batch_id(known) != get_source_batch_id(batch))
      continue;
    for (const uint64_t hash : known.withdrawn_name_hashes()) added.erase(hash);
  }
  if (added.empty()) return added;
  // Earlier releases did not list the adopted names. The record of a withdrawn batch has all
  // others.
  const proto::BackupBatch* same = find_batch(reference, batch.batch_id());
  const bool is_same_withdrawal = same != nullptr && !is_committed(*same) && !is_committed(batch) &&
                                  same->record().attempt_id() == batch.record().attempt_id();
  const NameHashes adopted = is_same_withdrawal ? added
                                                : NameHashes(batch.adopted_name_hashes().begin(),
                                                             batch.adopted_name_hashes().end());
  if (adopted.empty()) return added;
  for (const proto::BackupBatch& known : reference.batches()) {
    for (const uint64_t hash : known.withdrawn_name_hashes()) {
      if (adopted.contains(hash)) added.erase(hash);
    }
  }
  return added;
}

NameHashes find_added_withdrawals(const proto::BackupSnapshot& snapshot,
                                  const proto::BackupSnapshot& reference) {
  NameHashes names;
  for (const proto::BackupBatch& batch : snapshot.batches())
    names.merge(find_added_withdrawals(batch, reference));
  return names;
}

NameHashes take_unresolved_names(proto::BackupBatch& batch) {
  const auto hashes = std::exchange(*batch.mutable_unresolved_name_hashes(), {});
  return {hashes.begin(), hashes.end()};
}

size_t adopt_erased_keys(const proto::BackupSnapshot& snapshot, proto::BackupBatch& batch) {
  auto& keys = *batch.mutable_record()->mutable_erased_info_keys();
  const int former_count = keys.size();
  for (const proto::BackupBatch& other : snapshot.batches()) {
    if (get_source_batch_id(other) == batch.batch_id())
      append_missing(other.record().erased_info_keys(), keys);
  }
  return keys.size() - former_count;
}

size_t withdraw_names(const NameHashes& names, const proto::Manifest& manifest,
                      proto::BackupBatch& batch) {
  auto& indexes = *batch.mutable_record()->mutable_withdrawn_sample_indexes();
  const int former_count = indexes.size();
  google::protobuf::RepeatedField<uint32_t> added_indexes;
  google::protobuf::RepeatedField<uint64_t> added_hashes;
  for (int index = 0; index < manifest.sample_names_size(); ++index) {
    const uint64_t hash = hash_sample_name(manifest.sample_names(index));
    if (!names.contains(hash)) continue;
    added_indexes.Add(index);
    added_hashes.Add(hash);
  }
  append_missing(added_indexes, indexes);
  auto& hashes = *batch.mutable_withdrawn_name_hashes();
  const int former_hash_count = hashes.size();
  append_missing(added_hashes, hashes);
  batch.mutable_adopted_name_hashes()->Add(hashes.begin() + former_hash_count, hashes.end());
  return indexes.size() - former_count;
}

}  // namespace fidelis
