#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "fidelis/scan.h"
#include "fidelis/scan_request.h"
#include "fidelis/session.h"
#include "fidelis/tables.h"

#pragma GCC visibility push(default)
namespace fidelis::api {

/// An absent member has the default of docs/reference/cpp-api.md.
struct ScanClientOptions {
  /// Clients may share it. Null for one thread per CPU.
  std::shared_ptr<ThreadPool> thread_pool = {};
  /// Zero disables a cache.
  std::optional<size_t> manifest_cache_bytes = {};
  std::optional<size_t> index_cache_bytes = {};
  std::optional<size_t> site_cache_bytes = {};
  /// How long a read that has no source keeps trying before the scan fails.
  std::optional<std::chrono::nanoseconds> retry_timeout = {};
  /// Whether a read that is slow on a responsive node gets a second read from another source.
  bool hedges_slow_reads = true;
};

/// Opens scans on one cluster. Keep it for many scans: they share its caches and what it has
/// learned about failed nodes. Thread-safe. Its scans may outlive it.
class ScanClient {
 public:
  explicit ScanClient(const std::shared_ptr<Session>& session,
                      const ScanClientOptions& options = {});

  /// Pins a catalog snapshot. Errors: kInvalidArgument or kNotFound, with a suggestion, for an
  /// unknown contig, sample, batch, freeze or field; kPermissionDenied; kUnavailable.
  Result<std::unique_ptr<Scan>> open_scan(const ScanRequest& request);

  /// These two run `fidelis count` and `fidelis calls` on one snapshot, in their order of rows.
  /// They use the request's regions, samples, batches, freeze, layout and memory limit. The second
  /// also returns its `field_names`, by default none, which must not have GT.
  /// Errors: those of open_scan() and Scan::run_scan(); kFailedPrecondition where a frequency bound
  /// needs an undefined AF.
  Status count_alleles(const ScanRequest& request, const TableOptions& options,
                       const CountConsumer& consume);
  Status list_calls(const ScanRequest& request, const TableOptions& options,
                    const CallConsumer& consume);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace fidelis::api
#pragma GCC visibility pop
