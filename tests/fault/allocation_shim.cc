// Preloaded into a client, this replaces operator new, so that a test can make any one allocation
// of its I/O threads, or of its other background threads, fail.

#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <new>
#include <string_view>

namespace {

std::atomic<long> remaining_count = 0;
std::atomic<bool> fails_io_threads = true;

bool is_selected_thread() {
  char name[16] = {};
  prctl(PR_GET_NAME, name);
  return gettid() != getpid() && (std::string_view(name) == "rpc") == fails_io_threads;
}

}  // namespace

extern "C" void select_worker_threads() { fails_io_threads = false; }

/// Makes allocation number `count` from now on fail, counted from 1.
/// Returns what remained of the previous count, which is positive unless its allocation failed.
extern "C" long fail_allocation(long count) { return remaining_count.exchange(count); }

void* operator new(std::size_t size_bytes) {
  const bool is_failing = is_selected_thread() && remaining_count-- == 1;
  void* const pointer = is_failing ? nullptr : std::malloc(size_bytes);
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

void operator delete(void* pointer) noexcept { std::free(pointer); }
void operator delete(void* pointer, std::size_t) noexcept { std::free(pointer); }
