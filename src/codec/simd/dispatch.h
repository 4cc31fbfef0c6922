#pragma once

#include <cstdint>

namespace fidelis::codec {

/// Instruction sets of the tile codec. All produce the same bytes.
enum class SimdLevel : uint8_t { kBaseline, kAvx2, kAvx512 };

/// Returns the highest level that the CPU supports, capped by the environment variable
/// FIDELIS_SIMD (`baseline` or `avx2`) or by the last limit_simd_level().
SimdLevel get_simd_level();

/// Caps the level for the whole process, and returns the level now in use.
SimdLevel limit_simd_level(SimdLevel max_level);

#if defined(__x86_64__)
template <typename Kernel>
[[gnu::target("avx2,bmi,bmi2,lzcnt"), gnu::noinline]] auto run_with_avx2(Kernel kernel) {
  [[clang::always_inline]] return kernel();
}

template <typename Kernel>
[[gnu::target(
      "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq,bmi,bmi2,lzcnt"),
  gnu::noinline]] auto
run_with_avx512(Kernel kernel) {
  [[clang::always_inline]] return kernel();
}
#endif

/// Calls a copy of `kernel` that the compiler has vectorized for get_simd_level(). This is for
/// element-wise loops; code that moves data between lanes uses Highway.
template <typename Kernel>
auto run_vectorized(Kernel kernel) {
#if defined(__x86_64__)
  const SimdLevel level = get_simd_level();
  if (level == SimdLevel::kAvx512) return run_with_avx512(kernel);
  if (level == SimdLevel::kAvx2) return run_with_avx2(kernel);
#endif
  return kernel();
}

}  // namespace fidelis::codec
