#include "query/scan/pipeline/batch_slab.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/large_allocator.h"

namespace fidelis {
namespace {

/// Sets the shapes of `column` and lays its rows out from `start` on. Returns the end of the rows,
/// or of the sites with has_adjacent_fields(). It takes one pass, where CellBlock::allocate_rows()
/// would add two, which a one-sample scan notices.
uint8_t* lay_out_column(FieldColumn& column, size_t column_index, std::span<const SiteSlice> slices,
                        size_t sample_count, uint8_t* start) {
  struct RowLayout {
    FieldShape shape;
    size_t offset = 0;
    size_t step = 0;
  };
  FieldShape* shape = column.shapes.data();
  uint8_t** row = column.rows.data();
  std::vector<RowLayout> layouts;
  for (const auto& [page, range] : slices) {
    const size_t format_count = page->sites->formats.size();
    layouts.assign(format_count, {});
    for (size_t index = 0; index * format_count < page->format_shapes.size(); ++index) {
      if (index != column_index && !has_adjacent_fields(sample_count)) continue;
      for (size_t format = 0; format < format_count; ++format) {
        const FieldShape field_shape = page->format_shapes[(index * format_count) + format];
        RowLayout& layout = layouts[format];
        if (index == column_index) layout = {field_shape, layout.step, layout.step};
        layout.step += field_shape.get_cell_size() * sample_count;
      }
    }
    const RowLayout* const first_layout = layouts.data();
    for (const uint32_t format :
         std::span(page->sites->format_indexes).subspan(range.first, range.count)) {
      const RowLayout& layout = first_layout[format];
      // Unlike an assignment, this copies the padding too, in one move.
      std::memcpy(shape++, &layout.shape, sizeof(FieldShape));
      *row++ = std::exchange(start, start + layout.step) + layout.offset;
    }
  }
  return start;
}

CellBlock select_columns(const CellBlock& cells, std::span<const FieldId> field_ids) {
  CellBlock selected = cells;
  std::erase_if(selected.columns, [&](const FieldColumn& column) {
    return !std::ranges::binary_search(field_ids, column.field_id);
  });
  return selected;
}

}  // namespace

BatchSlab::BatchSlab(const BatchPlan& plan, std::vector<SiteSlice> sites,
                     std::shared_ptr<const SlabInput> input,
                     std::shared_ptr<const std::string> description)
    : plan_(plan),
      sites_(std::move(sites)),
      input_(std::move(input)),
      description_(std::move(description)) {
  cells_.site_count = input_->site_count;
  cells_.sample_count = static_cast<uint32_t>(plan.batch->sample_indexes.size());
  allocation_job_.set_job_count(1);
  join_job_.set_job_count(1);
  jobs_.set_job_count(input_->jobs.size());
}

void BatchSlab::help_decode_stages() {
  for (StagedTile* stage : input_->stages) stage->help_decode();
}

Status BatchSlab::wait_for_stages() {
  for (StagedTile* stage : input_->stages) FIDELIS_TRY(describe_error(stage->wait_for_cells()));
  return {};
}

void BatchSlab::help_decode() {
  const auto finish_step = [](SharedJobs& jobs, const auto& run_job) {
    return jobs.finish_jobs([&](size_t job_index) {
      run_job(job_index);
      return Status();
    });
  };
  Status status = finish_step(allocation_job_, [this](size_t) { allocate_cells(); });
  if (status) status = finish_step(page_jobs_, [this](size_t index) { populate_page(index); });
  jobs_.run_unclaimed_jobs([&](size_t job_index) { return status ? run_job(job_index) : status; });
}

/// Threads that fault on one huge page together each clear a page, and all but one discard it.
/// MADV_POPULATE_WRITE would hold the lock of the address space meanwhile.
void BatchSlab::populate_page(size_t page_index) {
  cells_.storage.data()[std::min(page_index * kHugePageBytes, cells_.storage.size() - 1)] = 0;
}

Status BatchSlab::wait_for_cells() {
  FIDELIS_TRY(allocation_job_.wait_for_jobs());
  FIDELIS_TRY(describe_error(jobs_.wait_for_jobs()));
  if (!packed_rows_) return {};
  return join_job_.finish_jobs([this](size_t) {
    packed_rows_->join_parts();
    return Status();
  });
}

Status BatchSlab::describe_error(const Status& status) const {
  if (status) return {};
  return status.get_error().add_context(*description_);
}

void BatchSlab::allocate_cells() {
  site_indexes_.reserve(cells_.site_count);
  cells_.allele_counts.reserve(cells_.site_count);
  for (const auto& [page, range] : sites_) {
    const auto site_indexes = page->site_indexes.begin() + range.first;
    site_indexes_.insert(site_indexes_.end(), site_indexes, site_indexes + range.count);
    const auto allele_counts = page->sites->allele_counts.begin() + range.first;
    cells_.allele_counts.insert(cells_.allele_counts.end(), allele_counts,
                                allele_counts + range.count);
  }
  plan_.packs_genotypes ? allocate_packed_rows() : lay_out_cells();
  // Every job writes to every page. The last page job covers an unaligned end.
  if (input_->jobs.size() > 1 && cells_.storage.size() >= kHugePageBytes / 4) {
    page_jobs_.set_job_count(((cells_.storage.size() - 2) / kHugePageBytes) + 2);
  }
}

void BatchSlab::allocate_packed_rows() {
  std::vector<size_t> sample_counts;
  for (const SlabInput::Job& job : input_->jobs) sample_counts.push_back(job.sample_count);
  packed_rows_ = std::make_shared<PackedRows>(sites_, sample_counts);
  cells_.storage = packed_rows_->get_storage();
}

void BatchSlab::lay_out_cells() {
  cells_.storage = Buffer::allocate_recycled(get_size_bytes({.sample_count = cells_.sample_count}));
  uint8_t* next_row = cells_.storage.data();
  for (const FieldId field_id : plan_.batch->field_ids) {
    FieldColumn& column = cells_.columns.emplace_back(
        FieldColumn{field_id, std::vector<FieldShape>(cells_.site_count),
                    std::vector<uint8_t*>(cells_.site_count)});
    if (has_adjacent_fields(cells_.sample_count)) next_row = cells_.storage.data();
    next_row =
        lay_out_column(column, cells_.columns.size() - 1, sites_, cells_.sample_count, next_row);
  }
  FIDELIS_CHECK(next_row == cells_.storage.end());
  for (const SlabTile& tile : input_->tiles) {
    const std::span<const FieldId> field_ids = tile.input.field_ids;
    if (field_ids.size() < cells_.columns.size() && !partial_cells_.contains(field_ids.front())) {
      partial_cells_.emplace(field_ids.front(), select_columns(cells_, field_ids));
    }
  }
}

Status BatchSlab::run_job(size_t job_index) const {
  const SlabInput::Job& job = input_->jobs[job_index];
  const auto& [input, stage] = input_->tiles[job.tile_index];
  const auto sample_indexes =
      std::span(input.samples->sample_indexes).subspan(job.first_sample, job.sample_count);
  if (packed_rows_) {
    const PackedDestination destination = packed_rows_->get_destination(job_index);
    if (!stage) return input.pack_genotypes(site_indexes_, sample_indexes, destination);
    stage->pack_genotypes(site_indexes_, destination);
    return {};
  }
  const CellBlock& output = input.field_ids.size() == cells_.columns.size()
                                ? cells_
                                : partial_cells_.at(input.field_ids.front());
  if (stage) return stage->copy_cells(site_indexes_.front(), output);
  return input.decode_cells(site_indexes_, sample_indexes, output,
                            input.samples->first_output_sample + job.first_sample);
}

}  // namespace fidelis
