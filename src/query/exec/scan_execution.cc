#include "query/exec/scan_execution.h"

#include <algorithm>
#include <ctime>
#include <deque>
#include <future>
#include <numeric>

#include "base/allocation_failure.h"
#include "base/large_allocator.h"
#include "query/exec/context_size.h"
#include "query/exec/located_sites.h"
#include "query/exec/memory_limit_check.h"
#include "query/exec/pipeline/batch_prefetcher.h"
#include "query/exec/pipeline/block_builder.h"
#include "query/exec/pipeline/block_splitter.h"
#include "query/exec/pipeline/merged_rows.h"
#include "query/rows/field_redactor.h"
#include "query/rows/info_recounter.h"
#include "query/rows/private_site_finder.h"

namespace fidelis {
namespace {

double read_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (1e-9 * static_cast<double>(time.tv_nsec));
}

/// Such an error ends the scan in the order of the blocks, so that it names the first refused row.
bool is_row_refusal(const Error& error) {
  return error.code == ErrorCode::kFailedPrecondition || error.code == ErrorCode::kInvalidArgument;
}

/// Adds the rows, sites and cells of `block` that are not context to `result`.
void measure_block(const RowBlock& block, bool has_context, BlockResult& result) {
  result.row_count += block.row_count;
  for (const BatchRows& batch : block.batches) {
    const std::vector<int64_t>& positions = batch.sites->positions;
    const uint64_t site_count = std::ranges::lower_bound(positions, block.end_position) -
                                std::ranges::lower_bound(positions, block.start_position);
    result.site_count += site_count;
    result.cell_count += site_count * batch.cells.sample_count;
  }
  for (uint32_t row_index = 0; has_context && row_index < block.row_count; ++row_index) {
    const BatchRows& batch = *std::ranges::find_if(block.batches, [&](const BatchRows& rows) {
      return rows.site_indexes[row_index] != kNoSite;
    });
    if (!block.owns_position(batch.sites->positions[batch.site_indexes[row_index]])) {
      --result.row_count;
    } else if (batch.is_private(batch.site_indexes[row_index]) && block.is_private_row(row_index)) {
      --result.row_count;
      for (const BatchRows& rows : block.batches)
        result.cell_count -= rows.site_indexes[row_index] == kNoSite ? 0 : rows.cells.sample_count;
    }
  }
}

}  // namespace

Result<std::unique_ptr<ScanExecution>> ScanExecution::create_execution(ScanResources& resources,
                                                                       ScanPlan plan) {
  add_required_columns(plan.snapshot, plan.request);
  std::unique_ptr<ScanExecution> scan(new ScanExecution(resources, std::move(plan)));
  for (const ScanBatch& batch : scan->snapshot_.batches)
    scan->schemas_.push_back(make_record_schema(*batch.manifest));
  scan->plans_ = FIDELIS_TRY(plan_batches(scan->snapshot_, scan->request_.regions));
  for (size_t index = 0; scan->plan_.located_sites && index < scan->plans_.size(); ++index)
    scan->plans_[index].located = &scan->plan_.located_sites->batches[index];
  scan->stats_ = scan->plan_.probe_stats;
  scan->stats_.plan_seconds = get_elapsed_seconds(scan->plan_.start_time);
  return scan;
}

ScanExecution::ScanExecution(ScanResources& resources, ScanPlan plan)
    : resources_(resources),
      plan_(std::move(plan)),
      blocks_(
          [this](std::function<void()> task) {
            loop_->submit_task(get_block_pool(), std::move(task));
          },
          request_.is_ordered ? ResultOrder::kSubmission : ResultOrder::kCompletion),
      slab_sizes_(snapshot_.batches.size()) {}

uint64_t ScanExecution::estimate_site_count(size_t batch_index) const {
  uint64_t site_count = 0;
  for (const GroupPlan& group : plans_[batch_index].groups)
    site_count += group.estimated_site_count;
  return site_count;
}

double ScanExecution::estimate_stored_site_size(size_t batch_index) const {
  // The plan has no size per column, and any one can hold nearly all of the bytes: the alleles, the
  // IDs, a selected INFO key, or a key that shares its column.
  const BatchPlan& plan = plans_[batch_index];
  uint64_t size_bytes = 0;
  uint64_t site_count = 0;
  for (const GroupPlan& group : plan.groups) {
    const auto group_index = static_cast<int>(group.spans.front().site_group_index);
    size_bytes += group.site_slot->slot().primary().size_bytes();
    site_count += plan.batch->manifest->site_groups(group_index).site_count();
  }
  return 1.0 * size_bytes / std::max<uint64_t>(site_count, 1);
}

uint64_t ScanExecution::count_span_sites(size_t batch_index) const {
  uint64_t site_count = 0;
  for (const SelectedSpan& span : plans_[batch_index].spans) site_count += span.span->site_count();
  return site_count;
}

double ScanExecution::estimate_stored_unit_size(size_t batch_index) const {
  const BatchPlan& plan = plans_[batch_index];
  uint64_t sample_count = 0;
  for (const TileSamples& tile : plan.tiles) sample_count += tile.tile_sample_count;
  double max_size_bytes = 0;
  for (const GroupPlan& group : plan.groups) {
    const auto group_index = static_cast<int>(group.spans.front().site_group_index);
    const uint64_t site_count =
        std::max(plan.batch->manifest->site_groups(group_index).site_count(), kUnitSiteCount);
    uint64_t size_bytes = 0;
    for (const proto::LocatedSlot* tile : group.tile_slots)
      size_bytes += tile->slot().primary().size_bytes();
    max_size_bytes = std::max(max_size_bytes, 1.0 * size_bytes * kUnitSiteCount /
                                                  std::max<uint64_t>(site_count * sample_count, 1));
  }
  return max_size_bytes;
}

Result<std::vector<SelectedSiteSizes>> ScanExecution::measure_selected_sites() const {
  std::vector<BatchPlan> plans = FIDELIS_TRY(plan_batches(snapshot_, request_.regions));
  // The result must not depend on the client's earlier searches.
  LocatedBatch located{.has_node_search = true};
  for (BatchPlan& plan : plans) plan.located = &located;
  std::vector<SelectedSiteSizes> sizes(plans.size());
  const auto measure_pages = [&](size_t batch_index, SiteLocator& locator) {
    for (const SitePageLoad& load : locator.take_pages()) {
      SelectedSiteSizes& size = sizes[batch_index];
      size.site_count += load.count_selected_sites();
      // A locator keeps only sites that fit their share of the limit.
      if (!load.sites && load.size_bytes > size.page_size_bytes)
        size = {size.site_count, load.count_selected_sites(), load.size_bytes};
    }
  };
  ScanStats stats;
  FIDELIS_TRY(visit_located_groups(resources_, plan_, plans, stats, measure_pages));
  return sizes;
}

Result<MemoryTerm> ScanExecution::measure_context() const {
  return fidelis::measure_context(resources_, plan_);
}

uint64_t ScanExecution::count_regions() const {
  if (!request_.regions) return 0;
  uint64_t region_count = 0;
  for (const auto& [contig, ranges] : request_.regions->get_contigs())
    region_count += ranges.size();
  return region_count;
}

void ScanExecution::pack_genotypes(std::span<const CallFields> fields) {
  for (BatchPlan& plan : plans_) {
    if (const CallFields& calls = fields[&plan - plans_.data()]; calls.mask.has_minimum())
      plan.mask_fields = calls;
    FIDELIS_CHECK(plan.mask_fields || plan.batch->selects_only_genotypes());
    plan.packs_genotypes = true;
    plan.omits_cell_columns = false;
  }
}

void ScanExecution::omit_cell_columns() {
  for (BatchPlan& plan : plans_)
    plan.omits_cell_columns = plan.has_site_slots() && !plan.narrows_shapes();
}

void ScanExecution::stop_scan(const Error& error) {
  blocks_.fail_stage(error);
  probe_stop_source_.request_stop();
  loop_->wake_thread();
}

Status ScanExecution::run_region_probe() {
  const std::optional<ProbedRegions> probed = region_probe_(probe_stop_source_.get_token(), stats_);
  if (!probed) return {};
  probed_regions_ = probed->regions;
  std::vector<BatchPlan> plans = FIDELIS_TRY(plan_batches(snapshot_, probed_regions_));
  for (size_t index = 0; index < plans.size(); ++index) {
    plans[index].avoids_genotype_sections = probed->has_few_genotype_bytes;
    plans[index].packs_genotypes = plans_[index].packs_genotypes;
    plans[index].mask_fields = plans_[index].mask_fields;
    plans[index].omits_cell_columns = plans_[index].omits_cell_columns;
  }
  plans_ = std::move(plans);
  return {};
}

template <typename Function>
double ScanExecution::run_stage(const Function& function) {
  const double start_seconds = read_thread_cpu_seconds();
  const Status status = catch_allocation_failure([&] {
    function();
    return Status();
  });
  if (!status) stop_scan(status.get_error());
  return read_thread_cpu_seconds() - start_seconds;
}

std::shared_ptr<void> ScanExecution::create_private_pool() {
  // glibc keeps freed memory in a heap per thread, so limiting only the concurrent blocks of a
  // shared pool would not help.
  const unsigned max_thread_count = resources_.options.thread_pool->get_max_thread_count();
  const unsigned thread_count = limit_thread_count(
      max_thread_count, request_.memory_limit_bytes / (is_mimalloc_linked() ? 1 : 2));
  if (thread_count == max_thread_count || request_.memory_limit_bytes < kProcessBytes)
    return nullptr;
  std::shared_ptr<void> reservation =
      resources_.private_thread_budget.try_reserve_bytes(thread_count);
  if (reservation) private_pool_ = std::make_unique<ThreadPool>(thread_count);
  return reservation;
}

Status ScanExecution::run_pipeline(const Scan::ProcessFunction& process,
                                   const ProgressCallback& progress) {
  FIDELIS_CHECK(!std::exchange(has_run_, true));
  if (region_probe_) FIDELIS_TRY(catch_allocation_failure([&] { return run_region_probe(); }));
  loop_->register_waiting_thread(*resources_.options.thread_pool);
  const std::shared_ptr<void> thread_reservation = create_private_pool();
  limits_ = choose_scan_limits(plans_, request_.memory_limit_bytes, snapshot_.nodes.size(),
                               get_block_pool().get_max_thread_count());
  limits_.row_model.splits_alleles = plan_.includes_context && plan_.expects_split_rows;
  if (snapshot_.recount_snapshot) {
    recounter_ = FIDELIS_TRY(catch_allocation_failure([&]() -> Result<decltype(recounter_)> {
      return std::make_shared<InfoRecounter>(resources_, request_, snapshot_);
    }));
  }
  if (snapshot_.usage_snapshot) {
    redactor_ = FIDELIS_TRY(catch_allocation_failure([&]() -> Result<decltype(redactor_)> {
      return std::make_shared<FieldRedactor>(resources_, request_, snapshot_, schemas_);
    }));
    for (size_t index = 0; index < plans_.size(); ++index) {
      if (plans_[index].batch->needs_span_redaction)
        plans_[index].shorten_spans = redactor_->make_span_function(index);
    }
  }
  if (plan_.private_records != PrivateRecords::kUnmarked &&
      std::ranges::any_of(snapshot_.batches, &ScanBatch::row_withdrawal_count)) {
    private_finder_ =
        FIDELIS_TRY(catch_allocation_failure([&]() -> Result<decltype(private_finder_)> {
          return std::make_shared<PrivateSiteFinder>(
              snapshot_, redactor_ ? &redactor_->get_reader() : nullptr);
        }));
  }
  const auto control_promise = std::make_shared<std::promise<double>>();
  std::future<double> control_seconds = control_promise->get_future();
  resources_.control_pool.submit_task([&, control_promise] {
    const double seconds = run_stage([&] { run_control_thread(process); });
    loop_->close_queue();
    blocks_.close_stage();
    control_promise->set_value(seconds);
  });
  const double consumer_seconds = run_stage([&] { consume_results(progress); });
  Status status = blocks_.get_status();
  // After a worker's error the control thread may be waiting for a read.
  loop_->wake_thread();
  stats_.serial_seconds += control_seconds.get() + consumer_seconds;
  if (recounter_) recounter_->cancel_counts();
  if (redactor_) redactor_->cancel_reads();
  drain_tasks();
  private_pool_.reset();
  recounter_.reset();
  private_finder_.reset();
  redactor_.reset();
  stats_.has_withdrawn_samples = status.has_code(ErrorCode::kConflict);
  stats_.total_seconds = get_elapsed_seconds(plan_.start_time);
  return status;
}

void ScanExecution::run_control_thread(const Scan::ProcessFunction& process) {
  const std::shared_ptr<void> retention_limit =
      limit_retained_memory(request_.memory_limit_bytes / 16);
  FetchContext fetch(resources_, loop_, request_, limits_.parity_size_bytes, stats_);
  fetch.fetcher.update_nodes(snapshot_.nodes);
  constexpr size_t kMaxDeferringSampleCount = 8;
  if (plans_.size() == 1 && !plan_.includes_context)
    limits_.batches[0].may_defer_site_columns =
        limits_.row_model.sample_count <= kMaxDeferringSampleCount;
  std::deque<BatchPrefetcher> streams;
  std::vector<RowQueue*> queues;
  for (size_t i = 0; i < plans_.size(); ++i) {
    streams.emplace_back(fetch, request_, plans_[i], limits_.batches[i], limits_);
    queues.push_back(&streams.back().get_rows());
  }

  const size_t thread_count = get_block_pool().get_max_thread_count();
  while (blocks_.get_status()) {
    uint64_t site_count = 0;
    for (size_t i = 0; i < streams.size(); ++i) {
      streams[i].advance_stream();
      site_count += streams[i].get_estimated_site_count();
    }
    estimated_site_count_ = site_count;
    if (!fetch.get_status()) {
      blocks_.fail_stage(fetch.get_status().get_error());
    } else if (std::ranges::all_of(queues, &RowQueue::is_finished)) {
      break;
    } else {
      const uint64_t target_bytes = window_.get_target_block_size(thread_count);
      auto slices = window_.can_add_block() && !has_undecided_block_
                        ? cut_block(queues, target_bytes, plan_.includes_context)
                        : std::nullopt;
      const bool has_block = slices.has_value();
      if (has_block) submit_block(std::move(*slices), process);
      // Also between blocks, because each response makes room for another request.
      // A stream may already have the rows that the cut has just asked for.
      const bool has_new_demand = std::ranges::count_if(queues, &RowQueue::take_new_demand) > 0;
      fetch.run_events(/*waits_for_event=*/!has_block && !has_new_demand);
    }
  }
}

void ScanExecution::submit_block(BlockSlices slices, const Scan::ProcessFunction& process) {
  uint64_t size_bytes = 0;
  uint64_t max_merged_bytes = 0;
  // Blocks share the cells of their context, but each copies its site columns.
  uint64_t context_bytes = 0;
  for (size_t i = 0; i < slices.batches.size(); ++i) {
    uint64_t merged_bytes = 0;
    for (const RowSlice& slice : slices.batches[i]) {
      if (slice.is_context) {
        context_bytes += slice.sites.range.count * slice.sites.page->extra_site_bytes;
        continue;
      }
      size_bytes += slice.sites.get_size_bytes(limits_.batches[i].row_model);
      merged_bytes += slice.sites.get_size_bytes(limits_.row_model);
      if (slice.first_slab_site == 0) {
        slab_sizes_[i] = slice.slab->get_size_bytes(limits_.batches[i].row_model);
      }
    }
    max_merged_bytes = std::max(max_merged_bytes, merged_bytes);
  }
  // A formatter also writes the missing cells of the batches that lack a row.
  const double row_expansion = estimate_row_expansion(slices);
  size_bytes = std::max(size_bytes, static_cast<uint64_t>(max_merged_bytes * row_expansion));
  std::shared_ptr<void> reservation =
      window_.add_block(size_bytes + context_bytes,
                        std::reduce(slab_sizes_.begin(), slab_sizes_.end()), row_expansion);
  const bool may_be_empty = plan_.needs_consecutive_numbers &&
                            ((redactor_ && redactor_->omits_all_sites(slices)) ||
                             (private_finder_ && private_finder_->may_omit_all_sites(slices)));
  if (may_be_empty) has_undecided_block_ = true;
  blocks_.submit_task([this, &process, may_be_empty, reservation = std::move(reservation),
                       sequence_number = blocks_.get_submitted_count() - empty_block_count_,
                       slices = std::move(slices)]() mutable {
    auto result = catch_allocation_failure(
        [&] { return run_block(sequence_number, std::move(slices), process); });
    if (result) {
      result->reservation = std::move(reservation);
    } else if (!is_row_refusal(result.get_error())) {
      // At once, because the blocks before it may take long.
      stop_scan(result.get_error());
    }
    if (result && result->consume_functions.empty()) ++empty_block_count_;
    if (may_be_empty) has_undecided_block_ = false;
    if (window_.finish_processing() || may_be_empty) loop_->wake_thread();
    return result;
  });
}

Result<BlockResult> ScanExecution::run_block(uint64_t sequence_number, BlockSlices slices,
                                             const Scan::ProcessFunction& process) const {
  FIDELIS_TRY(blocks_.get_status());
  const TimePoint start_time = Clock::now();
  BlockResult result;
  const auto visit_block = [&](BlockSlices block) {
    return process_block(sequence_number, std::move(block), process, result);
  };
  const BatchLimits& limits = limits_.batches[0];
  FIDELIS_TRY(limits.may_defer_site_columns
                  ? split_block(std::move(slices), limits.row_model, limits_.split_block_size_bytes,
                                visit_block)
                  : visit_block(std::move(slices)));
  result.decode_seconds = get_elapsed_seconds(start_time) - result.process_seconds;
  return result;
}

Status ScanExecution::process_block(uint64_t sequence_number, BlockSlices slices,
                                    const Scan::ProcessFunction& process,
                                    BlockResult& result) const {
  ThreadPool& thread_pool = get_block_pool();
  if (redactor_) slices.kept_sites = redactor_->select_region_sites(slices);
  if (private_finder_) FIDELIS_TRY(private_finder_->find_sites(slices));
  const bool omits_private_rows =
      plan_.private_records == PrivateRecords::kOmitted && !plan_.includes_context;
  RowBlock block = FIDELIS_TRY(
      build_row_block(plans_, schemas_, std::exchange(slices, {}), omits_private_rows, thread_pool,
                      thread_pool.get_max_thread_count() / window_.get_running_count()));
  if (block.row_count == 0) return {};
  block.sequence_number = sequence_number;
  if (redactor_) FIDELIS_TRY(redactor_->omit_unused_keys(block));
  record_removed_fields(snapshot_, block);
  if (recounter_) FIDELIS_TRY(recounter_->recount_block(block));
  measure_block(block, plan_.includes_context, result);
  const TimePoint start_time = Clock::now();
  result.consume_functions.push_back(FIDELIS_TRY(process(block)));
  result.process_seconds += get_elapsed_seconds(start_time);
  return {};
}

std::optional<Result<BlockResult>> ScanExecution::take_result() {
  ThreadPool& thread_pool = *resources_.options.thread_pool;
  while (!blocks_.is_ready()) blocks_.wait_for_result(loop_->run_stalled_task(thread_pool));
  return blocks_.take_result();
}

void ScanExecution::drain_tasks() {
  ThreadPool& thread_pool = *resources_.options.thread_pool;
  while (!blocks_.wait_for_tasks(loop_->run_stalled_task(thread_pool))) continue;
  blocks_.drain_tasks();
}

void ScanExecution::consume_results(const ProgressCallback& progress) {
  uint64_t site_count = 0;
  while (std::optional<Result<BlockResult>> next = take_result()) {
    Result<BlockResult>& result = *next;
    if (!result) return stop_scan(result.get_error());
    for (Scan::ConsumeFunction& consume : result->consume_functions) {
      // A cancellation may come from within the previous one.
      Status status = blocks_.get_status();
      if (status) status = std::exchange(consume, {})();
      if (!status) return stop_scan(status.get_error());
    }
    if (window_.finish_consuming(std::move(result->reservation))) loop_->wake_thread();
    if (stats_.row_count == 0) stats_.first_block_seconds = get_elapsed_seconds(plan_.start_time);
    stats_.row_count += result->row_count;
    stats_.cell_count += result->cell_count;
    stats_.decode_seconds += result->decode_seconds;
    stats_.process_seconds += result->process_seconds;
    site_count += result->site_count;
    const uint64_t total_count = std::max(site_count, estimated_site_count_.load());
    loop_->record_progress(1.0 * site_count / std::max<uint64_t>(total_count, 1));
    if (progress) progress(site_count, total_count);
  }
}

}  // namespace fidelis
