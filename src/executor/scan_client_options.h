#pragma once

#include <memory>

#include "base/thread_pool.h"
#include "base/time.h"

namespace fidelis {

struct ScanClientOptions {
  /// Decodes and processes blocks. Clients may share it. Null for one thread per CPU.
  std::shared_ptr<ThreadPool> thread_pool;
  /// Capacities of the caches, whose keys are content digests. Zero disables one.
  size_t manifest_cache_bytes = size_t{256} << 20;
  size_t index_cache_bytes = size_t{256} << 20;
  size_t site_cache_bytes = size_t{512} << 20;
  /// How long a read that has no source keeps refreshing locations before the scan fails.
  Duration retry_timeout = 30s;
  /// Whether a read that is slow on a responsive node is replaced or raced by another source.
  bool hedges_slow_reads = true;
};

}  // namespace fidelis
