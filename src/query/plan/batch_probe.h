#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "executor/scan_request.h"
#include "query/exec/scan.h"

namespace fidelis {

/// A scan of one batch, beyond the regions of a query, from which that query infers a property.
struct BatchProbe {
  /// Absent for the whole batch.
  std::optional<RegionSet> regions;
  std::function<Result<std::unique_ptr<Scan>>(const std::optional<RegionSet>&)> open_scan;
  /// Starts its inference anew. The scan omits lost records of `incomplete_contigs`; kCorruption
  /// says that the others do not suffice.
  std::function<Status(Scan&, const std::set<std::string>& incomplete_contigs)> consume_scan;
};

/// If a chunk is lost and `query` has regions, repeats `probe` without the lost site groups. A
/// query without regions needs those itself. Errors: those of the functions of `probe`; kCorruption
/// if the batch, or a contig of `probe.regions`, has only lost records.
Status run_batch_probe(const BatchProbe& probe, const ScanRequest& query);

}  // namespace fidelis
