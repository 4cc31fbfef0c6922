#include "codec/field/likelihood_model.h"

namespace fidelis::codec {
namespace {

constexpr int16_t kInitialQuality = 33 * 4;
constexpr int32_t kInitialMatchNoise = 2;
constexpr int32_t kInitialMismatchNoise = 3;
/// Enough to fit a site's parameters.
constexpr uint32_t kMaxFitLaneCount = 128;

struct ErrorSums {
  uint32_t cell_count = 0;
  uint32_t read_count = 0;
  uint32_t magnitude_sum = 0;
  int32_t signed_sum = 0;
};

/// Adds the errors of the cells that have mismatching reads, or of those that have none.
template <bool kHasMismatches>
[[gnu::always_inline]] inline void add_errors(const FieldContext& context,
                                              const GenotypeReads reads, size_t row,
                                              int16_t quality, ErrorSums& sums) {
  if (reads.index >= context.field.numeric_counts[row]) return;
  const int16_t* values = context.field.values[reads.index].data();
  const ValueSlot slot(context.field, reads.index);
  uint16_t cell_count = 0;
  uint16_t read_count = 0;
  int32_t signed_sum = 0;
  uint32_t magnitude_sum = 0;
  const size_t first_lane = context.grid.get_lane_count(row);
  visit_lanes(std::min(context.grid.pitch, kMaxFitLaneCount), [&, reads, values, slot, first_lane,
                                                               quality](size_t sample) {
    const size_t lane = first_lane + sample;
    const ReadCounts counts = reads.count_reads(lane);
    const auto error = static_cast<int16_t>(values[lane] - predict_likelihood(counts, quality));
    const bool has_reads = kHasMismatches
                               ? (counts.mismatch_count > 0) & (counts.mismatch_count < 512)
                               : counts.mismatch_count == 0;
    const bool is_used = slot.is_present(lane) & !counts.is_called & has_reads;
    const int16_t used_error = is_used ? error : int16_t{0};
    cell_count += is_used;
    read_count += is_used ? counts.mismatch_count : 0;
    signed_sum += used_error;
    magnitude_sum += std::min<uint16_t>(std::abs(used_error), kHasMismatches ? 4096 : 8);
  });
  sums = {sums.cell_count + cell_count, sums.read_count + read_count,
          sums.magnitude_sum + magnitude_sum, sums.signed_sum + signed_sum};
}

/// Adds the errors of both homozygous genotypes; of a haploid row, those of both alleles.
[[gnu::always_inline]] inline void add_mismatch_errors(const FieldContext& context,
                                                       const std::array<GenotypeReads, 3>& reads,
                                                       size_t row, int16_t quality,
                                                       ErrorSums& sums) {
  add_errors<true>(context, reads[0], row, quality, sums);
  add_errors<true>(context, reads[context.field.numeric_counts[row] == 2 ? 1 : 2], row, quality,
                   sums);
}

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

}  // namespace

void LikelihoodColumns::fit_block(const FieldContext& context,
                                  const std::array<GenotypeReads, 3>& reads) {
  constexpr size_t kFitRowCount = 32;
  const size_t row_count = context.field.row_counts[0];
  std::fill_n(qualities_.data(), row_count, 0);
  std::fill_n(match_noises_.data(), row_count, kInitialMatchNoise);
  std::fill_n(mismatch_noises_.data(), row_count, kInitialMismatchNoise);
  qualities_[0] = run_vectorized([&] {
    ErrorSums sums;
    for (size_t row = 0; row < row_count; row += row_count / kFitRowCount + 1)
      add_mismatch_errors(context, reads, row, kInitialQuality, sums);
    return fit_quality_step(sums, kInitialQuality);
  });
}

void LikelihoodColumns::fit_sites(const FieldContext& context,
                                  const std::array<GenotypeReads, 3>& reads) {
  run_vectorized([&] {
    int16_t quality = kInitialQuality;
    int32_t match_noise = kInitialMatchNoise;
    int32_t mismatch_noise = kInitialMismatchNoise;
    for (size_t row = 0; row < context.field.row_counts[0]; ++row) {
      ErrorSums sums;
      add_mismatch_errors(context, reads, row, quality, sums);
      qualities_[row] = fit_quality_step(sums, quality);
      if (qualities_[row] != 0) {
        quality = static_cast<int16_t>(quality + qualities_[row]);
        sums = {};
        add_errors<true>(context, reads[2], row, quality, sums);
      }
      // Errors of reads are independent, so this is the variance per read.
      const uint64_t variance = uint64_t{sums.magnitude_sum} * sums.magnitude_sum /
                                std::max(uint64_t{sums.read_count} * sums.cell_count, uint64_t{1});
      mismatch_noises_[row] = mismatch_noise = update_noise(
          sums, variance, mismatch_noise,
          [](uint64_t metric) { return std::min<int32_t>(std::bit_width(metric / 16), 7); });
      sums = {};
      add_errors<false>(context, reads[1], row, quality, sums);
      match_noises_[row] = match_noise = update_noise(
          sums, sums.magnitude_sum * 64 / std::max(sums.cell_count, 1U), match_noise,
          [](uint64_t metric) { return (metric >= 8) + (metric >= 36) + (metric >= 200); });
    }
  });
}

void LikelihoodColumns::code_columns(const FieldContext& context,
                                     const std::array<GenotypeReads, 3>& reads) {
  const uint32_t row_count = context.field.row_counts[0];
  if (context.coder.has_minimal_site_columns()) {
    fit_block(context, reads);
  } else if (context.coder.is_encoding()) {
    fit_sites(context, reads);
  }
  context.coder.code_site_column(qualities_.data(), row_count);
  context.coder.code_site_column(match_noises_.data(), row_count);
  context.coder.code_site_column(mismatch_noises_.data(), row_count);
  // The column holds steps from the preceding site.
  uint32_t quality = kInitialQuality;
  for (int32_t& step : std::span(qualities_.data(), row_count))
    step = static_cast<int32_t>(quality += step);
}

}  // namespace fidelis::codec
