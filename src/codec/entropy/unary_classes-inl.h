// Reads the classes of class_code-inl.h. Included once per Highway target.
#if defined(FIDELIS_UNARY_CLASSES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_UNARY_CLASSES_INL_H
#undef FIDELIS_UNARY_CLASSES_INL_H
#else
#define FIDELIS_UNARY_CLASSES_INL_H
#endif

#include "codec/entropy/lane_operations-inl.h"
#include "codec/simd/plane.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

#if FIDELIS_HAS_AVX512

/// Lists the positions of set bits, modulo 256, after that of the bit before the first. Their
/// differences are the classes.
class UnaryParser {
 public:
  HWY_INLINE explicit UnaryParser(uint8_t* output) : positions_(hn::Iota(ByteTag(), 0)) {
    output[-1] = UINT8_MAX;
  }

  /// Writes one byte per set bit, and may overwrite 64.
  HWY_INLINE void parse_bits(uint64_t bits, uint8_t* output) {
    _mm512_storeu_si512(output, _mm512_mask_compress_epi8(positions_.raw, bits, positions_.raw));
    positions_ = positions_ + hn::Set(ByteTag(), 64);
  }

  static HWY_INLINE ByteVector load_classes(const uint8_t* parsed) {
    return hn::LoadU(ByteTag(), parsed) + hn::Not(hn::LoadU(ByteTag(), parsed - 1));
  }

  /// Moves the next classes to the lanes of `mask`; the other lanes are arbitrary.
  static HWY_INLINE ByteVector expand_classes(const uint8_t* parsed, uint64_t mask) {
    const ByteVector classes = load_classes(parsed);
    return {_mm512_mask_expand_epi8(classes.raw, mask, classes.raw)};
  }

 private:
  ByteVector positions_;
};

#else

/// As above, listing the classes themselves by table. A valid byte has a set bit.
class UnaryParser {
 public:
  explicit UnaryParser(uint8_t* /*output*/) {}

  HWY_INLINE void parse_bits(uint64_t bits, uint8_t* output) {
#pragma unroll
    for (unsigned shift = 0; shift < 64; shift += 8) {
      const auto byte = static_cast<uint8_t>(bits >> shift);
      store_unaligned(output, kBytes.classes[byte] + zero_count_);
      output += kBytes.class_counts[byte];
      zero_count_ = kBytes.final_zero_counts[byte];
    }
  }

  static HWY_INLINE ByteVector load_classes(const uint8_t* parsed) {
    return hn::LoadU(ByteTag(), parsed);
  }

 private:
  struct ByteTables {
    std::array<uint64_t, 256> classes;
    std::array<uint64_t, 256> class_counts;
    std::array<uint8_t, 256> final_zero_counts;
  };
  static constexpr ByteTables kBytes = [] {
    ByteTables tables{};
    for (unsigned byte = 0; byte < 256; ++byte) {
      for (unsigned bits = byte; bits != 0; bits >>= std::countr_zero(bits) + 1)
        tables.classes[byte] |= static_cast<uint64_t>(std::countr_zero(bits))
                                << 8 * tables.class_counts[byte]++;
      tables.final_zero_counts[byte] = std::countl_zero(static_cast<uint8_t>(byte));
    }
    return tables;
  }();

  uint64_t zero_count_ = 0;
};

#endif

/// The classes of the next `count` symbols. They are arbitrary if the bits end early.
class UnaryClasses {
 public:
  /// `count` is positive.
  HWY_INLINE UnaryClasses(BitReader& reader, size_t count) : storage_(count + 1) {
    const uint8_t* bytes = reader.get_bytes();
    const size_t end_position = reader.get_end_position();
    uint8_t* output = &storage_[1];
    const uint8_t* end = output + count;
    UnaryParser parser(output);
    for (size_t position = reader.get_position(); position <= end_position; position += 64) {
      __builtin_prefetch(bytes + position / 8 + kPrefetchDistanceBytes);
      const uint64_t bits = load_bits(bytes, position);
      parser.parse_bits(bits, output);
      uint8_t* next = output + std::popcount(bits);
      if (next >= end) {
        reader.set_position(position + find_end(bits, end - output));
        return;
      }
      output = next;
    }
    reader.set_failed();
  }

  /// For UnaryParser::load_classes(), with one byte per symbol.
  const uint8_t* get_parsed_bytes() const { return &storage_[1]; }

 private:
  Plane<uint8_t> storage_;
};

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
