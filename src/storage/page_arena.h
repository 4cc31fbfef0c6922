#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/mutex.h"

namespace fidelis {

/// The memory that a node reads pages into: one mapping on huge pages, whose used part stays
/// resident. With malloc, faulting in and releasing each read's memory cost as much as the rest of
/// the read (journal/transport.md). Thread-safe. Create it with std::make_shared.
class PageArena : public std::enable_shared_from_this<PageArena> {
 public:
  explicit PageArena(uint64_t capacity_bytes);
  PageArena(const PageArena&) = delete;
  PageArena& operator=(const PageArena&) = delete;
  ~PageArena();

  /// Returns uninitialized, page-aligned memory, which is from the heap when the arena has no room.
  /// It may outlive the last other reference to the arena.
  Buffer allocate_pages(uint64_t page_count);

 private:
  std::optional<uint64_t> take_run(uint64_t page_count);
  void release_run(uint64_t first_page, uint64_t page_count);
  void add_free_run(uint64_t first_page, uint64_t page_count) FIDELIS_REQUIRES(mutex_);
  void remove_free_run(std::map<uint64_t, uint64_t>::iterator run) FIDELIS_REQUIRES(mutex_);

  const uint64_t mapping_size_bytes_;
  /// Null when the mapping has failed.
  uint8_t* memory_ = nullptr;
  Mutex mutex_;
  /// The page counts of the free runs, by their first pages. No two runs are adjacent.
  std::map<uint64_t, uint64_t> free_runs_ FIDELIS_GUARDED_BY(mutex_);
  /// The page count and the first page of each.
  std::set<std::pair<uint64_t, uint64_t>> free_runs_by_size_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
