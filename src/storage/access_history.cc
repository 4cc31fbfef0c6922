#include "storage/access_history.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "base/random.h"
#include "fidelis/check.h"

namespace fidelis {
namespace {

/// The history covers this many times the cache's pages, and takes 0.4% of its memory.
constexpr uint64_t kHistoryFactor = 8;
constexpr uint64_t kMinBucketCount = 64;
/// The counts halve whenever the cache could have been refilled this many times.
constexpr uint64_t kEpochRefillCount = 8;
/// So that a region that was hot once ages out within 5 epochs.
constexpr uint32_t kMaxReadCount = 31;

}  // namespace

AccessHistory::AccessHistory(uint64_t capacity_page_count)
    : epoch_page_count_(std::max<uint64_t>(1, kEpochRefillCount * capacity_page_count)),
      bucket_count_(std::max(kMinBucketCount, kHistoryFactor * capacity_page_count /
                                                  (kBlockPageCount * kBucketBlockCount))) {
  clear_counts();
}

void AccessHistory::visit_blocks(uint64_t file_id, PageRange pages, const auto& visit_block) {
  for (uint64_t page = pages.first_page; page < pages.get_end_page();) {
    const uint64_t offset = page % kBlockPageCount;
    const uint64_t page_count = std::min(kBlockPageCount - offset, pages.get_end_page() - page);
    visit_block(mix_bits(mix_bits(file_id) + (page / kBlockPageCount)),
                PageRange{offset, page_count});
    page += page_count;
  }
}

AccessHistory::Block AccessHistory::age_block(Block block) const {
  const uint64_t shift = std::min<uint64_t>(get_epoch() - block.epoch, 8);
  for (uint8_t& count : block.counts) count >>= shift;
  block.epoch = get_epoch();
  return block;
}

void AccessHistory::record_reads(uint64_t file_id, PageRange pages, uint32_t read_count) {
  visit_blocks(file_id, pages, [&](uint64_t key, PageRange block_pages) {
    Bucket& bucket = get_bucket(key);
    auto* block = std::ranges::find(bucket, key, &Block::key);
    if (block == bucket.end()) {
      block = std::ranges::min_element(bucket, {}, [this](const Block& candidate) {
        return std::ranges::max(age_block(candidate).counts);
      });
      *block = {key};
    }
    *block = age_block(*block);
    for (uint8_t& count :
         std::span(block->counts).subspan(block_pages.first_page, block_pages.page_count)) {
      count = std::min(kMaxReadCount, count + read_count);
    }
  });
}

double AccessHistory::compute_score(uint64_t file_id, PageRange pages) const {
  double read_count = 0;
  visit_blocks(file_id, pages, [&](uint64_t key, PageRange block_pages) {
    const Bucket& bucket = get_bucket(key);
    const auto* const found = std::ranges::find(bucket, key, &Block::key);
    if (found == bucket.end()) return;
    const Block block = age_block(*found);
    const auto counts =
        std::span(block.counts).subspan(block_pages.first_page, block_pages.page_count);
    read_count += std::accumulate(counts.begin(), counts.end(), 0);
  });
  const double mean_count = std::max(1.0, read_count / static_cast<double>(pages.page_count));
  return static_cast<double>(get_epoch()) + std::log2(mean_count);
}

void AccessHistory::clear_counts() {
  buckets_.reset(static_cast<Bucket*>(std::calloc(bucket_count_, sizeof(Bucket))));
  FIDELIS_CHECK(buckets_ != nullptr);
}

}  // namespace fidelis
