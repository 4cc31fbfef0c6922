#include "fidelis/check.h"

#include <cstdlib>

#include "base/log.h"

namespace fidelis {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  log_error("invariant violated at {}:{}: {}", file, line, condition);
  std::abort();
}

}  // namespace fidelis
