#pragma once

#include <functional>
#include <memory>

#include "query/output/calls/call_fetcher.h"

namespace fidelis {

/// About the text of the calls that are processed at once, which stays in the CPU's cache.
inline constexpr uint64_t kCallBlockBytes = 1 << 20;

struct CallScanOptions {
  /// FORMAT keys in output order; absent for all of them.
  std::optional<std::vector<std::string>> field_names;
  MatrixOptions matrix;
};

/// Elements [first_index, end_index) of the carriers of `calls`.
struct CallRun {
  const BatchCalls* calls = nullptr;
  uint32_t first_index = 0;
  uint32_t end_index = 0;
};

struct CallScanStats {
  /// Of the count that selects the alleles.
  CountStats counts;
  TaskStats tasks;
  uint64_t call_count = 0;
};

/// Lists each carrier of each allele of a count, with its fields (docs/reference/calls.md). It runs
/// at most once, and must be destroyed before its client.
class CallScan {
 public:
  using ProcessFunction = std::function<Result<Scan::ConsumeFunction>(std::span<const CallRun>)>;

  /// Errors: those of CountScan::open_scan() and make_call_schema().
  static Result<CallScan> open_scan(ScanClient& client, ScanRequest request,
                                    const CallScanOptions& options);

  const ScanSnapshot& get_snapshot() const { return counts_.get_snapshot(); }
  const MatrixPlan& get_plan() const { return counts_.get_plan(); }
  const std::vector<CallColumn>& get_columns() const { return schema_.columns; }

  /// Calls `process` with consecutive calls on worker threads, and each function that it returns
  /// on the calling thread, in the order of allele, batch and input. `progress` counts sites.
  /// Errors: the callbacks'; those of CountScan::run_scan() and CallFetcher::fetch_calls().
  Result<CallScanStats> run_scan(const ProcessFunction& process,
                                 const ProgressCallback& progress = {});

  /// As CountScan::set_stop_token().
  void set_stop_token(const std::stop_token& stop_token) { counts_.set_stop_token(stop_token); }

 private:
  CallScan(ScanClient& client, CountScan counts, CallSchema schema)
      : client_(&client), counts_(std::move(counts)), schema_(std::move(schema)) {}

  ScanClient* client_;
  CountScan counts_;
  CallSchema schema_;
};

}  // namespace fidelis
