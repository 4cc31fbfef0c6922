#include "executor/manifest_cache.h"

#include <algorithm>

namespace fidelis {

ManifestCache::Manifests ManifestCache::copy_manifests() const {
  const std::lock_guard lock(mutex_);
  Manifests manifests;
  for (const Entry& entry : entries_) manifests.emplace(entry.digest, entry.manifest);
  return manifests;
}

void ManifestCache::record_use(const std::string& digest,
                               std::shared_ptr<const proto::Manifest> manifest) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(entries_, digest, &Entry::digest);
  if (found != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, found);
    return;
  }
  // The parsed message is dominated by its sample names, each a heap-allocated string.
  const size_t size_bytes = manifest->ByteSizeLong() + 40 * manifest->sample_names().size();
  entries_.push_front({digest, std::move(manifest), size_bytes});
  size_bytes_ += size_bytes;
  while (size_bytes_ > capacity_bytes_) {
    size_bytes_ -= entries_.back().size_bytes;
    entries_.pop_back();
  }
}

}  // namespace fidelis
