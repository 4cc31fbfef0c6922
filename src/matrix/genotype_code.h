#pragma once

#include <cstdint>

/// BCF stores allele a of GT as (a + 1) << 1, with the phase in the lowest bit.
namespace fidelis {

/// Returns a negative number for a missing call and for both sentinels.
constexpr int32_t decode_allele(int32_t code) { return (code >> 1) - 1; }

/// An `allele_index` of -1 is a missing call.
constexpr int32_t encode_allele(int32_t allele_index, bool is_phased = false) {
  return (2 * (allele_index + 1)) + (is_phased ? 1 : 0);
}

inline constexpr uint8_t kEndOfVectorInt8 = 0x81;

}  // namespace fidelis
