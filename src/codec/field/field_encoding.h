#pragma once

#include <bit>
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
  bool operator==(const ErrorSums&) const = default;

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

/// What the encoder's choices for a whole block of one numeric field follow from.
struct FieldStatistics {
  /// The errors are those of every this many rows of a block.
  static uint32_t get_error_row_step(uint32_t block_row_count) { return block_row_count / 32 + 1; }

  /// The first rule of cell_ends.h that no cell breaks.
  int32_t choose_end_rule() const { return std::countr_one(broken_end_rules); }
  bool has_many_marks() const { return mark_count * 12 > mark_cell_count; }
  bool has_same_choices(const FieldStatistics& other) const {
    return choose_end_rule() == other.choose_end_rule() && max_value == other.max_value &&
           has_many_marks() == other.has_many_marks() && quality_errors == other.quality_errors;
  }

  /// A bit for each rule.
  uint8_t broken_end_rules = 0;
  /// Of GQ.
  int16_t max_value = 0;
  /// Of PL and LPL: some cells, and those among them that likelihood_shortcuts.h would mark.
  size_t mark_cell_count = 0;
  size_t mark_count = 0;
  ErrorSums quality_errors;
};

/// What the encoder of one numeric field knows beyond the rows at hand.
struct FieldEncoding {
  /// Of the whole block.
  FieldStatistics statistics;

  /// Passed from one strip to the next. By value index.
  std::vector<GenomeState> genome_states;
  /// The last row's first three PL and total depths, one after the other, and its cell ends.
  Plane<int16_t> last_likelihoods;
  Plane<uint8_t> last_ends;
};

}  // namespace fidelis::codec
