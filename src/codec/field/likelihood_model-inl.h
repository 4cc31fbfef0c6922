// A read of allele `a` costs a genotype about 0 phred if it is a/a, 3 if it has `a` once, and the
// read's quality otherwise. PL is a genotype's cost minus that of the call. So it is predicted from
// two counts relative to the call: mismatching reads, and reads that match a heterozygote.
// Included once per Highway target.
#if defined(FIDELIS_LIKELIHOOD_MODEL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_LIKELIHOOD_MODEL_INL_H
#undef FIDELIS_LIKELIHOOD_MODEL_INL_H
#else
#define FIDELIS_LIKELIHOOD_MODEL_INL_H
#endif

#include "codec/field/prediction-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

struct Genotype {
  /// Its position in PL.
  uint8_t index = 0;
  uint8_t low = 0;
  uint8_t high = 0;

  static constexpr Genotype get_by_index(size_t index) {
    Genotype genotype{static_cast<uint8_t>(index)};
    for (; index > genotype.high; index -= genotype.high) ++genotype.high;
    genotype.low = index;
    return genotype;
  }
};

/// Of one genotype.
struct ReadCounts {
  Values mismatch_counts;
  Values match_counts;
  ByteMask is_called;

  /// 10 log10(2) is 3.01, and read errors lower it slightly.
  HWY_INLINE Values get_match_costs() const {
    return match_counts * set_values(3) + multiply_fractions(match_counts, set_values(32768 / 160));
  }

  /// A quality is the mean cost of a mismatching read, in quarters of a phred.
  HWY_INLINE Values predict_likelihoods(Values qualities) const {
    return clamp_values(
        get_match_costs() + mismatch_counts * shift_right<2>(qualities) +
        multiply_fractions(mismatch_counts, (qualities & set_values(3)) * set_values(1 << 13)));
  }

  /// The noises say how large a site's errors are for genotypes without and with mismatching reads.
  HWY_INLINE ByteVector get_contexts(ByteVector match_noises, ByteVector mismatch_noises) const {
    const ByteVector small_contexts = (match_noises & set_bytes(3)) + set_bytes(1);
    const ByteVector match_contexts = hn::IfThenElse(narrow_mask(set_values(11) < match_counts),
                                                     small_contexts + set_bytes(1), small_contexts);
    const ByteVector counts = narrow_values(mismatch_counts);
    const ByteVector sizes = (mismatch_noises & set_bytes(7)) + set_bytes(3) + get_octaves(counts);
    const ByteVector mismatch_contexts = hn::Min(hn::Max(sizes, set_bytes(6)), set_bytes(14));
    return hn::IfThenZeroElse(
        is_called, hn::IfThenElse(find_bytes(counts, 0), match_contexts, mismatch_contexts));
  }
};

/// The reads of a vector of cells.
struct CellReads {
  Calls calls;
  /// Of REF and the first ALT allele.
  Values depths[2];
  /// Of the called alleles.
  Values called_depths;

  HWY_INLINE ReadCounts count_reads(Genotype genotype, Values low_depths,
                                    Values high_depths) const {
    const Values call_matches =
        keep_values(hn::Not(hn::Eq(calls.low_alleles, calls.high_alleles)), called_depths);
    const ByteMask has_low = find_bytes(calls.low_alleles, genotype.low);
    const ByteMask has_high = find_bytes(calls.high_alleles, genotype.high);
    if (genotype.low == genotype.high)
      return {called_depths - high_depths, set_values(0) - call_matches,
              hn::And(has_low, has_high)};
    // The second value of a haploid cell stands for its ALT allele.
    const ByteMask is_haploid = find_bytes(calls.states, kHaploidCall);
    const Values matches = keep_values(hn::Not(is_haploid), low_depths + high_depths);
    return {called_depths - select_values(is_haploid, high_depths, matches), matches - call_matches,
            hn::And(has_high, genotype.index == 1 ? hn::Or(has_low, is_haploid) : has_low)};
  }

  template <size_t kIndex>
  HWY_INLINE ReadCounts count_biallelic_reads() const {
    constexpr Genotype kGenotype = Genotype::get_by_index(kIndex);
    return count_reads(kGenotype, depths[kGenotype.low], depths[kGenotype.high]);
  }
};

/// Loads CellReads, for a field whose source is AD or LAD.
class ReadLoader {
 public:
  /// `alternate_depths` are the source's second plane in all rows, and must outlive this.
  ReadLoader(const FieldContext& context, const SourcePlane& alternate_depths)
      : call_reader_(context.calls),
        reference_depths_(context.source->values[0].data()),
        alternate_depths_(alternate_depths.data()),
        later_depths_(context.grid, *context.source, 2) {}

  HWY_INLINE CellReads load_reads(size_t lane) const {
    CellReads reads{call_reader_.load_calls(lane),
                    {clamp_values(load_values(reference_depths_ + lane)),
                     clamp_values(load_values(alternate_depths_ + lane))}};
    reads.called_depths = keep_values(find_bytes(reads.calls.low_alleles, 0), reads.depths[0]) +
                          keep_values(reads.calls.find_carriers(1), reads.depths[1]);
    later_depths_.visit_values(lane, [&](size_t allele, Values depths) HWY_ATTR {
      reads.called_depths = reads.called_depths +
                            keep_values(reads.calls.find_carriers(allele), clamp_values(depths));
    });
    return reads;
  }

 private:
  CallReader call_reader_;
  const int16_t* reference_depths_;
  const int16_t* alternate_depths_;
  LaterPlanes later_depths_;
};

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
