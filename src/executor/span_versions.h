#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "executor/scan_snapshot.h"

namespace fidelis {

/// The digests of a batch's site chunks, by site group index.
using SiteDigests = std::map<uint32_t, std::string>;

/// Returns those of `batch.slots` if a pending erasure may shorten spans of FORMAT/LEN, else none.
SiteDigests list_unerased_site_digests(const ScanBatch& batch);

/// Errors: kConflict if `slot` is a site slot for which `digests` has another digest.
Status check_site_digest(const ScanBatch& batch, const SiteDigests& digests,
                         const proto::Slot& slot);

}  // namespace fidelis
