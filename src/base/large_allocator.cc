#include "base/large_allocator.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <mutex>
#include <new>
#include <vector>

namespace fidelis {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kMinRetainedBytes = size_t{64} << 20;

struct Mapping {
  uint8_t* address;
  size_t size_bytes;
};

class MappingPool {
 public:
  /// Returns a mapping of `size_bytes` to 1.5 times that.
  Mapping acquire_mapping(size_t size_bytes) {
    std::unique_lock lock(mutex_);
    const auto found = std::find_if(free_.rbegin(), free_.rend(), [&](const Mapping& mapping) {
      return mapping.size_bytes >= size_bytes && mapping.size_bytes <= size_bytes / 2 * 3;
    });
    if (found != free_.rend()) {
      const Mapping mapping = *found;
      free_.erase(std::next(found).base());
      free_bytes_ -= mapping.size_bytes;
      used_bytes_ += mapping.size_bytes;
      return mapping;
    }
    lock.unlock();
    void* const address =
        mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    madvise(address, size_bytes, MADV_HUGEPAGE);
    lock.lock();
    used_bytes_ += size_bytes;
    return {static_cast<uint8_t*>(address), size_bytes};
  }

  void release_mapping(Mapping mapping) {
    std::vector<Mapping> surplus;
    std::unique_lock lock(mutex_);
    free_.push_back(mapping);
    free_bytes_ += mapping.size_bytes;
    used_bytes_ -= mapping.size_bytes;
    while (free_bytes_ > std::max(used_bytes_, kMinRetainedBytes)) {
      surplus.push_back(free_.front());
      free_bytes_ -= free_.front().size_bytes;
      free_.pop_front();
    }
    lock.unlock();
    for (const Mapping& unused : surplus) munmap(unused.address, unused.size_bytes);
  }

 private:
  std::mutex mutex_;
  /// The oldest first.
  std::deque<Mapping> free_;
  size_t free_bytes_ = 0;
  size_t used_bytes_ = 0;
};

}  // namespace

std::shared_ptr<uint8_t> allocate_large_memory(size_t size_bytes) {
  // Never destroyed, because buffers may be released while the process exits.
  static auto* const pool = new MappingPool;
  // Rounding to one of 8 sizes per power of two lets similar requests share mappings.
  const size_t step = std::max(kHugePageBytes, std::bit_floor(size_bytes) / 8);
  const Mapping mapping = pool->acquire_mapping((size_bytes + step - 1) / step * step);
  return {mapping.address, [mapping](uint8_t*) { pool->release_mapping(mapping); }};
}

}  // namespace fidelis
