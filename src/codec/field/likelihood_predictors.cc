#include "codec/field/likelihood_model.h"
#include "codec/field/likelihood_shortcuts.h"
#include "codec/field/predictors.h"

namespace fidelis::codec {
namespace {

/// One for each biallelic genotype, one for other heterozygotes, and one for other homozygotes.
constexpr unsigned kFirstGenotypeStream = kFirstValueStream + kValueStreamCount;
/// Multi-allelic genotypes reuse the costs of this many first genotypes.
constexpr size_t kMaxReusedCount = 10;

class LikelihoodCoder {
 public:
  explicit LikelihoodCoder(const FieldContext& context)
      : context_(context),
        grid_(context.grid),
        field_(context.field),
        row_count_(field_.row_counts[0]),
        reference_depths_(grid_, *context.source, 0, row_count_),
        alternate_depths_(grid_, *context.source, 1, row_count_),
        called_depths_(grid_.allocate_plane<int16_t>(row_count_)),
        columns_(row_count_) {}

  void code_planes() {
    sum_called_depths();
    const std::array<GenotypeReads, 3> reads = {
        get_reads(0, {0, 0}, reference_depths_, reference_depths_),
        get_reads(1, {0, 1}, reference_depths_, alternate_depths_),
        get_reads(2, {1, 1}, alternate_depths_, alternate_depths_)};
    columns_.code_columns(context_, reads);
    const LikelihoodShortcuts shortcuts(context_);
    code_biallelic_genotype<0>(reads[0], shortcuts);
    code_biallelic_genotype<1>(reads[1], shortcuts);
    code_biallelic_genotype<2>(reads[2], shortcuts);
    shortcuts.restore_values();
    for (size_t index = 0; index < field_.values.size() && field_.values.size() > 3; ++index) {
      code_multiallelic_genotype(index);
    }
  }

 private:
  /// What a later genotype needs to reuse the cost of an earlier one.
  struct ReusableCosts {
    /// kMissingValue in the lanes of the call.
    Plane<int16_t> mismatch_counts;
    Plane<int16_t> match_costs;
  };

  GenotypeReads get_reads(size_t index, Genotype genotype, const SourcePlane& low_depths,
                          const SourcePlane& high_depths) const {
    return {static_cast<uint8_t>(index),
            genotype,
            low_depths.data(),
            high_depths.data(),
            called_depths_.data(),
            context_.calls.states.data(),
            context_.calls.low_alleles.data(),
            context_.calls.high_alleles.data()};
  }

  void sum_called_depths() {
    const auto get_called_depth = [lows = context_.calls.low_alleles.data(),
                                   highs = context_.calls.high_alleles.data()](
                                      uint8_t allele, const int16_t* depths, size_t lane) {
      const int16_t depth = clamp_value(depths[lane]);
      const bool is_called = (lows[lane] == allele) | (highs[lane] == allele);
      return is_called ? depth : int16_t{0};
    };
    int16_t* sums = called_depths_.data();
    for_each_lane(
        grid_, row_count_,
        [=, first = reference_depths_.data(), second = alternate_depths_.data()](size_t lane) {
          sums[lane] = static_cast<int16_t>(get_called_depth(0, first, lane) +
                                            get_called_depth(1, second, lane));
        });
    const FieldPlanes& source = *context_.source;
    for (size_t allele = 2; allele < source.values.size(); ++allele) {
      for_each_lane(grid_, source.row_counts[allele],
                    [=, depths = source.values[allele].data()](size_t lane) {
                      sums[lane] =
                          static_cast<int16_t>(sums[lane] + get_called_depth(allele, depths, lane));
                    });
    }
  }

  template <size_t kIndex>
  void code_biallelic_genotype(const GenotypeReads& reads, const LikelihoodShortcuts& shortcuts) {
    if (kIndex >= field_.values.size()) return;
    PredictedPlane plane(context_, kIndex);
    columns_.predict_plane(plane, [reads](size_t lane) {
      // Constants let the compiler drop the terms of other genotypes.
      GenotypeReads fixed_reads = reads;
      fixed_reads.index = kIndex;
      fixed_reads.genotype = {kIndex / 2, (kIndex + 1) / 2};
      return fixed_reads.count_reads(lane);
    });
    shortcuts.skip_lanes(kIndex, plane.get_contexts());
    plane.code_values(kFirstGenotypeStream + kIndex);
  }

  /// For the first three genotypes, only prepares their reuse.
  void code_multiallelic_genotype(size_t index) {
    const uint32_t row_count = field_.row_counts[std::max<size_t>(index, 3)];
    const Genotype genotype = Genotype::get_by_index(index);
    const SourcePlane low_depths(grid_, *context_.source, genotype.low, row_count);
    const SourcePlane high_depths(grid_, *context_.source, genotype.high, row_count);
    const GenotypeReads reads = get_reads(index, genotype, low_depths, high_depths);
    ReusableCosts costs{grid_.allocate_plane<int16_t>(row_count),
                        grid_.allocate_plane<int16_t>(row_count)};
    for_each_lane(grid_, row_count,
                  [reads, counts = costs.mismatch_counts.data(),
                   match_costs = costs.match_costs.data()](size_t lane) {
                    const ReadCounts read_counts = reads.count_reads(lane);
                    counts[lane] =
                        read_counts.is_called ? kMissingValue : read_counts.mismatch_count;
                    match_costs[lane] = read_counts.get_match_cost();
                  });
    if (index >= 3) {
      PredictedPlane plane(context_, index);
      columns_.predict_plane(plane, [reads](size_t lane) { return reads.count_reads(lane); });
      reuse_costs(row_count, costs, plane);
      plane.code_values(kFirstGenotypeStream + 3 + (genotype.low == genotype.high));
    }
    if (index < kMaxReusedCount) reusable_costs_.push_back(std::move(costs));
  }

  /// Where an earlier genotype has the same mismatching reads, their cost is known.
  void reuse_costs(uint32_t row_count, const ReusableCosts& costs,
                   const PredictedPlane& plane) const {
    for (size_t earlier = 0; earlier < reusable_costs_.size(); ++earlier) {
      for_each_lane(grid_, row_count,
                    [counts = costs.mismatch_counts.data(), match_costs = costs.match_costs.data(),
                     contexts = plane.get_contexts(), predictions = plane.get_predictions(),
                     earlier_counts = reusable_costs_[earlier].mismatch_counts.data(),
                     earlier_costs = reusable_costs_[earlier].match_costs.data(),
                     earlier_values = field_.values[earlier].data()](size_t lane) {
                      const uint8_t context = contexts[lane];
                      const int16_t prediction = predictions[lane];
                      const bool is_same = (counts[lane] == earlier_counts[lane]) &
                                           (counts[lane] != kMissingValue) &
                                           (context != kSkippedContext);
                      const int16_t reused = clamp_value(static_cast<int16_t>(
                          earlier_values[lane] + match_costs[lane] - earlier_costs[lane]));
                      predictions[lane] = is_same ? reused : prediction;
                      contexts[lane] = is_same ? kReusedLikelihoodContext : context;
                    });
    }
  }

  const FieldContext& context_;
  const Grid& grid_;
  FieldPlanes& field_;
  uint32_t row_count_;
  SourcePlane reference_depths_;
  SourcePlane alternate_depths_;
  /// The reads of the called alleles.
  Plane<int16_t> called_depths_;
  LikelihoodColumns columns_;
  std::vector<ReusableCosts> reusable_costs_;
};

/// Returns each cell's second smallest PL, or a negative number if it lacks one.
Plane<int16_t> find_second_likelihoods(const Grid& grid, const FieldPlanes& likelihoods) {
  const uint32_t row_count = likelihoods.row_counts[0];
  const Plane<int16_t> minimum_plane = grid.allocate_plane<int16_t>(row_count);
  Plane<int16_t> second_plane = grid.allocate_plane<int16_t>(row_count);
  // As unsigned numbers, the sentinels are larger than any PL.
  const auto add_value = [](uint16_t value, int16_t& minimum, int16_t& second) {
    second = static_cast<int16_t>(std::min<uint16_t>(second, std::max<uint16_t>(minimum, value)));
    minimum = static_cast<int16_t>(std::min<uint16_t>(minimum, value));
  };
  int16_t* minima = minimum_plane.data();
  int16_t* seconds = second_plane.data();
  const SourcePlane middle(grid, likelihoods, 1, row_count);
  const SourcePlane last(grid, likelihoods, 2, row_count);
  for_each_lane(grid, row_count,
                [=, first = likelihoods.values[0].data(), middle = middle.data(),
                 last = last.data()](size_t lane) {
                  int16_t minimum = first[lane];
                  int16_t second = -1;
                  add_value(middle[lane], minimum, second);
                  add_value(last[lane], minimum, second);
                  minima[lane] = minimum;
                  seconds[lane] = second;
                });
  for (size_t index = 3; index < likelihoods.values.size(); ++index) {
    for_each_lane(grid, likelihoods.row_counts[index],
                  [=, values = likelihoods.values[index].data()](size_t lane) {
                    add_value(values[lane], minima[lane], seconds[lane]);
                  });
  }
  return second_plane;
}

}  // namespace

void code_likelihoods(const FieldContext& context) {
  if (context.source == nullptr) return code_generic_values(context);
  LikelihoodCoder(context).code_planes();
}

void code_genotype_qualities(const FieldContext& context) {
  if (context.source == nullptr || context.field.values.size() > 1)
    return code_generic_values(context);
  // Most callers cap GQ, at 99.
  int32_t cap = 0;
  if (context.coder.is_encoding()) {
    cap = run_vectorized([values = context.field.values[0].data(),
                          count = context.grid.get_lane_count(context.field.row_counts[0])] {
      int16_t maximum = 0;
      for (size_t lane = 0; lane < count; ++lane) maximum = std::max(maximum, values[lane]);
      return maximum;
    });
  }
  context.coder.code_site_column(&cap, 1);
  const bool is_from_depth = context.source->role == FieldRole::kDepth;
  const Plane<int16_t> seconds =
      is_from_depth ? Plane<int16_t>() : find_second_likelihoods(context.grid, *context.source);
  code_predicted_values(
      context, 0, kFirstValueStream + kValueStreamCount,
      [cap = static_cast<int16_t>(cap), factor = static_cast<int16_t>(is_from_depth ? 3 : 1),
       sources = is_from_depth ? context.source->values[0].data() : seconds.data(),
       states = context.calls.states.data()](size_t lane) {
        const int16_t source = sources[lane];
        const int16_t quality = std::min(clamp_value(static_cast<int16_t>(source * factor)), cap);
        const int16_t size = source < 0 ? 0 : quality == cap ? 4 : 8;
        return Prediction{quality, static_cast<int16_t>(size + states[lane])};
      });
}

}  // namespace fidelis::codec
