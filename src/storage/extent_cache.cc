#include "storage/extent_cache.h"

namespace fidelis {
namespace {

/// The recent extents serve the scans that closely follow a first one (journal/cache-policy.md).
constexpr uint64_t kRecentShareDivisor = 8;

/// One read of a preferred extent counts as 2 to this power, which no other count reaches.
constexpr double kPreferredScore = 5;

/// An extent's own memory and its entries in the index and in a partition.
constexpr uint64_t kExtentOverheadBytes = 512;

uint64_t get_charged_bytes(const Extent& extent) {
  return (extent.pages.page_count * kPageBytes) + kExtentOverheadBytes;
}

std::pair<uint64_t, uint64_t> get_index_key(const Extent& extent) {
  return {extent.file_id, extent.pages.get_end_page()};
}

/// `partition` may be null. Takes a copy of the pointer because the caller's may be the
/// partition's.
void move_to_partition(const std::shared_ptr<Extent> extent, CachePartition* partition,
                       double rank = 0) {
  if (extent->partition != nullptr) {
    extent->partition->size_bytes -= get_charged_bytes(*extent);
    extent->partition->extents.erase(extent->position);
  }
  extent->partition = partition;
  if (partition != nullptr) {
    partition->size_bytes += get_charged_bytes(*extent);
    extent->position = partition->extents.emplace(rank, extent);
  }
}

}  // namespace

std::shared_ptr<Extent> ExtentCache::find_next_extent(uint64_t file_id, uint64_t page) const {
  const auto next = index_.upper_bound({file_id, page});
  return next != index_.end() && next->first.first == file_id ? next->second : nullptr;
}

bool ExtentCache::is_indexed(const std::shared_ptr<Extent>& extent) const {
  const auto found = index_.find(get_index_key(*extent));
  return found != index_.end() && found->second == extent;
}

void ExtentCache::add_pending_extent(const std::shared_ptr<Extent>& extent) {
  index_.emplace(get_index_key(*extent), extent);
}

void ExtentCache::admit_extent(const std::shared_ptr<Extent>& extent) {
  if (!is_indexed(extent)) return;
  history_.record_misses(extent->pages.page_count);
  move_to_partition(extent, &recent_);
  while (recent_.size_bytes > capacity_bytes_ / kRecentShareDivisor) {
    rank_by_frequency(recent_.extents.begin()->second);
  }
  while (get_size_bytes() > capacity_bytes_) {
    const std::shared_ptr<Extent> least_read = frequent_.extents.begin()->second;
    remove_extent(least_read);
  }
}

void ExtentCache::record_reads(const std::shared_ptr<Extent>& extent, PageRange pages,
                               uint32_t read_count) {
  history_.record_reads(extent->file_id, pages, read_count);
  if (extent->partition == &frequent_) rank_by_frequency(extent);
}

void ExtentCache::rank_by_frequency(const std::shared_ptr<Extent>& extent) {
  move_to_partition(extent, &frequent_,
                    history_.compute_score(extent->file_id, extent->pages) +
                        (extent->is_preferred ? kPreferredScore : 0));
}

void ExtentCache::remove_extent(const std::shared_ptr<Extent>& extent) {
  if (!is_indexed(extent)) return;
  move_to_partition(extent, nullptr);
  index_.erase(get_index_key(*extent));
}

void ExtentCache::remove_file(uint64_t file_id) {
  while (const auto extent = find_next_extent(file_id, 0)) remove_extent(extent);
}

void ExtentCache::remove_all_extents() {
  while (!index_.empty()) remove_file(index_.begin()->first.first);
  history_.clear_counts();
}

}  // namespace fidelis
