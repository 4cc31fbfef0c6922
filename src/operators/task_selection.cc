#include "operators/task_selection.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "model/range_sizes.h"

namespace fidelis {
namespace {

/// As TileReader::decode_block(), with missing cells for the samples at `hidden_indexes` of
/// `selection`. Their units are not decoded, since the time would depend on their calls.
Result<CellBlock> decode_visible_cells(const TileReader& reader, TileSelection selection,
                                       const ChunkFragments& fragments,
                                       std::span<const uint32_t> hidden_indexes) {
  if (hidden_indexes.empty()) return reader.decode_block(selection, fragments);
  const std::span<const uint32_t> sample_indexes = std::exchange(selection.sample_indexes, {});
  CellBlock cells = FIDELIS_TRY(reader.decode_block(selection, fragments));
  cells.sample_count = sample_indexes.size();
  cells.allocate_rows();
  std::vector<uint32_t> visible_indexes;
  for (uint32_t index = 0; index < sample_indexes.size(); ++index) {
    if (!std::ranges::binary_search(hidden_indexes, index)) visible_indexes.push_back(index);
  }
  std::vector<uint32_t> visible_samples(visible_indexes.size());
  std::ranges::transform(visible_indexes, visible_samples.begin(),
                         [&](uint32_t index) { return sample_indexes[index]; });
  selection.sample_indexes = visible_samples;
  FIDELIS_TRY(reader.decode_cells(selection, fragments, cells, 0, 0));
  for (const FieldColumn& column : cells.columns) {
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      const size_t cell_size = column.shapes[site].get_cell_size();
      // From the last cell, because each one moves to the right.
      for (size_t end = visible_indexes.size(); end > 0 && visible_indexes[end - 1] >= end; --end) {
        std::copy_n(column.rows[site] + ((end - 1) * cell_size), cell_size,
                    column.rows[site] + (visible_indexes[end - 1] * cell_size));
      }
    }
  }
  reader.erase_cells(cells, hidden_indexes);
  return cells;
}

}  // namespace

void set_task_sites(std::span<const uint32_t> site_indexes, proto::TileTask& task) {
  for (size_t first = 0, end = 0; first < site_indexes.size(); first = end) {
    while (end < site_indexes.size() && site_indexes[end] - site_indexes[first] == end - first)
      ++end;
    task.add_first_site_indexes(site_indexes[first]);
    task.add_site_counts(end - first);
  }
}

void set_task_samples(std::span<const uint32_t> sample_indexes, uint32_t tile_sample_count,
                      proto::TileTask& task) {
  if (sample_indexes.size() == tile_sample_count) return;
  task.mutable_sample_indexes()->Assign(sample_indexes.begin(), sample_indexes.end());
}

void RemovedTaskFields::mark_fields(std::span<const uint32_t> site_indexes,
                                    CellBlock& cells) const {
  if (task == nullptr || task->removed_fields().empty()) return;
  for (uint32_t row = 0; row < site_indexes.size(); ++row) {
    const size_t index =
        std::ranges::lower_bound(task_site_indexes, site_indexes[row]) - task_site_indexes.begin();
    for (const proto::TileTask::RemovedField& field : task->removed_fields()) {
      if (((static_cast<uint8_t>(field.site_bits()[index / 8]) >> (index % 8)) & 1) != 0)
        cells.omitted_fields.emplace_back(row, static_cast<FieldId>(field.field_id()));
    }
  }
}

Result<TaskSelection> TaskSelection::expand_task(const proto::TileTask& task,
                                                 uint32_t tile_sample_count) {
  const uint64_t site_count =
      std::accumulate(task.site_counts().begin(), task.site_counts().end(), uint64_t{0});
  if (task.first_site_indexes_size() != task.site_counts_size() || site_count == 0 ||
      site_count > kMaxTaskSiteCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid site runs: first_site_indexes_size={} site_counts_size={} "
                      "site_count={} limit={}",
                      task.first_site_indexes_size(), task.site_counts_size(), site_count,
                      kMaxTaskSiteCount);
  }
  TaskSelection selection{std::vector<uint32_t>(site_count),
                          {task.sample_indexes().begin(), task.sample_indexes().end()}};
  auto next = selection.site_indexes.begin();
  for (int run = 0; run < task.site_counts_size(); next += task.site_counts(run++)) {
    std::iota(next, next + task.site_counts(run), task.first_site_indexes(run));
  }
  if (selection.sample_indexes.empty()) {
    selection.sample_indexes.resize(tile_sample_count);
    std::iota(selection.sample_indexes.begin(), selection.sample_indexes.end(), 0);
  }
  for (uint32_t index = 0; index < selection.sample_indexes.size(); ++index) {
    if (std::ranges::binary_search(task.hidden_sample_indexes(), selection.sample_indexes[index])) {
      selection.hidden_sample_indexes.push_back(index);
    }
  }
  for (const uint32_t field_id : task.field_ids()) {
    if (field_id > std::numeric_limits<FieldId>::max() ||
        (!selection.field_ids.empty() && field_id <= selection.field_ids.back())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "field_ids must ascend and fit in 16 bits: field_id={}", field_id);
    }
    selection.field_ids.push_back(static_cast<FieldId>(field_id));
  }
  auto next_field = task.field_ids().begin();
  for (const proto::TileTask::RemovedField& field : task.removed_fields()) {
    next_field = std::find(next_field, task.field_ids().end(), field.field_id());
    if (next_field == task.field_ids().end() || field.site_bits().size() != (site_count + 7) / 8 ||
        !std::ranges::is_sorted(selection.site_indexes)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "removed_fields must follow field_ids, with one bit per ascending site: field_id={} "
          "site_bits_size={} site_count={}",
          field.field_id(), field.site_bits().size(), site_count);
    }
    ++next_field;
  }
  return selection;
}

std::span<const uint32_t> take_unit_sites(std::span<const uint32_t>& site_indexes,
                                          uint32_t unit_site_count) {
  const uint64_t end_site =
      (uint64_t{site_indexes.front()} / unit_site_count + 1) * unit_site_count;
  const std::span taken(site_indexes.begin(), std::ranges::lower_bound(site_indexes, end_site));
  site_indexes = site_indexes.subspan(taken.size());
  return taken;
}

uint64_t count_unit_sites(const TileReader& reader, std::span<const uint32_t> site_indexes,
                          uint32_t unit_site_count) {
  uint64_t site_count = 0;
  while (!site_indexes.empty()) {
    const uint32_t unit_start =
        take_unit_sites(site_indexes, unit_site_count).front() / unit_site_count * unit_site_count;
    site_count += std::min(unit_site_count, reader.get_site_count() - unit_start);
  }
  return site_count;
}

uint64_t count_useful_bytes(const TileReader& reader, const TileSelection& selection,
                            uint32_t site_count, uint32_t unit_site_count) {
  const auto ranges = reader.plan_ranges(selection);
  if (!ranges) return 0;
  double fraction =
      1.0 * site_count / count_unit_sites(reader, selection.site_indexes, unit_site_count);
  if (reader.get_layout() == Layout::kPositionMajor) {
    fraction *= 1.0 * selection.sample_indexes.size() / reader.get_sample_count();
  }
  return std::llround(sum_range_sizes(*ranges) * fraction);
}

Status SelectedTile::decode_slices(const SliceVisitor& visit_slice,
                                   uint32_t alignment_site_count) const {
  constexpr uint32_t kSliceCellCount = 1U << 17;
  // A site also has a shape and an address per field, which outweigh the cells of a few samples.
  constexpr uint32_t kMinCountedSampleCount = 16;
  const auto sample_count = static_cast<uint32_t>(selection.sample_indexes.size());
  const uint32_t slice_site_count =
      std::max({alignment_site_count, reader.get_aligned_site_count(),
                std::bit_floor(kSliceCellCount / std::max(kMinCountedSampleCount, sample_count))});
  TileSelection slice = selection;
  for (std::span<const uint32_t> remaining = selection.site_indexes; !remaining.empty();) {
    slice.site_indexes = take_unit_sites(remaining, slice_site_count);
    CellBlock cells =
        FIDELIS_TRY(decode_visible_cells(reader, slice, fragments, hidden_sample_indexes));
    removed_fields.mark_fields(slice.site_indexes, cells);
    FIDELIS_TRY(visit_slice(slice.site_indexes, cells));
  }
  return {};
}

Status SelectedTile::decode_packed_slices(FieldId genotype_id,
                                          const PackedVisitor& visit_slice) const {
  FIDELIS_CHECK(hidden_sample_indexes.empty());
  std::vector<uint8_t> word_sample_counts;
  append_word_sample_counts(selection.sample_indexes.size(), word_sample_counts);
  const size_t word_count = word_sample_counts.size();
  std::vector<GenotypeWord> words;
  std::vector<ListedCode> listed_codes;
  std::vector<uint16_t> allele_counts;
  std::vector<PackedRow> rows;
  TileSelection slice{{}, selection.sample_indexes, {&genotype_id, 1}};
  for (std::span<const uint32_t> remaining = selection.site_indexes; !remaining.empty();) {
    slice.site_indexes = take_unit_sites(remaining, reader.get_aligned_site_count());
    const size_t site_count = slice.site_indexes.size();
    words.resize(site_count * word_count);
    allele_counts.resize(site_count);
    rows.resize(site_count);
    listed_codes.clear();
    FIDELIS_TRY(reader.decode_packed_genotypes(
        slice, fragments, {words.data(), word_count, &listed_codes, 0, allele_counts.data()}));
    auto listed_end = listed_codes.begin();
    for (size_t site = 0; site < site_count; ++site) {
      const auto listed_start = listed_end;
      while (listed_end != listed_codes.end() && listed_end->site_index == site) ++listed_end;
      rows[site] = {std::span(words).subspan(site * word_count, word_count), word_sample_counts,
                    std::span(listed_start, listed_end)};
    }
    FIDELIS_TRY(visit_slice(slice.site_indexes, allele_counts, rows));
  }
  return {};
}

}  // namespace fidelis
