#pragma once

#include <span>
#include <vector>

#include "matrix/record_schema.h"
#include "query/exec/pipeline/row_queue.h"
#include "query/rows/usage_reader.h"

namespace fidelis {

/// Adds the fields that the records of `block` have lost to ScanBatch::removed_fields.
void record_removed_fields(const ScanSnapshot& snapshot, const RowBlock& block);

/// Gives a scan's records the spans and the FORMAT keys that the pending erasure of their batches
/// will store. The result is the same for a site chunk that it has rewritten already. Thread-safe.
class FieldRedactor {
 public:
  /// `snapshot` must have a `usage_snapshot`, and `schemas` one element per batch. They and
  /// `request` must outlive the object.
  FieldRedactor(const ScanResources& resources, const ScanRequest& request,
                const ScanSnapshot& snapshot, std::span<const RecordSchema> schemas)
      : request_(request),
        snapshot_(snapshot),
        schemas_(schemas),
        reader_(resources, request, snapshot.usage_snapshot) {}

  /// False if a site of `slices` overlaps the regions whatever its span.
  bool may_omit_all_sites(const BlockSlices& slices) const;

  /// The next two block while the nodes run tasks. Errors: those of UsageReader::read_usage().

  /// Sets BlockSlices::spans.
  Status shorten_spans(BlockSlices& slices);
  Status omit_unused_keys(RowBlock& block);

  UsageReader& get_reader() { return reader_; }
  void cancel_reads() { reader_.cancel_reads(); }

 private:
  std::span<const PositionRange> get_regions(uint32_t contig_index) const;
  Result<std::vector<uint32_t>> read_spans(size_t batch_index, std::span<const RowSlice> slices);

  const ScanRequest& request_;
  const ScanSnapshot& snapshot_;
  const std::span<const RecordSchema> schemas_;
  UsageReader reader_;
};

}  // namespace fidelis
