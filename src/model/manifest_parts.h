#pragma once

#include <cstdint>

/// Clients read a manifest in parts, each of which is a Manifest. The description has every field
/// but `sample_names`, and each later part has only the next kSampleNamesPerPart of those.
namespace fidelis {

inline constexpr uint32_t kDescriptionPartIndex = 0;
inline constexpr uint32_t kSampleNamesPerPart = 4096;

constexpr uint32_t get_name_part_index(uint32_t sample_index) {
  return 1 + sample_index / kSampleNamesPerPart;
}

/// Returns the index of the first sample whose name is in `part_index`.
constexpr uint64_t get_first_sample_index(uint32_t part_index) {
  return uint64_t{part_index - 1} * kSampleNamesPerPart;
}

}  // namespace fidelis
