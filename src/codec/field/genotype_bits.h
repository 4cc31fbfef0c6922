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

  bool has_flag(CellFlag flag) const { return ((constant_flags | varying_flags) >> flag & 1) != 0; }

  /// Whether all cells are diploid, regular and equally phased.
  bool is_plain() const {
    return varying_flags <= 1U << kMissingFlag && !has_flag(kHaploidFlag) &&
           !has_flag(kIrregularFlag);
  }
};

/// Locates the bits of one site at a time.
class SiteBits {
 public:
  explicit SiteBits(const GenotypeBits& bits)
      : first_allele_rows_(bits.first_allele_rows.data()),
        allele_words_(bits.alleles.get_words(0)),
        plane_word_count_(bits.alleles.get_plane_word_count()) {
    for (uint32_t flag = 0, row = 0; flag < kCellFlagCount; ++flag) {
      const bool is_varying = (bits.varying_flags >> flag & 1) != 0;
      flag_words_[flag] = is_varying
                              ? bits.flags.get_words(row++)
                              : bits.constant_rows.get_words(bits.constant_flags >> flag & 1);
      flag_strides_[flag] = is_varying ? plane_word_count_ * std::popcount(bits.varying_flags) : 0;
    }
  }

  [[gnu::always_inline]] void select_site(size_t site) {
    site_ = site;
    site_words_ = allele_words_ + first_allele_rows_[site] * plane_word_count_ * 2;
    alternate_count_ = first_allele_rows_[site + 1] - first_allele_rows_[site];
  }

  uint32_t get_alternate_count() const { return alternate_count_; }
  /// `allele` is an ALT allele, from 1.
  uint64_t* get_allele_words(size_t allele, size_t plane) const {
    return site_words_ + ((allele - 1) * 2 + plane) * plane_word_count_;
  }
  const uint64_t* get_flag_words(CellFlag flag) const {
    return flag_words_[flag] + site_ * flag_strides_[flag];
  }

  /// For a grid of one sample.
  bool has_flag(CellFlag flag) const { return (*get_flag_words(flag) & 1) != 0; }
  uint32_t get_allele(size_t plane) const {
    uint32_t allele = *get_allele_words(1, plane) & 1;
#pragma clang loop vectorize(disable) unroll(disable)
    for (uint32_t other = 2; other <= alternate_count_; ++other)
      allele = (*get_allele_words(other, plane) & 1) != 0 ? other : allele;
    return allele;
  }

 private:
  const uint32_t* first_allele_rows_;
  uint64_t* allele_words_;
  size_t plane_word_count_;
  std::array<const uint64_t*, kCellFlagCount> flag_words_;
  std::array<size_t, kCellFlagCount> flag_strides_;
  size_t site_ = 0;
  uint64_t* site_words_ = nullptr;
  uint32_t alternate_count_ = 0;
};

}  // namespace fidelis::codec
