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
  uint8_t* allocation;
  Header* next_free;
  size_t size_class;
};

struct ThreadCache {
  size_t scope_count = 0;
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
  auto* allocation = new uint8_t[get_class_size(size_class) + sizeof(Header) + kAlignment];
  const size_t padding =
      (0 - reinterpret_cast<uintptr_t>(allocation + sizeof(Header))) % kAlignment;
  return new (allocation + padding) Header{allocation, nullptr, size_class};
}

}  // namespace

ScratchScope::ScratchScope() { ++cache.scope_count; }

ScratchScope::~ScratchScope() {
  if (--cache.scope_count != 0) return;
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
  if (cache.scope_count == 0) {
    delete[] header->allocation;
    return;
  }
  ASAN_POISON_MEMORY_REGION(address, get_class_size(header->size_class));
  header->next_free = std::exchange(cache.free_lists[header->size_class], header);
  ++cache.free_count;
}

}  // namespace fidelis::codec
