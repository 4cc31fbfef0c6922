#pragma once

#include <array>
#include <cstdlib>
#include <memory>

#include "model/page_format.h"

namespace fidelis {

/// Counts the recent reads of each page, also of pages that are no longer cached. When it is full,
/// it forgets the least read pages. Not thread-safe.
class AccessHistory {
 public:
  /// For a cache of `capacity_page_count` pages.
  explicit AccessHistory(uint64_t capacity_page_count);

  void record_reads(uint64_t file_id, PageRange pages, uint32_t read_count);
  /// Ages the counts. Hits do not, so a burst on one cached region erases no other's history.
  void record_misses(uint64_t page_count) { miss_page_count_ += page_count; }

  /// Returns a score that rises with the mean count of `pages`. It stays comparable with later
  /// scores while the counts age.
  double compute_score(uint64_t file_id, PageRange pages) const;

  void clear_counts();

 private:
  static constexpr uint64_t kBlockPageCount = 16;
  static constexpr size_t kBucketBlockCount = 4;
  struct Block {
    /// A hash of the file and the block's index. A collision costs only cache hits.
    uint64_t key = 0;
    /// When `counts` was written.
    uint64_t epoch = 0;
    std::array<uint8_t, kBlockPageCount> counts{};
  };
  using Bucket = std::array<Block, kBucketBlockCount>;

  Bucket& get_bucket(uint64_t key) const { return buckets_.get()[key % bucket_count_]; }
  uint64_t get_epoch() const { return miss_page_count_ / epoch_page_count_; }
  /// Returns `block` with its counts halved once for each epoch since it was written.
  Block age_block(Block block) const;
  /// Calls `visit_block(key, pages)` for each block of `pages`, with its pages relative to it.
  static void visit_blocks(uint64_t file_id, PageRange pages, const auto& visit_block);

  const uint64_t epoch_page_count_;
  uint64_t miss_page_count_ = 0;
  const uint64_t bucket_count_;
  /// From calloc(), so that the history of a large cache takes memory only as it fills.
  std::unique_ptr<Bucket, void (*)(void*)> buckets_{nullptr, std::free};
};

}  // namespace fidelis
