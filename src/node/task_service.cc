#include "node/task_service.h"

#include <numeric>

#include "base/allocation_failure.h"
#include "executor/page_request.h"
#include "node/read_service.h"
#include "operators/site_request.h"
#include "operators/tile_operator.h"
#include "proto/tile_task.pb.h"
#include "storage/user_counters.h"

namespace fidelis {
namespace {

constexpr uint64_t kMaxInputBytesPerConnection = uint64_t{256} << 20;
/// Shorter work runs on the thread that has its input, since a hand-off would cost about as much.
constexpr Duration kMaxInlineTime = 300us;
/// Longer work never does, because an I/O thread would delay its other connections. On a saturated
/// core, a step takes up to 100 times its estimate (journal/degraded-tail.md).
constexpr Duration kMaxCongestedInlineTime = 1ms;
/// CPU time: to send a byte of pages, to open a byte of an index, and to plan one selected site.
constexpr Duration kSendByteTime = 2ns;
constexpr Duration kIndexByteTime = 4ns;
constexpr Duration kPlanSiteTime = 4ns;

Metric& get_task_counter(const char* outcome) {
  return get_counter("fidelis_node_tasks_total", "Tile tasks, by outcome.", {{"outcome", outcome}});
}

}  // namespace

/// The tasks of one request. The last of them to finish releases it, which answers.
class TaskService::TaskBatch {
 public:
  TaskBatch(TaskService& task_service, proto::RunTasksRequest tasks_request,
            std::shared_ptr<ServerCall> server_call, DiskFlow disk_flow)
      : service_lifetime(task_service.lifetime_),
        service(task_service),
        request(std::move(tasks_request)),
        call(std::move(server_call)),
        flow(std::move(disk_flow)),
        outcomes(request.tasks_size(), std::nullopt),
        activity_(service.context_.load_meter.begin_request(flow.user_name)) {}

  ~TaskBatch() {
    if (call->is_cancelled()) return;
    // Without an answer, the call fails with kUnavailable.
    std::ignore = catch_allocation_failure([this] {
      send_response();
      return Status();
    });
  }

  const std::shared_ptr<void> service_lifetime;
  TaskService& service;
  const proto::RunTasksRequest request;
  const std::shared_ptr<ServerCall> call;
  const DiskFlow flow;
  /// Each task sets its own. That of a declined task has no value.
  std::vector<Result<std::optional<TaskResult>>> outcomes;

 private:
  void send_response() {
    static Metric& completed_counter = get_task_counter("completed");
    static Metric& declined_counter = get_task_counter("declined");
    proto::RunTasksResponse response;
    Attachment attachment;
    size_t size_bytes = 0;
    for (const auto& result : outcomes) {
      const proto::TileTask& task = request.tasks(response.outcomes_size()).task();
      proto::TaskOutcome& outcome = *response.add_outcomes();
      if (!result) {
        outcome.set_error_code(static_cast<uint32_t>(result.get_error().code));
        outcome.set_error_message(result.get_error().message);
        continue;
      }
      const std::optional<TaskResult>& task_result = *result;
      const size_t free_bytes = kMaxAttachmentBytes - size_bytes;
      if (!task_result ||
          (task_result->bytes.size() > free_bytes && !task.accepts_partial_result())) {
        outcome.set_is_declined(true);
        declined_counter.add_value();
        continue;
      }
      const Buffer& whole = task_result->bytes;
      const size_t offset = std::min(task.result_offset(), whole.size());
      const Buffer bytes = whole.get_slice(offset, std::min(whole.size() - offset, free_bytes));
      outcome.set_size_bytes(bytes.size());
      outcome.set_checksum(compute_crc32c(bytes.get_span()));
      outcome.set_useful_bytes(task_result->useful_bytes);
      if (bytes.size() < whole.size()) {
        outcome.set_remaining_bytes(whole.size() - offset - bytes.size());
        outcome.set_whole_checksum(compute_crc32c(whole.get_span()));
      }
      size_bytes += bytes.size();
      attachment.push_back(bytes);
      completed_counter.add_value();
    }
    record_read_response(*call, request.traffic_class(), size_bytes, start_time_);
    *response.mutable_load() = measure_load(service.context_.load_meter, service.context_.store);
    response.set_node_microseconds((Clock::now() - start_time_) / 1us);
    call->send_response(response, std::move(attachment));
  }

  const std::shared_ptr<void> activity_;
  const TimePoint start_time_ = Clock::now();
};

/// One task: it opens the index unless that is cached, reads the pages, and runs the operator. It
/// is declined if it ends without an outcome.
class TaskService::TaskRun : public std::enable_shared_from_this<TaskRun> {
 public:
  TaskRun(std::shared_ptr<TaskBatch> batch, int task_index)
      : batch_(std::move(batch)),
        request_(batch_->request.tasks(task_index)),
        outcome_(batch_->outcomes[task_index]) {}

  void start_task() {
    if (const Status status = authorize_task(); !status) {
      outcome_ = status.get_error();
      return;
    }
    const auto& site_counts = request_.task().site_counts();
    const int64_t site_count = std::reduce(site_counts.begin(), site_counts.end(), int64_t{0});
    schedule_step(site_count * kPlanSiteTime, &TaskRun::find_index);
  }

 private:
  using Step = Status (TaskRun::*)();
  /// Where a step runs: on the calling thread, in the compute queue, or in the client on pages.
  enum class Dispatch : uint8_t { kInline, kQueue, kDecline };

  const proto::TileTask& get_task() const { return masked_task_ ? *masked_task_ : request_.task(); }

  ComputeQueue& get_compute_queue() const {
    return operator_->is_selection ? service_.selection_queue_ : service_.analysis_queue_;
  }

  Status authorize_task() {
    const auto& samples = request_.task().sample_indexes();
    const ChunkRedaction redaction = FIDELIS_TRY(context_.grants.authorize_task(
        batch_->call->get_peer(), key_, request_.access(),
        std::span(samples.data(), samples.size()), request_.task().usage().lists_carriers()));
    operator_ = FIDELIS_TRY(find_tile_operator(request_.task()));
    if (redaction.allows_pages) return {};
    masked_task_.emplace(request_.task())
        .mutable_hidden_sample_indexes()
        ->Assign(redaction.sample_indexes.begin(), redaction.sample_indexes.end());
    if (!operator_->reads_site_chunk) return {};
    proto::SitesOperator& sites = *masked_task_->mutable_sites();
    sites.mutable_masked_key_indexes()->Assign(redaction.masked_key_indexes.begin(),
                                               redaction.masked_key_indexes.end());
    sites.set_masks_spans(redaction.masks_spans);
    const SiteRequest request = FIDELIS_TRY(SiteRequest::parse_request(sites));
    if (request.masks_spans && request.masked_span == 0 && !request.replaces_all_spans())
      return make_error(ErrorCode::kConflict, "a withdrawal hides the spans of FORMAT/LEN");
    // Omitting the key instead would change the rows of a scan that expects it.
    const SiteProjection& projection = request.projection;
    for (const int32_t key_index : redaction.hidden_key_indexes) {
      if (projection.has_column(kSiteInfo) && projection.info_keys.keeps_key(key_index)) {
        return make_error(ErrorCode::kConflict, "a withdrawal hides INFO key_index={}", key_index);
      }
    }
    return {};
  }

  Dispatch choose_dispatch(Duration cpu_time) const {
    if (cpu_time <= kMaxInlineTime) return Dispatch::kInline;
    // A masked task always waits, because the user cannot read its pages.
    if (masked_task_ || !get_compute_queue().is_congested(batch_->flow.user_name, cpu_time)) {
      return Dispatch::kQueue;
    }
    // Work that costs less than its pages does not wait behind a full queue, as they would not.
    return cpu_time <= std::min(input_bytes_ * kSendByteTime, kMaxCongestedInlineTime)
               ? Dispatch::kInline
               : Dispatch::kDecline;
  }

  void schedule_step(Duration cpu_time, Step step) {
    const Dispatch dispatch = choose_dispatch(cpu_time);
    if (dispatch == Dispatch::kInline) run_step(step);
    if (dispatch != Dispatch::kQueue) return;
    get_compute_queue().submit_work(batch_->flow.user_name, cpu_time,
                                    std::bind_front(&TaskRun::run_step, shared_from_this(), step));
  }

  void run_step(Step step) {
    if (batch_->call->is_cancelled()) return;
    const TimePoint start_time = Clock::now();
    const Status status = catch_allocation_failure([&] { return (this->*step)(); });
    // The earlier steps may run the later ones inside them.
    if (step == &TaskRun::run_operator) {
      get_user_counters(batch_->flow.user_name).task_seconds += get_elapsed_seconds(start_time);
    }
    if (!status && !status.has_code(ErrorCode::kOutOfMemory)) outcome_ = status.get_error();
  }

  /// Reads `ranges` into `pages_`, and then schedules `step`.
  Status read_ranges(std::span<const ByteRange> ranges, Duration cpu_time, Step step) {
    DiskFlow flow = batch_->flow;
    flow.amplification = request_.amplification();
    runs_ = coalesce_pages(ranges);
    input_bytes_ = 0;
    for (const PageRange& run : runs_)
      input_bytes_ += static_cast<int64_t>(run.page_count * kPageBytes);
    if (choose_dispatch(cpu_time) == Dispatch::kDecline) return {};
    // A masked task that exceeds the quota takes all of it, because the user has no other source.
    const uint64_t reserved_bytes =
        std::min<uint64_t>(input_bytes_, masked_task_ ? kMaxInputBytesPerConnection : UINT64_MAX);
    auto reservation = service_.quota_->reserve_bytes(flow.connection_id, reserved_bytes);
    if (!reservation) return {};
    reservation_ = reservation.take_value();
    if (flow.amplification > 1 && file_id_ != 0) {
      service_.degraded_reads_.record_read(key_,
                                           context_.store.get_reader().estimate_cost_bytes(runs_),
                                           flow.amplification, Clock::now());
    }
    const auto store_pages = [run = shared_from_this(), cpu_time,
                              step](Result<std::vector<Buffer>> pages) {
      if (!pages) {
        run->outcome_ = pages.get_error();
        return;
      }
      run->pages_ = pages.take_value();
      run->schedule_step(cpu_time, step);
    };
    start_chunk_read(context_, key_, request_.access().reconstruction(),
                     {.runs = runs_,
                      .flow = std::move(flow),
                      .stop_token = batch_->call->get_stop_token(),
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
    return read_ranges({&range, 1}, request_.index_size_bytes() * kIndexByteTime,
                       &TaskRun::open_index);
  }

  Status open_index() {
    const ChunkFragments fragments = FIDELIS_TRY(take_fragments());
    index_ = FIDELIS_TRY(OpenedIndex::open_index(operator_->reads_site_chunk, fragments,
                                                 request_.index_size_bytes()));
    context_.indexes.insert_value({key_, file_id_}, index_, index_.get_memory_size());
    return read_input();
  }

  Status read_input() {
    const TaskPlan plan = FIDELIS_TRY(plan_tile_task(get_task(), index_));
    return read_ranges(plan.ranges, plan.cpu_time, &TaskRun::run_operator);
  }

  Status run_operator() {
    const ChunkFragments fragments = FIDELIS_TRY(take_fragments());
    const std::optional<proto::TileTask> completed = service_.id_lists_.complete_task(get_task());
    const proto::TileTask& task = completed ? *completed : get_task();
    TaskResult result = FIDELIS_TRY(run_tile_task(task, index_, fragments));
    // The stored units have the hidden cells and values too.
    if (masked_task_) result.useful_bytes = result.bytes.size();
    outcome_ = std::optional(std::move(result));
    return {};
  }

  const std::shared_ptr<TaskBatch> batch_;
  TaskService& service_ = batch_->service;
  const NodeContext& context_ = service_.context_;
  const proto::ChunkTask& request_;
  /// Set by authorize_task().
  const TileOperator* operator_ = nullptr;
  Result<std::optional<TaskResult>>& outcome_;
  const ChunkKey key_ = make_chunk_key(request_.chunk_id());
  /// Replaces the request's task for a chunk with a ChunkRedaction.
  std::optional<proto::TileTask> masked_task_;
  /// Of the latest read.
  int64_t input_bytes_ = 0;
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
  context.server.add_async_method<proto::RunTasksRequest>(
      Access::kAnyRole, [this](proto::RunTasksRequest request, const auto& call) {
        const Status status = start_tasks(std::move(request), call);
        if (!status) call->send_error(status.get_error());
      });
}

Status TaskService::start_tasks(proto::RunTasksRequest request,
                                const std::shared_ptr<ServerCall>& call) {
  const int task_count = request.tasks_size();
  if (std::cmp_greater(task_count, kMaxRequestTaskCount)) {
    return make_error(ErrorCode::kInvalidArgument, "too many tasks: task_count={} limit={}",
                      task_count, kMaxRequestTaskCount);
  }
  DiskFlow flow = FIDELIS_TRY(make_disk_flow(*call, request.traffic_class()));
  flow.scan_id = request.scan_id();
  const auto batch = std::make_shared<TaskBatch>(*this, std::move(request), call, std::move(flow));
  for (int index = 0; index < task_count; ++index) {
    std::make_shared<TaskRun>(batch, index)->start_task();
  }
  return {};
}

TaskService::~TaskService() {
  const std::future<void> released = lifetime_->get_future();
  lifetime_.reset();
  released.wait();
}

}  // namespace fidelis
