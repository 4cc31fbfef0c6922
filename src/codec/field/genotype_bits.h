#pragma once

#include <array>
#include <bit>

#include "codec/entropy/bit_matrix.h"

/// A GT cell is a word of two BCF bytes. It is split into flags, and into one bit per ALT allele
/// for each of its two alleles.
namespace fidelis::codec {

enum CellFlag : uint8_t {
  kMissingFlag,
  kSecondPhaseFlag,
  kHaploidFlag,
  /// VCF 4.4 also sets the phase bit of the first allele.
  kFirstPhaseFlag,
  /// The other bits do not describe the cell, whose word is stored.
  kIrregularFlag,
  kCellFlagCount
};

/// A cell with a higher allele is irregular.
constexpr uint32_t kMaxAlternateCount = 15;
constexpr uint8_t kEndOfVectorByte = 0x81;

/// The BCF byte of an unphased allele.
constexpr uint8_t get_allele_code(uint32_t allele) { return allele * 2 + 2; }

/// The haploid and diploid 8-bit rows of GT in one block, in the order of their sites.
struct GenotypeBits {
  /// The rows of `alleles` from `first_allele_rows[site]` to that of the next site are those of the
  /// site's ALT alleles, and at least one.
  Plane<uint32_t> first_allele_rows;
  /// Plane 0 marks the cells that have the row's allele first, and plane 1 those that have it
  /// second. Bits for which a cell has no allele are arbitrary.
  BitMatrix alleles;

  /// Bit sets of CellFlag: those that all cells have, and those that only some have.
  uint32_t constant_flags = 0;
  uint32_t varying_flags = 0;
  /// For each site, one row per varying flag.
  BitMatrix flags;
  /// A row of zeros and a row of ones, which stand for the other flags.
  BitMatrix constant_rows;

  /// A plane with the words of the irregular cells, if there are any.
  Plane<int16_t> irregular_words;
  /// Only for a grid of one sample, where a word per bit is slow to read. By site: the first
  /// allele, the second allele, and the bit set of CellFlag, in a byte each.
  Plane<uint32_t> sample_cells;

  bool has_flag(CellFlag flag) const { return ((constant_flags | varying_flags) >> flag & 1) != 0; }

  /// Whether all cells are diploid, regular and equally phased.
  bool is_plain() const {
    return varying_flags <= 1U << kMissingFlag && !has_flag(kHaploidFlag) &&
           !has_flag(kIrregularFlag);
  }
};

/// Returns 0 or 1, for an element of GenotypeBits::sample_cells.
constexpr uint32_t get_cell_flag(uint32_t sample_cell, CellFlag flag) {
  return sample_cell >> (16 + flag) & 1;
}

/// Returns the word of such an element, unless it is irregular.
[[gnu::always_inline]] constexpr uint16_t build_regular_word(uint32_t sample_cell) {
  const uint32_t codes = get_allele_code(0) * 0x0101 + (sample_cell & 0xffff) * 2;
  const uint32_t word = (codes & (get_cell_flag(sample_cell, kMissingFlag) - 1)) |
                        get_cell_flag(sample_cell, kFirstPhaseFlag) |
                        get_cell_flag(sample_cell, kSecondPhaseFlag) << 8;
  return get_cell_flag(sample_cell, kHaploidFlag) != 0 ? (word & 0xff) | kEndOfVectorByte << 8
                                                       : word;
}

/// The bits of one site. A kernel holds this in registers.
struct SiteBits {
  const uint64_t* allele_words;
  size_t plane_word_count;
  uint32_t alternate_count;
  std::array<const uint64_t*, kCellFlagCount> flag_words;

  /// `allele` is an ALT allele, from 1.
  const uint64_t* get_allele_words(size_t allele, size_t plane) const {
    return allele_words + ((allele - 1) * 2 + plane) * plane_word_count;
  }
};

class SiteLocator {
 public:
  explicit SiteLocator(const GenotypeBits& bits)
      : first_allele_rows_(bits.first_allele_rows.data()),
        allele_words_(bits.alleles.get_words(0)),
        plane_word_count_(bits.alleles.get_plane_word_count()) {
#pragma unroll
    for (uint32_t flag = 0, row = 0; flag < kCellFlagCount; ++flag) {
      const bool is_varying = (bits.varying_flags >> flag & 1) != 0;
      flag_words_[flag] = is_varying
                              ? bits.flags.get_words(row++)
                              : bits.constant_rows.get_words(bits.constant_flags >> flag & 1);
      flag_strides_[flag] = is_varying ? plane_word_count_ * std::popcount(bits.varying_flags) : 0;
    }
  }

  [[gnu::always_inline]] SiteBits locate_site(size_t site) const {
    SiteBits bits{allele_words_ + first_allele_rows_[site] * plane_word_count_ * 2,
                  plane_word_count_, first_allele_rows_[site + 1] - first_allele_rows_[site]};
#pragma unroll
    for (size_t flag = 0; flag < kCellFlagCount; ++flag)
      bits.flag_words[flag] = flag_words_[flag] + site * flag_strides_[flag];
    return bits;
  }

 private:
  const uint32_t* first_allele_rows_;
  const uint64_t* allele_words_;
  size_t plane_word_count_;
  std::array<const uint64_t*, kCellFlagCount> flag_words_;
  std::array<size_t, kCellFlagCount> flag_strides_;
};

}  // namespace fidelis::codec
