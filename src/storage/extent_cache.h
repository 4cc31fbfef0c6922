#pragma once

#include <map>
#include <memory>
#include <vector>

#include "storage/access_history.h"

namespace fidelis {

struct CachePartition;
struct PendingRead;

/// The pages of one disk request, from the time it is queued until they are evicted.
struct Extent {
  enum class State : uint8_t { kQueued, kReading, kDone };
  using Ranking = std::multimap<double, std::shared_ptr<Extent>>;

  uint64_t file_id = 0;
  PageRange pages;
  /// Over half of its pages are within StoredChunk::preferred_page_count.
  bool is_preferred = false;
  State state = State::kQueued;
  /// Set when the request has succeeded.
  Buffer bytes;
  std::vector<std::shared_ptr<PendingRead>> waiting_reads;

  /// The cache's partition that holds it, or null.
  CachePartition* partition = nullptr;
  Ranking::iterator position;
};

struct CachePartition {
  /// The first leaves first. Extents of equal rank are in the order of their latest use.
  Extent::Ranking extents;
  uint64_t size_bytes = 0;
};

/// Indexes disjoint extents, pending ones included, and bounds the memory of the completed ones.
/// An eighth of it holds the latest extents, and the rest the most frequently read ones, so one
/// pass over any amount of data evicts nothing that is in repeated use. A preferred extent outranks
/// all others until it has long been unused. Not thread-safe.
class ExtentCache {
 public:
  explicit ExtentCache(uint64_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), history_(capacity_bytes / kPageBytes) {}

  /// Returns the file's first extent that ends after `page`, or null.
  std::shared_ptr<Extent> find_next_extent(uint64_t file_id, uint64_t page) const;
  bool is_indexed(const std::shared_ptr<Extent>& extent) const;

  /// `extent` overlaps no indexed one.
  void add_pending_extent(const std::shared_ptr<Extent>& extent);
  /// Starts to account for a completed extent, unless it has been removed, and evicts others.
  void admit_extent(const std::shared_ptr<Extent>& extent);
  /// Counts `read_count` reads of `pages`, which are part of `extent`.
  void record_reads(const std::shared_ptr<Extent>& extent, PageRange pages, uint32_t read_count);

  /// Does nothing unless `extent` is indexed.
  void remove_extent(const std::shared_ptr<Extent>& extent);
  void remove_file(uint64_t file_id);
  /// Also forgets the reads.
  void remove_all_extents();

  uint64_t get_size_bytes() const { return recent_.size_bytes + frequent_.size_bytes; }

 private:
  void rank_by_frequency(const std::shared_ptr<Extent>& extent);

  const uint64_t capacity_bytes_;
  /// Keyed by file_id and end page.
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<Extent>> index_;
  AccessHistory history_;
  CachePartition recent_;
  /// Ranked by the scores of `history_`.
  CachePartition frequent_;
};

}  // namespace fidelis
