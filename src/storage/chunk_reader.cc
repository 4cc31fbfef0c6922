#include "storage/chunk_reader.h"

#include <fcntl.h>

#include <algorithm>

namespace fidelis {

/// The members after `is_bulk` are guarded by the reader's mutex until the count reaches zero.
struct PendingRead {
  PageReadRequest request;
  /// As DiskScheduler::is_bulk_user(), on a rotating disk. Another user's turn transfers no page
  /// for such a read alone (journal/fairness.md).
  bool is_bulk = false;
  /// Ascending by their ends; they cover the runs.
  std::vector<std::shared_ptr<Extent>> extents;
  size_t awaited_extent_count = 0;
  Status status;
};

namespace {

constexpr size_t kMaxOpenFileCount = 512;
/// For pages that have been read and not sent, beside the cached ones.
constexpr uint64_t kUnsentPageBytes = 16 << 20;
/// The cache counts a read with at least this amplification this many times, because its pages hold
/// the neighboring sites too. An export is hardly amplified, so it still cannot flush the cache.
constexpr uint32_t kDegradedReadCount = 4;
/// A merged request transfers for at most this many seek times, since a lookup may wait for it.
constexpr uint64_t kMergedCostFactor = 8;

bool is_awaited(const Extent& extent) {
  return extent.state == Extent::State::kQueued &&
         std::ranges::any_of(extent.waiting_reads, [](const auto& read) {
           return !read->request.stop_token.stop_requested();
         });
}

bool is_queued_for_bulk(const Extent& extent) {
  return extent.state == Extent::State::kQueued &&
         std::ranges::all_of(extent.waiting_reads, &PendingRead::is_bulk);
}

std::vector<Buffer> slice_runs(const PendingRead& read) {
  std::vector<Buffer> slices;
  for (const PageRange& run : read.request.runs) {
    auto extent = std::ranges::upper_bound(read.extents, run.first_page, {},
                                           [](const auto& e) { return e->pages.get_end_page(); });
    for (uint64_t page = run.first_page; page < run.get_end_page(); ++extent) {
      const PageRange& pages = (*extent)->pages;
      const uint64_t end_page = std::min(run.get_end_page(), pages.get_end_page());
      slices.push_back((*extent)->bytes.get_slice((page - pages.first_page) * kPageBytes,
                                                  (end_page - page) * kPageBytes));
      page = end_page;
    }
  }
  return slices;
}

void complete_read(PendingRead& read) {
  // A queued duplicate request may keep `read` alive; it must not keep the call or the pages.
  const auto callback = std::exchange(read.request.callback, nullptr);
  Result<std::vector<Buffer>> result =
      read.status ? Result<std::vector<Buffer>>(slice_runs(read)) : read.status.get_error();
  read.extents.clear();
  callback(std::move(result));
}

}  // namespace

ChunkReader::ChunkReader(Disk& disk, const ChunkReaderOptions& options)
    : disk_(disk),
      shares_reads_(options.shares_reads),
      hit_bytes_(get_counter("fidelis_cache_hit_bytes_total",
                             "Bytes served from RAM or from another read's disk request.")),
      cached_bytes_(get_gauge("fidelis_cache_bytes", "Bytes in the RAM cache.")),
      arena_(std::make_shared<PageArena>(options.cache_size_bytes + kUnsentPageBytes)),
      cache_(options.cache_size_bytes) {}

void ChunkReader::wait_for_pending_reads() {
  const MutexLock lock(mutex_);
  idle_condition_.wait(mutex_,
                       [&]() FIDELIS_REQUIRES(mutex_) { return pending_request_count_ == 0; });
}

uint64_t ChunkReader::estimate_cost_bytes(std::span<const PageRange> runs) const {
  const uint64_t request_cost_bytes = get_request_cost_bytes();
  uint64_t cost_bytes = 0;
  for (const PageRange& run : coalesce_runs(runs, request_cost_bytes / kPageBytes))
    cost_bytes += (run.page_count * kPageBytes) + request_cost_bytes;
  return cost_bytes;
}

void ChunkReader::start_read(PageReadRequest request) {
  const auto read = std::make_shared<PendingRead>(PendingRead{.request = std::move(request)});
  const uint64_t cost_bytes = get_request_cost_bytes();
  read->is_bulk = cost_bytes > DiskSpeed::kMaxFlashCostBytes &&
                  disk_.get_scheduler().is_bulk_user(read->request.flow);
  // Such a gap is cheaper to read than to skip.
  const std::vector<PageRange> joined_runs =
      coalesce_runs(read->request.runs, cost_bytes / kPageBytes);

  std::vector<std::shared_ptr<Extent>> queued_extents;
  MutexLock lock(mutex_);
  for (const PageRange& run : joined_runs) {
    std::ranges::move(attach_extents(read, run), std::back_inserter(queued_extents));
  }
  const bool is_complete = read->awaited_extent_count == 0;
  pending_request_count_ += queued_extents.size();
  lock.unlock();

  if (is_complete) complete_read(*read);
  // Each read of a queued extent requests it in its own flow, and the first turn serves them all.
  // So a lookup never waits for an export's turn, nor fails when the export is cancelled.
  for (const auto& extent : queued_extents) {
    const auto perform_io = [this, read, extent] {
      run_disk_request(read, extent);
      const MutexLock count_lock(mutex_);
      if (--pending_request_count_ == 0) idle_condition_.notify_all();
    };
    disk_.get_scheduler().submit_request(read->request.flow, extent->pages.page_count * kPageBytes,
                                         perform_io, extent.get());
  }
}

std::vector<std::shared_ptr<Extent>> ChunkReader::attach_extents(
    const std::shared_ptr<PendingRead>& read, PageRange pages) {
  const PageReadRequest& request = read->request;
  const bool is_shared = shares_reads_ && !request.chunk->is_removed &&
                         request.flow.get_scheduled_class() == proto::TRAFFIC_CLASS_SCAN;
  const uint64_t max_page_count =
      disk_.get_scheduler().get_request_page_count(request.flow.get_scheduled_class());
  const uint64_t end_page = pages.get_end_page();

  std::vector<std::shared_ptr<Extent>> queued_extents;
  for (uint64_t page = pages.first_page; page < end_page;) {
    auto extent = is_shared ? cache_.find_next_extent(request.chunk->file_id, page) : nullptr;
    if (extent && extent->pages.first_page <= page) {
      const uint64_t page_count = std::min(end_page, extent->pages.get_end_page()) - page;
      // A request of its own takes less than half of the time.
      if (!read->is_bulk && is_queued_for_bulk(*extent) &&
          (2 * page_count) + (get_request_cost_bytes() / kPageBytes) < extent->pages.page_count) {
        extent = std::make_shared<Extent>(Extent{request.chunk->file_id, {page, page_count}});
      } else {
        hit_bytes_.add_value(static_cast<double>(page_count * kPageBytes));
      }
    } else {
      const uint64_t gap_end = extent ? std::min(end_page, extent->pages.first_page) : end_page;
      extent = std::make_shared<Extent>(
          Extent{request.chunk->file_id, {page, std::min(gap_end - page, max_page_count)}});
      extent->is_preferred =
          page + (extent->pages.page_count / 2) < request.chunk->preferred_page_count;
      if (is_shared) cache_.add_pending_extent(extent);
    }
    if (is_shared) {
      cache_.record_reads(
          extent, {page, std::min(end_page, extent->pages.get_end_page()) - page},
          request.flow.amplification >= kDegradedReadCount ? kDegradedReadCount : 1);
    }
    page = extent->pages.get_end_page();
    if (!read->extents.empty() && read->extents.back() == extent) continue;
    read->extents.push_back(extent);
    if (extent->state == Extent::State::kDone) continue;
    extent->waiting_reads.push_back(read);
    ++read->awaited_extent_count;
    if (extent->state == Extent::State::kQueued) queued_extents.push_back(extent);
  }
  return queued_extents;
}

std::vector<std::shared_ptr<Extent>> ChunkReader::list_merged_extents(
    const std::shared_ptr<Extent>& extent, uint64_t cost_bytes, bool includes_bulk) const {
  if (cost_bytes <= DiskSpeed::kMaxFlashCostBytes || !cache_.is_indexed(extent)) return {extent};
  const uint64_t max_gap = cost_bytes / kPageBytes;
  const uint64_t max_page_count = std::min(kMergedCostFactor * max_gap, kMaxReadPageCount);
  const uint64_t end_page = extent->pages.get_end_page();
  std::vector<std::shared_ptr<Extent>> queued;
  for (auto next =
           cache_.find_next_extent(extent->file_id, end_page - std::min(end_page, max_page_count));
       next && next->pages.first_page < extent->pages.first_page + max_page_count;
       next = cache_.find_next_extent(extent->file_id, next->pages.get_end_page())) {
    if (next == extent || (is_awaited(*next) && (includes_bulk || !is_queued_for_bulk(*next))))
      queued.push_back(next);
  }
  auto first = std::ranges::find(queued, extent);
  auto last = first;
  const auto get_pages = [](auto position) { return (*position)->pages; };
  const auto can_join = [&](auto left, auto new_first, auto new_last) {
    return get_pages(left + 1).first_page - get_pages(left).get_end_page() <= max_gap &&
           get_pages(new_last).get_end_page() - get_pages(new_first).first_page <= max_page_count;
  };
  while (last + 1 != queued.end() && can_join(last, first, last + 1)) ++last;
  while (first != queued.begin() && can_join(first - 1, first - 1, last)) --first;
  return {first, last + 1};
}

void ChunkReader::cancel_duplicate_requests(std::span<const std::shared_ptr<Extent>> extents) {
  // The running request keeps the count above zero, and `extents` keep what the others hold.
  for (const auto& extent : extents) {
    for (const auto& read : extent->waiting_reads) {
      pending_request_count_ -=
          disk_.get_scheduler().cancel_requests(read->request.flow, extent.get());
    }
  }
}

void ChunkReader::run_disk_request(const std::shared_ptr<PendingRead>& read,
                                   const std::shared_ptr<Extent>& extent) {
  const uint64_t cost_bytes = get_request_cost_bytes();
  std::vector<std::shared_ptr<PendingRead>> completed_reads;
  const auto answer_read = [&](const std::shared_ptr<PendingRead>& answered_read,
                               const Result<Buffer>& bytes) {
    if (!bytes) answered_read->status = bytes.get_error();
    if (--answered_read->awaited_extent_count == 0) completed_reads.push_back(answered_read);
  };
  MutexLock lock(mutex_);
  if (extent->state != Extent::State::kQueued) return;
  if (read->request.stop_token.stop_requested()) {
    std::erase(extent->waiting_reads, read);
    if (extent->waiting_reads.empty()) cache_.remove_extent(extent);
    answer_read(read, Error{ErrorCode::kCancelled, "read cancelled"});
  } else {
    const std::vector<std::shared_ptr<Extent>> extents =
        list_merged_extents(extent, cost_bytes, read->is_bulk);
    for (const auto& merged : extents) merged->state = Extent::State::kReading;
    if (extents.size() > 1 || extent->waiting_reads.size() > 1) cancel_duplicate_requests(extents);
    lock.unlock();
    if (extents.size() > 1) {
      const uint64_t page_count =
          extents.back()->pages.get_end_page() - extents.front()->pages.first_page;
      disk_.get_scheduler().charge_merged_bytes((page_count - extent->pages.page_count) *
                                                kPageBytes);
    }
    const std::vector<Result<Buffer>> results = read_extents(read->request, extents);
    lock.lock();
    for (size_t index = 0; index < extents.size(); ++index) {
      const std::shared_ptr<Extent>& merged = extents[index];
      const Result<Buffer>& bytes = results[index];
      merged->state = Extent::State::kDone;
      for (const auto& waiting_read : std::exchange(merged->waiting_reads, {}))
        answer_read(waiting_read, bytes);
      if (bytes) merged->bytes = *bytes;
      bytes ? cache_.admit_extent(merged) : cache_.remove_extent(merged);
    }
    cached_bytes_.set_value(static_cast<double>(cache_.get_size_bytes()));
  }
  lock.unlock();
  for (const auto& completed_read : completed_reads) complete_read(*completed_read);
}

std::vector<Result<Buffer>> ChunkReader::read_extents(
    const PageReadRequest& request, std::span<const std::shared_ptr<Extent>> extents) {
  const uint64_t first_page = extents.front()->pages.first_page;
  const Result<Buffer> whole =
      read_extent(request, {first_page, extents.back()->pages.get_end_page() - first_page});
  if (extents.size() == 1) return {whole};
  std::vector<Result<Buffer>> results;
  for (const auto& extent : extents) {
    if (!whole) {
      // The error may be of another extent, or of a gap.
      results.push_back(read_extent(request, extent->pages));
      continue;
    }
    // A cached slice would keep all of `whole`.
    Buffer bytes = arena_->allocate_pages(extent->pages.page_count);
    std::copy_n(whole->data() + ((extent->pages.first_page - first_page) * kPageBytes),
                bytes.size(), bytes.data());
    results.emplace_back(std::move(bytes));
  }
  return results;
}

Result<Buffer> ChunkReader::read_extent(const PageReadRequest& request, PageRange pages) {
  const auto file = FIDELIS_TRY(get_open_file(*request.chunk));
  Buffer bytes = arena_->allocate_pages(pages.page_count);
  FIDELIS_TRY(disk_.perform_read(*file, pages.first_page, bytes.get_span(), request.flow));
  return bytes;
}

Result<std::shared_ptr<const File>> ChunkReader::get_open_file(const StoredChunk& chunk) {
  MutexLock lock(mutex_);
  if (const auto found = open_files_.find(chunk.file_id); found != open_files_.end()) {
    return found->second;
  }
  lock.unlock();
  auto file = std::make_shared<const File>(FIDELIS_TRY(open_direct_file(chunk.path, O_RDONLY)));
  lock.lock();
  if (!chunk.is_removed && open_files_.emplace(chunk.file_id, file).second) {
    open_file_order_.push_back(chunk.file_id);
    if (open_file_order_.size() > kMaxOpenFileCount) {
      open_files_.erase(open_file_order_.front());
      open_file_order_.pop_front();
    }
  }
  return file;
}

void ChunkReader::evict_file(uint64_t file_id) {
  // Closing a deleted file frees its blocks, which is slow, so it happens after the unlock.
  decltype(open_files_)::node_type open_file;
  const MutexLock lock(mutex_);
  cache_.remove_file(file_id);
  open_file = open_files_.extract(file_id);
}

void ChunkReader::clear_cache() {
  const MutexLock lock(mutex_);
  cache_.remove_all_extents();
}

}  // namespace fidelis
