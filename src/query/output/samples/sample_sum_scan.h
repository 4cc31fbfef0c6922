#pragma once

#include <functional>
#include <stop_token>
#include <vector>

#include "query/output/count/allele_count.h"
#include "query/output/samples/term_builder.h"
#include "query/plan/matrix_scan.h"

namespace fidelis {

/// Returns whether each of some rows of the current block passes the frequency filter. Blocks.
using RowFilter = std::function<Result<std::vector<bool>>(std::vector<AlleleRow> rows)>;

/// Returns the weights of each of `rows`, which are those of `block`. It is called for the blocks
/// in order, on the thread of the query.
using RowScorer = std::function<Result<std::vector<RowWeights>>(
    const MatrixPlan& plan, const RowBlock& block, std::span<const AlleleRow> rows,
    const RowFilter& filter_rows)>;

/// The sums of the selected samples.
class SampleSumTable {
 public:
  SampleSumTable(const ScanRequest& request, const ScanSnapshot& snapshot,
                 std::vector<SampleSums> batch_sums);

  /// The samples are in the request's order, or else in that of batch and input.
  size_t get_sample_count() const { return samples_.size(); }
  std::string_view get_name(size_t index) const {
    return batch_names_[samples_[index].batch_index][samples_[index].sample_index];
  }
  int64_t get_sum(SampleColumn column, size_t index) const {
    return batch_sums_[samples_[index].batch_index].get_sum(column, samples_[index].sample_index);
  }

  /// Its `allele_count` is the number of rows that were summed.
  CountStats stats;
  std::optional<Shard> shard;

 private:
  struct Sample {
    uint32_t batch_index = 0;
    uint32_t sample_index = 0;
  };

  std::vector<SampleNames> batch_names_;
  std::vector<SampleSums> batch_sums_;
  std::vector<Sample> samples_;
};

struct SampleSumOptions {
  MatrixOptions matrix;
  /// Empty to count the genotypes of all rows, and to sum their depths.
  RowScorer score_rows;
  /// Counts sites.
  ProgressCallback progress;
  /// A stop ends the reading of sites, and cancels the tasks in flight.
  std::stop_token stop_token;
};

/// Sums the split rows of `request` for each of its samples, on the nodes. The request's fields,
/// columns and order are ignored.
/// Errors: those of open_matrix_scan(), Scan::run_scan(), passes_frequency_filter() and the scorer.
Result<SampleSumTable> sum_samples(ScanClient& client, ScanRequest request,
                                   const SampleSumOptions& options);

}  // namespace fidelis
