#include "executor/span_versions.h"

#include "base/digest.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

/// Text, because a dataset passes it through Python strings.
std::string format_digest(const proto::Slot& slot) {
  return compute_digest(view_as_bytes(slot.primary().digest())).format_hex();
}

}  // namespace

SiteDigests list_unerased_site_digests(const ScanBatch& batch) {
  SiteDigests digests;
  if (!batch.has_unerased_samples || !make_span_keys(*batch.manifest).block_length) return digests;
  for (const proto::LocatedSlot& located : batch.slots) {
    const proto::Slot& slot = located.slot();
    if (slot.kind() == proto::SLOT_KIND_SITE)
      digests[slot.site_group_index()] = format_digest(slot);
  }
  return digests;
}

Status check_site_digest(const ScanBatch& batch, const SiteDigests& digests,
                         const proto::Slot& slot) {
  if (slot.kind() != proto::SLOT_KIND_SITE) return {};
  const auto expected = digests.find(slot.site_group_index());
  if (expected == digests.end() || expected->second == format_digest(slot)) return {};
  return make_error(ErrorCode::kConflict,
                    "a withdrawn sample of batch \"{}\" has been erased since the query began, "
                    "which may shorten the spans of FORMAT/LEN",
                    batch.manifest->batch_name());
}

}  // namespace fidelis
