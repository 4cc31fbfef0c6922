#include "storage/page_arena.h"

#include <sys/mman.h>

#include "model/page_format.h"

namespace fidelis {

// The page after the last is the padding that a Buffer promises.
PageArena::PageArena(uint64_t capacity_bytes) : mapping_size_bytes_(capacity_bytes + kPageBytes) {
  void* const address = mmap(nullptr, mapping_size_bytes_, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return;
  madvise(address, mapping_size_bytes_, MADV_HUGEPAGE);
  memory_ = static_cast<uint8_t*>(address);
  add_free_run(0, capacity_bytes / kPageBytes);
}

PageArena::~PageArena() {
  if (memory_ != nullptr) munmap(memory_, mapping_size_bytes_);
}

Buffer PageArena::allocate_pages(uint64_t page_count) {
  const std::optional<uint64_t> first_page = page_count > 0 ? take_run(page_count) : std::nullopt;
  if (!first_page) return Buffer::allocate(page_count * kPageBytes, kPageBytes);
  const auto release = [arena = shared_from_this(), first_page = *first_page,
                        page_count](uint8_t*) { arena->release_run(first_page, page_count); };
  return {{memory_ + *first_page * kPageBytes, release}, page_count * kPageBytes};
}

std::optional<uint64_t> PageArena::take_run(uint64_t page_count) {
  const MutexLock lock(mutex_);
  // The smallest run that fits, so that memory which has never been touched is used last.
  const auto best = free_runs_by_size_.lower_bound({page_count, 0});
  if (best == free_runs_by_size_.end()) return std::nullopt;
  const auto [free_count, first_page] = *best;
  remove_free_run(free_runs_.find(first_page));
  if (free_count > page_count) add_free_run(first_page + page_count, free_count - page_count);
  return first_page;
}

void PageArena::release_run(uint64_t first_page, uint64_t page_count) {
  const MutexLock lock(mutex_);
  uint64_t end_page = first_page + page_count;
  if (const auto next = free_runs_.find(end_page); next != free_runs_.end()) {
    end_page += next->second;
    remove_free_run(next);
  }
  if (auto previous = free_runs_.lower_bound(first_page); previous != free_runs_.begin()) {
    --previous;
    if (previous->first + previous->second == first_page) {
      first_page = previous->first;
      remove_free_run(previous);
    }
  }
  add_free_run(first_page, end_page - first_page);
}

void PageArena::add_free_run(uint64_t first_page, uint64_t page_count) {
  free_runs_.emplace(first_page, page_count);
  free_runs_by_size_.emplace(page_count, first_page);
}

void PageArena::remove_free_run(std::map<uint64_t, uint64_t>::iterator run) {
  free_runs_by_size_.erase({run->second, run->first});
  free_runs_.erase(run);
}

}  // namespace fidelis
