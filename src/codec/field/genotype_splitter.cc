#include "codec/field/genotype_splitter.h"

#include <cstring>

#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/genotype_splitter.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/genotype_cells-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

using FlagWords = std::array<uint64_t, kCellFlagCount>;

/// The allele codes and the flags of 64 cells.
struct CellGroup {
  HWY_ALIGN uint8_t codes[2][kGroupSize];
  FlagWords flags{};
};

// A cell is regular if its parts join to it again.
HWY_INLINE void split_group(const uint8_t* cells, uint32_t alternate_count, CellGroup& group) {
  const ByteTag tag;
  const ByteVector one = hn::Set(tag, 1);
  const auto limit_codes = [&](ByteVector bytes) HWY_ATTR {
    return hn::Min(hn::Max(hn::AndNot(one, bytes), hn::Set(tag, get_allele_code(0))),
                   hn::Set(tag, get_allele_code(alternate_count)));
  };
  for (size_t lane = 0; lane < kGroupSize; lane += kByteLaneCount) {
    CellBytes bytes;
    hn::LoadInterleaved2(tag, cells + lane * 2, bytes.first, bytes.second);
    const CellBytes codes{limit_codes(bytes.first), limit_codes(bytes.second)};
    const ByteMask is_haploid = hn::Eq(bytes.second, hn::Set(tag, kEndOfVectorByte));
    const CellFlags flags{hn::Eq(bytes.first | one, one),
                          {bytes.first & one, hn::IfThenZeroElse(is_haploid, bytes.second & one)}};
    const CellBytes joined = end_haploid_cells(join_cells(codes, flags), is_haploid);
    const ByteVector differences = (joined.first ^ bytes.first) | (joined.second ^ bytes.second);
    const ByteMask masks[kCellFlagCount] = {flags.is_missing, hn::Eq(flags.phases.second, one),
                                            is_haploid, hn::Eq(flags.phases.first, one),
                                            hn::Not(hn::Eq(differences, hn::Zero(tag)))};
#pragma unroll
    for (size_t flag = 0; flag < kCellFlagCount; ++flag)
      group.flags[flag] |= get_mask_bits(tag, masks[flag]) << lane;
    hn::Store(codes.first, tag, group.codes[0] + lane);
    hn::Store(codes.second, tag, group.codes[1] + lane);
  }
}

HWY_INLINE uint64_t find_allele(const uint8_t* codes, uint32_t allele) {
  const ByteTag tag;
  uint64_t bits = 0;
  for (size_t lane = 0; lane < kGroupSize; lane += kByteLaneCount) {
    bits |= get_mask_bits(
                tag, hn::Eq(hn::Load(tag, codes + lane), hn::Set(tag, get_allele_code(allele))))
            << lane;
  }
  return bits;
}

class GenotypeSplitter {
 public:
  GenotypeSplitter(const Grid& grid, uint32_t site_count, FieldPlanes& field)
      : grid_(grid),
        site_count_(site_count),
        field_(field),
        bits_(field.genotypes),
        all_flags_(site_count * kCellFlagCount, 1, grid.sample_count),
        ignored_(bits_.alleles.get_row_count(), 2, grid.sample_count),
        words_(round_up(grid.sample_count, kGroupSize), 0) {}

  BitMatrix split_sites() {
    for (uint32_t site = 0; site < site_count_; ++site) {
      prefetch_cells(field_, site, grid_.sample_count);
      if (field_.numeric_counts[site] != 0) split_site(site);
    }
    keep_varying_flags();
    return std::move(ignored_);
  }

 private:
  /// The input has no padding for vector loads, and may have one byte per cell.
  HWY_INLINE void copy_cells(size_t site) const {
    const uint8_t* cells = field_.cells[site];
    if (field_.numeric_counts[site] == 2) {
      std::memcpy(words_.data(), cells, size_t{grid_.sample_count} * 2);
      return;
    }
    visit_lanes(grid_.sample_count, [cells, words = words_.data()](size_t lane) {
      words[lane] = static_cast<int16_t>(cells[lane] | kEndOfVectorByte << 8);
    });
  }

  HWY_INLINE void split_site(uint32_t site) {
    copy_cells(site);
    const uint32_t first_row = bits_.first_allele_rows[site];
    const uint32_t alternate_count = bits_.first_allele_rows[site + 1] - first_row;
    uint64_t irregular_bits = 0;
    for (size_t word = 0; word < all_flags_.get_plane_word_count(); ++word) {
      CellGroup group;
      split_group(reinterpret_cast<const uint8_t*>(&words_[word * kGroupSize]), alternate_count,
                  group);
      const uint64_t valid_lanes = get_valid_lanes(word * kGroupSize, grid_.sample_count);
#pragma unroll
      for (size_t flag = 0; flag < kCellFlagCount; ++flag) {
        set_flags_[flag] |= group.flags[flag] & valid_lanes;
        clear_flags_[flag] |= ~group.flags[flag] & valid_lanes;
        all_flags_.get_words(site * kCellFlagCount + flag)[word] = group.flags[flag] & valid_lanes;
      }
      irregular_bits |= group.flags[kIrregularFlag];
      const uint64_t absent_bits = group.flags[kMissingFlag] | group.flags[kIrregularFlag];
      const uint64_t ignored_bits[] = {absent_bits, absent_bits | group.flags[kHaploidFlag]};
      for (uint32_t index = 0; index < alternate_count; ++index) {
#pragma unroll
        for (size_t plane = 0; plane < 2; ++plane) {
          ignored_.get_words(first_row + index, plane)[word] = ignored_bits[plane];
          bits_.alleles.get_words(first_row + index, plane)[word] =
              find_allele(group.codes[plane], index + 1) & ~ignored_bits[plane];
        }
      }
    }
    if (irregular_bits != 0) keep_words(site);
  }

  void keep_words(size_t site) {
    if (bits_.irregular_words.data() == nullptr)
      bits_.irregular_words = grid_.allocate_zero_plane<int16_t>(site_count_);
    std::copy_n(words_.data(), grid_.sample_count,
                &bits_.irregular_words[grid_.get_lane_count(site)]);
  }

  void keep_varying_flags() {
    for (size_t flag = 0; flag < kCellFlagCount; ++flag) {
      if (set_flags_[flag] == 0) continue;
      (clear_flags_[flag] != 0 ? bits_.varying_flags : bits_.constant_flags) |= 1U << flag;
    }
    bits_.flags =
        BitMatrix(site_count_ * std::popcount(bits_.varying_flags), 1, grid_.sample_count);
    uint64_t* words = bits_.flags.get_words(0);
    for (size_t site = 0; site < site_count_; ++site) {
      for (uint32_t flags = bits_.varying_flags; flags != 0; flags &= flags - 1) {
        words = std::copy_n(all_flags_.get_words(site * kCellFlagCount + std::countr_zero(flags)),
                            all_flags_.get_plane_word_count(), words);
      }
    }
  }

  const Grid& grid_;
  uint32_t site_count_;
  const FieldPlanes& field_;
  GenotypeBits& bits_;
  BitMatrix all_flags_;
  BitMatrix ignored_;
  /// The current site's. Those of the padding stay 0, which is a missing call.
  Plane<int16_t> words_;
  /// Not 0 once a cell has, or lacks, the flag.
  FlagWords set_flags_{};
  FlagWords clear_flags_{};
};

BitMatrix split_sites(const Grid& grid, uint32_t site_count, FieldPlanes& field) {
  return GenotypeSplitter(grid, site_count, field).split_sites();
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

BitMatrix split_genotypes(const Grid& grid, uint32_t site_count, FieldPlanes& field) {
  return FIDELIS_DISPATCH(split_sites)(grid, site_count, field);
}

}  // namespace fidelis::codec
#endif
