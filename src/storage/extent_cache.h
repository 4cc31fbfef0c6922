#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "model/page_format.h"

namespace fidelis {

struct CacheSegment;
struct PendingRead;

/// The pages of one disk request, from the time it is queued until they are evicted.
struct Extent {
  enum class State : uint8_t { kQueued, kReading, kDone };
  using List = std::list<std::shared_ptr<Extent>>;

  uint64_t file_id = 0;
  PageRange pages;
  State state = State::kQueued;
  /// Set when the request has succeeded.
  Buffer bytes;
  std::vector<std::shared_ptr<PendingRead>> waiting_reads;

  /// The cache's segment that holds it, or null.
  CacheSegment* segment = nullptr;
  List::iterator position;
};

struct CacheSegment {
  /// The most recently used first.
  Extent::List extents;
  uint64_t size_bytes = 0;
};

/// Indexes disjoint extents, pending ones included, and bounds the memory of the completed ones.
/// It is a segmented LRU: an extent is protected once it is read again, so one pass over any amount
/// of data evicts nothing that is in repeated use. Not thread-safe.
class ExtentCache {
 public:
  explicit ExtentCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Returns the file's first extent that ends after `page`, or null.
  std::shared_ptr<Extent> find_next_extent(uint64_t file_id, uint64_t page) const;

  /// `extent` overlaps no indexed one.
  void add_pending_extent(const std::shared_ptr<Extent>& extent);
  /// Starts to account for a completed extent, unless it has been removed, and evicts others.
  void admit_extent(const std::shared_ptr<Extent>& extent);
  /// Records that `page_count` pages of `extent` were read again.
  void record_hit(const std::shared_ptr<Extent>& extent, uint64_t page_count);

  /// Does nothing unless `extent` is indexed.
  void remove_extent(const std::shared_ptr<Extent>& extent);
  void remove_file(uint64_t file_id);
  void remove_all_extents();

  uint64_t get_size_bytes() const { return probation_.size_bytes + protected_.size_bytes; }

 private:
  bool is_indexed(const std::shared_ptr<Extent>& extent) const;

  const uint64_t capacity_bytes_;
  /// Keyed by file_id and end page.
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<Extent>> index_;
  CacheSegment probation_;
  CacheSegment protected_;
};

}  // namespace fidelis
