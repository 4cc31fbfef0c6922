#include "query/exec/pipeline/scan_limits.h"

#include <algorithm>

#include "codec/site_cells.h"
#include "query/exec/memory_limit_check.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

/// In the page, in the block, and formatted.
constexpr uint64_t kSiteCopyCount = 3;

uint64_t estimate_site_size(const BatchPlan& plan) {
  // Decoded and formatted.
  constexpr uint64_t kSiteColumnBytes = 192;
  if (plan.omits_cell_columns) return kSiteColumnBytes + sizeof(void*) + SiteCells::kSlotStepBytes;
  return kSiteColumnBytes + plan.batch->field_ids.size() * (sizeof(FieldShape) + sizeof(void*));
}

/// Returns RowSizeModel::sample_count. Packed GT takes a quarter of its usual 2 bytes a cell.
uint64_t count_modeled_samples(const BatchPlan& plan) {
  const uint64_t sample_count = plan.batch->sample_indexes.size();
  if (!plan.packs_genotypes) return sample_count;
  // The model also counts the 2 or 3 bytes of a mask's fields, which become one bit.
  return (sample_count / (plan.mask_fields ? 6 : 4)) + (plan.tiles.size() * 8);
}

/// The tiles and the site chunk of a site group.
uint64_t count_sources(const BatchPlan& plan) { return plan.tiles.size() + 1; }

/// Weighs the memory for sample-major units. A batch that lacks position-major chunks needs it for
/// all its tiles, and another only for those of failed machines.
uint64_t weigh_long_units(const BatchPlan& plan) {
  constexpr uint64_t kLagWeight = 64;
  const bool is_lagging = std::ranges::any_of(plan.batch->slots, [](const auto& located) {
    return located.slot().kind() == proto::SLOT_KIND_TILE &&
           located.slot().secondary().node_id() == 0;
  });
  return count_sources(plan) *
         (is_lagging || !plan.sample_major_field_ids.empty() ? kLagWeight : 1);
}

/// The control thread takes about a tenth of a worker's time to submit a block of one sample, so
/// with many threads a task has several blocks.
uint64_t choose_task_block_count(std::span<const BatchPlan> plans, size_t thread_count) {
  constexpr uint64_t kThreadsPerBlock = 8;
  constexpr uint64_t kMaxBlockCount = 8;
  constexpr uint64_t kBlockSiteCount = 4096;
  if (plans.size() != 1 || !plans[0].omits_cell_columns) return 1;
  uint64_t site_count = 0;
  for (const GroupPlan& group : plans[0].groups) site_count += group.estimated_site_count;
  return std::clamp<uint64_t>(
      std::min(thread_count / kThreadsPerBlock, site_count / kBlockSiteCount / thread_count), 1,
      kMaxBlockCount);
}

/// Returns the memory outside the stages: the program, its connections, the threads' scratch
/// memory, and the names, ploidies and tile indexes of the samples.
uint64_t estimate_fixed_size(std::span<const BatchPlan> plans, size_t thread_count) {
  constexpr uint64_t kProcessBytes = 32 << 20;
  constexpr uint64_t kThreadBytes = 4 << 20;
  constexpr uint64_t kSampleBytes = 320;
  uint64_t size_bytes = kProcessBytes + (thread_count * kThreadBytes);
  for (const BatchPlan& plan : plans)
    size_bytes += plan.batch->sample_indexes.size() * kSampleBytes;
  return size_bytes;
}

}  // namespace

uint64_t BatchLimits::get_prefetch_size(uint64_t min_read_bytes) const {
  const uint64_t source_bytes = std::max(tuning::kPrefetchBytesPerSource, 2 * min_read_bytes);
  const uint64_t two_window_bytes = 2 * source_count * min_read_bytes;
  return std::min({max_prefetch_size_bytes,
                   static_cast<uint64_t>(prefetch_source_count * source_bytes),
                   std::max(decoder_prefetch_size_bytes, two_window_bytes)});
}

uint64_t BatchLimits::get_window_size(uint64_t min_read_bytes) const {
  return std::min(get_prefetch_size(min_read_bytes) / 2, source_count * min_read_bytes);
}

uint64_t BatchLimits::get_max_site_read_size() const {
  return std::max(max_prefetch_size_bytes, tuning::kMinSiteReadBytes);
}

ScanLimits choose_scan_limits(std::span<const BatchPlan> plans, uint64_t memory_limit_bytes,
                              size_t node_count, size_t thread_count) {
  ScanLimits limits;
  uint64_t source_count = 0;
  uint64_t long_unit_weight = 0;
  size_t batch_count = 0;
  for (const BatchPlan& plan : plans) {
    limits.row_model.sample_count += count_modeled_samples(plan);
    if (plan.spans.empty()) continue;
    limits.row_model.site_size_bytes += estimate_site_size(plan);
    limits.row_model.site_copy_count += kSiteCopyCount;
    source_count += count_sources(plan);
    long_unit_weight += weigh_long_units(plan);
    ++batch_count;
  }
  // Five stages take half of what is not fixed. The rest covers the successor of a slab or part,
  // which is allocated before it is freed, and the memory that the allocators retain.
  const uint64_t fixed_bytes =
      std::min(estimate_fixed_size(plans, thread_count), memory_limit_bytes / 3);
  const uint64_t stage_bytes = (memory_limit_bytes - fixed_bytes) / 10;
  const uint64_t prefetch_bytes =
      stage_bytes + (stage_bytes - std::min(stage_bytes, tuning::kFullStageBytes));
  const uint64_t block_bytes =
      std::min(std::max(tuning::kTargetBlockBytes, tuning::kMinBatchBlockBytes * batch_count),
               stage_bytes / 4);
  // The window must still hold a task for every thread.
  const uint64_t task_block_count =
      std::min(choose_task_block_count(plans, thread_count),
               std::max<uint64_t>(1, stage_bytes / (block_bytes + 1) / (thread_count + 2)));
  limits.target_block_size_bytes = task_block_count * block_bytes;
  limits.split_block_size_bytes = task_block_count > 1 ? block_bytes : UINT64_MAX / 2;
  limits.max_running_block_count = 2 * thread_count + 3;
  limits.refill_running_block_count = thread_count + thread_count / 4;
  limits.max_output_size_bytes = stage_bytes;
  limits.min_output_size_bytes =
      std::min(stage_bytes, (3 * thread_count + 5) * limits.target_block_size_bytes);
  limits.parity_size_bytes = stage_bytes / 2;
  const uint64_t min_page_bytes = std::clamp(
      std::max(memory_limit_bytes, kMinProcessLimitBytes) / 12 / std::max<size_t>(batch_count, 1),
      tuning::kSmallestPagePartBytes, tuning::kMinPagePartBytes);

  for (const BatchPlan& plan : plans) {
    const uint64_t sources = count_sources(plan);
    const double share = std::min(1.0, 1.0 * sources / std::max<uint64_t>(source_count, 1));
    const auto take_share = [&](uint64_t total) { return static_cast<uint64_t>(total * share); };
    const uint64_t page_count = 2 + (take_share(2 * thread_count) * task_block_count);
    limits.batches.push_back({
        .max_prefetch_size_bytes = take_share(prefetch_bytes),
        .source_count = sources,
        .prefetch_source_count = share * std::max<uint64_t>(node_count, source_count),
        .decoder_prefetch_size_bytes = take_share(tuning::kPrefetchBytesPerThread * thread_count),
        .open_group_count =
            std::clamp<size_t>(take_share(2 * node_count) / sources, 2, tuning::kMaxOpenGroupCount),
        .decoded_page_count = page_count,
        .max_page_size_bytes = std::max(min_page_bytes, take_share(stage_bytes) / page_count),
        .target_slab_size_bytes = take_share(limits.target_block_size_bytes),
        .max_slab_size_bytes = take_share(stage_bytes),
        .max_stage_size_bytes =
            plan.spans.empty() ? 0
                               : static_cast<uint64_t>(1.0 * stage_bytes * weigh_long_units(plan) /
                                                       long_unit_weight),
        .row_model = {count_modeled_samples(plan), estimate_site_size(plan), kSiteCopyCount},
        .interleaves_info = plans.size() > 1,
    });
  }
  return limits;
}

}  // namespace fidelis
