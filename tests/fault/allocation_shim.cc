// Preloaded into a client, this replaces operator new, so that a test can make any one allocation
// of its I/O threads fail.

#include <sys/prctl.h>

#include <atomic>
#include <cstdlib>
#include <new>
#include <string_view>

namespace {

std::atomic<long> remaining_count = 0;

bool is_io_thread() {
  char name[16] = {};
  prctl(PR_GET_NAME, name);
  return std::string_view(name) == "rpc";
}

}  // namespace

/// Makes allocation number `count` from now on fail, counted from 1.
/// Returns what remained of the previous count, which is positive unless its allocation failed.
extern "C" long fail_allocation(long count) { return remaining_count.exchange(count); }

void* operator new(std::size_t size_bytes) {
  const bool is_failing = is_io_thread() && remaining_count-- == 1;
  void* const pointer = is_failing ? nullptr : std::malloc(size_bytes);
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

void operator delete(void* pointer) noexcept { std::free(pointer); }
void operator delete(void* pointer, std::size_t) noexcept { std::free(pointer); }
