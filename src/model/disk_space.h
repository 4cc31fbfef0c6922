#pragma once

#include <cstdint>

namespace fidelis {

/// Placement passes over a disk before it has no byte left, so a disk counts as full once a
/// full-size chunk no longer fits.
constexpr bool is_disk_full(uint64_t available_bytes) { return available_bytes < (256 << 20); }

constexpr bool is_disk_space_low(uint64_t available_bytes, uint64_t capacity_bytes) {
  return available_bytes < capacity_bytes / 100 * 15;
}

}  // namespace fidelis
