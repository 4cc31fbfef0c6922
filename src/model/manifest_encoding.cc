#include "model/manifest_encoding.h"

#include "base/compression.h"
#include "model/format_version.h"

namespace fidelis {
namespace {

/// A manifest reaches the coordinator in one message.
constexpr size_t kMaxManifestBytes = 64 << 20;

}  // namespace

std::string compress_manifest(const proto::Manifest& manifest) {
  return std::string(view_as_text(compress_zstd(view_as_bytes(manifest.SerializeAsString()))));
}

Result<proto::Manifest> decompress_manifest(std::string_view frame) {
  const Buffer bytes = FIDELIS_TRY(decompress_zstd(view_as_bytes(frame), kMaxManifestBytes));
  proto::Manifest manifest;
  if (!manifest.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorruption, "invalid manifest: size_bytes={}", bytes.size());
  }
  FIDELIS_TRY(check_format_version(kManifestFormat, manifest.format_version()));
  return manifest;
}

}  // namespace fidelis
