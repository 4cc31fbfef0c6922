#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace fidelis {

/// No serialized byte takes more memory than this once it is parsed.
inline constexpr uint64_t kMaxParsedBytesPerByte = 256;

/// Returns an upper estimate of the memory that parsing `message` takes, without parsing it. That
/// includes the largest of the serialized messages in its fields, which are parsed later.
/// `type_name` is the full name of a protobuf type. `message` may be malformed. Thread-safe.
uint64_t estimate_parsed_size(std::string_view type_name, ByteSpan message);

}  // namespace fidelis
