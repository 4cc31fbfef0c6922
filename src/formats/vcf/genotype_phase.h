#pragma once

#include "codec/typed_value.h"

/// From VCF 4.4 on, a call's first allele has a phase of its own, as in "|0/1". Without such a
/// prefix the phase is implicit. In BCF of those versions, bit 0 of the first code is the phase. In
/// stored cells and in an OutputRecord it is set where the phase differs from the implicit one, so
/// that a call without a prefix has the same code in every version.
namespace fidelis {

inline constexpr std::string_view kPhasePrefixVersion = "4.4";

/// It is phased when all other alleles are, except in the call ".". `call` has integer codes.
inline bool get_implicit_phase(const TypedValue& call) {
  uint32_t ploidy = 1;
  for (; ploidy < call.shape.value_count && call.get_integer(ploidy) >= 0; ++ploidy) {
    if ((call.get_integer(ploidy) & 1) == 0) return false;
  }
  return ploidy > 1 || call.get_integer(0) >= 2;
}

/// Each of these takes consecutive GT cells of an integer `shape`.

/// Converts from BCF 4.4 to the stored form, or back.
void toggle_implicit_phases(FieldShape shape, MutableByteSpan calls);
void clear_first_phase_bits(FieldShape shape, MutableByteSpan calls);
bool has_first_phase_bit(FieldShape shape, ByteSpan calls);

}  // namespace fidelis
