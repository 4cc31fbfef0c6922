#include "cli/query_process.h"

#include <algorithm>
#include <cstdlib>

#include "base/large_allocator.h"

namespace fidelis {

ScanClientOptions make_query_client_options(size_t memory_limit_bytes, unsigned thread_count) {
  constexpr size_t kMinIndexCacheBytes = 4 << 20;
  ScanClientOptions options{.thread_pool = std::make_shared<ThreadPool>(thread_count),
                            .site_cache_bytes = 0};
  options.index_cache_bytes =
      std::clamp(memory_limit_bytes / 32, kMinIndexCacheBytes, options.index_cache_bytes);
  return options;
}

void limit_freed_memory(size_t memory_limit_bytes) {
  constexpr size_t kMinDelayingLimitBytes = 512 << 20;
  if (memory_limit_bytes < kMinDelayingLimitBytes) return_freed_memory();
}

void configure_query_memory(size_t memory_limit_bytes, unsigned thread_count, bool is_lookup) {
  constexpr size_t kMinRetainingLimitBytes = size_t{2} << 30;
  // With more threads, clearing their heaps lengthens the slowest short queries.
  constexpr unsigned kMaxHugeHeapThreadCount = 4;
  if (memory_limit_bytes < kMinRetainingLimitBytes) return limit_freed_memory(memory_limit_bytes);
  if (is_lookup || thread_count > kMaxHugeHeapThreadCount) return retain_freed_memory();
  configure_heap_for_throughput();
}

void exit_without_teardown() {
  if (!__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)) {
    std::_Exit(EXIT_SUCCESS);
  }
}

}  // namespace fidelis
