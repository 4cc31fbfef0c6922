#pragma once

#include <array>

#include "matrix/absent_cells.h"

namespace fidelis {

/// The counts of an allele that a batch lists twice, over the sources of all its rows.
struct RepeatedAllele {
  /// The counts of one source.
  struct Tally {
    uint32_t batch_index = 0;
    uint32_t copy_count = 0;
    uint32_t called_allele_count = 0;
    /// The samples whose call has a missing allele.
    uint32_t incomplete_call_count = 0;
  };
  /// The first `source_count` of `tallies` are those of the row's own sources.
  static RepeatedAllele sum_tallies(std::span<const Tally> tallies, size_t source_count);

  /// The records of one batch may call the same copies, or different ones.
  uint32_t min_copy_count = 0;
  uint32_t max_copy_count = 0;
  /// Likewise they may call the same samples, or add up to `omitted_allele_count` to AN.
  uint32_t called_allele_count = 0;
  uint32_t omitted_allele_count = 0;
  /// Whether the other rows have a copy, or may have a call that the row lacks.
  bool has_other_calls = false;
};

/// What a FrequencyFilter tests, over the selected samples.
struct RowFrequency {
  std::string_view contig;
  int64_t position = 0;
  /// The sum of AC over the ALT alleles, and AN.
  uint32_t copy_count = 0;
  uint32_t called_allele_count = 0;
  AbsentSamples absent_samples;
  /// The samples whose stored, derived or assumed call has no missing allele. Where
  /// tests_chromosome_y_samples() holds, only those that have chrY.
  uint32_t complete_call_count = 0;
  /// The least AC; set only with several ALT alleles.
  std::optional<uint32_t> min_alternate_count;
  /// If it is set, the bounds of AC and AF test these counts instead.
  std::optional<RepeatedAllele> repeated_allele;
  /// False if no record of the row has genotypes, and no call is derived. It then passes no bound.
  bool has_genotypes = true;
};

/// Whether the filter bounds the missing fraction, `contig` is chrY, and some selected samples have
/// it and others do not. The fraction is then that of SamplePloidies::get_chromosome_y_samples().
bool tests_chromosome_y_samples(const MatrixPlan& plan, std::string_view contig);

/// Whether `row` passes MatrixPlan::frequency_filter. A row with an AN of 0 fails a bound of AF.
/// Errors: kFailedPrecondition where no bound rejects the row, and one depends on calls that the
/// row lacks.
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
