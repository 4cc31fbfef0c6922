#pragma once

#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "executor/scan_snapshot.h"
#include "matrix/absent_cells.h"
#include "query/exec/batch_query.h"

namespace fidelis {

/// Collects the records and the derivations that consecutive rows need, as one BatchQuery per
/// batch. Not thread-safe.
class BatchQueryBuilder {
 public:
  /// `snapshot` must outlive the builder.
  explicit BatchQueryBuilder(const ScanSnapshot& snapshot);

  using SiteVisitor = std::function<void(uint32_t batch_index, size_t site_index, uint64_t key)>;
  /// The following requests refer to `block`, which must outlive them. Unless it is empty,
  /// `visit_site` is called for each request of a record, evidence included.
  void start_block(const RowBlock& block, SiteVisitor visit_site = {});
  /// Returns the record's site key.
  uint64_t request_site(uint32_t batch_index, size_t site_index);
  /// Requests the current derivation of `resolver`, which is that of the block, and its evidence.
  /// Returns its index in BatchQuery::derivations, which is set by finish_queries() and lives as
  /// long as the builder. Equal derivations share one.
  const uint32_t* request_derivation(uint32_t batch_index, const AbsenceResolver& resolver) {
    return request_derivation(batch_index, resolver, resolver.get_derivation());
  }
  /// The same for a result of AbsenceResolver::find_relaxed_derivation().
  const uint32_t* request_derivation(uint32_t batch_index, const AbsenceResolver& resolver,
                                     Derivation derivation);

  /// Of the queries, and of their tasks' requests.
  uint64_t get_size_bytes() const { return size_bytes_; }
  /// Call it once, after the last request.
  std::vector<BatchQuery> finish_queries();

 private:
  struct Batch {
    BatchQuery query;
    uint64_t tile_count = 0;
    std::map<Derivation, uint32_t> derivation_indexes;
    /// Into BatchQuery::length_records, by site key.
    std::unordered_map<uint64_t, size_t> length_record_indexes;
    /// Of the block's sites.
    std::vector<uint64_t> site_keys;
    /// The resolver's length records before this index are already in the query.
    size_t next_length_index = 0;
  };

  void request_length_records(uint32_t batch_index, std::span<const Evidence> records,
                              LengthRange& range);
  void charge_derivation(const Batch& batch, size_t evidence_count);

  std::vector<Batch> batches_;
  const RowBlock* block_ = nullptr;
  SiteVisitor visit_site_;
  uint64_t size_bytes_ = 0;
};

}  // namespace fidelis
