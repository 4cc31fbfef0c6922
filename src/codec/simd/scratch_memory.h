#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size_bytes)
#define ASAN_UNPOISON_MEMORY_REGION(address, size_bytes)
#endif

namespace fidelis::codec {

/// Freed scratch memory is kept for reuse by its thread, the most recently freed first, so it is
/// still in cache and costs no page faults. The end of a thread's outermost scope frees all but
/// kMaxIdleSizeBytes. Memory allocated within a scope must not outlive it.
class ScratchScope {
 public:
  /// Enough for the units of a scan.
  static constexpr size_t kMaxIdleSizeBytes = size_t{3} << 20;

  ScratchScope();
  ~ScratchScope();
  ScratchScope(const ScratchScope&) = delete;
  ScratchScope& operator=(const ScratchScope&) = delete;
};

/// Uninitialized, cache-line-aligned memory that one thread allocates and frees.
class ScratchMemory {
 public:
  ScratchMemory() = default;
  explicit ScratchMemory(size_t size_bytes) {
    const size_t size_class = get_size_class(size_bytes);
    Header* header = free_lists[size_class];
    if (header == nullptr) [[unlikely]]
      header = allocate_block(size_class);
    free_lists[size_class] = header->next_free;
    address_ = header + 1;
    ASAN_UNPOISON_MEMORY_REGION(address_, size_bytes);
  }
  ScratchMemory(ScratchMemory&& other) noexcept
      : address_(std::exchange(other.address_, nullptr)) {}
  ScratchMemory& operator=(ScratchMemory&& other) noexcept {
    std::swap(address_, other.address_);
    return *this;
  }
  ~ScratchMemory() {
    if (address_ == nullptr) return;
    Header* header = static_cast<Header*>(address_) - 1;
    ASAN_POISON_MEMORY_REGION(address_, get_class_size(header->size_class));
    header->next_free = std::exchange(free_lists[header->size_class], header);
  }

  void* get_address() const { return address_; }

 private:
  friend class ScratchStorage;

  /// Precedes the memory that it describes.
  struct Header {
    /// Null for a part of a slab.
    uint8_t* allocation;
    Header* next_free;
    size_t size_class;
  };

  /// Sizes are rounded up to one of 4 classes per power of two.
  static constexpr size_t kClassCount = 64 * 4;
  static size_t get_size_class(size_t size_bytes) {
    const size_t last_offset = std::max(size_bytes, size_t{1024}) - 1;
    const size_t shift = std::bit_width(last_offset) - 3;
    return shift * 4 + (last_offset >> shift & 3);
  }
  static size_t get_class_size(size_t size_class) { return (5 + size_class % 4) << size_class / 4; }
  static Header* allocate_block(size_t size_class);

  static constinit inline thread_local std::array<Header*, kClassCount> free_lists{};

  void* address_ = nullptr;
};

}  // namespace fidelis::codec
