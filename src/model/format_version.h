#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace fidelis {

struct StoredFormat {
  std::string_view name;
  /// This release writes this version, and reads every version up to it.
  uint32_t version;
};

inline constexpr StoredFormat kCatalogFormat{"catalog", 1};
inline constexpr StoredFormat kChunkFileFormat{"chunk file", 1};
inline constexpr StoredFormat kDataDirectoryFormat{"data directory", 5};
inline constexpr StoredFormat kManifestFormat{"manifest", 2};

/// Verify the checksum that covers `format_version` first, so that damage is not taken for a later
/// version. Errors: kUnsupported.
inline Status check_format_version(const StoredFormat& format, uint64_t format_version) {
  if (format_version <= format.version) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the {} has format_version={}, and this release reads up to {}", format.name,
                    format_version, format.version);
}

}  // namespace fidelis
