#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {

/// What a snapshot holds of an attempt that is ingested in parts.
struct PartSet {
  uint64_t attempt_id = 0;
  proto::PartPlan plan;
  /// Has only the writers that hold their lease: a writer loses it by finishing or being fenced.
  proto::PartAllocation allocation;
  int64_t allocation_revision = 0;
  /// By part index.
  std::map<uint32_t, proto::FinishedPart> finished_parts;

  /// Returns nothing for an attempt that has ended or has no parts.
  static std::optional<PartSet> load_parts(const CatalogSnapshot& snapshot, uint64_t attempt_id);

  proto::PartWriter* find_writer(uint64_t writer_id);
  /// Whether a part is finished, or another than `part_index` has a writer.
  bool has_other_parts(std::optional<uint32_t> part_index) const;
  /// Returns the unfinished parts, counted from 1.
  std::vector<uint32_t> list_missing_parts() const;
  /// Returns the stripes of the finished parts and the writers. Any other stays abandoned.
  std::set<uint32_t> list_owned_stripes() const;

  /// Adds the compare-and-swap of `allocation`.
  void add_allocation_change(Transaction& transaction) const;
  /// Makes `transaction` fail if a part has begun or finished since the snapshot.
  void add_guards(Transaction& transaction) const;
};

/// Returns the ingesting attempt that has reserved `batch_name`.
const Batch* find_reserved_batch(const CatalogSnapshot& snapshot, std::string_view batch_name);

/// `record` is committed.
bool is_stripe_abandoned(const proto::BatchRecord& record, uint32_t stripe_index);
/// Also true past the manifest's last stripe, where a former catalog may have issued indexes.
bool is_stripe_abandoned(const Batch& batch, uint32_t stripe_index);

/// Returns the paged value that an event's write under kPartPrefix publishes.
proto::PagedValue find_part_reference(const proto::CatalogWrite& write);

}  // namespace fidelis
