#pragma once

#include <memory>

#include "base/thread_pool.h"
#include "client/scan/scan.h"
#include "client/scan/scan_request.h"
#include "client/session.h"

namespace fidelis {

struct ScanResources;

struct ScanClientOptions {
  /// Decodes and processes blocks. Clients may share it. Null for one thread per CPU.
  std::shared_ptr<ThreadPool> thread_pool;
  /// Capacities of the caches, whose keys are content digests. Zero disables one.
  size_t manifest_cache_bytes = size_t{256} << 20;
  size_t index_cache_bytes = size_t{256} << 20;
  size_t site_cache_bytes = size_t{512} << 20;
  /// How long a read that has no source keeps refreshing locations before the scan fails.
  Duration retry_timeout = 30s;
  /// Whether a read that is slow on a responsive node gets a second read from another source.
  bool hedges_slow_reads = true;
};

/// Opens scans on one cluster. Keep it for many scans: they share its caches and what it has
/// learned about failed nodes. Thread-safe.
class ScanClient {
 public:
  /// The session's I/O threads decrypt and verify; see choose_io_thread_count().
  explicit ScanClient(std::shared_ptr<Session> session, ScanClientOptions options = {});
  ~ScanClient();

  /// Pins a catalog snapshot, with one call to a coordinator. Reads no chunk.
  /// Errors: kInvalidArgument or kNotFound, with a suggestion, for an unknown contig, sample,
  /// batch, freeze or field; those of Session::call_coordinator().
  Result<std::unique_ptr<Scan>> open_scan(ScanRequest request);

  /// Scans a subset of an earlier scan's snapshot, without a call to a coordinator. `snapshot`
  /// selects the batches, samples and fields; the names in `request` only decide whether a
  /// withdrawal is an error.
  Result<std::unique_ptr<Scan>> open_pinned_scan(ScanRequest request, ScanSnapshot snapshot);

 private:
  std::unique_ptr<ScanResources> resources_;
};

}  // namespace fidelis
