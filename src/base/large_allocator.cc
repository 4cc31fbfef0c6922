#include "base/large_allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <mutex>
#include <new>
#include <vector>

// Sanitized builds and the Python package do not link mimalloc.
#pragma weak mi_option_set

namespace fidelis {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kSharedMappingBytes = 2 * kMinLargeAllocationBytes;
constexpr size_t kMinRetainedBytes = size_t{64} << 20;

/// A mapping, or a part of one.
struct Block {
  std::shared_ptr<uint8_t> memory;
  size_t size_bytes = 0;
};

Block map_huge_pages(size_t size_bytes) {
  void* const address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  madvise(address, size_bytes, MADV_HUGEPAGE);
  return {{static_cast<uint8_t*>(address), [=](uint8_t* start) { munmap(start, size_bytes); }},
          size_bytes};
}

class BlockPool {
 public:
  /// Returns a block of `size_bytes` to 1.5 times that.
  Block acquire_block(size_t size_bytes) {
    // Declared first, so that it is unmapped after the unlock.
    std::vector<Block> surplus;
    const std::lock_guard lock(mutex_);
    const auto found = std::find_if(free_.rbegin(), free_.rend(), [&](const Block& block) {
      return block.size_bytes >= size_bytes && block.size_bytes <= size_bytes / 2 * 3;
    });
    Block block;
    if (found == free_.rend()) {
      block = size_bytes < kMinLargeAllocationBytes ? cut_shared_block(size_bytes)
                                                    : map_huge_pages(size_bytes);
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
    const std::lock_guard lock(mutex_);
    free_bytes_ += block.size_bytes;
    used_bytes_ -= block.size_bytes;
    free_.push_back(std::move(block));
    surplus = take_surplus();
  }

  void keep_peak() {
    const std::lock_guard lock(mutex_);
    keeps_peak_ = true;
  }

 private:
  std::vector<Block> take_surplus() {
    const size_t below_peak_bytes = peak_bytes_ - used_bytes_;
    const size_t max_free_bytes = std::max(keeps_peak_ ? std::max(used_bytes_, below_peak_bytes)
                                                       : std::min(used_bytes_, below_peak_bytes),
                                           kMinRetainedBytes);
    std::vector<Block> surplus;
    while (free_bytes_ > max_free_bytes) {
      free_bytes_ -= surplus.emplace_back(std::move(free_.front())).size_bytes;
      free_.pop_front();
    }
    return surplus;
  }

  Block cut_shared_block(size_t size_bytes) {
    if (uncut_.size_bytes < size_bytes) uncut_ = map_huge_pages(kSharedMappingBytes);
    Block block{uncut_.memory, size_bytes};
    uncut_ = {{block.memory, block.memory.get() + size_bytes}, uncut_.size_bytes - size_bytes};
    return block;
  }

  std::mutex mutex_;
  /// The oldest first.
  std::deque<Block> free_;
  /// The rest of the latest shared mapping.
  Block uncut_;
  size_t free_bytes_ = 0;
  size_t used_bytes_ = 0;
  bool keeps_peak_ = false;
  size_t peak_bytes_ = 0;
};

BlockPool& get_pool() {
  // Never destroyed, because buffers may be released while the process exits.
  static auto* const pool = new BlockPool;
  return *pool;
}

}  // namespace

std::shared_ptr<uint8_t> allocate_large_memory(size_t size_bytes) {
  // Rounding to one of 8 sizes per power of two lets similar requests share blocks.
  const size_t step = std::max(size_bytes < kMinLargeAllocationBytes ? kPageBytes : kHugePageBytes,
                               std::bit_floor(size_bytes) / 8);
  Block block = get_pool().acquire_block((size_bytes + step - 1) / step * step);
  uint8_t* const address = block.memory.get();
  return {address, [block = std::move(block)](uint8_t*) mutable {
            get_pool().release_block(std::move(block));
          }};
}

void populate_page(uint8_t* address) {
  // Before Linux 5.14 it fails, and the first write takes the fault.
  madvise(address - (reinterpret_cast<uintptr_t>(address) % kPageBytes), kPageBytes,
          MADV_POPULATE_WRITE);
}

void retain_freed_memory() {
  get_pool().keep_peak();
  if (mi_option_set != nullptr) mi_option_set(mi_option_allow_decommit, 0);
}

void configure_heap_for_throughput() {
  retain_freed_memory();
  if (mi_option_set == nullptr) return;
  mi_option_set(mi_option_large_os_pages, 1);
  mi_option_set(mi_option_eager_commit_delay, 0);
}

}  // namespace fidelis
