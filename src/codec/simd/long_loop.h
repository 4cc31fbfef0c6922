#pragma once

#include <cstddef>

#include "codec/simd/dispatch.h"

namespace fidelis::codec {

/// As run_vectorized(), but inline for a loop of so few elements that the dispatch would cost more
/// than wider vectors save.
template <typename Kernel>
[[gnu::always_inline]] inline void run_vectorized_if_long(size_t element_count, Kernel kernel) {
  constexpr size_t kMinElementCount = 256;
  if (element_count >= kMinElementCount) return run_vectorized(kernel);
  [[clang::always_inline]] kernel();
}

}  // namespace fidelis::codec
