#pragma once

#include <new>
#include <system_error>
#include <type_traits>

#include "base/result.h"

namespace fidelis {

/// The message fits in a string's own storage, so making and copying this error allocates nothing.
Error make_allocation_error();

/// Returns the Result of `function`, or an error if it fails to allocate memory or to start a
/// thread. Each thread of a client calls its work through this, so that the process survives.
template <typename Function>
std::invoke_result_t<Function> catch_allocation_failure(Function&& function) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    return make_allocation_error();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) throw;
    return make_allocation_error();
  }
}

inline constexpr size_t kThreadStackBytes = 8 << 20;

/// Throws std::bad_alloc if mapping `size_bytes` would leave too little of `ulimit -v` or `-d` for
/// small allocations. The C library aborts when some of those fail, such as thread-local storage.
void check_address_space(size_t size_bytes);

/// Adds the process's limits and a remedy to an error of make_allocation_error(), and returns any
/// other unchanged. Call it once the failed operation has released its memory.
Error explain_allocation_error(Error error);

}  // namespace fidelis
