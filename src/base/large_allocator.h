#pragma once

#include <cstdint>
#include <memory>

namespace fidelis {

/// From this size on, malloc maps and unmaps memory for each buffer, and the page faults of many
/// threads contend for one kernel lock.
inline constexpr size_t kMinLargeAllocationBytes = size_t{4} << 20;

/// Returns uninitialized, page-aligned memory on huge pages, and recycles it after its release, the
/// most recently released first. The process keeps at most as much released memory as it has in
/// use, or 64 MiB. Allocations under 2 MiB share a mapping of 8 MiB, which stays until the last of
/// them is gone. Thread-safe.
std::shared_ptr<uint8_t> allocate_large_memory(size_t size_bytes);

/// Makes mimalloc, if it is linked, put the heaps of threads that start later on huge pages and
/// keep freed memory, and keeps released large memory up to the most that was in use. It saves a
/// scan most of its page faults, up to 30% of its CPU time. It is off by default because the memory
/// is then never returned: call it first in a process that only scans or ingests. See
/// journal/scan-memory.md.
void configure_heap_for_throughput();

}  // namespace fidelis
