#pragma once

#include <cstdint>
#include <memory>

namespace fidelis {

/// From this size on, malloc maps and unmaps memory for each buffer, and the page faults of many
/// threads contend for one kernel lock.
inline constexpr size_t kMinLargeAllocationBytes = size_t{4} << 20;

/// Returns uninitialized memory on huge pages, and recycles it after its release. The process
/// keeps at most as much released memory as it has in use, or 64 MiB. Thread-safe.
std::shared_ptr<uint8_t> allocate_large_memory(size_t size_bytes);

}  // namespace fidelis
