#include "backup/catalog_export.h"

#include "backup/snapshot_merge.h"

namespace fidelis {
namespace {

/// A freeze has up to 256 KiB, and a response also has the batches.
constexpr uint64_t kFreezePageBytes = 4 << 20;

Result<proto::BackupSnapshot> fetch_page(Session& session,
                                         const proto::ExportCatalogRequest& request) {
  return session.call_coordinator<proto::BackupSnapshot>(request, 2min);
}

proto::ExportCatalogRequest make_freeze_request(const proto::BackupSnapshot& backup,
                                                const proto::BackupSnapshot& catalog) {
  proto::ExportCatalogRequest request;
  request.set_max_freeze_bytes(kFreezePageBytes);
  for (const proto::BackupBatch& batch : backup.batches()) {
    if (!is_committed(batch) || find_batch(catalog, batch.batch_id()) != nullptr) continue;
    proto::CommitImportRequest& omitted = *request.add_omitted_batches();
    describe_former_commit(batch, backup, catalog, std::nullopt, omitted);
    // These can be large, and are no part of a commit's event.
    omitted.mutable_record()->clear_withdrawn_sample_indexes();
    omitted.mutable_record()->clear_carrierless_sites();
  }
  return request;
}

}  // namespace

Result<proto::BackupSnapshot> export_catalog(Session& session, bool includes_annotation) {
  proto::ExportCatalogRequest request;
  request.set_includes_annotation(includes_annotation);
  request.set_max_freeze_bytes(0);
  return fetch_page(session, request);
}

Result<proto::BackupSnapshot> export_whole_catalog(Session& session,
                                                   const proto::BackupSnapshot& backup) {
  proto::BackupSnapshot catalog = FIDELIS_TRY(export_catalog(session, true));
  const auto freeze_count = static_cast<int>(catalog.freeze_count());
  catalog.clear_freeze_count();
  proto::ExportCatalogRequest request = make_freeze_request(backup, catalog);
  // Freezes are only appended, and list their members also after a withdrawal.
  while (catalog.freezes_size() < freeze_count) {
    request.set_first_freeze_index(catalog.freezes_size());
    proto::BackupSnapshot page = FIDELIS_TRY(fetch_page(session, request));
    if (page.epoch() != catalog.epoch() || page.freezes().empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the catalog was recovered during the backup; run it again");
    }
    for (proto::BackupFreeze& freeze : *page.mutable_freezes()) {
      if (catalog.freezes_size() < freeze_count) *catalog.add_freezes() = std::move(freeze);
    }
  }
  return catalog;
}

}  // namespace fidelis
