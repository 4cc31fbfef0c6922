#pragma once

#include <memory>
#include <string>
#include <utility>

#include "base/lru_cache.h"
#include "coordinator/planning/matrix_index.h"
#include "proto/manifest_parts.pb.h"

namespace fidelis {

inline constexpr size_t kManifestResponseBytes = 4 << 20;

/// Cuts IndexedBatch::manifest into the parts of model/manifest_parts.h, and caches their frames. A
/// withdrawn sample's name is empty in them. Thread-safe.
class ManifestPartEncoder {
 public:
  using Frame = std::shared_ptr<const std::string>;

  /// Returns the first requested parts, up to the one that reaches `target_size_bytes`.
  /// Errors: kConflict as in GetManifestPartsRequest; kInvalidArgument for a part index.
  Result<proto::GetManifestPartsResponse> encode_parts(
      const MatrixIndex& index, const proto::GetManifestPartsRequest& request,
      size_t target_size_bytes);

  Result<Frame> encode_part(const IndexedBatch& batch, uint32_t part_index);

 private:
  /// By manifest digest and part index.
  LruCache<std::pair<std::string, uint32_t>, Frame> frames_{size_t{256} << 20};
};

}  // namespace fidelis
