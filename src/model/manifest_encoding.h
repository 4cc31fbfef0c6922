#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "proto/manifest.pb.h"

namespace fidelis {

namespace proto {
class PartDescription;
}  // namespace proto

/// Returns a zstd frame of the serialized manifest.
std::string compress_manifest(const proto::Manifest& manifest);

/// A commit record travels as one attachment.
inline constexpr size_t kMaxManifestFrameBytes = 31 << 20;
inline constexpr size_t kMaxManifestBytes = 1 << 30;

/// The same for a batch that is being ingested. Errors: kInvalidArgument above those limits.
Result<std::string> compress_new_manifest(const proto::Manifest& manifest);

/// Errors: kCorruption; kUnsupported for a later format version.
Result<proto::Manifest> decompress_manifest(std::string_view frame);

/// Applies erase_block_ends() to the manifest in `frame`.
Result<std::string> make_replacement_frame(std::string_view frame);

/// Errors: kCorruption.
Result<proto::PartDescription> decompress_description(std::string_view frame);

}  // namespace fidelis
