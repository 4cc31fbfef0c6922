#pragma once

#include <functional>
#include <span>

#include "matrix/frequency_filter.h"
#include "query/output/count/allele_count.h"
#include "query/output/count/sample_groups.h"
#include "query/plan/matrix_scan.h"

namespace fidelis {

struct CountOptions {
  bool lists_carriers = false;
  /// Omits the alleles that no selected sample carries.
  bool is_non_reference_only = false;
  MatrixOptions matrix;
  /// Gives each allele one count per group, in place of that of all selected samples, which still
  /// decides whether the allele is returned. See select_grouped_samples().
  std::shared_ptr<const SampleList> groups;
  /// For a CallScan: fills AlleleCount::records. Unless `matrix.frequency_filter` needs them, the
  /// mask and the absent cells are ignored, so the carrier counts are upper bounds.
  bool locates_calls = false;
  /// As CallScanOptions::field_names, for its least memory limit.
  std::optional<std::vector<std::string>> call_field_names;
  /// Set by CountScan::open_row_probe().
  bool probes_rows = false;
};

/// What a FrequencyFilter tests.
/// Receives consecutive alleles, possibly none, on the calling thread. Its error ends the count.
using AlleleConsumer = std::function<Status(std::span<const AlleleCount>)>;

/// Counts every ALT allele in the regions and samples of a request, on the nodes. It runs at most
/// once, and must be destroyed before its client.
class CountScan {
 public:
  /// The request's fields, columns and order are ignored.
  /// Errors: those of open_matrix_scan() and locate_groups().
  static Result<CountScan> open_scan(ScanClient& client, ScanRequest request, CountOptions options);

  /// Counts the rows of another scan's matrix, in that scan's snapshot and row form, and delivers
  /// also those that fail its filter. Errors: those of ScanClient::open_planned_scan().
  static Result<CountScan> open_row_probe(ScanClient& client, const Scan& scan,
                                          std::shared_ptr<const MatrixPlan> plan,
                                          const ScanStats& earlier_reads);

  const ScanRequest& get_request() const { return request_; }
  const ScanSnapshot& get_snapshot() const { return matrix_.scan->get_snapshot(); }
  const MatrixPlan& get_plan() const { return *matrix_.plan; }

  /// Alleles arrive in position order, and `consume` is called at least once on success. `progress`
  /// counts sites. Errors: those of Scan::run_scan() and passes_frequency_filter().
  /// Estimates replace the counts of their batches, so they need CountOptions::locates_calls.
  Result<CountStats> run_scan(const AlleleConsumer& consume, const ProgressCallback& progress = {},
                              const CarrierEstimator& estimate_carriers = {});
  /// All reads, once run_scan() has returned with or without an error.
  const ScanStats& get_read_stats() const { return read_stats_; }
  /// Whether the counts do more than locate calls.
  bool needs_exact_counts() const;

  /// A stop ends the reading of sites, and cancels the tasks in flight.
  void set_stop_token(const std::stop_token& stop_token) {
    stop_token_ = stop_token;
    matrix_.scan->set_stop_token(stop_token);
  }
  const std::stop_token& get_stop_token() const { return stop_token_; }

 private:
  ScanClient* client_ = nullptr;
  ScanRequest request_;
  CountOptions options_;
  MatrixScan matrix_;
  CountedGroups groups_;
  std::stop_token stop_token_;
  ScanStats read_stats_;
};

}  // namespace fidelis
