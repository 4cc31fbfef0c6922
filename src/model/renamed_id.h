#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "model/sample_name_hash.h"

/// The IDs that replace those of a header which have a withdrawn name.
namespace fidelis {

inline constexpr std::string_view kRenamedIdPrefix = "Hidden_";

/// The definition's dictionary index follows it.
inline std::string make_renamed_id_prefix(std::string_view batch_name) {
  return fmt::format("{}{:08x}_", kRenamedIdPrefix,
                     static_cast<uint32_t>(hash_sample_name(batch_name)));
}

}  // namespace fidelis
