#include "backup/restore_announcement.h"

#include <algorithm>
#include <set>
#include <span>

#include "backup/snapshot_merge.h"
#include "base/random.h"
#include "catalog/name_hash_pages.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

/// Returns the ascending hashes of those `withdrawn_names` that a restore of `batch` returns.
std::vector<uint64_t> list_reused_names(const BackupDirectory& directory,
                                        const proto::BackupBatch& batch,
                                        const NameHashes& withdrawn_names) {
  if (withdrawn_names.empty()) return {};
  std::set<uint64_t> hashes;
  if (const Result<proto::Manifest> manifest = directory.load_manifest(batch)) {
    for (const std::string& name : manifest->sample_names()) {
      if (const uint64_t hash = hash_sample_name(name); withdrawn_names.contains(hash))
        hashes.insert(hash);
    }
  } else {
    hashes.insert(withdrawn_names.begin(), withdrawn_names.end());
  }
  for (const uint64_t hash : batch.withdrawn_name_hashes()) hashes.erase(hash);
  for (const uint64_t hash : batch.unresolved_name_hashes()) hashes.erase(hash);
  return {hashes.begin(), hashes.end()};
}

bool has_reused_batch_name(const proto::BackupSnapshot& snapshot, const proto::BackupBatch& batch) {
  return std::ranges::any_of(snapshot.batches(), [&](const proto::BackupBatch& other) {
    return other.record().state() == proto::BATCH_STATE_WITHDRAWN &&
           other.batch_id() != batch.batch_id() &&
           other.record().batch_name() == batch.record().batch_name();
  });
}

/// Its ID follows from its content, so a repeated restore adds no page.
proto::BackupBatch make_announcement(const proto::BackupBatch& batch,
                                     std::span<const uint64_t> hashes) {
  proto::BackupBatch page;
  page.set_source_batch_id(batch.batch_id());
  page.set_batch_id(mix_bits(~batch.batch_id()));
  for (const uint64_t hash : hashes) page.set_batch_id(mix_bits(page.batch_id() + hash));
  proto::BatchRecord& record = *page.mutable_record();
  record.set_batch_name(batch.record().batch_name());
  record.set_state(proto::BATCH_STATE_ABORTED);
  record.set_announces_restore(true);
  record.mutable_reused_name_hashes()->Assign(hashes.begin(), hashes.end());
  return page;
}

}  // namespace

std::vector<proto::BackupBatch> list_restore_announcements(const BackupDirectory& directory,
                                                           const proto::BackupSnapshot& snapshot,
                                                           const proto::BackupSnapshot& catalog) {
  NameHashes withdrawn_names = find_added_withdrawals(snapshot, proto::BackupSnapshot());
  // Every restore applies these.
  for (const uint64_t hash : find_added_withdrawals(catalog, snapshot)) withdrawn_names.erase(hash);
  std::vector<proto::BackupBatch> pages;
  for (const proto::BackupBatch& batch : snapshot.batches()) {
    if ((!batch.has_files() && !is_committed(batch)) ||
        find_batch(catalog, batch.batch_id()) != nullptr) {
      continue;
    }
    const std::vector<uint64_t> hashes = list_reused_names(directory, batch, withdrawn_names);
    if (hashes.empty() &&
        (has_reused_batch_name(snapshot, batch) || has_reused_batch_name(catalog, batch))) {
      pages.push_back(make_announcement(batch, {}));
    }
    for (size_t offset = 0; offset < hashes.size(); offset += kPageHashCount) {
      const size_t hash_count = std::min<size_t>(kPageHashCount, hashes.size() - offset);
      pages.push_back(make_announcement(batch, std::span(hashes).subspan(offset, hash_count)));
    }
  }
  return pages;
}

}  // namespace fidelis
