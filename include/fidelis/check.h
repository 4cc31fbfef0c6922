#pragma once

namespace fidelis {

[[noreturn, gnu::visibility("default")]] void abort_on_failed_check(const char* condition,
                                                                    const char* file, int line);

}  // namespace fidelis

/// Aborts when an invariant does not hold, in release builds too. Not for invalid input.
#define FIDELIS_CHECK(condition)                                          \
  (__builtin_expect(!(condition), 0)                                      \
       ? ::fidelis::abort_on_failed_check(#condition, __FILE__, __LINE__) \
       : (void)0)
