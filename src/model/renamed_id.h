#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "model/info_keys.h"
#include "model/sample_name_hash.h"

/// The IDs that replace those of a header which have a withdrawn name.
namespace fidelis {

inline constexpr std::string_view kRenamedIdPrefix = "Hidden_";

/// Queries depend on such an ID, so it is never replaced.
inline bool is_interpreted_id(std::string_view id) {
  return id == "PASS" || id == "NON_REF" || id == "*" || id == "MIN_DP" ||
         is_structural_info_key(id);
}

/// In an ID such as AF_EUR or INS:ME, a few capitals are a standard abbreviation.
inline bool is_abbreviation(std::string_view name) {
  constexpr size_t kMaxLetterCount = 3;
  return name.size() <= kMaxLetterCount &&
         name.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string_view::npos;
}

/// The definition's dictionary index follows it.
inline std::string make_renamed_id_prefix(std::string_view batch_name) {
  return fmt::format("{}{:08x}_", kRenamedIdPrefix,
                     static_cast<uint32_t>(hash_sample_name(batch_name)));
}

}  // namespace fidelis
