#pragma once

#include <string_view>

#include "base/byte_io.h"
#include "base/digest.h"

namespace fidelis {

/// The size of a longer name is stored beside its hash (BatchRecord.long_name_sizes).
inline constexpr size_t kMaxShortNameBytes = 128;

/// Returns the value of BatchRecord.withdrawn_name_hashes for `name`.
inline uint64_t hash_sample_name(std::string_view name) {
  return load_unaligned<uint64_t>(compute_digest(view_as_bytes(name)).bytes.data());
}

}  // namespace fidelis
