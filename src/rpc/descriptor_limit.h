#pragma once

#include <functional>
#include <memory>

#include "base/result.h"

/// Keeps the connections of all RpcClients of a process within its limit on open files.
/// Thread-safe.
namespace fidelis {

/// Until the result is destroyed, any thread may call `close_if_idle`. It must not block, and
/// returns whether the connection will close.
[[nodiscard]] std::shared_ptr<void> register_connection(std::function<bool()> close_if_idle);

/// Call it with each new socket's descriptor, or with -1 when none was free. Once three quarters of
/// the descriptors are in use, it raises the soft limit, or else closes the oldest idle
/// connections.
void keep_descriptors_free(int new_descriptor);

/// Whether `descriptor` is in the last sixteenth of the limit, which is for the program's own
/// files. Idle connections close on their own threads, so a new socket may have to wait for them.
bool is_reserved_descriptor(int descriptor);

/// Returns how many connection attempts that may get no answer one request may have open.
size_t get_max_probe_count();

/// Returns the kResourceExhausted error that names the limit.
Error make_descriptor_limit_error();

}  // namespace fidelis
