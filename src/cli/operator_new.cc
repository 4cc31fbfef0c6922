// mimalloc's operator new aborts where the standard one throws. These take their memory from it
// too, and its operator delete frees it. Sanitized builds do not link mimalloc.
#include <algorithm>
#include <cstdlib>
#include <new>

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

namespace {

void* check_allocation(void* memory) {
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

}  // namespace

// NOLINTBEGIN(misc-new-delete-overloads,cert-dcl54-cpp)
void* operator new(size_t size_bytes) { return check_allocation(std::malloc(size_bytes)); }

void* operator new[](size_t size_bytes) { return check_allocation(std::malloc(size_bytes)); }

void* operator new(size_t size_bytes, std::align_val_t alignment) {
  void* memory = nullptr;
  if (posix_memalign(&memory, std::max(static_cast<size_t>(alignment), sizeof(void*)),
                     size_bytes) != 0) {
    throw std::bad_alloc();
  }
  return memory;
}

void* operator new[](size_t size_bytes, std::align_val_t alignment) {
  return operator new(size_bytes, alignment);
}
// NOLINTEND(misc-new-delete-overloads,cert-dcl54-cpp)

#endif
