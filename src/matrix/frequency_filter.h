#pragma once

#include <array>

#include "matrix/absent_cells.h"

namespace fidelis {

/// What a FrequencyFilter tests, over the selected samples.
struct RowFrequency {
  std::string_view contig;
  int64_t position = 0;
  /// The sum of AC over the ALT alleles, and AN.
  uint32_t copy_count = 0;
  uint32_t called_allele_count = 0;
  AbsentSamples absent_samples;
  /// The samples with a stored, derived or assumed call.
  uint32_t called_sample_count = 0;
  /// The count of the least frequent allele; needed only with several ALT alleles.
  std::optional<uint32_t> minor_copy_count;
};

/// Whether `row` passes MatrixPlan::frequency_filter. A row with an AN of 0 fails a bound of AF.
/// Errors: kFailedPrecondition where the row passes the bounds that do not need AF, and AF is
/// undefined, except by an allele that a batch lists twice.
Result<bool> passes_frequency_filter(const MatrixPlan& plan, const RowFrequency& row);

/// A member of FrequencyFilter, as users name it.
struct FrequencyOption {
  std::string_view name;
  std::optional<FrequencyBound> FrequencyFilter::* bound;
  bool is_minimum = false;
  bool is_count = false;
};

inline constexpr std::array<FrequencyOption, 5> kFrequencyOptions = {{
    {"min-ac", &FrequencyFilter::min_count, true, true},
    {"max-ac", &FrequencyFilter::max_count, false, true},
    {"max-missing-fraction", &FrequencyFilter::max_missing_fraction},
    {"min-af", &FrequencyFilter::min_frequency, true},
    {"max-af", &FrequencyFilter::max_frequency},
}};

/// Sets the bound `name` of kFrequencyOptions to a text such as "0.01" or "0.01:minor".
/// Errors: kInvalidArgument, also for a minimum above its maximum.
Status set_frequency_bound(std::string_view name, std::string_view text, FrequencyFilter& filter);

}  // namespace fidelis
