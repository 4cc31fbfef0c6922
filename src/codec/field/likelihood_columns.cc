#include "codec/field/likelihood_columns.h"

#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/likelihood_columns.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/likelihood_model-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

constexpr int16_t kInitialQuality = 33 * 4;
constexpr int32_t kInitialMatchNoise = 2;
constexpr int32_t kInitialMismatchNoise = 3;
/// Enough to fit a site's parameters.
constexpr uint32_t kMaxFitLaneCount = 128;

/// Sums the errors of the cells that have mismatching reads, or of those that have none.
template <bool kHasMismatches>
class ErrorCounter {
 public:
  HWY_INLINE ErrorCounter(const FieldContext& context, const ReadLoader& loader, int16_t quality)
      : context_(context), loader_(loader), quality_(quality) {}

  template <size_t kIndex>
  HWY_INLINE void add_errors(size_t row) {
    const FieldPlanes& field = context_.field;
    if (static_cast<int32_t>(kIndex) >= field.numeric_counts[row]) return;
    const size_t first_lane = context_.grid.get_lane_count(row);
    const size_t count = std::min(context_.grid.sample_count, kMaxFitLaneCount);
    for (size_t sample = 0; sample < count; sample += kByteLaneCount) {
      const size_t lane = first_lane + sample;
      const ByteMask is_present = hn::And(find_present_lanes(load_bytes(&field.ends[lane]), kIndex),
                                          mask_first_lanes(count - sample));
      add_vector(loader_.load_reads(lane).count_biallelic_reads<kIndex>(), is_present,
                 load_values(&field.values[kIndex][lane]));
    }
  }

  /// Adds the errors of both homozygous genotypes; of a haploid row, those of both alleles.
  HWY_INLINE void add_homozygous_errors(size_t row) {
    add_errors<0>(row);
    if (context_.field.numeric_counts[row] == 2) return add_errors<1>(row);
    add_errors<2>(row);
  }

  HWY_INLINE ErrorSums get_sums() const {
    return {cell_count_, static_cast<uint32_t>(read_counts_.get_sum()),
            static_cast<uint32_t>(magnitudes_.get_sum()), errors_.get_sum()};
  }

 private:
  HWY_INLINE void add_vector(const ReadCounts& reads, ByteMask is_present, Values values) {
    const Values zeros = set_values(0);
    const Values counts = reads.mismatch_counts;
    const ValueMask has_reads =
        kHasMismatches ? (zeros < counts) & (counts < set_values(512)) : counts == zeros;
    const ValueMask is_used = widen_mask(hn::AndNot(reads.is_called, is_present)) & has_reads;
    const Values errors =
        keep_values(is_used, values - reads.predict_likelihoods(set_values(quality_)));
    cell_count_ += hn::CountTrue(ByteTag(), narrow_mask(is_used));
    read_counts_.add_values(keep_values(is_used, counts));
    errors_.add_values(errors);
    magnitudes_.add_values(get_minima(clamp_values(get_maxima(errors, zeros - errors)),
                                      set_values(kHasMismatches ? 4096 : 8)));
  }

  const FieldContext& context_;
  const ReadLoader& loader_;
  int16_t quality_;
  uint32_t cell_count_ = 0;
  ValueSum read_counts_;
  ValueSum magnitudes_;
  ValueSum errors_;
};

/// Returns the change that removes the bias, if that is worth its bits.
int32_t fit_quality_step(const ErrorSums& sums, int16_t quality) {
  // A bias of a fraction `f` of the mean error costs about `f * f / 2` bits per cell.
  const uint64_t bias = std::abs(sums.signed_sum);
  if (bias * bias * sums.cell_count <= uint64_t{sums.magnitude_sum} * sums.magnitude_sum * 16)
    return 0;
  return std::clamp<int64_t>(quality + int64_t{sums.signed_sum} * 4 / sums.read_count, 0, 1023) -
         quality;
}

/// Returns `classify(metric)`, or `previous` if a metric within a factor of 1.5 gives that.
template <typename Classifier>
int32_t update_noise(const ErrorSums& sums, uint64_t metric, int32_t previous,
                     Classifier classify) {
  constexpr uint32_t kMinCellCount = 12;
  const bool is_near = classify(metric * 2 / 3) <= previous && previous <= classify(metric * 3 / 2);
  return sums.cell_count < kMinCellCount || is_near ? previous : classify(metric);
}

int32_t update_mismatch_noise(const ErrorSums& sums, int32_t previous) {
  // Errors of reads are independent, so this is the variance per read.
  const uint64_t variance = uint64_t{sums.magnitude_sum} * sums.magnitude_sum /
                            std::max(uint64_t{sums.read_count} * sums.cell_count, uint64_t{1});
  return update_noise(sums, variance, previous, [](uint64_t metric) {
    return std::min<int32_t>(std::bit_width(metric / 16), 7);
  });
}

int32_t update_match_noise(const ErrorSums& sums, int32_t previous) {
  return update_noise(
      sums, sums.magnitude_sum * 64 / std::max(sums.cell_count, 1U), previous,
      [](uint64_t metric) { return (metric >= 8) + (metric >= 36) + (metric >= 200); });
}

ErrorSums sum_block_errors(const FieldContext& context) {
  const FieldPlanes& field = context.field;
  const size_t step = FieldStatistics::get_error_row_step(field.get_block().row_counts[0]);
  const SourcePlane alternate_depths(context.grid, *context.source, 1, field.row_counts[0]);
  const ReadLoader loader(context, alternate_depths);
  ErrorCounter<true> counter(context, loader, kInitialQuality);
  for (size_t row = round_up(field.first_row, step) - field.first_row; row < field.row_counts[0];
       row += step) {
    counter.add_homozygous_errors(row);
  }
  return counter.get_sums();
}

/// Returns the quality before the first row.
uint32_t fit_block(const FieldContext& context, const LikelihoodColumns& columns) {
  const size_t row_count = context.field.row_counts[0];
  std::fill_n(columns.qualities.data(), row_count, 0);
  std::fill_n(columns.match_noises.data(), row_count, kInitialMatchNoise);
  std::fill_n(columns.mismatch_noises.data(), row_count, kInitialMismatchNoise);
  const int32_t step =
      fit_quality_step(context.encoding->statistics.quality_errors, kInitialQuality);
  if (context.field.first_row != 0) return kInitialQuality + step;
  columns.qualities[0] = step;
  return kInitialQuality;
}

void fit_sites(const FieldContext& context, const ReadLoader& loader,
               const LikelihoodColumns& columns) {
  int16_t quality = kInitialQuality;
  int32_t match_noise = kInitialMatchNoise;
  int32_t mismatch_noise = kInitialMismatchNoise;
  for (size_t row = 0; row < context.field.row_counts[0]; ++row) {
    ErrorCounter<true> counter(context, loader, quality);
    counter.add_homozygous_errors(row);
    ErrorSums sums = counter.get_sums();
    columns.qualities[row] = fit_quality_step(sums, quality);
    if (columns.qualities[row] != 0) {
      quality = static_cast<int16_t>(quality + columns.qualities[row]);
      ErrorCounter<true> unbiased_counter(context, loader, quality);
      unbiased_counter.add_errors<2>(row);
      sums = unbiased_counter.get_sums();
    }
    columns.mismatch_noises[row] = mismatch_noise = update_mismatch_noise(sums, mismatch_noise);
    ErrorCounter<false> match_counter(context, loader, quality);
    match_counter.add_errors<1>(row);
    columns.match_noises[row] = match_noise =
        update_match_noise(match_counter.get_sums(), match_noise);
  }
}

LikelihoodColumns code_site_columns(const FieldContext& context,
                                    const SourcePlane& alternate_depths) {
  const uint32_t row_count = context.field.row_counts[0];
  LikelihoodColumns columns{Plane<int32_t>(row_count), Plane<int32_t>(row_count),
                            Plane<int32_t>(row_count)};
  uint32_t quality = kInitialQuality;
  if (context.coder.has_minimal_site_columns()) {
    quality = fit_block(context, columns);
  } else if (context.coder.is_encoding()) {
    fit_sites(context, ReadLoader(context, alternate_depths), columns);
  }
  context.coder.code_site_column(columns.qualities.data(), row_count);
  context.coder.code_site_column(columns.match_noises.data(), row_count);
  context.coder.code_site_column(columns.mismatch_noises.data(), row_count);
  // The column holds steps from the preceding site.
  for (int32_t& step : std::span(columns.qualities.data(), row_count))
    step = static_cast<int32_t>(quality += step);
  return columns;
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void LikelihoodColumns::collect_error_statistics(const FieldContext& context,
                                                 FieldStatistics& statistics) {
  if (context.coder.has_minimal_site_columns())
    statistics.quality_errors.add_sums(FIDELIS_DISPATCH(sum_block_errors)(context));
}

LikelihoodColumns LikelihoodColumns::code_columns(const FieldContext& context,
                                                  const SourcePlane& alternate_depths) {
  return FIDELIS_DISPATCH(code_site_columns)(context, alternate_depths);
}

}  // namespace fidelis::codec
#endif
