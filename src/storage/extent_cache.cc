#include "storage/extent_cache.h"

namespace fidelis {
namespace {

constexpr uint64_t kProtectedPercent = 75;

/// An extent's own memory and its entries in the index and in a segment.
constexpr uint64_t kExtentOverheadBytes = 512;

uint64_t get_charged_bytes(const Extent& extent) {
  return (extent.pages.page_count * kPageBytes) + kExtentOverheadBytes;
}

std::pair<uint64_t, uint64_t> get_index_key(const Extent& extent) {
  return {extent.file_id, extent.pages.get_end_page()};
}

/// Makes `extent` the most recent of `segment`, which may be null. Takes a copy of the pointer
/// because the caller's may be the list element.
void move_to_segment(const std::shared_ptr<Extent> extent, CacheSegment* segment) {
  if (extent->segment != nullptr) {
    extent->segment->size_bytes -= get_charged_bytes(*extent);
    extent->segment->extents.erase(extent->position);
  }
  extent->segment = segment;
  if (segment != nullptr) {
    segment->size_bytes += get_charged_bytes(*extent);
    extent->position = segment->extents.insert(segment->extents.begin(), extent);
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
  move_to_segment(extent, &probation_);
  while (get_size_bytes() > capacity_bytes_) {
    const std::shared_ptr<Extent> oldest = probation_.extents.back();
    remove_extent(oldest);
  }
}

void ExtentCache::record_hit(const std::shared_ptr<Extent>& extent, uint64_t page_count) {
  if (extent->segment == nullptr) return;
  // Consecutive reads of one export share a page at their boundary, which is not a reuse.
  const bool is_reused = page_count * 2 >= extent->pages.page_count;
  move_to_segment(extent, is_reused ? &protected_ : extent->segment);
  while (protected_.size_bytes > capacity_bytes_ / 100 * kProtectedPercent) {
    move_to_segment(protected_.extents.back(), &probation_);
  }
}

void ExtentCache::remove_extent(const std::shared_ptr<Extent>& extent) {
  if (!is_indexed(extent)) return;
  move_to_segment(extent, nullptr);
  index_.erase(get_index_key(*extent));
}

void ExtentCache::remove_file(uint64_t file_id) {
  while (const auto extent = find_next_extent(file_id, 0)) remove_extent(extent);
}

void ExtentCache::remove_all_extents() {
  while (!index_.empty()) remove_file(index_.begin()->first.first);
}

}  // namespace fidelis
