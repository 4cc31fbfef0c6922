#pragma once

#include <vector>

#include "codec/simd/plane.h"

namespace fidelis::codec {

/// The errors of predicted PL; see likelihood_columns.h.
struct ErrorSums {
  void add_sums(const ErrorSums& other) {
    cell_count += other.cell_count;
    read_count += other.read_count;
    magnitude_sum += other.magnitude_sum;
    signed_sum += other.signed_sum;
  }

  uint32_t cell_count = 0;
  uint32_t read_count = 0;
  uint32_t magnitude_sum = 0;
  int32_t signed_sum = 0;
};

/// The predictor of genome_predictor.h after the rows so far.
struct GenomeState {
  /// By sample: the moving average of its deviations from the centers, and the last one.
  Plane<int16_t> averages;
  Plane<int16_t> lasts;
  int16_t center = 0;
  int16_t blend = 0;
};

/// What the encoder of one numeric field knows beyond the rows at hand. A block's rows are
/// surveyed and then coded, each either at once or in consecutive strips.
struct FieldEncoding {
  /// Results of the survey. A bit for each rule of cell_ends.h that a cell breaks.
  uint8_t broken_end_rules = 0;
  /// Of GQ.
  int16_t max_value = 0;
  /// Of PL and LPL, each in a sample of the rows.
  size_t mark_count = 0;
  ErrorSums quality_errors;

  /// Passed from one strip to the next. By value index.
  std::vector<GenomeState> genome_states;
  /// The last row's first three PL and total depths, one after the other, and its cell ends.
  Plane<int16_t> last_likelihoods;
  Plane<uint8_t> last_ends;
};

}  // namespace fidelis::codec
