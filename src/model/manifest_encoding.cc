#include "model/manifest_encoding.h"

#include "base/compression.h"
#include "model/format_version.h"
#include "model/record_span.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {

std::string compress_manifest(const proto::Manifest& manifest) {
  return std::string(view_as_text(compress_zstd(view_as_bytes(manifest.SerializeAsString()))));
}

Result<std::string> compress_new_manifest(const proto::Manifest& manifest) {
  // A transaction has the indexes of a batch's withdrawn samples twice, at 3 bytes each.
  constexpr int kMaxSampleCount = 1'500'000;
  if (manifest.sample_names_size() > kMaxSampleCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the batch has sample_count={}, more than {}; split the batch",
                      manifest.sample_names_size(), kMaxSampleCount);
  }
  if (const size_t size_bytes = manifest.ByteSizeLong(); size_bytes > kMaxManifestBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the manifest has size_bytes={}, more than {}; split the batch", size_bytes,
                      kMaxManifestBytes);
  }
  std::string frame = compress_manifest(manifest);
  if (frame.size() <= kMaxManifestFrameBytes) return frame;
  return make_error(ErrorCode::kInvalidArgument,
                    "the compressed manifest has size_bytes={}, more than {}; split the batch or "
                    "shorten its header",
                    frame.size(), kMaxManifestFrameBytes);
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

Result<std::string> make_replacement_frame(std::string_view frame) {
  proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(frame));
  erase_block_ends(manifest);
  return compress_manifest(manifest);
}

Result<proto::PartDescription> decompress_description(std::string_view frame) {
  // A description reaches the coordinator in one message.
  constexpr size_t kMaxDescriptionBytes = 64 << 20;
  const Buffer bytes = FIDELIS_TRY(decompress_zstd(view_as_bytes(frame), kMaxDescriptionBytes));
  proto::PartDescription description;
  if (description.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return description;
  return make_error(ErrorCode::kCorruption, "invalid part description: size_bytes={}",
                    bytes.size());
}

}  // namespace fidelis
