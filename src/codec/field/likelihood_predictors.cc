#include "codec/field/likelihood_columns.h"
#include "codec/field/likelihood_shortcuts.h"
#include "codec/field/predictors.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/likelihood_predictors.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/likelihood_model-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

/// One for each biallelic genotype, one for other heterozygotes, and one for other homozygotes.
constexpr unsigned kFirstGenotypeStream = kFirstValueStream + kValueStreamCount;
constexpr size_t kBiallelicCount = 3;
/// Multi-allelic genotypes reuse the costs of this many first genotypes.
constexpr size_t kMaxReusedCount = 10;
constexpr uint8_t kReusedContext = 15;

/// The columns of LikelihoodColumns in a vector of cells.
struct SiteParameters {
  Values qualities;
  ByteVector match_noises;
  ByteVector mismatch_noises;

  HWY_INLINE Predictions predict_likelihoods(const ReadCounts& reads) const {
    return {reads.predict_likelihoods(qualities),
            reads.get_contexts(match_noises, mismatch_noises)};
  }
};

/// What later genotypes need to reuse the cost of an earlier one's mismatching reads.
struct ReusableCosts {
  /// kMissingValue in the lanes of the call.
  Plane<int16_t> mismatch_counts;
  /// The genotype's PL minus the cost of its matching reads.
  Plane<int16_t> costs;
};

class LikelihoodCoder {
 public:
  explicit LikelihoodCoder(const FieldContext& context)
      : context_(context),
        grid_(context.grid),
        field_(context.field),
        alternate_depths_(grid_, *context.source, 1, field_.row_counts[0]),
        loader_(context, alternate_depths_),
        columns_(LikelihoodColumns::code_columns(context, alternate_depths_)) {}

  void code_planes() {
    const size_t plane_count = field_.values.size();
    const LikelihoodShortcuts shortcuts(context_);
    if (plane_count >= kBiallelicCount) {
      code_biallelic_genotypes(shortcuts);
    } else {
      for (size_t index = 0; index < plane_count; ++index) code_genotype(index);
    }
    for (size_t index = kBiallelicCount; index < plane_count; ++index) {
      while (reusable_costs_.size() < std::min(index, kMaxReusedCount))
        keep_costs(reusable_costs_.size(), field_.row_counts[index]);
      code_genotype(index);
    }
  }

 private:
  template <typename Visitor>
  HWY_INLINE void visit_sites(size_t row_count, Visitor visit) const {
    for_each_vector(
        grid_, row_count,
        [=](size_t lane, Values qualities, Values match_noises, Values mismatch_noises) HWY_ATTR {
          [[clang::always_inline]] visit(lane,
                                         SiteParameters{qualities, narrow_values(match_noises),
                                                        narrow_values(mismatch_noises)});
        },
        columns_.qualities.data(), columns_.match_noises.data(), columns_.mismatch_noises.data());
  }

  /// Predicts the three planes in one pass, because they share most of the arithmetic.
  void code_biallelic_genotypes(const LikelihoodShortcuts& shortcuts) const {
    const PredictedPlane planes[] = {{context_, 0}, {context_, 1}, {context_, 2}};
    visit_sites(
        field_.row_counts[0],
        [loader = loader_, ends = field_.ends.data(), first = PredictionWriter(planes[0]),
         second = PredictionWriter(planes[1]),
         third = PredictionWriter(planes[2])](size_t lane, const SiteParameters& site) HWY_ATTR {
          const CellReads reads = loader.load_reads(lane);
          const ByteVector cell_ends = load_bytes(ends + lane);
          first.store_predictions(lane, 0, cell_ends,
                                  site.predict_likelihoods(reads.count_biallelic_reads<0>()));
          third.store_predictions(lane, 2, cell_ends,
                                  site.predict_likelihoods(reads.count_biallelic_reads<2>()));
          second.store_predictions(lane, 1, cell_ends,
                                   site.predict_likelihoods(reads.count_biallelic_reads<1>()));
        });
    for (size_t index = 0; index < kBiallelicCount; ++index) {
      shortcuts.skip_lanes(index, planes[index].get_contexts());
      planes[index].code_values(kFirstGenotypeStream + index);
    }
    shortcuts.restore_values();
  }

  /// Calls `visit(lane, site, reads)` with the reads of any genotype.
  template <typename Visitor>
  HWY_INLINE void visit_reads(Genotype genotype, size_t row_count, Visitor visit) const {
    const SourcePlane low_depths(grid_, *context_.source, genotype.low, row_count);
    const SourcePlane high_depths(grid_, *context_.source, genotype.high, row_count);
    visit_sites(
        row_count, [=, loader = loader_, lows = low_depths.data(), highs = high_depths.data()](
                       size_t lane, const SiteParameters& site) HWY_ATTR {
          [[clang::always_inline]] visit(
              lane, site,
              loader.load_reads(lane).count_reads(genotype, clamp_values(load_values(lows + lane)),
                                                  clamp_values(load_values(highs + lane))));
        });
  }

  /// For a genotype that has been coded.
  void keep_costs(size_t index, size_t row_count) {
    const ReusableCosts& kept = reusable_costs_.emplace_back(ReusableCosts{
        grid_.allocate_plane<int16_t>(row_count), grid_.allocate_plane<int16_t>(row_count)});
    visit_reads(Genotype::get_by_index(index), row_count,
                [counts = kept.mismatch_counts.data(), costs = kept.costs.data(),
                 values = field_.values[index].data()](size_t lane, const SiteParameters& /*site*/,
                                                       const ReadCounts& reads) HWY_ATTR {
                  store_values(select_values(reads.is_called, set_values(kMissingValue),
                                             reads.mismatch_counts),
                               counts + lane);
                  store_values(load_values(values + lane) - reads.get_match_costs(), costs + lane);
                });
  }

  /// Where an earlier genotype has the same mismatching reads, their cost is known.
  static HWY_INLINE Predictions reuse_costs(std::span<const ReusableCosts> earlier_costs,
                                            size_t lane, const ReadCounts& reads,
                                            Predictions predictions) {
    Values costs = set_values(0);
    ValueMask is_known = costs < costs;
    for (const ReusableCosts& earlier : earlier_costs) {
      const ValueMask is_same =
          reads.mismatch_counts == load_values(&earlier.mismatch_counts[lane]);
      costs = select_values(is_same, load_values(&earlier.costs[lane]), costs);
      is_known = is_known | is_same;
    }
    const ByteMask is_reused = hn::AndNot(reads.is_called, narrow_mask(is_known));
    return {
        select_values(is_reused, clamp_values(costs + reads.get_match_costs()), predictions.values),
        hn::IfThenElse(is_reused, set_bytes(kReusedContext), predictions.contexts)};
  }

  void code_genotype(size_t index) const {
    const Genotype genotype = Genotype::get_by_index(index);
    const PredictedPlane plane(context_, index);
    visit_reads(genotype, field_.row_counts[index],
                [index, writer = PredictionWriter(plane), ends = field_.ends.data(),
                 earlier_costs = std::span(reusable_costs_)](
                    size_t lane, const SiteParameters& site, const ReadCounts& reads) HWY_ATTR {
                  writer.store_predictions(
                      lane, index, load_bytes(ends + lane),
                      reuse_costs(earlier_costs, lane, reads, site.predict_likelihoods(reads)));
                });
    const size_t other_stream = kBiallelicCount + (genotype.low == genotype.high ? 1 : 0);
    plane.code_values(kFirstGenotypeStream + (index < kBiallelicCount ? index : other_stream));
  }

  const FieldContext& context_;
  const Grid& grid_;
  FieldPlanes& field_;
  SourcePlane alternate_depths_;
  ReadLoader loader_;
  LikelihoodColumns columns_;
  std::vector<ReusableCosts> reusable_costs_;
};

void code_likelihood_planes(const FieldContext& context) { LikelihoodCoder(context).code_planes(); }

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void code_likelihoods(const FieldContext& context) {
  if (context.source == nullptr) return code_generic_values(context);
  context.field.total_depths = context.source->total_depths;
  FIDELIS_DISPATCH(code_likelihood_planes)(context);
}

void collect_likelihood_statistics(const FieldContext& context, FieldStatistics& statistics) {
  if (context.source == nullptr) return;
  LikelihoodColumns::collect_error_statistics(context, statistics);
  LikelihoodShortcuts::collect_mark_statistics(context, statistics);
}

}  // namespace fidelis::codec
#endif
