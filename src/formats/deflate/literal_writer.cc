#include "formats/deflate/literal_writer.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "codec/simd/dispatch.h"

namespace fidelis::cell_deflate {
namespace {

#if defined(__x86_64__)
// NOLINTBEGIN(portability-simd-intrinsics)
#define FIDELIS_AVX512 gnu::target("avx512f,avx512bw,avx512vbmi,bmi2")

/// One bit string per lane.
struct BitStrings {
  __m512i bits;
  __m512i bit_counts;
};

[[FIDELIS_AVX512]] inline __m512i look_up_bytes(const uint8_t* table, __m512i indexes) {
  const __m512i low =
      _mm512_permutex2var_epi8(_mm512_loadu_si512(table), indexes, _mm512_loadu_si512(table + 64));
  const __m512i high = _mm512_permutex2var_epi8(_mm512_loadu_si512(table + 128), indexes,
                                                _mm512_loadu_si512(table + 192));
  return _mm512_mask_blend_epi8(_mm512_movepi8_mask(indexes), low, high);
}

/// Returns the codewords of byte `kIndex` of each 32-bit lane.
template <int kIndex>
[[FIDELIS_AVX512]] inline BitStrings extract_codewords(__m512i low_bytes, __m512i high_bytes,
                                                       __m512i bit_counts) {
  const __m512i indexes = _mm512_add_epi8(_mm512_set4_epi32(0x0c0c0c0c, 0x08080808, 0x04040404, 0),
                                          _mm512_set1_epi8(kIndex));
  constexpr __mmask64 kFirstBytes = 0x1111111111111111;
  return {_mm512_mask_shuffle_epi8(_mm512_maskz_shuffle_epi8(kFirstBytes, low_bytes, indexes),
                                   kFirstBytes << 1, high_bytes, indexes),
          _mm512_maskz_shuffle_epi8(kFirstBytes, bit_counts, indexes)};
}

[[FIDELIS_AVX512]] inline BitStrings join_32_bit_lanes(BitStrings first, BitStrings second) {
  return {_mm512_or_si512(first.bits, _mm512_sllv_epi32(second.bits, first.bit_counts)),
          _mm512_add_epi32(first.bit_counts, second.bit_counts)};
}

[[FIDELIS_AVX512]] inline BitStrings join_64_bit_lanes(BitStrings first, BitStrings second) {
  return {_mm512_or_si512(first.bits, _mm512_sllv_epi64(second.bits, first.bit_counts)),
          _mm512_add_epi64(first.bit_counts, second.bit_counts)};
}

[[FIDELIS_AVX512]] inline BitStrings extract_low_halves(BitStrings strings) {
  return {_mm512_maskz_mov_epi32(0x5555, strings.bits),
          _mm512_maskz_mov_epi32(0x5555, strings.bit_counts)};
}

[[FIDELIS_AVX512]] inline BitStrings extract_high_halves(BitStrings strings) {
  return {_mm512_srli_epi64(strings.bits, 32), _mm512_srli_epi64(strings.bit_counts, 32)};
}

/// The strings of some groups, in the order of the bit stream.
struct StringList {
  static constexpr size_t kMaxGroupCount = 16;

  [[FIDELIS_AVX512]] void append_strings(BitStrings strings) {
    _mm512_storeu_si512(&bits[count], strings.bits);
    _mm512_storeu_si512(&bit_counts[count], strings.bit_counts);
    count += 8;
  }

  std::array<uint64_t, 16 * kMaxGroupCount> bits;
  std::array<uint64_t, 16 * kMaxGroupCount> bit_counts;
  size_t count = 0;
};

/// Appends a string per 8 literals, or per 4 if one of those would exceed a write.
[[FIDELIS_AVX512]] inline void encode_group(__m512i low_bytes, __m512i high_bytes,
                                            __m512i bit_counts, StringList& list) {
  const BitStrings first_pairs =
      join_32_bit_lanes(extract_codewords<0>(low_bytes, high_bytes, bit_counts),
                        extract_codewords<1>(low_bytes, high_bytes, bit_counts));
  const BitStrings second_pairs =
      join_32_bit_lanes(extract_codewords<2>(low_bytes, high_bytes, bit_counts),
                        extract_codewords<3>(low_bytes, high_bytes, bit_counts));
  const BitStrings even =
      join_64_bit_lanes(extract_low_halves(first_pairs), extract_low_halves(second_pairs));
  const BitStrings odd =
      join_64_bit_lanes(extract_high_halves(first_pairs), extract_high_halves(second_pairs));
  const BitStrings joined = join_64_bit_lanes(even, odd);
  if (_mm512_cmpgt_epu64_mask(joined.bit_counts, _mm512_set1_epi64(BitWriter::kMaxBitCount)) == 0)
    return list.append_strings(joined);
  for (const __m512i lanes : {_mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11),
                              _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15)}) {
    list.append_strings({_mm512_permutex2var_epi64(even.bits, lanes, odd.bits),
                         _mm512_permutex2var_epi64(even.bit_counts, lanes, odd.bit_counts)});
  }
}

[[FIDELIS_AVX512]] BitWriter write_with_avx512(ByteSpan literals, const uint8_t* low_bytes,
                                               const uint8_t* high_bytes, const uint8_t* bit_counts,
                                               BitWriter writer) {
  constexpr size_t kGroupBytes = LiteralWriter::kGroupLiteralCount;
  while (!literals.empty()) {
    StringList list;
    const size_t size_bytes = std::min(literals.size(), StringList::kMaxGroupCount * kGroupBytes);
    for (size_t offset = 0; offset < size_bytes; offset += kGroupBytes) {
      const __m512i group = _mm512_loadu_si512(&literals[offset]);
      encode_group(look_up_bytes(low_bytes, group), look_up_bytes(high_bytes, group),
                   look_up_bytes(bit_counts, group), list);
    }
    const size_t string_count = list.count;
#pragma clang loop unroll_count(8)
    for (size_t index = 0; index < string_count; ++index)
      writer.write_bits(list.bits[index], list.bit_counts[index]);
    literals = literals.subspan(size_bytes);
  }
  return writer;
}

#undef FIDELIS_AVX512
// NOLINTEND(portability-simd-intrinsics)
#endif

}  // namespace

LiteralWriter::LiteralWriter(const BlockCodes& codes) {
  for (size_t literal = 0; literal < bit_counts_.size(); ++literal) {
    const auto [bits, bit_count] = codes.literals[literal];
    low_bytes_[literal] = static_cast<uint8_t>(bits);
    high_bytes_[literal] = static_cast<uint8_t>(bits >> 8);
    bit_counts_[literal] = static_cast<uint8_t>(bit_count);
  }
}

size_t LiteralWriter::write_groups([[maybe_unused]] ByteSpan literals,
                                   [[maybe_unused]] BitWriter& writer) const {
#if defined(__x86_64__)
  if (codec::get_simd_level() == codec::SimdLevel::kAvx512) {
    literals = literals.first(literals.size() / kGroupLiteralCount * kGroupLiteralCount);
    writer = write_with_avx512(literals, low_bytes_.data(), high_bytes_.data(), bit_counts_.data(),
                               writer);
    return literals.size();
  }
#endif
  return 0;
}

}  // namespace fidelis::cell_deflate
