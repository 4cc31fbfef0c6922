#pragma once

#include <cstddef>

#include "executor/scan_client_options.h"

/// Savings for a process that ends with its one query.
namespace fidelis {

/// Returns options whose caches fit in `memory_limit_bytes` beside the query.
ScanClientOptions make_query_client_options(size_t memory_limit_bytes, unsigned thread_count);

/// Returns freed memory at once if it would be much of the peak under `memory_limit_bytes`.
void limit_freed_memory(size_t memory_limit_bytes);

/// The same, and keeps all freed memory for reuse under a high limit.
/// A lookup gets no huge pages: each thread would wait for longer to clear one than it then saves.
void configure_query_memory(size_t memory_limit_bytes, unsigned thread_count,
                            bool is_lookup = false);

/// Ends the process without joining its threads and freeing their memory, which takes a sixth of a
/// short query's time (journal/start-up.md). Do not call it after a corrupt read, whose report may
/// still be queued on its connection. Sanitized builds return, so that they check those steps.
void exit_without_teardown();

}  // namespace fidelis
