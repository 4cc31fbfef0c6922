#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "matrix/frequency_filter.h"
#include "operators/genotype_counts.h"

namespace fidelis {

/// A batch's record in which an allele has carriers.
struct CarrierRecord {
  uint32_t batch_index = 0;
  /// From make_site_key().
  uint64_t site_key = 0;
  /// Both count REF.
  uint32_t allele_index = 0;
  uint32_t allele_count = 0;
  uint32_t reference_length = 0;
  uint32_t carrier_count = 0;
  /// Of all fields of one sample.
  uint64_t cell_size_bytes = 0;
  /// Whether `carrier_count` is from a CarrierEstimator.
  bool has_estimated_count = false;
};

struct BatchQuery;
/// Per batch, about the number of carriers at each site of its query, which is 0 only if the site
/// has none. Empty for a batch that has to be counted.
using CarrierEstimates = std::vector<std::vector<uint32_t>>;
/// Takes one query per batch. Thread-safe, and may block.
using CarrierEstimator = std::function<CarrierEstimates(const std::vector<BatchQuery>&)>;

/// One ALT allele's counts over the selected samples. Each of them is a carrier, a non-carrier,
/// missing or unlisted. The views are valid only during the callback that receives this.
struct AlleleCount {
  std::string_view contig;
  NormalizedAllele allele;
  /// AC and the carriers by genotype.
  AlleleTally tally;
  /// AN.
  uint32_t called_allele_count = 0;
  /// Samples with a called allele, but not this one.
  uint32_t non_carrier_count = 0;
  /// The carriers and non-carriers with a missing allele.
  uint32_t partial_call_count = 0;
  /// Where tests_chromosome_y_samples() holds, the complete calls of the samples that have chrY.
  /// It is not set for a group.
  std::optional<uint32_t> chromosome_y_call_count;
  /// Samples without a called allele, although their batch has data there.
  uint32_t missing_count = 0;
  /// Samples whose batch says nothing of the allele.
  uint32_t unlisted_count = 0;
  /// The records of the batches with a selected sample, and those of them without GT and LGT.
  uint32_t record_count = 0;
  uint32_t ungenotyped_record_count = 0;
  /// The share of the sample counts that comes from batches that do not list the allele.
  AbsentSamples absent_samples;
  /// Set for all samples, and not for a group, if a batch lists the allele twice.
  std::optional<RepeatedAllele> repeated_allele;
  /// In the order of batch and input; empty unless requested.
  std::vector<std::string_view> carriers;
  /// The group whose samples these are; empty without groups.
  std::string_view group;
  /// By batch; empty unless CountOptions::locates_calls is set.
  std::vector<CarrierRecord> records;
  /// These two are set by CountScan::open_row_probe(). Every record that decides the row overlaps
  /// `context`.
  PositionRange context;
  /// Whether the row's cells may give other counts, or leave its AF undefined.
  bool has_inexact_counts = false;

  /// Absent when AN is 0, and when it leaves out samples that may be reference, so that AC / AN
  /// would be too high.
  std::optional<double> compute_frequency() const {
    if (!absent_samples.defines_frequency) return std::nullopt;
    return compute_allele_frequency(tally.copy_count, called_allele_count);
  }
  uint32_t count_complete_calls() const {
    return tally.count_carriers() + non_carrier_count - partial_call_count;
  }
  RowFrequency get_row_frequency() const {
    return {.contig = contig,
            .position = allele.position,
            .copy_count = tally.copy_count,
            .called_allele_count = called_allele_count,
            .absent_samples = absent_samples,
            .complete_call_count = chromosome_y_call_count.value_or(count_complete_calls()),
            .repeated_allele = repeated_allele,
            .has_genotypes = record_count == 0 || ungenotyped_record_count < record_count ||
                             called_allele_count > 0};
  }
};

struct CountStats {
  /// Site chunks, which give the positions and alleles.
  uint64_t site_bytes = 0;
  /// Requests to count one tile, and the bytes of their responses and of counts chunks.
  uint64_t tile_request_count = 0;
  uint64_t count_bytes = 0;
  /// The records of all batches that were counted from counts chunks.
  uint64_t chunk_site_count = 0;
  /// Tiles that no node could count, and the bytes that scanning them took.
  uint64_t fallback_tile_count = 0;
  uint64_t fallback_bytes = 0;
  /// The genotypes scanned for alleles whose overlapping records are in several site groups.
  uint64_t boundary_bytes = 0;
  uint64_t allele_count = 0;
  /// As MatrixPlan::has_undeclared_cells.
  bool has_undeclared_cells = false;
  /// Whether ScanStats::corrupt_read_count of any part of the query is above 0.
  bool has_corrupt_reads = false;
};

}  // namespace fidelis
