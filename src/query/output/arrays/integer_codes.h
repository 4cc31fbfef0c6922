#pragma once

#include <limits>
#include <span>
#include <type_traits>

#include "base/byte_io.h"

/// Conversions of BCF's integers to the conventions of Array.
namespace fidelis {

/// Replaces BCF's missing and end-of-vector values by -1 and -2.
template <typename T>
T convert_sentinel(T value) {
  return value <= std::numeric_limits<T>::min() + 1 ? value ^ std::numeric_limits<T>::max() : value;
}

/// A call is phased when it has several alleles, and each but the first has the phase bit.
template <typename T>
void write_phases(const uint8_t* __restrict codes, size_t ploidy, std::span<uint8_t> phases) {
  uint8_t* __restrict output = phases.data();
  if (ploidy == 2) {
    for (size_t index = 0; index < phases.size(); ++index) {
      // One load of both codes vectorizes better than a load with a stride.
      using Pair = std::conditional_t<sizeof(T) == 1, int16_t,
                                      std::conditional_t<sizeof(T) == 2, int32_t, int64_t>>;
      const auto pair = load_unaligned<Pair>(codes + (index * sizeof(Pair)));
      output[index] = (pair >> (8 * sizeof(T))) & (pair > 0);
    }
    return;
  }
  for (size_t index = 0; index < phases.size(); ++index, codes += ploidy * sizeof(T)) {
    bool is_phased = ploidy > 1 && load_unaligned<T>(codes + sizeof(T)) > 0;
    for (size_t allele = 1; allele < ploidy; ++allele)
      is_phased &= (load_unaligned<T>(codes + (allele * sizeof(T))) & 1) != 0;
    output[index] = is_phased;
  }
}

/// Returns the allele index of a GT value, -1 if it is missing, or -2 after the call's end.
template <typename T>
T convert_genotype_code(T code) {
  return code < 0 ? code ^ std::numeric_limits<T>::max() : (code >> 1) - 1;
}

}  // namespace fidelis
