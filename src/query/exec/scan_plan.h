#pragma once

#include <memory>

#include "base/time.h"
#include "executor/scan_request.h"
#include "executor/scan_snapshot.h"
#include "fidelis/scan_stats.h"

namespace fidelis {

struct LocatedSites;

/// What a scan does with private records (matrix/private_records.h).
enum class PrivateRecords : uint8_t {
  kUnmarked,
  /// It sets BatchRows::private_sites.
  kMarked,
  /// The same, and a block without context omits the stored rows of only such records.
  kOmitted,
};

/// All that a scan reads. The scan calls no coordinator to start, and does not change its plan.
struct ScanPlan {
  /// The regions, with their context, and the site columns. Its names select nothing.
  ScanRequest request;
  /// The batches, samples and fields.
  ScanSnapshot snapshot;
  /// Whether each block includes its context; see RowBlock.
  bool includes_context = false;
  /// Sizes blocks with context for a consumer that makes a row of each ALT allele.
  bool expects_split_rows = false;
  /// Any other value needs a snapshot of ScanRequest::finds_private_records.
  PrivateRecords private_records = PrivateRecords::kUnmarked;
  /// Whether RowBlock::sequence_number must not count a block whose rows are all omitted.
  bool needs_consecutive_numbers = false;
  /// From locate_sites(), or null. The scan moves the pages out of it.
  std::shared_ptr<LocatedSites> located_sites = {};
  /// The reads of the probes and the start of planning, which the scan reports as its own.
  ScanStats probe_stats = {};
  TimePoint start_time = Clock::now();

  /// Turns the copy of another scan's plan into that of an ordered scan of all its records,
  /// without their cells and stored counts.
  void select_only_sites();
};

}  // namespace fidelis
