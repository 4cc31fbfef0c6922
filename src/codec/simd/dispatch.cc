#include "codec/simd/dispatch.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <string_view>

namespace fidelis::codec {
namespace {

SimdLevel detect_simd_level() {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) {
    return SimdLevel::kBaseline;
  }
  const bool has_avx512 =
      __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq") &&
      __builtin_cpu_supports("avx512bitalg") && __builtin_cpu_supports("avx512vnni");
  return has_avx512 ? SimdLevel::kAvx512 : SimdLevel::kAvx2;
#else
  return SimdLevel::kBaseline;
#endif
}

SimdLevel get_environment_limit() {
  const char* value = std::getenv("FIDELIS_SIMD");
  const std::string_view name = value != nullptr ? value : "";
  if (name == "baseline") return SimdLevel::kBaseline;
  return name == "avx2" ? SimdLevel::kAvx2 : SimdLevel::kAvx512;
}

std::atomic<SimdLevel>& get_current_level() {
  static std::atomic<SimdLevel> level = std::min(detect_simd_level(), get_environment_limit());
  return level;
}

}  // namespace

SimdLevel get_simd_level() { return get_current_level().load(std::memory_order_relaxed); }

SimdLevel limit_simd_level(SimdLevel max_level) {
  return get_current_level() = std::min(detect_simd_level(), max_level);
}

}  // namespace fidelis::codec
