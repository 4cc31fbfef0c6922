// Vectors of GT cells, one byte lane per sample. Included once per Highway target.
#if defined(FIDELIS_GENOTYPE_CELLS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_GENOTYPE_CELLS_INL_H
#undef FIDELIS_GENOTYPE_CELLS_INL_H
#else
#define FIDELIS_GENOTYPE_CELLS_INL_H
#endif

#include "codec/entropy/lane_operations-inl.h"
#include "codec/field/genotype_bits.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

/// Calls `visit(site)`, in a copy without the loops over alleles if the site is biallelic.
template <typename Visitor>
HWY_INLINE void visit_site(SiteBits site, Visitor visit) {
  if (site.alternate_count == 1) [[likely]] {
    [[clang::always_inline]] return visit(
        SiteBits{site.allele_words, site.plane_word_count, 1, site.flag_words});
  }
  [[clang::always_inline]] visit(site);
}

/// The first of a vector of samples, as the byte of its bit.
struct AlignedSample {
  size_t offset_bytes;

  HWY_INLINE ByteMask load_mask(const uint64_t* words) const {
    return hn::LoadMaskBits(ByteTag(), reinterpret_cast<const uint8_t*>(words) + offset_bytes);
  }
};

struct UnalignedSample {
  size_t index;

  HWY_INLINE ByteMask load_mask(const uint64_t* words) const {
    return make_mask(load_bits(reinterpret_cast<const uint8_t*>(words), index));
  }
};

/// Returns `get_value(allele)` of each cell's allele in `plane`.
template <typename Sample, typename ValueGetter>
HWY_INLINE ByteVector load_alleles(const SiteBits& site, size_t plane, Sample sample,
                                   ValueGetter get_value) {
  const ByteTag tag;
  ByteVector values = hn::IfThenElse(sample.load_mask(site.get_allele_words(1, plane)),
                                     hn::Set(tag, get_value(1)), hn::Set(tag, get_value(0)));
#pragma clang loop unroll(disable)
  for (uint32_t allele = 2; allele <= site.alternate_count; ++allele) [[unlikely]] {
    values = hn::IfThenElse(sample.load_mask(site.get_allele_words(allele, plane)),
                            hn::Set(tag, get_value(allele)), values);
  }
  return values;
}

struct CellBytes {
  ByteVector first;
  ByteVector second;
};

/// The flags of regular cells, but kHaploidFlag. A phase is 0 or 1.
struct CellFlags {
  ByteMask is_missing;
  CellBytes phases;
};

/// Returns the bytes of diploid cells, given the codes of their alleles.
HWY_INLINE CellBytes join_cells(CellBytes codes, CellFlags flags) {
  return {hn::IfThenZeroElse(flags.is_missing, codes.first) | flags.phases.first,
          hn::IfThenZeroElse(flags.is_missing, codes.second) | flags.phases.second};
}

HWY_INLINE CellBytes end_haploid_cells(CellBytes cells, ByteMask is_haploid) {
  return {cells.first,
          hn::IfThenElse(is_haploid, hn::Set(ByteTag(), kEndOfVectorByte), cells.second)};
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
