#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace fidelis::codec {

/// While one exists on a thread, freed scratch memory is kept for reuse, the most recently freed
/// first, so it is still in cache and costs no page faults. The outermost scope frees it, so an
/// idle thread holds none. Memory allocated within a scope must not outlive it.
class ScratchScope {
 public:
  ScratchScope();
  ~ScratchScope();
  ScratchScope(const ScratchScope&) = delete;
  ScratchScope& operator=(const ScratchScope&) = delete;

  /// Returns memory that lives as long as this scope, from the recycled huge pages of Buffer.
  uint8_t* allocate_from_slab(size_t size_bytes);

 private:
  std::vector<Buffer> slabs_;
  MutableByteSpan unused_bytes_;
};

/// Uninitialized, cache-line-aligned memory that one thread allocates and frees.
class ScratchMemory {
 public:
  ScratchMemory() = default;
  explicit ScratchMemory(size_t size_bytes);
  ScratchMemory(ScratchMemory&& other) noexcept
      : address_(std::exchange(other.address_, nullptr)) {}
  ScratchMemory& operator=(ScratchMemory&& other) noexcept {
    std::swap(address_, other.address_);
    return *this;
  }
  ~ScratchMemory() {
    if (address_ != nullptr) release_memory(address_);
  }

  void* get_address() const { return address_; }

 private:
  static void release_memory(void* address);

  void* address_ = nullptr;
};

}  // namespace fidelis::codec
