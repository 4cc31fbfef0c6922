#include "node/task_service.h"

#include "base/allocation_failure.h"
#include "executor/page_request.h"
#include "node/read_service.h"
#include "operators/tile_task.h"
#include "proto/tile_task.pb.h"

namespace fidelis {
namespace {

constexpr uint64_t kMaxInputBytesPerConnection = uint64_t{256} << 20;

Metric& get_task_counter(const char* outcome) {
  return get_counter("fidelis_node_tasks_total", "Tile tasks, by outcome.", {{"outcome", outcome}});
}

}  // namespace

/// One task: it opens the index unless that is cached, reads the pages, and runs the operator.
class TaskService::TaskRun : public std::enable_shared_from_this<TaskRun> {
 public:
  TaskRun(TaskService& service, proto::RunTaskRequest request, std::shared_ptr<ServerCall> call)
      : service_lifetime_(service.lifetime_),
        service_(service),
        request_(std::move(request)),
        call_(std::move(call)) {}

  void start_task() { queue_step({}, &TaskRun::find_index); }

 private:
  using Step = Status (TaskRun::*)();

  void queue_step(Duration cpu_time, Step step) {
    const auto run_step = [run = shared_from_this(), step] {
      if (run->call_->is_cancelled()) return;
      const Status status = catch_allocation_failure([&] { return (*run.*step)(); });
      if (status.has_code(ErrorCode::kOutOfMemory)) return run->decline_task();
      if (!status) run->fail_task(status.get_error());
    };
    if (!service_.compute_queue_.submit_work(call_->get_peer().name, cpu_time, run_step)) {
      decline_task();
    }
  }

  /// Reads `ranges` into `pages_`, and then queues `step`.
  Status read_ranges(std::span<const ByteRange> ranges, Duration cpu_time, Step step) {
    DiskFlow flow = FIDELIS_TRY(make_disk_flow(*call_, request_.traffic_class()));
    flow.scan_id = request_.scan_id();
    flow.amplification = request_.amplification();
    runs_ = coalesce_pages(ranges);
    uint64_t size_bytes = 0;
    for (const PageRange& run : runs_) size_bytes += run.page_count * kPageBytes;
    auto reservation = service_.quota_->reserve_bytes(call_->get_connection_id(), size_bytes);
    if (!reservation) return make_allocation_error();
    reservation_ = reservation.take_value();
    if (flow.amplification > 1 && file_id_ != 0)
      service_.degraded_reads_.record_read(key_, size_bytes);
    const auto store_pages = [run = shared_from_this(), cpu_time,
                              step](Result<std::vector<Buffer>> pages) {
      if (!pages) return run->fail_task(pages.get_error());
      run->pages_ = pages.take_value();
      run->queue_step(cpu_time, step);
    };
    start_chunk_read(context_, key_, request_.access().reconstruction(),
                     {.runs = runs_,
                      .flow = std::move(flow),
                      .is_cancelled = [call = call_] { return call->is_cancelled(); },
                      .callback = store_pages});
    return {};
  }

  Result<ChunkFragments> take_fragments() {
    return extract_local_pages(context_, key_, runs_, std::exchange(pages_, {}));
  }

  Status find_index() {
    if (request_.access().reconstruction() == proto::RECONSTRUCTION_NONE) {
      file_id_ = FIDELIS_TRY(context_.store.find_chunk(key_))->file_id;
    }
    if (const auto cached = context_.indexes.find_value({key_, file_id_})) {
      index_ = *cached;
      return read_input();
    }
    const ByteRange range{0, request_.index_size_bytes()};
    return read_ranges({&range, 1}, {}, &TaskRun::open_index);
  }

  Status open_index() {
    const ChunkFragments fragments = FIDELIS_TRY(take_fragments());
    index_ = FIDELIS_TRY(OpenedIndex::open_index(request_.task().has_sites(), fragments,
                                                 request_.index_size_bytes()));
    context_.indexes.insert_value({key_, file_id_}, index_, index_.get_memory_size());
    return read_input();
  }

  Status read_input() {
    const TaskPlan plan = FIDELIS_TRY(plan_tile_task(request_.task(), index_));
    return read_ranges(plan.ranges, plan.cpu_time, &TaskRun::run_operator);
  }

  Status run_operator() {
    static Metric& counter = get_task_counter("completed");
    const ChunkFragments fragments = FIDELIS_TRY(take_fragments());
    const TaskResult result = FIDELIS_TRY(run_tile_task(request_.task(), index_, fragments));
    if (result.bytes.size() > kMaxAttachmentBytes) return make_allocation_error();
    proto::RunTaskResponse response;
    response.set_checksum(compute_crc32c(result.bytes.get_span()));
    response.set_useful_bytes(result.useful_bytes);
    counter.add_value();
    record_read_response(request_.traffic_class(), result.bytes.size(), start_time_);
    send_response(response, {result.bytes});
    return {};
  }

  void send_response(proto::RunTaskResponse& response, Attachment attachment = {}) {
    response.set_node_microseconds((Clock::now() - start_time_) / 1us);
    call_->send_response(response, std::move(attachment));
  }

  void decline_task() {
    static Metric& counter = get_task_counter("declined");
    counter.add_value();
    proto::RunTaskResponse response;
    response.set_is_declined(true);
    send_response(response);
  }

  void fail_task(const Error& error) {
    proto::RunTaskResponse response;
    response.set_error_code(static_cast<uint32_t>(error.code));
    response.set_error_message(error.message);
    send_response(response);
  }

  const std::shared_ptr<void> service_lifetime_;
  TaskService& service_;
  const NodeContext& context_ = service_.context_;
  const proto::RunTaskRequest request_;
  const std::shared_ptr<ServerCall> call_;
  const ChunkKey key_ = make_chunk_key(request_.chunk_id());
  const TimePoint start_time_ = Clock::now();
  uint64_t file_id_ = 0;
  OpenedIndex index_;
  std::vector<PageRange> runs_;
  std::vector<Buffer> pages_;
  std::shared_ptr<void> reservation_;
};

TaskService::TaskService(const NodeContext& context, DegradedReadLog& degraded_reads)
    : context_(context),
      degraded_reads_(degraded_reads),
      quota_(std::make_shared<ConnectionQuota>(kMaxInputBytesPerConnection)) {
  context.server.add_async_method<proto::RunTaskRequest>(
      Access::kAnyRole, [this](proto::RunTaskRequest request, std::shared_ptr<ServerCall> call) {
        std::make_shared<TaskRun>(*this, std::move(request), std::move(call))->start_task();
      });
}

TaskService::~TaskService() {
  const std::future<void> released = lifetime_->get_future();
  lifetime_.reset();
  released.wait();
}

}  // namespace fidelis
