// Finds the lanes of each sparsity level in a plane. Included once per Highway target.
#if defined(FIDELIS_LEVEL_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_LEVEL_LANES_INL_H
#undef FIDELIS_LEVEL_LANES_INL_H
#else
#define FIDELIS_LEVEL_LANES_INL_H
#endif

#include "codec/entropy/lane_operations-inl.h"
#include "codec/simd/plane.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

constexpr uint8_t kDenseLevelBit = 1;

/// Returns the union of the lanes' level bits.
HWY_INLINE unsigned find_levels(const SymbolModel& model, const uint8_t* contexts, size_t count) {
  const ByteTag tag;
  const auto table = hn::LoadDup128(tag, model.level_bits.data());
  auto levels = hn::Zero(tag);
  size_t lane = 0;
  for (; lane + kByteLaneCount <= count; lane += kByteLaneCount) {
    levels = levels | hn::TableLookupBytesOr0(table, hn::LoadU(tag, contexts + lane));
  }
  levels =
      levels | hn::IfThenElseZero(hn::FirstN(tag, count - lane),
                                  hn::TableLookupBytesOr0(table, hn::LoadU(tag, contexts + lane)));
  unsigned level_bits = 0;
  for (unsigned level = 0; level < kLevelCount; ++level) {
    level_bits |= unsigned{!hn::AllFalse(tag, hn::TestBit(levels, hn::Set(tag, 1U << level)))}
                  << level;
  }
  return level_bits;
}

/// Calls `visit(level, lanes)` for the sparse levels among `level_bits`, with the lanes of that
/// level in one group.
template <typename Visitor>
HWY_INLINE void visit_sparse_levels(const GroupLookup& levels, unsigned level_bits, Visitor visit) {
  for (unsigned sparse_bits = level_bits & ~unsigned{kDenseLevelBit}; sparse_bits != 0;
       sparse_bits &= sparse_bits - 1) {
    visit(std::countr_zero(sparse_bits), levels.find_equal(sparse_bits & (0 - sparse_bits)));
  }
}

/// Whether a full group has one context, as most do when it depends only on the site. With few
/// sparse levels, the general code costs less than the branch.
HWY_INLINE bool is_uniform_group(const uint8_t* contexts, size_t remaining_count,
                                 unsigned level_bits) {
  if (std::popcount(level_bits / 2) <= 2 || remaining_count < kGroupSize) return false;
  const ByteTag tag;
  auto differences = hn::Zero(tag);
  for (size_t lane = 0; lane < kGroupSize; lane += kByteLaneCount) {
    differences =
        differences | (hn::LoadU(tag, contexts + lane) ^ hn::Set(tag, contexts[0] % kContextCount));
  }
  return hn::AllTrue(tag, hn::Eq(differences, hn::Zero(tag)));
}

/// One bit per lane of each sparse level, set where the symbol is not 0.
class LevelBitmaps {
 public:
  explicit LevelBitmaps(size_t lane_count)
      : size_bytes_(round_up(lane_count, 64) / 8 + 16), bytes_(size_bytes_ * kLevelCount) {}

  uint8_t* get_bitmap(unsigned level) const { return &bytes_[level * size_bytes_]; }
  void clear_bitmap(unsigned level) const { std::memset(get_bitmap(level), 0, size_bytes_); }

 private:
  size_t size_bytes_;
  Plane<uint8_t> bytes_;
};

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
