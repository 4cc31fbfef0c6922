#include "query/output/calls/task_call_source.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "operators/calls_reader.h"
#include "operators/count_request.h"
#include "operators/task_selection.h"

namespace fidelis {

proto::TileTask make_calls_task(const CallBatch& batch, std::span<const CallFrame> frames) {
  std::vector<std::tuple<uint32_t, uint32_t, uint32_t>> alleles;
  for (uint32_t frame_index = 0; frame_index < frames.size(); ++frame_index) {
    for (const RequestedAllele& allele : frames[frame_index])
      alleles.emplace_back(allele.site_index, allele.allele_index, frame_index);
  }
  if (!std::ranges::is_sorted(alleles)) std::ranges::sort(alleles);
  proto::TileTask task;
  proto::CallsOperator& request = *task.mutable_calls();
  std::vector<uint32_t> site_indexes;
  const bool may_fill_gaps =
      std::get<0>(alleles.back()) - std::get<0>(alleles.front()) < kMaxTaskSiteCount;
  for (const auto& [site_index, allele_index, frame_index] : alleles) {
    // A site without alleles takes less time than another run of sites, and none to decode.
    constexpr uint32_t kMaxGapSiteCount = 8;
    const bool fills_gap = may_fill_gaps && !site_indexes.empty() &&
                           site_index - site_indexes.back() <= kMaxGapSiteCount;
    while (fills_gap && site_indexes.back() + 1 < site_index) {
      site_indexes.push_back(site_indexes.back() + 1);
      request.add_allele_counts(0);
    }
    if (site_indexes.empty() || site_indexes.back() != site_index) {
      site_indexes.push_back(site_index);
      request.add_allele_counts(0);
    }
    ++*request.mutable_allele_counts()->rbegin();
    request.add_allele_indexes(allele_index);
    if (frames.size() > 1) request.add_frame_indexes(frame_index);
  }
  set_task_sites(site_indexes, task);
  const std::vector<FieldId>& returned_ids = batch.fetched_fields.field_ids;
  *request.mutable_call_fields() = encode_call_fields(batch.call_fields);
  request.mutable_returned_field_ids()->Assign(returned_ids.begin(), returned_ids.end());
  task.mutable_field_ids()->Assign(batch.field_ids.begin(), batch.field_ids.end());
  return task;
}

Status TaskCallSource::wait_for_results() {
  for (TaskFuture& task : std::exchange(tasks_, {})) results_.push_back(FIDELIS_TRY(task.get()));
  return {};
}

Status TaskCallSource::read_frame(size_t frame_index, const CallFrame& frame,
                                  ThreadPool& thread_pool, CallStorage& storage,
                                  const CarrierSink& sink) {
  const size_t field_count = batch_.fetched_fields.dependences.size();
  const size_t skipped_count = frame_index - std::exchange(next_frame_index_, frame_index + 1);
  std::vector<TileCalls> tile_calls(tiles_.size());
  FIDELIS_TRY(thread_pool.run_parallel(tiles_.size(), [&](size_t index) -> Status {
    for (size_t count = 0; count <= skipped_count; ++count) {
      tile_calls[index] = FIDELIS_TRY(TileCalls::take_frame(results_[index], field_count,
                                                            tiles_[index].first_output_sample,
                                                            tiles_[index].sample_indexes.size()));
    }
    return {};
  }));
  CallsReader reader(std::move(tile_calls), field_count);
  storage.joined_cells = reader.get_storage();
  for (const RequestedAllele& allele : frame) {
    const std::span<const uint32_t> sample_indexes = FIDELIS_TRY(reader.read_allele());
    if (!sample_indexes.empty()) FIDELIS_TRY(sink(allele, sample_indexes, reader.get_fields()));
  }
  return {};
}

}  // namespace fidelis
