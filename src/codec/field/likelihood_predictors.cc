#include "codec/field/predictors.h"

// A read of allele `a` costs a genotype about 0 phred if it is a/a, 3 if it has `a` once, and the
// read's quality otherwise. PL is a genotype's cost minus that of the call. So it is predicted
// from two counts relative to the call: mismatching reads, and reads that match a heterozygote.
namespace fidelis::codec {
namespace {

constexpr unsigned kLikelihoodStream = kFirstValueStream + kValueStreamCount;
/// Multi-allelic genotypes reuse the errors of this many first genotypes.
constexpr size_t kMaxReusedCount = 10;

struct Genotype {
  uint8_t low = 0;
  uint8_t high = 0;

  static Genotype get_by_index(size_t index) {
    Genotype genotype;
    for (; index > genotype.high; index -= genotype.high) ++genotype.high;
    genotype.low = index;
    return genotype;
  }
};

/// The features of one genotype, and after coding its errors.
struct GenotypePlanes {
  Plane<int16_t> mismatch_counts;
  /// The cost of heterozygous matches; after coding, the part of PL that it does not explain.
  Plane<int16_t> base_costs;
  Plane<uint8_t> contexts;
};

constexpr uint8_t kCalledContext = 0;
constexpr uint8_t kReusedContext = 14;

/// `quality` is in quarters of a phred.
[[gnu::always_inline]] inline int16_t get_mismatch_cost(int16_t mismatch_count, int16_t quality) {
  return static_cast<int16_t>(mismatch_count * static_cast<int16_t>(quality >> 2) +
                              (static_cast<int16_t>(mismatch_count * (quality & 3) + 2) >> 2));
}

class LikelihoodCoder {
 public:
  explicit LikelihoodCoder(const FieldContext& context)
      : context_(context),
        grid_(context.grid),
        field_(context.field),
        row_count_(field_.row_counts[0]),
        called_depths_(grid_.allocate_zero_plane<int16_t>(row_count_)),
        qualities_(row_count_),
        genotypes_(std::max<size_t>(field_.values.size(), 3)) {}

  void code_planes() {
    sum_called_depths();
    const size_t plane_count = field_.values.size();
    for (size_t index = 0; index < std::min<size_t>(plane_count, 3); ++index)
      compute_features(index);
    code_qualities();
    // 0/1 comes first, because it reveals reads that AD does not count.
    if (plane_count > 1) code_genotype(1);
    code_genotype(0);
    for (size_t index = 2; index < plane_count; ++index) {
      if (index > 2) compute_features(index);
      code_genotype(index);
      if (index >= kMaxReusedCount) genotypes_[index] = {};
    }
  }

 private:
  void sum_called_depths() {
    const FieldPlanes& source = *context_.source;
    for (size_t index = 0; index < source.values.size(); ++index) {
      for_each_lane(grid_, source.row_counts[index],
                    [allele = static_cast<uint8_t>(index), depths = source.values[index].data(),
                     sums = called_depths_.data(), lows = context_.calls.low_alleles.data(),
                     highs = context_.calls.high_alleles.data()](size_t lane) {
                      const bool is_called = (lows[lane] == allele) | (highs[lane] == allele);
                      const int16_t depth = clamp_value(depths[lane]);
                      sums[lane] = static_cast<int16_t>(sums[lane] + (is_called ? depth : 0));
                    });
    }
  }

  void compute_features(size_t index) {
    const uint32_t row_count = field_.row_counts[index];
    const Genotype genotype = Genotype::get_by_index(index);
    const SourcePlane low_depths(grid_, *context_.source, genotype.low, row_count);
    const SourcePlane high_depths(grid_, *context_.source, genotype.high, row_count);
    GenotypePlanes& planes = genotypes_[index];
    planes = {grid_.allocate_plane<int16_t>(row_count), grid_.allocate_plane<int16_t>(row_count),
              grid_.allocate_plane<uint8_t>(row_count)};
    for_each_lane(
        grid_, row_count,
        [=, allele = static_cast<uint8_t>(index), low_depths = low_depths.data(),
         high_depths = high_depths.data(), called_depths = called_depths_.data(),
         states = context_.calls.states.data(), lows = context_.calls.low_alleles.data(),
         highs = context_.calls.high_alleles.data(), lengths = field_.lengths.data(),
         mismatch_counts = planes.mismatch_counts.data(), base_costs = planes.base_costs.data(),
         contexts = planes.contexts.data()](size_t lane) {
          // Value `index` of a haploid cell stands for allele `index`.
          const bool is_haploid = states[lane] == kHaploidCall;
          const bool is_heterozygous = (genotype.low != genotype.high) & !is_haploid;
          const int16_t low_depth = clamp_value(low_depths[lane]);
          const auto depth = static_cast<int16_t>(clamp_value(high_depths[lane]) +
                                                  (is_heterozygous ? low_depth : 0));
          const int16_t called_depth = called_depths[lane];
          const bool is_call_heterozygous = lows[lane] != highs[lane];
          const auto match_count = static_cast<int16_t>((is_heterozygous ? depth : 0) -
                                                        (is_call_heterozygous ? called_depth : 0));
          const bool is_called =
              is_haploid ? highs[lane] == allele
                         : (lows[lane] == genotype.low) & (highs[lane] == genotype.high);
          const auto mismatch_count = static_cast<int16_t>(is_called ? 0 : called_depth - depth);
          mismatch_counts[lane] = mismatch_count;
          // 10 log10(2) is 3.01.
          base_costs[lane] =
              static_cast<int16_t>(match_count * 3 + (static_cast<int16_t>(match_count + 48) >> 7));
          const uint8_t context =
              mismatch_count == 0 ? 1 + quantize_value<1, 8, 24>(match_count)
                                  : 5 + quantize_value<-1, 0, 2, 4, 8, 16, 32, 64>(mismatch_count);
          contexts[lane] = allele >= lengths[lane] ? kSkippedContext
                           : is_called             ? kCalledContext
                                                   : context;
        });
  }

  /// Codes each site's mean cost of a mismatching read, as a step from the preceding site's.
  void code_qualities() {
    if (context_.coder.is_encoding())
      run_vectorized([this] { [[clang::always_inline]] fit_quality_steps(); });
    context_.coder.code_site_column(qualities_.data(), row_count_);
    int16_t quality = kInitialQuality;
    for (size_t row = 0; row < row_count_; ++row) {
      qualities_[row] = quality =
          static_cast<int16_t>(quality + static_cast<int16_t>(qualities_[row]));
    }
  }

  void fit_quality_steps() {
    int32_t quality = kInitialQuality;
    for (size_t row = 0; row < row_count_; ++row) {
      uint32_t cost_sum = 0;
      uint32_t mismatch_sum = 0;
      uint32_t error_sum = 0;
      uint32_t cell_count = 0;
      const size_t index = std::min<size_t>(std::max(field_.numeric_counts[row], 1) - 1, 2);
      for (const size_t plane : {size_t{0}, index}) {
        const GenotypePlanes& planes = genotypes_[plane];
        const int16_t* values = field_.values[plane].data();
        for (size_t lane = row * grid_.pitch;
             lane < row * grid_.pitch + std::min(grid_.pitch, 128U); ++lane) {
          const int16_t count = planes.mismatch_counts[lane];
          const auto cost = static_cast<int16_t>(values[lane] - planes.base_costs[lane]);
          const auto error =
              static_cast<int16_t>(cost - get_mismatch_cost(count, static_cast<int16_t>(quality)));
          const bool is_used =
              (planes.contexts[lane] != kSkippedContext) & (count > 0) & (cost > 0);
          cost_sum += is_used ? cost : 0;
          mismatch_sum += is_used ? count : 0;
          error_sum += static_cast<uint16_t>(is_used ? std::abs(error) : 0);
          cell_count += is_used;
        }
      }
      const auto fitted = static_cast<int32_t>(
          std::min((cost_sum * 4 + mismatch_sum / 2) / std::max(mismatch_sum, 1U), 1023U));
      // A bias of a fraction `f` of the mean error costs about `f * f / 2` bits per cell.
      const uint64_t bias = uint64_t{mismatch_sum} * std::abs(fitted - quality) / 4;
      const bool is_worth_step = bias * bias * cell_count > uint64_t{error_sum} * error_sum * 12;
      qualities_[row] = is_worth_step ? fitted - quality : 0;
      quality += qualities_[row];
    }
  }

  /// Where an earlier genotype has the same mismatching reads, their cost is known.
  void reuse_mismatch_costs(size_t index, int16_t* predictions) {
    const GenotypePlanes& planes = genotypes_[index];
    for (size_t earlier = 0; earlier < std::min(index, kMaxReusedCount); ++earlier) {
      for_each_lane(grid_, field_.row_counts[index],
                    [=, counts = planes.mismatch_counts.data(),
                     base_costs = planes.base_costs.data(), contexts = planes.contexts.data(),
                     earlier_counts = genotypes_[earlier].mismatch_counts.data(),
                     earlier_base_costs = genotypes_[earlier].base_costs.data(),
                     earlier_contexts = genotypes_[earlier].contexts.data(),
                     earlier_values = field_.values[earlier].data()](size_t lane) {
                      const uint8_t context = contexts[lane];
                      const bool is_same = (counts[lane] == earlier_counts[lane]) &
                                           (earlier_contexts[lane] != kCalledContext) &
                                           (context != kCalledContext) &
                                           (context != kSkippedContext);
                      const auto difference =
                          static_cast<int16_t>(base_costs[lane] - earlier_base_costs[lane]);
                      const auto reused = static_cast<int16_t>(earlier_values[lane] + difference);
                      const int16_t prediction = predictions[lane];
                      predictions[lane] = is_same ? clamp_value(reused) : prediction;
                      contexts[lane] = is_same ? kReusedContext + (difference != 0) : context;
                    });
    }
  }

  void code_genotype(size_t index) {
    const GenotypePlanes& planes = genotypes_[index];
    const Plane<int16_t> predictions = grid_.allocate_plane<int16_t>(field_.row_counts[index]);
    for_each_cell(grid_, field_.row_counts[index],
                  [predictions = predictions.data(), counts = planes.mismatch_counts.data(),
                   base_costs = planes.base_costs.data(),
                   qualities = qualities_.data()](size_t row, size_t lane) {
                    predictions[lane] = clamp_value(static_cast<int16_t>(
                        base_costs[lane] +
                        get_mismatch_cost(counts[lane], static_cast<int16_t>(qualities[row]))));
                  });
    if (index > 2) reuse_mismatch_costs(index, predictions.data());
    const Genotype genotype = Genotype::get_by_index(index);
    const unsigned stream = index < 3 ? index : 3 + (genotype.low == genotype.high);
    code_residuals(context_, index, kLikelihoodStream + stream, planes.contexts.data(),
                   predictions.data());
  }

  static constexpr int16_t kInitialQuality = 33 * 4;

  const FieldContext& context_;
  const Grid& grid_;
  FieldPlanes& field_;
  uint32_t row_count_;
  /// The reads of the called alleles.
  Plane<int16_t> called_depths_;
  Plane<int32_t> qualities_;
  std::vector<GenotypePlanes> genotypes_;
};

/// Returns each cell's second smallest PL, or a negative number if it lacks one.
Plane<int16_t> find_likelihood_margins(const Grid& grid, const FieldPlanes& likelihoods) {
  const uint32_t row_count = likelihoods.row_counts[0];
  // As unsigned numbers, the sentinels are larger than any PL.
  const Plane<int16_t> minima = grid.allocate_plane<int16_t>(row_count);
  Plane<int16_t> margins = grid.allocate_plane<int16_t>(row_count);
  for_each_lane(grid, row_count,
                [minima = minima.data(), margins = margins.data(),
                 values = likelihoods.values[0].data()](size_t lane) {
                  minima[lane] = values[lane];
                  margins[lane] = -1;
                });
  for (size_t index = 1; index < likelihoods.values.size(); ++index) {
    for_each_lane(grid, likelihoods.row_counts[index],
                  [minima = minima.data(), seconds = margins.data(),
                   values = likelihoods.values[index].data()](size_t lane) {
                    const uint16_t value = values[lane];
                    const uint16_t minimum = minima[lane];
                    minima[lane] = static_cast<int16_t>(std::min(minimum, value));
                    seconds[lane] = static_cast<int16_t>(
                        std::min<uint16_t>(seconds[lane], std::max(minimum, value)));
                  });
  }
  return margins;
}

}  // namespace

void code_likelihoods(const FieldContext& context) {
  if (context.source == nullptr) return code_generic_values(context);
  LikelihoodCoder(context).code_planes();
}

void code_genotype_qualities(const FieldContext& context) {
  if (context.source == nullptr || context.field.values.size() > 1)
    return code_generic_values(context);
  const int16_t* values = context.field.values[0].data();
  // Most callers cap GQ at 99.
  int32_t cap = 99;
  if (context.coder.is_encoding()) {
    run_vectorized([&, count = context.grid.get_lane_count(context.field.row_counts[0])] {
      int16_t maximum = 0;
      for (size_t lane = 0; lane < count; ++lane) maximum = std::max(maximum, values[lane]);
      cap = maximum;
    });
  }
  context.coder.code_site_column(&cap, 1);
  const bool is_from_depth = context.source->role == FieldRole::kDepth;
  const Plane<int16_t> margins =
      is_from_depth ? Plane<int16_t>() : find_likelihood_margins(context.grid, *context.source);
  code_predicted_values(
      context, 0, kLikelihoodStream,
      [cap = static_cast<int16_t>(cap), factor = static_cast<int16_t>(is_from_depth ? 3 : 1),
       sources = is_from_depth ? context.source->values[0].data() : margins.data(),
       states = context.calls.states.data()](size_t /*row*/, size_t lane) {
        const int16_t source = sources[lane];
        const int16_t quality = std::min(clamp_value(static_cast<int16_t>(source * factor)), cap);
        const uint8_t size = source < 0 ? 0 : quality == cap ? 1 : 2 + (quality > 30);
        return Prediction{quality, static_cast<uint8_t>(size * 4 + states[lane])};
      });
}

}  // namespace fidelis::codec
