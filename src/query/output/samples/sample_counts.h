#pragma once

#include <array>
#include <optional>
#include <string>

#include "query/output/samples/sample_sum_scan.h"

/// The table of `fidelis count --per-sample`, from sum_samples() without a scorer.
namespace fidelis {

inline constexpr auto kSampleCountNames =
    std::to_array<const char*>({"N_CALLED", "N_MISSING", "N_HET", "N_HOM", "N_HEMI", "N_SINGLETON",
                                "N_TRANSITION", "N_TRANSVERSION", "N_INDEL"});

/// For a query in which a batch without a declaration lacked a row.
inline constexpr const char* kUndeclaredSampleWarning =
    "the samples of a batch that was ingested without --unlisted are missing in the rows that it "
    "lacks; give --unlisted reference if the batches list every site that has a carrier, or else "
    "--unlisted missing";

/// Returns one value per element of kSampleCountNames.
std::array<int64_t, kSampleCountNames.size()> get_sample_counts(const SampleSumTable& table,
                                                                size_t sample_index);
/// Absent for a sample without any DP.
std::optional<double> compute_mean_depth(const SampleSumTable& table, size_t sample_index);

std::string format_sample_count_header();
void append_sample_count_row(const SampleSumTable& table, size_t sample_index, std::string& text);

}  // namespace fidelis
