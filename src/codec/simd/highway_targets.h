#pragma once

// Include before any Highway header. Selects the targets that correspond to SimdLevel.
#define HWY_WANT_AVX3_DL
// Bits 0 to 14 are the x86 targets. Later versions of Highway add some that the kernels lack.
#define HWY_DISABLED_TARGETS (0x7FFFLL & ~(HWY_AVX3_DL | HWY_AVX2 | HWY_SSSE3))

#include <cstddef>
#include <type_traits>

#include "codec/simd/dispatch.h"

namespace fidelis::codec {

/// A target that was not compiled is null.
template <typename Function>
Function choose_target(Function baseline, std::type_identity_t<Function> avx2,
                       std::type_identity_t<Function> avx512) {
  const Function functions[] = {baseline, avx2, avx512};
  const Function function = functions[static_cast<size_t>(get_simd_level())];
  return function != nullptr ? function : baseline;
}

}  // namespace fidelis::codec

/// Replaces HWY_DYNAMIC_DISPATCH, so that get_simd_level() governs all vector code.
#define FIDELIS_DISPATCH(name) \
  choose_target(&HWY_STATIC_DISPATCH(name), HWY_CHOOSE_AVX2(name), HWY_CHOOSE_AVX3_DL(name))
