#include "cli/terminate_handler.h"

#include <cstdio>
#include <cstdlib>
#include <exception>

#include "base/allocation_failure.h"

namespace fidelis {
namespace {

bool is_allocation_failure(const std::exception_ptr& exception) {
  try {
    return exception &&
           !catch_allocation_failure([&]() -> Status { std::rethrow_exception(exception); });
  } catch (...) {
    return false;
  }
}

}  // namespace

void install_terminate_handler() {
  static const std::terminate_handler default_handler = std::get_terminate();
  std::set_terminate([] {
    if (!is_allocation_failure(std::current_exception())) default_handler();
    // The lock is never released, so only one thread prints.
    flockfile(stderr);
    std::fputs(
        "fidelis: out of memory or threads: select less, or lower the memory limit or the thread "
        "count\n",
        stderr);
    std::_Exit(EXIT_FAILURE);
  });
}

}  // namespace fidelis
