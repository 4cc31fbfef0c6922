#pragma once

#include <vector>

#include "executor/task_executor.h"
#include "query/exec/batch_query.h"

namespace fidelis {

/// Whether the counts chunks of `batch`, where it has them, describe its selected samples under the
/// mask of `fields`.
bool can_read_counts_chunks(const ScanBatch& batch, const CallFields& fields);

/// Answers what counts chunks can of one BatchQuery. Call the methods once each, in their order.
/// A chunk that cannot be read or decoded leaves its sites to the remainder.
class ChunkCounts {
 public:
  /// `query` must outlive this.
  explicit ChunkCounts(const BatchQuery& query) : query_(query) {}

  /// Optional. `batch` is element `batch_index` of the executor's snapshot.
  void start_reads(TaskExecutor& executor, const ScanBatch& batch, size_t batch_index);
  /// Blocks.
  void wait_for_reads();
  /// Returns the number of sites that it has counted.
  size_t add_counts(const CallFields& fields, uint32_t sample_count, BatchCounts& counts);

  /// Returns what the tiles must answer.
  const BatchQuery& get_remainder() const { return remainder_ ? *remainder_ : query_; }
  bool has_counts() const { return remainder_.has_value(); }
  /// Requires has_counts(). `remainder_counts` is the answer to get_remainder().
  void add_remainder(const BatchCounts& remainder_counts, BatchCounts& counts) const;

 private:
  /// The query's sites [first_index, end_index), which are of one site group.
  struct GroupRead {
    size_t first_index = 0;
    size_t end_index = 0;
    SparseFuture future;
  };

  /// `derivations` has the index of the evidence site and of each derivable derivation, ascending.
  void count_group(GroupRead& read, std::span<const std::pair<size_t, size_t>> derivations,
                   const CallFields& fields, uint32_t sample_count, BatchCounts& counts);
  void build_remainder();

  const BatchQuery& query_;
  uint32_t stored_sample_count_ = 0;
  std::vector<GroupRead> reads_;
  /// Parallel to the query's sites and derivations.
  std::vector<bool> is_site_counted_;
  std::vector<bool> is_derivation_counted_;
  std::optional<BatchQuery> remainder_;
  /// The query's index of each site and derivation of `remainder_`.
  std::vector<size_t> remaining_site_indexes_;
  std::vector<size_t> remaining_derivation_indexes_;
};

}  // namespace fidelis
