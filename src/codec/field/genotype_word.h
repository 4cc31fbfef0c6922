#pragma once

#include <cstdint>

/// A GT cell is a word of two BCF bytes. It is split into a kind (ploidy, phase, missing) and a
/// symbol, two bits that say which alleles are not REF.
namespace fidelis::codec {

/// Bit 0 turns a kind into its missing call.
enum CellKind : int16_t {
  kUnphased,
  kUnphasedMissing,
  kPhased,
  kPhasedMissing,
  kHaploid,
  kHaploidMissing,
  /// VCF 4.4 also sets the phase bit of the first allele.
  kBothPhased,
  kIrregular,
};

/// A row's style is its usual kind, plus this if ALT is the major allele.
constexpr int32_t kFlippedStyle = 1;
constexpr uint16_t kEndOfVectorByte = 0x81;
/// Stands for an irregular cell until its own word is decoded.
constexpr uint16_t kIrregularWord = 0x8181;

[[gnu::always_inline]] inline int16_t get_cell_kind(uint16_t word, uint16_t allele_count) {
  const uint16_t first = word & 0xff;
  const uint16_t second = word >> 8;
  const bool has_first = static_cast<uint16_t>((first >> 1) - 1) < allele_count;
  const bool has_second = static_cast<uint16_t>((second >> 1) - 1) < allele_count;
  // Masks instead of nested conditions, which the compiler would turn into a switch.
  const auto pick_kind = [](bool condition, int16_t kind) {
    return static_cast<int16_t>(-int16_t{condition} & (kind ^ kIrregular));
  };
  const uint16_t phases = (has_first & has_second) ? word & 0x0101 : 1;
  const uint16_t haploid_word = has_first ? word & 0xff01 : 0;
  return static_cast<int16_t>(
      kIrregular ^ pick_kind(phases == 0, kUnphased) ^ pick_kind(phases == 0x0100, kPhased) ^
      pick_kind(phases == 0x0101, kBothPhased) ^
      pick_kind(haploid_word == kEndOfVectorByte << 8, kHaploid) ^
      pick_kind(word == 0, kUnphasedMissing) ^ pick_kind(word == 0x0100, kPhasedMissing) ^
      pick_kind(word == kEndOfVectorByte << 8, kHaploidMissing));
}

/// Unphased and haploid rows use a Gray code, in which the symbol is the dosage.
[[gnu::always_inline]] inline bool is_dosage_style(int16_t style) { return (style & kPhased) == 0; }

/// `bits` has the first allele in bit 1. Swapping keeps 0/1 at symbol 1 in a flipped dosage row.
[[gnu::always_inline]] inline int16_t flip_allele_bits(int16_t bits, int16_t style) {
  const auto swapped = static_cast<int16_t>((bits >> 1 | bits << 1) & 3);
  const auto flipped = static_cast<int16_t>((is_dosage_style(style) ? swapped : bits) ^ 3);
  return (style & kFlippedStyle) != 0 ? flipped : bits;
}

/// Its own inverse.
[[gnu::always_inline]] inline int16_t apply_gray_code(int16_t bits, int16_t style) {
  return static_cast<int16_t>(is_dosage_style(style) ? bits ^ bits >> 1 : bits);
}

/// Returns the word of a cell whose ALT alleles are all 1.
[[gnu::always_inline]] inline uint16_t build_word(int16_t kind, int16_t allele_bits) {
  const uint16_t first = 2 + (allele_bits & 2) + (kind == kBothPhased);
  const uint16_t second = 2 + (allele_bits & 1) * 2;
  const uint16_t phase = (kind & kPhased) << 7;
  const bool is_haploid = (kind & 6) == kHaploid;
  const uint16_t alleles = is_haploid ? second : first | second << 8;
  const uint16_t word =
      ((kind & 1) != 0 ? 0 : alleles) | (is_haploid ? kEndOfVectorByte << 8 : phase);
  return kind == kIrregular ? kIrregularWord : word;
}

[[gnu::always_inline]] inline uint16_t join_cell(int16_t kind, int16_t symbol, int16_t style) {
  return build_word(kind, flip_allele_bits(apply_gray_code(symbol, style), style));
}

}  // namespace fidelis::codec
