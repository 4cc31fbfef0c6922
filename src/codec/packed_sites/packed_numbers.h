#pragma once

#include "codec/packed_sites/packed_integers.h"

namespace fidelis::packed_sites {

/// 32-bit integers or floats. Most floats were short decimals in a text file, so they are kept as
/// mantissa * 10^-exponent where that gives back their exact bits.
class Numbers {
 public:
  Numbers() = default;
  /// Takes the bits of the numbers.
  Numbers(Integers bits, bool has_floats);
  /// `indexes` is as in read_packed_integers().
  static Result<Numbers> read_numbers(ByteReader& reader, size_t count, IndexSpan indexes = {});

  void append_numbers(Bytes& output) const;
  Numbers select_numbers(IndexSpan indexes) const;
  /// Returns the bits of the numbers.
  Integers unpack_bits() &&;

 private:
  Integers mantissas_;
  /// Empty when each mantissa is the bits themselves.
  Integers exponents_;
};

}  // namespace fidelis::packed_sites
