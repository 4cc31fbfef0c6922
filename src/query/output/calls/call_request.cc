#include "query/output/calls/call_request.h"

#include <algorithm>
#include <utility>

#include "codec/tile_encoder.h"
#include "executor/removed_fields.h"
#include "operators/calls_operator.h"

namespace fidelis {
namespace {

/// A request of one of these sizes ends with its unit. A gene is usually one request.
constexpr uint64_t kRequestCellBytesPerTile = 512 << 10;
constexpr uint32_t kRequestRecordCount = 8192;
/// One of this many times the size ends at once.
constexpr uint32_t kMaxRequestFactor = 8;

}  // namespace

CallRequest::CallRequest(TaskExecutor& executor, const CallBatch& batch, CarrierChunks& chunks,
                         uint32_t site_group_index)
    : executor_(executor),
      batch_(batch),
      site_group_index_(site_group_index),
      chunks_(chunks.list_chunks(batch.batch_index, site_group_index)) {
  std::span<const TileSamples> remaining = *batch.tiles;
  for (const TileSamples& tile : remaining) selected_sample_count_ += tile.sample_indexes.size();
  for (const CarrierChunk& chunk : *chunks_) {
    const size_t gap_tile_count = chunk.tiles.data() - remaining.data();
    if (gap_tile_count > 0) sources_.push_back({remaining.first(gap_tile_count)});
    sources_.push_back(
        {chunk.tiles,
         std::make_unique<SparseCallSource>(executor, batch, chunk, chunks.admits_decoded_pages()),
         chunk.header.has_common_carriers});
    remaining = remaining.subspan(gap_tile_count + chunk.tiles.size());
  }
  if (!remaining.empty()) sources_.push_back({remaining});
}

bool CallRequest::admits_record(const CarrierRecord& record) const {
  const bool is_in_unit =
      static_cast<uint32_t>(record.site_key) / kSegmentSiteCount <= last_unit_index_;
  const uint32_t factor = is_in_unit ? kMaxRequestFactor : 1;
  return !is_sent_ && record.site_key >> 32 == site_group_index_ &&
         frames_.size() < kMaxCallFrameCount && record_count_ < factor * kRequestRecordCount &&
         cell_bytes_ < factor * kRequestCellBytesPerTile * batch_.tiles->size();
}

size_t CallRequest::add_frame() {
  frames_.emplace_back();
  return frames_.size() - 1;
}

uint64_t CallRequest::add_record(const NormalizedAllele& allele, const CarrierRecord& record,
                                 uint32_t call_offset) {
  const auto site_index = static_cast<uint32_t>(record.site_key);
  frames_.back().push_back(
      {site_index, record.allele_index, call_offset, static_cast<uint16_t>(record.allele_count),
       allele.kind != AlleleKind::kSequence || allele.reference.size() == record.reference_length});
  ++record_count_;
  last_unit_index_ = std::max(last_unit_index_, site_index / kSegmentSiteCount);
  const uint64_t cell_bytes = record.carrier_count * record.cell_size_bytes;
  cell_bytes_ += cell_bytes;
  const uint64_t scaled_count = uint64_t{record.carrier_count} * kCommonAlleleDivisor;
  // A chunk's share of carriers may be higher than its batch's.
  const bool is_likely_common =
      record.has_estimated_count || scaled_count + (scaled_count / 3) > selected_sample_count_;
  const bool is_common =
      !record.has_estimated_count && scaled_count > uint64_t{2} * selected_sample_count_;
  uint64_t size_bytes = 0;
  for (Source& source : sources_) {
    if (is_common && !source.has_common_carriers) source.pages.reset();
    // Each task has its own copy of three lists with an element per allele.
    constexpr uint64_t kTaskAlleleBytes = 3 * sizeof(uint32_t);
    size_bytes += source.pages ? source.pages->plan_site(site_index, is_likely_common)
                               : source.tiles.size() *
                                     (kTaskAlleleBytes + (cell_bytes / 2 / batch_.tiles->size()));
  }
  return size_bytes;
}

void CallRequest::send_request() {
  if (std::exchange(is_sent_, true)) return;
  for (CallFrame& frame : frames_) {
    if (!std::ranges::is_sorted(frame)) std::ranges::sort(frame);
  }
  // Only tasks apply the mask without the removed fields.
  const auto& removed_fields = executor_.get_batch(batch_.batch_index).removed_fields;
  const bool needs_tasks = removed_fields && removed_fields->has_site_group(site_group_index_);
  for (Source& source : sources_) {
    if (source.pages && !needs_tasks) {
      source.pages->start_read();
    } else {
      submit_tasks(source);
    }
  }
}

void CallRequest::submit_tasks(Source& source) {
  const proto::TileTask task = make_calls_task(batch_, frames_);
  const uint64_t result_bytes = (cell_bytes_ / 2 / batch_.tiles->size()) + record_count_;
  std::vector<TaskFuture> futures;
  for (const TileSamples& samples : source.tiles) {
    futures.push_back(
        executor_.submit_task(batch_.batch_index, site_group_index_, samples, task, result_bytes));
  }
  source.pages.reset();
  source.tasks = std::make_unique<TaskCallSource>(batch_, source.tiles, std::move(futures));
}

void CallRequest::wait_for_pages() {
  for (Source& source : sources_) {
    if (source.pages && !source.pages->wait_for_pages()) submit_tasks(source);
  }
}

Status CallRequest::wait_for_tasks() {
  for (Source& source : sources_) {
    if (source.tasks) FIDELIS_TRY(source.tasks->wait_for_results());
  }
  return {};
}

Result<bool> CallRequest::read_frame(size_t source_index, size_t frame_index,
                                     ThreadPool& thread_pool, CallStorage& storage,
                                     const CarrierSink& sink) {
  const Source& source = sources_[source_index];
  const CallFrame& frame = frames_[frame_index];
  if (source.pages) return source.pages->read_frame(frame, storage, sink);
  FIDELIS_TRY(source.tasks->read_frame(frame_index, frame, thread_pool, storage, sink));
  return true;
}

}  // namespace fidelis
