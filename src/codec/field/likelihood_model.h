#pragma once

#include "codec/field/value_coder.h"

/// A read of allele `a` costs a genotype about 0 phred if it is a/a, 3 if it has `a` once, and the
/// read's quality otherwise. PL is a genotype's cost minus that of the call. So it is predicted
/// from two counts relative to the call: mismatching reads, and reads that match a heterozygote.
namespace fidelis::codec {

constexpr uint8_t kReusedLikelihoodContext = 15;

struct Genotype {
  uint8_t low = 0;
  uint8_t high = 0;

  /// `index` is its position in PL.
  static Genotype get_by_index(size_t index) {
    Genotype genotype;
    for (; index > genotype.high; index -= genotype.high) ++genotype.high;
    genotype.low = index;
    return genotype;
  }
};

struct ReadCounts {
  int16_t mismatch_count;
  int16_t match_count;
  bool is_called;

  /// 10 log10(2) is 3.01.
  [[gnu::always_inline]] int16_t get_match_cost() const {
    return static_cast<int16_t>(match_count * 3 + (static_cast<int16_t>(match_count + 48) >> 7));
  }
};

/// The planes from which the ReadCounts of one genotype follow.
struct GenotypeReads {
  uint8_t index;
  Genotype genotype;
  const int16_t* low_depths;
  const int16_t* high_depths;
  const int16_t* called_depths;
  const uint8_t* states;
  const uint8_t* low_alleles;
  const uint8_t* high_alleles;

  [[gnu::always_inline]] ReadCounts count_reads(size_t lane) const {
    // Value `index` of a haploid cell stands for allele `index`.
    const bool is_haploid = states[lane] == kHaploidCall;
    const bool is_heterozygous = (genotype.low != genotype.high) & !is_haploid;
    const uint8_t low = low_alleles[lane];
    const uint8_t high = high_alleles[lane];
    const int16_t low_depth = clamp_value(low_depths[lane]);
    const int16_t called_depth = called_depths[lane];
    const auto depth =
        static_cast<int16_t>(clamp_value(high_depths[lane]) + (is_heterozygous ? low_depth : 0));
    return {static_cast<int16_t>(called_depth - depth),
            static_cast<int16_t>((is_heterozygous ? depth : 0) - (low != high ? called_depth : 0)),
            static_cast<bool>((high == genotype.high) &
                              ((low == genotype.low) | (is_haploid & (index == 1))))};
  }
};

/// `quality` is the mean cost of a mismatching read, in quarters of a phred.
[[gnu::always_inline]] inline int16_t predict_likelihood(const ReadCounts& reads, int16_t quality) {
  const auto fraction_cost = static_cast<int16_t>(reads.mismatch_count * (quality & 3) + 2);
  const auto mismatch_cost =
      static_cast<int16_t>(reads.mismatch_count * (quality >> 2) + (fraction_cost >> 2));
  return clamp_value(static_cast<int16_t>(reads.get_match_cost() + mismatch_cost));
}

/// The noises say how large a site's errors are for genotypes without and with mismatching reads.
[[gnu::always_inline]] inline int16_t get_likelihood_context(const ReadCounts& reads,
                                                             int16_t match_noise,
                                                             int16_t mismatch_noise) {
  const auto small_context = static_cast<int16_t>(1 + (match_noise & 3));
  const int16_t match_context =
      reads.match_count >= 12 ? static_cast<int16_t>(small_context + 1) : small_context;
  const auto size = static_cast<int16_t>((mismatch_noise & 7) + 3 +
                                         get_octave(clamp_value(reads.mismatch_count)));
  const int16_t context =
      reads.mismatch_count == 0 ? match_context : std::min<int16_t>(std::max<int16_t>(size, 6), 14);
  return reads.is_called ? int16_t{0} : context;
}

/// The parameters of each site.
class LikelihoodColumns {
 public:
  explicit LikelihoodColumns(uint32_t row_count)
      : qualities_(row_count), match_noises_(row_count), mismatch_noises_(row_count) {}

  /// When encoding, fits the columns to the biallelic genotypes, whose `reads` are given.
  void code_columns(const FieldContext& context, const std::array<GenotypeReads, 3>& reads);

  /// Fills `plane` from `count_reads(lane)`, which returns ReadCounts.
  template <typename ReadCounter>
  void predict_plane(const PredictedPlane& plane, ReadCounter count_reads) const {
    plane.predict_values(
        [=](size_t lane, int16_t quality, int16_t match_noise, int16_t mismatch_noise) {
          const ReadCounts reads = count_reads(lane);
          return Prediction{predict_likelihood(reads, quality),
                            get_likelihood_context(reads, match_noise, mismatch_noise)};
        },
        qualities_.data(), match_noises_.data(), mismatch_noises_.data());
  }

 private:
  void fit_sites(const FieldContext& context, const std::array<GenotypeReads, 3>& reads);
  void fit_block(const FieldContext& context, const std::array<GenotypeReads, 3>& reads);

  Plane<int32_t> qualities_;
  Plane<int32_t> match_noises_;
  Plane<int32_t> mismatch_noises_;
};

}  // namespace fidelis::codec
