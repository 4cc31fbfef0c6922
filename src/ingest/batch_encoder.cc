#include "ingest/batch_encoder.h"

#include <algorithm>
#include <bit>

#include "model/page_format.h"

namespace fidelis {
namespace {

/// A block is the step in which site groups and segments grow, and in which cells are spilled.
uint32_t fit_block_site_count(const GeometryParameters& geometry, const MemoryPlan& memory,
                              const std::vector<uint32_t>& sample_group_starts) {
  const double record_size_bytes = std::max(1.0, geometry.cell_size_bytes * geometry.sample_count);
  const auto fitting_count = static_cast<uint32_t>(std::clamp<double>(
      static_cast<double>(memory.block_bytes) / record_size_bytes, 1, kSegmentSiteCount));
  // The sizes differ by at most 1, and the last group is one of the largest.
  const uint32_t max_group_size = sample_group_starts.back() - sample_group_starts.rbegin()[1];
  return std::min(choose_block_site_count(max_group_size), std::bit_floor(fitting_count));
}

}  // namespace

BatchEncoder::BatchEncoder(const GeometryParameters& geometry, uint32_t sample_group_count,
                           const MemoryPlan& memory, TileConsumer consumer, SpillStore& store,
                           SpillStore& cell_store, ThreadPool& thread_pool)
    : sample_group_starts_(make_sample_groups(geometry.sample_count, sample_group_count)),
      max_segment_memory_bytes_(memory.segment_bytes),
      max_task_bytes_(2 * memory.segment_bytes / memory.thread_count),
      cell_store_(cell_store),
      thread_pool_(thread_pool),
      assembler_(fit_block_site_count(geometry, memory, sample_group_starts_),
                 memory.segment_bytes),
      estimator_(sample_group_starts_),
      cutter_(geometry, sample_group_starts_.size() - 1),
      pipeline_(sample_group_starts_.size() - 1, memory, std::move(consumer), store, thread_pool) {}

Status BatchEncoder::add_records(const RecordBlocks& records, std::vector<FieldSpec> fields) {
  schema_.fields = std::move(fields);
  for (AssembledBlock& block : assembler_.add_records(records))
    FIDELIS_TRY(add_block(std::move(block)));
  if (!records.empty()) return pipeline_.consume_finished();
  if (sites_ != nullptr) FIDELIS_TRY(end_site_group());
  return pipeline_.consume_all();
}

Status BatchEncoder::add_block(AssembledBlock records) {
  if (const size_t size_bytes = records.get_memory_size() / records.site_count;
      size_bytes > max_segment_memory_bytes_) {
    return make_error(ErrorCode::kResourceExhausted,
                      "memory-limit is too low for these records: record_size_bytes={} max={}",
                      size_bytes, max_segment_memory_bytes_);
  }
  CellBlock cells = records.join_cells();
  FIDELIS_TRY(add_new_fields(cells));
  bool ends_group =
      cutter_.add_block(records.site_count, FIDELIS_TRY(estimator_.estimate_size(schema_, cells)),
                        records.get_input_size());
  if (segment_ == nullptr) task_bytes_ = 0;
  task_bytes_ += cells.sum_cell_sizes() * sample_group_starts_[1];
  if (sites_ == nullptr) site_bytes_ = 0;
  for (const RecordRun& run : records.runs) {
    const SiteBlock& sites = run.block->sites;
    site_bytes_ += sites.get_memory_size() * run.site_count / sites.get_site_count();
  }
  // Only the last segment of a tile may be short.
  if (!ends_group &&
      (records.is_short || task_bytes_ > max_task_bytes_ ||
       site_bytes_ > std::min<uint64_t>(max_segment_memory_bytes_, kMaxChunkBytes) / 2)) {
    cutter_.end_group();
    ends_group = true;
  }
  if (sites_ == nullptr) sites_ = std::make_shared<SiteGroupBuilder>(thread_pool_);
  for (const RecordRun& run : records.runs) sites_->add_run(run);

  if (segment_ == nullptr) segment_ = std::make_shared<InputSegment>(sample_group_starts_);
  if (segment_->get_memory_size() + records.get_memory_size() <= max_segment_memory_bytes_) {
    segment_->add_block(std::move(records), std::move(cells));
  } else {
    FIDELIS_TRY(segment_->spill_block(std::move(cells), cell_store_));
    records = {};
  }
  if (ends_group) return end_site_group();
  return segment_->get_site_count() == kSegmentSiteCount ? submit_segment() : Status();
}

// The fields of a tile are fixed with its first segment, so a later one starts a new site group.
// That happens at most once per field and batch.
Status BatchEncoder::add_new_fields(const CellBlock& cells) {
  for (const FieldColumn& column : cells.columns) {
    if (std::ranges::binary_search(schema_.field_ids, column.field_id)) continue;
    if (pipeline_.has_open_tiles()) {
      cutter_.end_group();
      FIDELIS_TRY(end_site_group());
    }
    schema_.field_ids.insert(std::ranges::upper_bound(schema_.field_ids, column.field_id),
                             column.field_id);
  }
  return {};
}

Status BatchEncoder::submit_segment() {
  return pipeline_.add_segment(schema_, std::exchange(segment_, nullptr));
}

Status BatchEncoder::end_site_group() {
  sites_->close_page();
  return pipeline_.end_site_group(schema_, std::exchange(segment_, nullptr),
                                  std::exchange(sites_, nullptr));
}

}  // namespace fidelis
