#include "executor/task_executor.h"

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <tuple>

#include "base/allocation_failure.h"
#include "base/large_allocator.h"
#include "base/mutex.h"
#include "executor/removed_fields.h"
#include "executor/sparse_read.h"
#include "executor/task_read.h"

namespace fidelis {
namespace {

/// Names the batch, and the positions of the group's first and last records.
std::string describe_site_group(const proto::Manifest& manifest, uint32_t site_group_index) {
  const auto& spans = manifest.site_groups(static_cast<int>(site_group_index)).spans();
  const auto describe_span = [&](const proto::SiteSpan& span) {
    return fmt::format("{}:{}-{}", manifest.contigs(static_cast<int>(span.contig_index())).name(),
                       span.first_position() + 1, span.last_position() + 1);
  };
  std::string text = fmt::format("batch \"{}\"", manifest.batch_name());
  if (!spans.empty()) text += " region " + describe_span(*spans.begin());
  if (spans.size() > 1) text += " to " + describe_span(*spans.rbegin());
  return fmt::format("{} site_group_index={}", text, site_group_index);
}

}  // namespace
namespace {

struct PendingTask {
  /// The indexes of the batch, the site group and the sample group.
  std::tuple<size_t, uint32_t, uint32_t> tile_key;
  PreparedTask prepared;
  std::promise<Result<Buffer>> promise;
};

struct PendingSparseRead {
  const ScanBatch* batch = nullptr;
  const proto::LocatedSparseSlot* chunk = nullptr;
  SparseRangePlanner plan_ranges;
  std::promise<Result<SparseData>> promise;
};

}  // namespace

class TaskExecutor::State {
 public:
  State(ScanResources& resources, const ScanRequest& request, const ScanSnapshot& scan_snapshot)
      : snapshot(scan_snapshot), resources_(resources), request_(request) {
    for (size_t batch_index = 0; batch_index < snapshot.batches.size(); ++batch_index) {
      for (const proto::LocatedSlot& located : snapshot.batches[batch_index].slots) {
        const proto::Slot& slot = located.slot();
        if (slot.kind() != proto::SLOT_KIND_TILE) continue;
        tiles_[{batch_index, slot.site_group_index(), slot.sample_group_index()}].located =
            &located;
      }
    }
    const auto promise = std::make_shared<std::promise<void>>();
    control_end_ = promise->get_future();
    resources.control_pool.submit_task([this, promise] {
      const Status status = catch_allocation_failure([this] { return run_control_thread(); });
      loop_->close_queue();
      fail_tasks(status.get_error());
      promise->set_value();
    });
  }

  TaskFuture queue_task(PendingTask task) {
    TaskFuture future = task.promise.get_future();
    const MutexLock lock(mutex_);
    if (error_) {
      task.promise.set_value(*error_);
    } else {
      queued_tasks_.push_back(std::move(task));
      loop_->wake_thread();
    }
    return future;
  }

  SparseFuture queue_sparse_read(PendingSparseRead read) {
    SparseFuture future = read.promise.get_future();
    const MutexLock lock(mutex_);
    if (error_) {
      read.promise.set_value(*error_);
    } else {
      queued_sparse_reads_.push_back(std::move(read));
      loop_->wake_thread();
    }
    return future;
  }

  const TaskStats& stop_control_thread() {
    stop_source_.request_stop();
    loop_->wake_thread();
    control_end_.wait();
    return stats_;
  }

  const ScanSnapshot& snapshot;

 private:
  using TaskIterator = std::list<PendingTask>::iterator;
  using TaskReads = std::map<const PendingTask*, std::shared_ptr<SlotRead>>;
  using SparseIterator = std::list<PendingSparseRead>::iterator;
  using SparseReads = std::map<const PendingSparseRead*, std::shared_ptr<SparseRead>>;

  struct Tile {
    const proto::LocatedSlot* located = nullptr;
    std::weak_ptr<SlotState> state;
  };

  /// Returns the error that ends the tasks.
  Status run_control_thread() {
    const std::shared_ptr<void> retention_limit =
        limit_retained_memory(request_.memory_limit_bytes / 16);
    FetchContext fetch(resources_, loop_, request_, request_.memory_limit_bytes / 16, stats_.reads);
    fetch.fetcher.update_nodes(snapshot.nodes);
    TaskReads reads;
    SparseReads sparse_reads;
    while (!stop_source_.stop_requested()) {
      while (const std::optional<SparseIterator> read = take_queued_sparse_read())
        read_sparse_index(fetch, sparse_reads, *read);
      while (const std::optional<TaskIterator> task = take_queued_task()) {
        FIDELIS_TRY(start_task(fetch, reads, *task));
      }
      fetch.run_events(/*waits_for_event=*/true);
      FIDELIS_TRY(fetch.get_status());
    }
    return make_error(ErrorCode::kCancelled, "the query has ended");
  }

  std::optional<TaskIterator> take_queued_task() {
    const MutexLock lock(mutex_);
    if (queued_tasks_.empty()) return std::nullopt;
    started_tasks_.splice(started_tasks_.begin(), queued_tasks_, queued_tasks_.begin());
    return started_tasks_.begin();
  }

  std::optional<SparseIterator> take_queued_sparse_read() {
    const MutexLock lock(mutex_);
    if (queued_sparse_reads_.empty()) return std::nullopt;
    started_sparse_reads_.splice(started_sparse_reads_.begin(), queued_sparse_reads_,
                                 queued_sparse_reads_.begin());
    return started_sparse_reads_.begin();
  }

  void read_sparse_index(FetchContext& fetch, SparseReads& reads, SparseIterator pending) {
    reads[&*pending] = SparseRead::read_index(
        fetch, *pending->batch, *pending->chunk,
        [this, &fetch, &reads, pending](const Result<Buffer>& index) {
          const Status status =
              index ? read_sparse_ranges(fetch, reads, pending, *index) : index.get_error();
          if (!status) finish_sparse_read(reads, pending, status.get_error());
        });
  }

  Status read_sparse_ranges(FetchContext& fetch, SparseReads& reads, SparseIterator pending,
                            const Buffer& index_bytes) {
    const auto index = FIDELIS_TRY(SparseIndex::open_index(index_bytes));
    std::vector<ByteRange> ranges = FIDELIS_TRY(pending->plan_ranges(*index));
    reads[&*pending] = SparseRead::read_ranges(
        fetch, *pending->batch, *pending->chunk, index, std::move(ranges),
        [this, &fetch, &reads, pending, index](Result<ChunkFragments> fragments) {
          // A reply may have shown that a withdrawal affects the snapshot.
          if (!fetch.get_status()) return;
          if (!fragments) return finish_sparse_read(reads, pending, fragments.get_error());
          finish_sparse_read(reads, pending, SparseData{index, fragments.take_value()});
        });
    return {};
  }

  void finish_sparse_read(SparseReads& reads, SparseIterator pending, Result<SparseData> data) {
    pending->promise.set_value(std::move(data));
    reads.erase(&*pending);
    started_sparse_reads_.erase(pending);
  }

  Status start_task(FetchContext& fetch, TaskReads& reads, TaskIterator pending) {
    const auto [batch_index, site_group_index, sample_group_index] = pending->tile_key;
    const ScanBatch& batch = snapshot.batches[batch_index];
    auto description =
        std::make_shared<const std::string>(describe_site_group(*batch.manifest, site_group_index));
    const auto tile = tiles_.find(pending->tile_key);
    if (tile == tiles_.end()) {
      return make_error(ErrorCode::kCorruption, "{}: the scan plan lacks sample_group_index={}",
                        *description, sample_group_index);
    }
    const proto::LocatedSlot& located = *tile->second.located;
    SlotSources sources{share_slot_state(batch, located, tile->second.state),
                        fetch.rank_sources(located, pending->prepared.shape, request_.layout),
                        std::move(description)};
    auto read = start_task_read(
        fetch, pending->prepared, std::move(sources), [this, &fetch, &reads, pending] {
          finish_task(fetch, pending, reads.extract(&*pending).mapped()->get_data().get());
        });
    read->mark_blocking_output();
    reads.emplace(&*pending, std::move(read));
    return {};
  }

  /// `data` is null after a failure.
  void finish_task(FetchContext& fetch, TaskIterator pending, const SlotData* data) {
    if (!fetch.get_status()) return;
    stats_.fallback_task_count += data->index.tile != nullptr || !is_direct(data->source);
    stats_.reads.useful_bytes += data->task_result->useful_bytes;
    pending->promise.set_value(data->task_result->bytes);
    started_tasks_.erase(pending);
  }

  void fail_tasks(const Error& error) {
    const MutexLock lock(mutex_);
    const auto copy_error = [&] { return catch_allocation_failure([&] { return error; }); };
    error_ = copy_error();
    started_tasks_.splice(started_tasks_.end(), queued_tasks_);
    for (PendingTask& task : started_tasks_) task.promise.set_value(copy_error());
    started_sparse_reads_.splice(started_sparse_reads_.end(), queued_sparse_reads_);
    for (PendingSparseRead& read : started_sparse_reads_) read.promise.set_value(copy_error());
  }

  ScanResources& resources_;
  const ScanRequest& request_;
  const std::shared_ptr<EventLoop> loop_ = std::make_shared<EventLoop>();
  std::stop_source stop_source_;
  std::future<void> control_end_;

  /// These belong to the control thread.
  std::map<decltype(PendingTask::tile_key), Tile> tiles_;
  std::list<PendingTask> started_tasks_;
  std::list<PendingSparseRead> started_sparse_reads_;
  TaskStats stats_;

  Mutex mutex_;
  std::list<PendingTask> queued_tasks_ FIDELIS_GUARDED_BY(mutex_);
  std::list<PendingSparseRead> queued_sparse_reads_ FIDELIS_GUARDED_BY(mutex_);
  std::optional<Error> error_ FIDELIS_GUARDED_BY(mutex_);
};

TaskExecutor::TaskExecutor(ScanResources& resources, const ScanRequest& request,
                           const ScanSnapshot& snapshot)
    : state_(std::make_unique<State>(resources, request, snapshot)) {}

TaskExecutor::~TaskExecutor() { state_->stop_control_thread(); }

TaskFuture TaskExecutor::submit_task(size_t batch_index, uint32_t site_group_index,
                                     const TileSamples& samples, proto::TileTask task,
                                     uint64_t estimated_result_bytes) {
  const ScanBatch& batch = get_batch(batch_index);
  // A Cells task applies no mask, and its parts have other sites.
  if (batch.removed_fields && !task.has_cells())
    batch.removed_fields->set_task_fields(site_group_index, task);
  return state_->queue_task({{batch_index, site_group_index, samples.sample_group_index},
                             prepare_task(*batch.manifest, site_group_index, samples,
                                          std::move(task), estimated_result_bytes)});
}

const ScanBatch& TaskExecutor::get_batch(size_t batch_index) const {
  return state_->snapshot.batches[batch_index];
}

SparseFuture TaskExecutor::read_sparse_chunk(size_t batch_index,
                                             const proto::LocatedSparseSlot& chunk,
                                             SparseRangePlanner plan_ranges) {
  return state_->queue_sparse_read(
      {&state_->snapshot.batches[batch_index], &chunk, std::move(plan_ranges)});
}

const TaskStats& TaskExecutor::finish_tasks() { return state_->stop_control_thread(); }

}  // namespace fidelis
