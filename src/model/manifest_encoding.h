#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// Returns a zstd frame of the serialized manifest.
std::string compress_manifest(const proto::Manifest& manifest);

/// Errors: kCorruption; kUnsupported for a later format version.
Result<proto::Manifest> decompress_manifest(std::string_view frame);

}  // namespace fidelis
