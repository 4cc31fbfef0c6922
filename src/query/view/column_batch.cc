#include "query/view/column_batch.h"

#include <algorithm>
#include <numeric>

#include "codec/simd/dispatch.h"
#include "matrix/allele_count_table.h"
#include "query/view/computed_info.h"

namespace fidelis {
namespace {

/// Returns nothing when every site of the block is returned.
std::optional<std::vector<uint32_t>> select_rows(const ViewPlan& plan, const RowBlock& block,
                                                 const AlleleCountTable& counts) {
  const SiteBlock& sites = *block.batches[0].sites;
  const int64_t start = plan.matrix->get_shard_start(block);
  const bool has_site_filter = plan.options.matrix.filter_names || sites.positions.front() < start;
  std::vector<uint32_t> rows;
  if (plan.options.is_non_reference_only) {
    rows = find_carrier_sites(counts, sites.allele_counts);
  } else if (has_site_filter) {
    rows.resize(sites.get_site_count());
    std::iota(rows.begin(), rows.end(), 0);
  } else {
    return std::nullopt;
  }
  if (has_site_filter) {
    std::erase_if(rows, [&](uint32_t site) {
      return sites.positions[site] < start || !plan.matrix->batches[0].passes_filters(sites, site);
    });
  }
  if (rows.size() == sites.get_site_count()) return std::nullopt;
  return rows;
}

void keep_rows(std::span<const uint32_t> rows, ColumnBatch& batch, AlleleCountTable& counts) {
  batch.sites = std::make_shared<const SiteBlock>(batch.sites->gather_sites(rows));
  auto cells = std::make_unique<CellBlock>(rows.size(), batch.cells->sample_count,
                                           batch.sites->allele_counts);
  for (const FieldColumn& column : batch.cells->columns) {
    cells->columns.push_back(
        {column.field_id, gather_values(column.shapes, rows), gather_values(column.rows, rows)});
  }
  if (!batch.packed_rows.empty()) batch.packed_rows = gather_values(batch.packed_rows, rows);
  batch.gathered_cells = std::move(cells);
  batch.cells = batch.gathered_cells.get();
  counts.entry_indexes = gather_values(counts.entry_indexes, rows);
}

bool has_every_value(const ByteColumn& column) {
  return codec::run_vectorized([offsets = std::span(column.offsets)] {
    uint32_t empty_count = 0;
    for (size_t index = 1; index < offsets.size(); ++index)
      empty_count += offsets[index] == offsets[index - 1];
    return empty_count == 0;
  });
}

/// Returns the computed pairs of each row that has the stored `keys`. A row has all or none.
ByteColumn compute_key_pairs(const ViewPlan& plan, std::span<const InfoKeyColumn> keys,
                             const AlleleCountTable& counts, std::span<uint16_t> pair_counts) {
  size_t max_entry_size = 0;
  std::vector<uint16_t> undefined_counts(counts.get_entry_count(), keys.size());
  const ByteColumn entries = build_byte_column(
      counts.get_entry_count(),
      keys.size() * ((counts.get_entry_count() * get_max_pair_size(1)) +
                     (sizeof(int32_t) * counts.counts.size())),
      [&](size_t index, uint8_t* const start) {
        uint8_t* end = start;
        for (const InfoKeyColumn& key : keys) {
          undefined_counts[index] -= write_computed_pair(
              end, key.key_index, plan.get_info_action(key.key_index), counts.get_entry(index));
        }
        max_entry_size = std::max<size_t>(max_entry_size, end - start);
        return end;
      });
  const ByteColumn& stored = keys[0].pairs;
  const std::span<const uint32_t> entry_indexes = counts.entry_indexes;
  if (std::ranges::any_of(undefined_counts, std::identity())) {
    for (size_t row = 0; row < pair_counts.size(); ++row)
      pair_counts[row] -= stored.has_value(row) ? undefined_counts[entry_indexes[row]] : 0;
  }
  size_t max_size_bytes = max_entry_size * pair_counts.size();
  if (max_entry_size > 2 * kCopySizeBytes) {
    max_size_bytes = 0;
    for (const uint32_t index : entry_indexes) max_size_bytes += entries.get_value(index).size();
  }
  return build_byte_column(
      pair_counts.size(), max_size_bytes,
      [entry_indexes, stored_offsets = stored.offsets.data(), offsets = entries.offsets.data(),
       bytes = entries.bytes.data()](size_t row, uint8_t* output) {
        if (stored_offsets[row] == stored_offsets[row + 1]) return output;
        const uint32_t* const offset = offsets + entry_indexes[row];
        return copy_padded(bytes + offset[0], offset[1] - offset[0], output);
      });
}

/// As the loop of add_info(), for INFO by site.
ByteColumn compute_site_pairs(const ViewPlan& plan, const InfoColumn& stored,
                              const AlleleCountTable& counts, ColumnBatch& batch) {
  const auto get_counts = [&](size_t row) {
    return plan.counts_alleles ? counts.get_entry(counts.entry_indexes[row])
                               : std::span<const uint32_t>();
  };
  size_t max_size_bytes = stored.pairs.bytes.size();
  for (size_t row = 0; row < batch.get_row_count(); ++row)
    max_size_bytes += stored.pair_counts[row] * get_max_pair_size(get_counts(row).size());
  return build_byte_column(batch.get_row_count(), max_size_bytes, [&](size_t row, uint8_t* output) {
    uint16_t pair_count = 0;
    visit_info_pairs(stored.pairs.get_value(row), [&](const InfoPair& pair) {
      const InfoAction action = plan.get_info_action(pair.key_index);
      if (action == InfoAction::kCopy) {
        output = copy_bytes(pair.bytes, output);
        ++pair_count;
      } else if (action != InfoAction::kDrop) {
        pair_count += write_computed_pair(output, pair.key_index, action, get_counts(row));
      }
    });
    batch.info_pair_counts[row] = pair_count;
    return output;
  });
}

void add_info(const ViewPlan& plan, const AlleleCountTable& counts, InfoParts parts,
              ColumnBatch& batch) {
  // A single batch keeps its dictionary indexes.
  const InfoColumn& stored = plan.options.get_info_column(*batch.sites);
  const bool is_unchanged = plan.site_mode == SiteMode::kUnchanged;
  batch.info_pair_counts = stored.pair_counts;
  const auto add_computed_part = [&](int32_t key_index, ByteColumn pairs) {
    batch.info.push_back(
        {key_index, &batch.computed_pairs.emplace_back(std::move(pairs)), stored.is_by_key()});
  };
  if (!stored.is_by_key()) {
    if (is_unchanged) return batch.info.push_back({kNoKey, &stored.pairs});
    return add_computed_part(kNoKey, compute_site_pairs(plan, stored, counts, batch));
  }
  const auto is_joinable = [&](const InfoKeyColumn& key) {
    return parts == InfoParts::kFewest &&
           plan.get_info_action(key.key_index) >= InfoAction::kAlleleCounts &&
           has_every_value(key.pairs);
  };
  for (auto next = stored.keys.begin(); next != stored.keys.end();) {
    const auto first = next++;
    const InfoKeyColumn& key = *first;
    const InfoAction action = plan.get_info_action(key.key_index);
    if (is_unchanged || action == InfoAction::kCopy) {
      batch.info.push_back({key.key_index, &key.pairs});
    } else if (action == InfoAction::kDrop) {
      for (size_t row = 0; row < batch.get_row_count(); ++row)
        batch.info_pair_counts[row] -= key.pairs.has_value(row);
    } else {
      if (is_joinable(key)) next = std::find_if_not(next, stored.keys.end(), is_joinable);
      add_computed_part(next == first + 1 ? key.key_index : kNoKey,
                        compute_key_pairs(plan, {first, next}, counts, batch.info_pair_counts));
    }
  }
}

void add_formats(const BatchMapping& mapping, ColumnBatch& batch) {
  for (const RecordFormat& format : batch.sites->formats) {
    std::vector<StoredField>& fields = batch.formats.emplace_back();
    fields.reserve(format.size());
    for (const auto [field_id, shape] : format) {
      const FieldMapping& field = mapping.fields[field_id];
      if (field.column_index == kNoColumn) continue;
      fields.push_back(
          {{field.key_index, shape}, batch.cells->columns[field.column_index].rows.data()});
    }
  }
}

}  // namespace

Result<ColumnBatch> make_column_batch(const ViewPlan& plan, const RowBlock& block,
                                      InfoParts parts) {
  FIDELIS_TRY(plan.check_contig_index(block.contig_index));
  const BatchRows& rows = block.batches[0];
  ColumnBatch batch{.contig_index = plan.contig_indexes[block.contig_index],
                    .sites = rows.sites,
                    .cells = &rows.cells,
                    .packed_rows = rows.packed_rows,
                    .has_adjacent_fields = rows.has_adjacent_fields};
  AlleleCountTable counts;
  if (plan.counts_alleles || plan.options.is_non_reference_only) {
    counts = rows.packed_rows.empty()
                 ? count_site_alleles(rows.cells, plan.matrix->batches[0].schema.fields)
                 : count_site_alleles(rows.packed_rows, rows.sites->allele_counts);
  }
  if (const auto selected = select_rows(plan, block, counts)) keep_rows(*selected, batch, counts);
  add_info(plan, counts, parts, batch);
  add_formats(plan.batches[0], batch);
  return batch;
}

}  // namespace fidelis
