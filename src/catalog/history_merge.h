#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/epoch_policy.h"
#include "proto/catalog.pb.h"

namespace fidelis {

/// The last value that events wrote to each key.
using EventValues = std::map<std::string, std::string>;

struct MergedHistory {
  /// From sequence 1 on. The last one has no writes, and opens the new epoch.
  std::vector<proto::CatalogEvent> events;
  EventValues values;
  /// Manifests and gene annotations by PagedValue.digest.
  std::map<std::string, std::string> paged_contents;
  /// Batches whose withdrawals have another order in some history, so that the number of them which
  /// a stripe has erased says nothing.
  std::set<uint64_t> reordered_attempt_ids;
  /// Changes that the result lacks.
  std::vector<std::string> losses;
  /// Changes that it has in another form.
  std::vector<std::string> warnings;
};

/// Makes one history for `epoch_number` out of the distinct event `records`; no I/O.
///
/// The history of the latest event is kept as it is. The changes of every other event are repeated
/// after it, in events that name their origin (catalog/change_merge.h). Of two equally late events,
/// the earlier one in `records` is preferred. `watermark` reveals missing records at the end.
MergedHistory merge_histories(std::vector<proto::EventRecord> records, CatalogPosition watermark,
                              uint32_t epoch_number);

}  // namespace fidelis
