#pragma once

#include <functional>
#include <future>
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
  /// Waits for the running calls of the results of make_span_function(). Later ones fail.
  ~FieldRedactor();

  /// Returns BatchPlan::shorten_spans. A row's context depends on its span, so the spans must be
  /// final before the rows are queued. Errors of the result: those of UsageReader::read_usage().
  std::function<Status(SelectedSites&)> make_span_function(size_t batch_index);

  /// Returns BlockSlices::kept_sites: the sites whose final spans overlap the regions.
  std::map<size_t, std::vector<bool>> select_region_sites(const BlockSlices& slices) const;
  bool omits_all_sites(const BlockSlices& slices) const;

  /// Blocks while the nodes run tasks. Errors: those of UsageReader::read_usage().
  Status omit_unused_keys(RowBlock& block);

  UsageReader& get_reader() { return reader_; }
  void cancel_reads() { reader_.cancel_reads(); }

 private:
  /// Shared with each running span function, for which the destructor waits.
  struct Lifetime {
    ~Lifetime() { end.set_value(); }

    std::promise<void> end;
  };

  std::span<const PositionRange> get_regions(uint32_t contig_index) const;
  Status shorten_spans(size_t batch_index, SelectedSites& page);

  const ScanRequest& request_;
  const ScanSnapshot& snapshot_;
  const std::span<const RecordSchema> schemas_;
  UsageReader reader_;
  std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
};

}  // namespace fidelis
