#include "codec/simd/scratch_memory.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <new>

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size_bytes)
#define ASAN_UNPOISON_MEMORY_REGION(address, size_bytes)
#endif

namespace fidelis::codec {
namespace {

constexpr size_t kAlignment = 64;
/// Sizes are rounded up to one of 4 classes per power of two.
constexpr size_t kClassCount = 64 * 4;

/// Precedes the memory that it describes.
struct Header {
  /// Null for a part of a slab.
  uint8_t* allocation;
  Header* next_free;
  size_t size_class;
};

struct ThreadCache {
  ScratchScope* outermost_scope = nullptr;
  size_t free_count = 0;
  std::array<Header*, kClassCount> free_lists{};
};

constinit thread_local ThreadCache cache;

size_t get_size_class(size_t size_bytes) {
  const size_t shift = std::bit_width(std::max(size_bytes, size_t{1024}) - 1) - 3;
  return shift * 4 + ((std::max(size_bytes, size_t{1024}) - 1) >> shift & 3);
}

size_t get_class_size(size_t size_class) { return (5 + size_class % 4) << size_class / 4; }

Header* allocate_block(size_t size_class) {
  constexpr size_t kMinSlabPartSize = size_t{256} << 10;
  const size_t size_bytes = get_class_size(size_class) + sizeof(Header) + kAlignment;
  const bool is_slab_part = cache.outermost_scope != nullptr && size_bytes >= kMinSlabPartSize;
  uint8_t* allocation = is_slab_part ? cache.outermost_scope->allocate_from_slab(size_bytes)
                                     : new uint8_t[size_bytes];
  const size_t padding =
      (0 - reinterpret_cast<uintptr_t>(allocation + sizeof(Header))) % kAlignment;
  return new (allocation + padding)
      Header{is_slab_part ? nullptr : allocation, nullptr, size_class};
}

}  // namespace

ScratchScope::ScratchScope() {
  if (cache.outermost_scope == nullptr) cache.outermost_scope = this;
}

uint8_t* ScratchScope::allocate_from_slab(size_t size_bytes) {
  constexpr size_t kSlabSize = (size_t{8} << 20) - Buffer::kPaddingBytes;
  if (size_bytes > unused_bytes_.size()) {
    unused_bytes_ =
        slabs_.emplace_back(Buffer::allocate(std::max(size_bytes, kSlabSize))).get_span();
  }
  return std::exchange(unused_bytes_, unused_bytes_.subspan(size_bytes)).data();
}

ScratchScope::~ScratchScope() {
  if (cache.outermost_scope != this) return;
  cache.outermost_scope = nullptr;
  for (size_t size_class = 0; cache.free_count != 0; ++size_class) {
    for (Header*& header = cache.free_lists[size_class]; header != nullptr; --cache.free_count) {
      delete[] std::exchange(header, header->next_free)->allocation;
    }
  }
}

ScratchMemory::ScratchMemory(size_t size_bytes) {
  const size_t size_class = get_size_class(size_bytes);
  Header* header = cache.free_lists[size_class];
  if (header != nullptr) {
    cache.free_lists[size_class] = header->next_free;
    --cache.free_count;
  } else {
    header = allocate_block(size_class);
  }
  address_ = header + 1;
  ASAN_POISON_MEMORY_REGION(address_, get_class_size(size_class));
  ASAN_UNPOISON_MEMORY_REGION(address_, size_bytes);
}

void ScratchMemory::release_memory(void* address) {
  Header* header = static_cast<Header*>(address) - 1;
  if (cache.outermost_scope == nullptr) {
    delete[] header->allocation;
    return;
  }
  ASAN_POISON_MEMORY_REGION(address, get_class_size(header->size_class));
  header->next_free = std::exchange(cache.free_lists[header->size_class], header);
  ++cache.free_count;
}

}  // namespace fidelis::codec
