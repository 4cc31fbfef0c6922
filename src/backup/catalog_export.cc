#include "backup/catalog_export.h"

namespace fidelis {
namespace {

/// A freeze has up to 256 KiB, and a response also has the batches.
constexpr uint64_t kFreezePageBytes = 4 << 20;

Result<proto::BackupSnapshot> fetch_page(Session& session, bool includes_annotation,
                                         uint32_t first_freeze_index, uint64_t max_freeze_bytes) {
  proto::ExportCatalogRequest request;
  request.set_includes_annotation(includes_annotation);
  request.set_first_freeze_index(first_freeze_index);
  request.set_max_freeze_bytes(max_freeze_bytes);
  return session.call_coordinator<proto::BackupSnapshot>(request, 2min);
}

}  // namespace

Result<proto::BackupSnapshot> export_catalog(Session& session, bool includes_annotation) {
  return fetch_page(session, includes_annotation, 0, 0);
}

Result<proto::BackupSnapshot> export_whole_catalog(Session& session) {
  proto::BackupSnapshot catalog = FIDELIS_TRY(export_catalog(session, true));
  const auto freeze_count = static_cast<int>(catalog.freeze_count());
  catalog.clear_freeze_count();
  // Freezes are only appended, and list their members also after a withdrawal.
  while (catalog.freezes_size() < freeze_count) {
    proto::BackupSnapshot page =
        FIDELIS_TRY(fetch_page(session, false, catalog.freezes_size(), kFreezePageBytes));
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
