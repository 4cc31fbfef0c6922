#include "query/exec/pipeline/batch_slab.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/large_allocator.h"
#include "matrix/call_mask.h"
#include "matrix/shape_narrowing.h"

namespace fidelis {
namespace {

/// Sets the shapes of `column` and lays its rows out from `start` on. Returns the end of the rows.
/// It takes one pass, where CellBlock::allocate_rows() would add two.
uint8_t* lay_out_column(FieldColumn& column, size_t column_index, std::span<const SiteSlice> slices,
                        size_t sample_count, uint8_t* start) {
  FieldShape* shape = column.shapes.data();
  uint8_t** row = column.rows.data();
  for (const auto& [page, range] : slices) {
    const FieldShape* const shapes =
        &page->format_shapes[column_index * page->sites->formats.size()];
    for (const uint32_t format :
         std::span(page->sites->format_indexes).subspan(range.first, range.count)) {
      *shape++ = shapes[format];
      *row++ = std::exchange(start, start + (shapes[format].get_cell_size() * sample_count));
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

/// Returns a key of `rows_by_removed_rules_`, or 0.
uint32_t list_removed_rules(const RecordFormat& format, const CallFields& fields,
                            uint32_t withdrawal_count) {
  uint32_t rule_bits = 0;
  for (size_t index = 0; index < kMaskRules.size(); ++index) {
    const MaskRule& rule = kMaskRules[index];
    const auto has_field = [&](bool is_removed) {
      return rule.has_matching_field(fields, [&](FieldId field_id) {
        const auto field = std::ranges::find(format, field_id, &RecordField::field_id);
        return field != format.end() && field->shape.get_cell_size() > 0 &&
               is_removed_field(*field, withdrawal_count) == is_removed;
      });
    };
    if (fields.mask.*rule.minimum && has_field(true) && !has_field(false)) rule_bits |= 1U << index;
  }
  return rule_bits;
}

}  // namespace

BatchSlab::BatchSlab(const BatchPlan& plan, std::vector<SiteSlice> sites,
                     std::shared_ptr<const SlabInput> input,
                     std::shared_ptr<const std::string> description)
    : plan_(plan),
      sites_(std::move(sites)),
      input_(std::move(input)),
      description_(std::move(description)) {
  for (const SiteSlice& slice : sites_) cells_.site_count += slice.range.count;
  cells_.sample_count = static_cast<uint32_t>(plan.batch->sample_indexes.size());
  allocation_job_.set_job_count(1);
  join_job_.set_job_count(1);
  jobs_.set_job_count(input_->jobs.size());
}

bool BatchSlab::has_deferred_pages() const {
  return std::ranges::any_of(
      sites_, [](const SiteSlice& slice) { return slice.page->decode_page != nullptr; });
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
  const auto join_parts = [this](size_t) {
    packed_rows_->join_parts();
    return Status();
  };
  if (packed_rows_) FIDELIS_TRY(join_job_.finish_jobs(join_parts));
  is_decoded_ = true;
  return {};
}

std::shared_ptr<BatchSlab> BatchSlab::copy_site(const SiteSlice& slice, uint32_t site_index) const {
  const SelectedSites& source = *slice.page;
  const std::span<const FieldId> field_ids = plan_.batch->field_ids;
  const auto page = std::make_shared<SelectedSites>(
      select_sites(source.sites, source.first_site_index, {&slice.range, 1}, field_ids,
                   plan_.batch->has_alternate_counts));
  page->contig_index = source.contig_index;
  page->site_group_index = source.site_group_index;
  page->site_indexes = {source.site_indexes[slice.range.first]};
  const auto copy = std::make_shared<BatchSlab>(
      plan_, std::vector{SiteSlice{page, {0, 1}}},
      std::make_shared<const SlabInput>(std::vector<SlabTile>(), 1), description_);
  copy->is_site_copy_ = true;
  copy->allocation_job_.set_job_count(0);
  copy->join_job_.set_job_count(0);
  if (packed_rows_) {
    copy->packed_rows_ = std::make_shared<PackedRows>(packed_rows_->get_rows()[site_index]);
    return copy;
  }
  // The rows of one site have the layout of its slot.
  CellBlock& cells = copy->cells_;
  for (size_t index = 0; index < field_ids.size(); ++index)
    cells.columns.push_back({field_ids[index],
                             {page->format_shapes[(index * page->sites->formats.size()) +
                                                  page->sites->format_indexes[0]]}});
  cells.storage =
      Buffer::allocate(SiteCells::get_slot_size(page->cell_size_sum * cells.sample_count));
  cells.assign_rows(cells.storage.data());
  if (!site_slots_.empty()) {
    std::copy_n(site_slots_[site_index], cells.storage.size(), cells.storage.data());
    copy->site_slots_ = {cells.storage.data()};
    return copy;
  }
  for (size_t index = 0; index < field_ids.size(); ++index) {
    const FieldColumn& column = cells.columns[index];
    std::copy_n(cells_.columns[index].rows[site_index],
                column.shapes[0].get_cell_size() * cells.sample_count, column.rows[0]);
  }
  return copy;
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
  if (plan_.packs_genotypes) {
    allocate_packed_rows();
  } else {
    plan_.has_site_slots() ? lay_out_slots() : lay_out_columns();
    split_columns();
  }
  // Every job writes to every page. The last page job covers an unaligned end.
  if (input_->jobs.size() > 1 && cells_.storage.size() >= kHugePageBytes / 4) {
    page_jobs_.set_job_count(((cells_.storage.size() - 2) / kHugePageBytes) + 2);
  }
}

void BatchSlab::allocate_packed_rows() {
  std::vector<size_t> sample_counts;
  for (const SlabInput::Job& job : input_->jobs) sample_counts.push_back(job.sample_count);
  packed_rows_ = std::make_shared<PackedRows>(plan_, sites_, sample_counts);
  cells_.storage = packed_rows_->get_storage();
  if (!plan_.mask_fields) return;
  if (plan_.mask_fields->mask.absent_field == AbsentMaskField::kMask) {
    // A removed field masks the calls as its missing values do.
    find_fieldless_rows();
  } else if (plan_.batch->removed_fields) {
    find_removed_rules();
  }
}

void BatchSlab::find_fieldless_rows() {
  for (uint32_t row = 0; const auto& [page, range] : sites_) {
    for (uint32_t site = range.first; site < range.get_end(); ++site, ++row) {
      if (find_absent_mask_rule(page->sites->get_format(site), *plan_.mask_fields) != nullptr)
        fieldless_rows_.push_back(row);
    }
  }
}

void BatchSlab::mask_fieldless_rows(size_t job_index) const {
  const PackedDestination destination = packed_rows_->get_destination(job_index);
  const size_t sample_count = input_->jobs[job_index].sample_count;
  for (const uint32_t row : fieldless_rows_) {
    uint64_t* failures = destination.mask_failures + (row * destination.row_stride);
    for (size_t first = 0; first < sample_count; first += GenotypeWord::kSampleCount) {
      *failures++ =
          get_sample_mask(std::min<size_t>(GenotypeWord::kSampleCount, sample_count - first));
    }
  }
}

void BatchSlab::find_removed_rules() {
  for (uint32_t row = 0; const auto& [page, range] : sites_) {
    for (uint32_t site = range.first; site < range.get_end(); ++site, ++row) {
      const uint32_t rule_bits = list_removed_rules(
          page->sites->get_format(site), *plan_.mask_fields, plan_.batch->key_withdrawal_count);
      if (rule_bits != 0) rows_by_removed_rules_[rule_bits].push_back(row);
    }
  }
}

Status BatchSlab::pack_job(size_t job_index, const TileInput& input,
                           const PackedDestination& destination) const {
  const SlabInput::Job& job = input_->jobs[job_index];
  if (const auto& stage = input_->tiles[job.tile_index].stage)
    return stage->pack_genotypes(input, site_indexes_, destination);
  return input.pack_genotypes(
      site_indexes_,
      std::span(input.samples->sample_indexes).subspan(job.first_sample, job.sample_count),
      destination);
}

Status BatchSlab::undo_removed_rules(size_t job_index) const {
  const SlabInput::Job& job = input_->jobs[job_index];
  const PackedDestination destination = packed_rows_->get_destination(job_index);
  const size_t word_count = count_genotype_words(job.sample_count);
  for (const auto& [rule_bits, rows] : rows_by_removed_rules_) {
    CallFields fields = *plan_.mask_fields;
    for (size_t index = 0; index < kMaskRules.size(); ++index) {
      if (((rule_bits >> index) & 1) != 0) (fields.mask.*kMaskRules[index].minimum).reset();
    }
    std::vector<uint64_t> failures(site_indexes_.size() * word_count);
    if (fields.mask.has_minimum()) {
      std::vector<GenotypeWord> words(failures.size());
      std::vector<ListedCode> listed_codes;
      TileInput input = input_->tiles[job.tile_index].input;
      input.mask_fields = &fields;
      FIDELIS_TRY(pack_job(job_index, input,
                           {.words = words.data(),
                            .row_stride = word_count,
                            .listed_codes = &listed_codes,
                            .mask_failures = failures.data()}));
    }
    for (const uint32_t row : rows) {
      std::copy_n(&failures[row * word_count], word_count,
                  destination.mask_failures + (row * destination.row_stride));
    }
  }
  return {};
}

void BatchSlab::lay_out_columns() {
  cells_.storage = Buffer::allocate_recycled(get_size_bytes({.sample_count = cells_.sample_count}));
  uint8_t* next_row = cells_.storage.data();
  for (const FieldId field_id : plan_.batch->field_ids) {
    FieldColumn& column = cells_.columns.emplace_back(
        FieldColumn{field_id, std::vector<FieldShape>(cells_.site_count),
                    std::vector<uint8_t*>(cells_.site_count)});
    next_row =
        lay_out_column(column, cells_.columns.size() - 1, sites_, cells_.sample_count, next_row);
  }
  FIDELIS_CHECK(next_row == cells_.storage.end());
}

void BatchSlab::unite_formats() {
  const size_t field_count = plan_.batch->field_ids.size();
  std::map<std::vector<uint64_t>, uint32_t> indexes_by_shapes;
  std::vector<std::pair<const SelectedSites*, size_t>> formats;
  format_indexes_.reserve(cells_.site_count);
  for (const auto& [page, range] : sites_) {
    const size_t format_count = page->sites->formats.size();
    std::vector<uint32_t> new_indexes;
    for (size_t format = 0; format < format_count; ++format) {
      std::vector<uint64_t> shapes(field_count);
      for (size_t field = 0; field < field_count; ++field) {
        const auto [type, value_count] = page->format_shapes[(field * format_count) + format];
        shapes[field] = (uint64_t{value_count} << 8) | static_cast<uint8_t>(type);
      }
      const auto [entry, is_new] = indexes_by_shapes.emplace(std::move(shapes), formats.size());
      if (is_new) formats.emplace_back(page.get(), format);
      new_indexes.push_back(entry->second);
    }
    for (const uint32_t format :
         std::span(page->sites->format_indexes).subspan(range.first, range.count)) {
      format_indexes_.push_back(new_indexes[format]);
    }
  }
  for (size_t field = 0; field < field_count; ++field) {
    for (const auto [page, format] : formats)
      format_shapes_.push_back(page->format_shapes[(field * page->sites->formats.size()) + format]);
  }
  site_cells_ = {formats.size(), format_shapes_, format_indexes_};
}

void BatchSlab::lay_out_slots() {
  if (const auto& [page, range] = sites_.front(); sites_.size() == 1) {
    site_cells_ = {page->sites->formats.size(), page->format_shapes,
                   std::span(page->sites->format_indexes).subspan(range.first, range.count)};
  } else {
    unite_formats();
  }
  const std::span<const FieldId> field_ids = plan_.batch->field_ids;
  std::vector<size_t> slot_sizes = site_cells_.sum_cell_sizes(field_ids.size());
  for (size_t& size : slot_sizes) size = SiteCells::get_slot_size(size * cells_.sample_count);
  cells_.storage = Buffer::allocate_recycled(get_size_bytes(
      {.sample_count = cells_.sample_count, .site_size_bytes = SiteCells::kSlotStepBytes}));
  site_slots_.resize(cells_.site_count);
  uint8_t* next_slot = cells_.storage.data();
  uint8_t** slot = site_slots_.data();
  for (const size_t* const sizes = slot_sizes.data();
       const size_t format : site_cells_.format_indexes)
    *slot++ = std::exchange(next_slot, next_slot + sizes[format]);
  site_cells_.slots = site_slots_;
  if (!plan_.omits_cell_columns || !decodes_slots())
    cells_.columns = site_cells_.list_columns(field_ids, cells_.sample_count);
}

bool BatchSlab::decodes_slots() const {
  if (site_slots_.empty() || cells_.sample_count != 1 || input_->tiles.size() != 1) return false;
  return !input_->tiles[0].stage && input_->tiles[0].input.can_decode_sample();
}

void BatchSlab::split_columns() {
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
    FIDELIS_TRY(pack_job(job_index, input, packed_rows_->get_destination(job_index)));
    mask_fieldless_rows(job_index);
    return rows_by_removed_rules_.empty() ? Status() : undo_removed_rules(job_index);
  }
  if (decodes_slots()) return input.decode_sample(site_indexes_, site_cells_);
  const CellBlock& output = input.field_ids.size() == cells_.columns.size()
                                ? cells_
                                : partial_cells_.at(input.field_ids.front());
  if (stage) return stage->copy_cells(site_indexes_.front(), output);
  return input.decode_cells(site_indexes_, sample_indexes, output,
                            input.samples->first_output_sample + job.first_sample);
}

}  // namespace fidelis
