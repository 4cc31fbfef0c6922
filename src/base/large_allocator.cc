#include "base/large_allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <deque>
#include <new>
#include <set>
#include <vector>

#include "base/allocation_failure.h"
#include "base/fork_guard.h"

// Sanitized builds, the Python package and builds with mimalloc 3 do not link it.
#pragma weak mi_option_set

namespace fidelis {
namespace {

/// Changing a mapping waits for the page faults in its neighbours, and blocks those of other
/// threads meanwhile, so blocks share few mappings (journal/scan-memory.md).
constexpr size_t kSharedMappingBytes = size_t{128} << 20;
/// A multiple of every page size in use, so that returning a block returns none of its neighbour.
constexpr size_t kMinStepBytes = size_t{64} << 10;
/// A short scan needs no more than this, and clearing a huge page that a hypervisor has reclaimed
/// takes it several milliseconds.
constexpr size_t kInitialSmallPageBytes = size_t{4} << 20;
constexpr size_t kMinRetainedBytes = size_t{64} << 20;
/// Under a lower limit blocks are often returned. The fault of a huge page also populates the
/// returned blocks in it, and the unused end of its own, which then stay resident.
constexpr size_t kMinHugePageRetentionBytes = size_t{32} << 20;
constexpr size_t kCachedBytes = size_t{512} << 20;

/// The results of start_buffer_cache() that are alive.
std::atomic<int> cache_count = 0;
/// Creating the pool maps memory, which may fail.
std::atomic<bool> has_pool = false;

/// A mapping, or a part of one.
struct Block {
  std::shared_ptr<uint8_t> memory;
  size_t size_bytes = 0;
};

/// Returns a mapping that starts at a huge page.
Block map_huge_pages(size_t size_bytes) {
  const size_t mapped_bytes = size_bytes + kHugePageBytes;
  check_address_space(mapped_bytes);
  void* const address =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  madvise(address, mapped_bytes, MADV_HUGEPAGE);
  const size_t padding_bytes = (0 - reinterpret_cast<uintptr_t>(address)) % kHugePageBytes;
  return {{static_cast<uint8_t*>(address) + padding_bytes,
           [=](uint8_t*) { munmap(address, mapped_bytes); }},
          size_bytes};
}

/// Takes a block from the start of `uncut`. Its memory returns to the kernel when it is destroyed,
/// and its addresses with the last block of the mapping.
Block cut_block(Block& uncut, size_t size_bytes) {
  if (uncut.size_bytes < size_bytes) uncut = map_huge_pages(kSharedMappingBytes);
  const std::shared_ptr<uint8_t> rest = uncut.memory;
  uncut = {{rest, rest.get() + size_bytes}, uncut.size_bytes - size_bytes};
  return {{rest.get(),
           [rest, size_bytes](uint8_t* start) { madvise(start, size_bytes, MADV_DONTNEED); }},
          size_bytes};
}

class BlockPool {
 public:
  BlockPool() {
    madvise(uncut_pages_.memory.get(), kInitialSmallPageBytes, MADV_NOHUGEPAGE);
    has_pool = true;
  }

  /// Returns a block of `size_bytes` to 1.5 times that.
  Block acquire_block(size_t size_bytes) {
    // Declared first, so that it is unmapped after the unlock.
    std::vector<Block> surplus;
    const ProcessLock lock(mutex_);
    const auto found = std::find_if(free_.rbegin(), free_.rend(), [&](const Block& block) {
      return block.size_bytes >= size_bytes && block.size_bytes <= size_bytes / 2 * 3;
    });
    Block block;
    if (found == free_.rend()) {
      block = create_block(size_bytes);
    } else {
      block = std::move(*found);
      free_.erase(std::next(found).base());
      free_bytes_ -= block.size_bytes;
    }
    used_bytes_ += block.size_bytes;
    peak_bytes_ = std::max(peak_bytes_, used_bytes_);
    surplus = take_surplus();
    return block;
  }

  void release_block(Block block) {
    // Declared first, so that it is unmapped after the unlock.
    std::vector<Block> surplus;
    const ProcessLock lock(mutex_);
    free_bytes_ += block.size_bytes;
    used_bytes_ -= block.size_bytes;
    free_.push_back(std::move(block));
    surplus = take_surplus();
  }

  void release_surplus() {
    // Declared first, so that it is unmapped after the unlock.
    std::vector<Block> surplus;
    const ProcessLock lock(mutex_);
    surplus = take_surplus();
  }

  void keep_peak() {
    const ProcessLock lock(mutex_);
    keeps_peak_ = true;
  }

  void add_retention_limit(size_t size_bytes) {
    const ProcessLock lock(mutex_);
    retention_limits_.insert(size_bytes);
  }

  void remove_retention_limit(size_t size_bytes) {
    const ProcessLock lock(mutex_);
    retention_limits_.erase(retention_limits_.find(size_bytes));
  }

 private:
  std::vector<Block> take_surplus() FIDELIS_REQUIRES(mutex_) {
    const size_t below_peak_bytes = peak_bytes_ - used_bytes_;
    const size_t reusable_bytes = std::max(used_bytes_, cache_count > 0 ? kCachedBytes : 0);
    const size_t max_free_bytes =
        std::max(keeps_peak_ ? below_peak_bytes : std::min(reusable_bytes, below_peak_bytes),
                 *retention_limits_.begin());
    std::vector<Block> surplus;
    while (free_bytes_ > max_free_bytes) {
      free_bytes_ -= surplus.emplace_back(std::move(free_.front())).size_bytes;
      free_.pop_front();
    }
    return surplus;
  }

  Block create_block(size_t size_bytes) FIDELIS_REQUIRES(mutex_) {
    if (size_bytes > kSharedMappingBytes / 4) return map_huge_pages(size_bytes);
    if (*retention_limits_.begin() < kMinHugePageRetentionBytes) {
      Block block = cut_block(uncut_pages_, size_bytes);
      madvise(block.memory.get(), size_bytes, MADV_NOHUGEPAGE);
      return block;
    }
    return cut_block(size_bytes < kMinLargeAllocationBytes ? uncut_pages_ : uncut_huge_pages_,
                     size_bytes);
  }

  Mutex mutex_;
  /// The oldest first.
  std::deque<Block> free_ FIDELIS_GUARDED_BY(mutex_);
  /// The rest of the latest shared mappings, for multiples of a page and of a huge page.
  Block uncut_pages_ FIDELIS_GUARDED_BY(mutex_) = map_huge_pages(kSharedMappingBytes);
  Block uncut_huge_pages_ FIDELIS_GUARDED_BY(mutex_);
  size_t free_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
  size_t used_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
  /// The least of these is how many bytes may be kept beyond the peak.
  std::multiset<size_t> retention_limits_ FIDELIS_GUARDED_BY(mutex_) = {kMinRetainedBytes};
  bool keeps_peak_ FIDELIS_GUARDED_BY(mutex_) = false;
  size_t peak_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
};

BlockPool& get_pool() {
  // Never destroyed, because buffers may be released while the process exits.
  static auto* const pool = new BlockPool;
  return *pool;
}

void set_return_delay(int milliseconds) {
  if (!is_mimalloc_linked()) return;
#if MI_MALLOC_VERSION >= 212
  mi_option_set(mi_option_purge_delay, milliseconds);
#else
  mi_option_set(mi_option_decommit_delay, milliseconds);
#endif
}

}  // namespace

std::shared_ptr<uint8_t> allocate_large_memory(size_t size_bytes) {
  // Rounding to one of 8 sizes per power of two lets similar requests share blocks.
  const size_t step =
      std::max(size_bytes < kMinLargeAllocationBytes ? kMinStepBytes : kHugePageBytes,
               std::bit_floor(size_bytes) / 8);
  Block block = get_pool().acquire_block((size_bytes + step - 1) / step * step);
  uint8_t* const address = block.memory.get();
  return {address, [block = std::move(block)](uint8_t*) mutable {
            get_pool().release_block(std::move(block));
          }};
}

std::shared_ptr<void> start_buffer_cache() {
  ++cache_count;
  return {nullptr, [](void*) {
            if (--cache_count == 0 && has_pool) get_pool().release_surplus();
          }};
}

std::shared_ptr<void> limit_retained_memory(size_t size_bytes) {
  if (size_bytes >= kMinRetainedBytes) return nullptr;
  get_pool().add_retention_limit(size_bytes);
  return {nullptr, [size_bytes](void*) { get_pool().remove_retention_limit(size_bytes); }};
}

bool is_mimalloc_linked() { return mi_option_set != nullptr; }

void retain_freed_memory() {
  get_pool().keep_peak();
  if (!is_mimalloc_linked()) return;
#if MI_MALLOC_VERSION >= 212
  mi_option_set(mi_option_purge_delay, -1);
#else
  mi_option_set(mi_option_allow_decommit, 0);
#endif
  // Otherwise a new thread calls mprotect(2) each time that its heap grows.
  mi_option_set(mi_option_eager_commit_delay, 0);
}

void delay_memory_return() { set_return_delay(/*milliseconds=*/5000); }

void return_freed_memory() { set_return_delay(/*milliseconds=*/0); }

void configure_heap_for_throughput() {
  retain_freed_memory();
  if (is_mimalloc_linked()) mi_option_set(mi_option_large_os_pages, 1);
}

}  // namespace fidelis
