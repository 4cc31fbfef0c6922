#pragma once

#include <cstdint>

/// What the encoder and the decoder of packed_integers.h share.
namespace fidelis::packed_sites {

/// How a value becomes the unsigned residual that is packed. All arithmetic is modulo 2^32.
enum class Transform : uint8_t {
  /// value - base.
  kOffset,
  /// zigzag(value - base).
  kCentered,
  /// zigzag(value - previous value), where the base precedes the first.
  kDelta,
};
constexpr uint32_t kTransformBits = 2;

/// How a level lists the values that have higher bits.
enum class OutlierForm : uint8_t { kNone, kBitmap, kGaps };
constexpr uint32_t kOutlierFormShift = 6;
constexpr uint32_t kMaxWidthBits = 32;
constexpr uint32_t kMaxLevelCount = 4;

inline uint32_t fold_sign(uint32_t value) { return (value << 1) ^ (0 - (value >> 31)); }
inline uint32_t unfold_sign(uint32_t value) { return (value >> 1) ^ (0 - (value & 1)); }

}  // namespace fidelis::packed_sites
