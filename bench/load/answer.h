#pragma once

#include <map>
#include <set>

#include "base/thread_pool.h"
#include "bench/load/query.h"
#include "executor/scan_snapshot.h"
#include "matrix/row_block.h"

namespace fidelis::bench {

/// Summarizes every byte of the cells of an answer, each bound to its batch, site and field.
/// Answers of disjoint rows add up.
struct Answer {
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  void add_answer(const Answer& other) {
    row_count += other.row_count;
    checksum += other.checksum;
  }
  bool operator==(const Answer&) const = default;
};

/// Summarizes the blocks of one scan. Thread-safe.
class BlockSummarizer {
 public:
  explicit BlockSummarizer(const ScanSnapshot& snapshot);
  Answer summarize_block(const RowBlock& block) const;

 private:
  std::vector<uint32_t> batch_indexes_;
};

/// Computes the answers from the generator alone.
std::map<Query, Answer> compute_expected_answers(const Cohort& cohort, uint32_t batch_count,
                                                 const std::set<Query>& queries, ThreadPool& pool);

}  // namespace fidelis::bench
