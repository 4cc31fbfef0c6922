#pragma once

#include <cstdint>
#include <memory>

namespace fidelis {

/// From this size on, malloc maps and unmaps memory for each buffer, and the page faults of many
/// threads contend for one kernel lock.
inline constexpr size_t kMinLargeAllocationBytes = size_t{4} << 20;

/// Returns uninitialized, page-aligned memory on huge pages, and recycles it after its release, the
/// most recently released first. The process keeps 64 MiB of released memory, or as much as it has
/// in use while that does not raise its peak. Allocations under 4 MiB share huge pages.
/// Thread-safe.
std::shared_ptr<uint8_t> allocate_large_memory(size_t size_bytes);

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

/// Until the result is released, the process keeps up to 512 MiB of released memory, as far as that
/// does not raise its peak. A client's next scan then takes no page faults for its buffers.
std::shared_ptr<void> start_buffer_cache();

/// Until the result is released, released memory raises the process's peak by at most `size_bytes`,
/// if that is less than 64 MiB. Below 32 MiB, new blocks also have no huge pages.
std::shared_ptr<void> limit_retained_memory(size_t size_bytes);

/// False in the libraries, which use their host program's allocator, and in sanitized builds.
bool is_mimalloc_linked();

/// Keeps released large memory up to the most that was in use, and makes mimalloc, if it is linked,
/// keep freed memory. That saves the page faults of taking it again: 15% of a long scan's CPU time.
/// It is off by default because the memory is then never returned, so call it in a process that
/// ends with its job or reuses its peak. See journal/scan-memory.md.
void retain_freed_memory();

/// Makes mimalloc, if it is linked, keep freed memory for some seconds and not for 25 ms. For a
/// server, whose next request would fault it in again.
void delay_memory_return();

/// Makes mimalloc, if it is linked, return freed memory at once. Otherwise each thread keeps about
/// its own peak, also while it is idle.
void return_freed_memory();

/// As retain_freed_memory(), and puts the heaps of threads that start later on huge pages. That
/// removes nearly all other page faults, but each thread first clears about 6 MiB. Call it for a
/// long job or for few threads.
void configure_heap_for_throughput();

}  // namespace fidelis
