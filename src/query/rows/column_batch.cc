#include "query/rows/column_batch.h"

#include <algorithm>
#include <numeric>

#include "codec/simd/dispatch.h"
#include "matrix/allele_count_table.h"
#include "query/rows/computed_info.h"
#include "query/rows/count_completion.h"

namespace fidelis {
namespace {

/// Returns nothing when every site of the block is returned.
std::optional<std::vector<uint32_t>> select_rows(const ViewPlan& plan, const RowBlock& block,
                                                 const AlleleCountTable& counts) {
  const SiteBlock& sites = *block.batches[0].sites;
  const int64_t start = std::max(block.start_position, plan.matrix->get_shard_start(block));
  const bool has_site_filter = plan.options.matrix.filter_names ||
                               sites.positions.front() < start ||
                               sites.positions.back() >= block.end_position;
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
      return sites.positions[site] < start || sites.positions[site] >= block.end_position ||
             !plan.matrix->batches[0].passes_filters(sites, site);
    });
  }
  if (rows.size() == sites.get_site_count()) return std::nullopt;
  return rows;
}

void keep_rows(std::span<const uint32_t> rows, ColumnBatch& batch, AlleleCountTable& counts) {
  batch.sites = std::make_shared<const SiteBlock>(batch.sites->gather_sites(rows));
  for (FormatColumn& field : batch.fields) {
    if (!batch.has_site_slots || batch.gathered_rows.empty()) {
      std::ranges::transform(rows, batch.gathered_rows.emplace_back(rows.size()).begin(),
                             [&](uint32_t row) { return field.rows[row]; });
    }
    field.rows = batch.gathered_rows.back().data();
  }
  if (!batch.packed_rows.empty()) batch.packed_rows = gather_values(batch.packed_rows, rows);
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
/// `entry_indexes` are those of `counts`.
InfoPart compute_key_pairs(const ViewPlan& plan, std::span<const InfoKeyColumn> keys,
                           bool is_in_every_row, const AlleleCountTable& counts,
                           std::span<const uint32_t> entry_indexes, ColumnBatch& batch) {
  const size_t entry_count = counts.get_entry_count();
  // The last entry is that of the rows without the keys.
  std::vector<uint16_t> undefined_counts(entry_count + 1);
  const ByteColumn& entries = batch.computed_pairs.emplace_back(build_byte_column(
      entry_count + 1,
      keys.size() *
          ((entry_count * get_max_pair_size(1)) + (sizeof(int32_t) * counts.counts.size())),
      [&](size_t index, uint8_t* output) {
        for (const InfoKeyColumn& key : keys.first(index < entry_count ? keys.size() : 0)) {
          undefined_counts[index] +=
              1 - write_computed_pair(output, key.key_index, plan.get_info_action(key.key_index),
                                      counts.get_entry(index), counts.defines_frequency(index));
        }
        return output;
      }));
  if (!is_in_every_row) {
    std::vector<uint32_t>& indexes = batch.entry_indexes.emplace_back(entry_indexes.size());
    for (size_t row = 0; row < indexes.size(); ++row)
      indexes[row] = keys[0].pairs.has_value(row) ? entry_indexes[row] : entry_count;
    entry_indexes = indexes;
  }
  if (std::ranges::any_of(undefined_counts, std::identity())) {
    for (size_t row = 0; row < entry_indexes.size(); ++row)
      batch.info_pair_counts[row] -= undefined_counts[entry_indexes[row]];
  }
  return {keys.size() == 1 ? keys[0].key_index : kNoKey, &entries, entry_indexes};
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
        pair_count += write_computed_pair(output, pair.key_index, action, get_counts(row),
                                          counts.defines_frequency(counts.entry_indexes[row]));
      }
    });
    batch.info_pair_counts[row] = pair_count;
    return output;
  });
}

void add_info(const ViewPlan& plan, AlleleCountTable counts, InfoParts parts, ColumnBatch& batch) {
  // A single batch keeps its dictionary indexes.
  const InfoColumn& stored = plan.options.get_info_column(*batch.sites);
  const bool is_unchanged = plan.site_mode == SiteMode::kUnchanged;
  batch.info_pair_counts = stored.pair_counts;
  if (!stored.is_by_key()) {
    const ByteColumn& pairs =
        is_unchanged
            ? stored.pairs
            : batch.computed_pairs.emplace_back(compute_site_pairs(plan, stored, counts, batch));
    return batch.info.push_back({kNoKey, &pairs});
  }
  const std::span<const uint32_t> entry_indexes =
      batch.entry_indexes.emplace_back(std::move(counts.entry_indexes));
  const auto is_joinable = [&](const InfoKeyColumn& key) {
    return plan.get_info_action(key.key_index) >= InfoAction::kAlleleCounts &&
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
      const bool is_in_every_row = has_every_value(key.pairs);
      if (is_in_every_row && parts == InfoParts::kFewest)
        next = std::find_if_not(next, stored.keys.end(), is_joinable);
      batch.info.push_back(
          compute_key_pairs(plan, {first, next}, is_in_every_row, counts, entry_indexes, batch));
    }
  }
}

void add_formats(const BatchMapping& mapping, ColumnBatch& batch) {
  for (const RecordFormat& format : batch.sites->formats) {
    const size_t format_index = batch.formats.size();
    std::vector<StoredField>& fields = batch.formats.emplace_back();
    fields.reserve(format.size());
    for (const auto [field_id, shape, withdrawal_count, carrier_mark] : format) {
      const FieldMapping& field = mapping.fields[field_id];
      if (field.column_index == kNoColumn) continue;
      const FormatColumn& column = batch.fields[field.column_index];
      fields.push_back(
          {{field.key_index, shape}, column.rows, column.layouts[format_index].offset});
    }
  }
}

Result<AlleleCountTable> count_alleles(const BatchRows& rows, const CallFields& call_fields,
                                       const ColumnBatch& batch) {
  const std::span<const uint16_t> allele_counts = rows.sites->allele_counts;
  if (!rows.packed_rows.empty()) return count_site_alleles(rows.packed_rows, allele_counts);
  const std::vector<FieldColumn>& columns = rows.cells.columns;
  const auto column = std::ranges::find(columns, call_fields.genotype, &FieldColumn::field_id);
  if (column == columns.end() || call_fields.computes_genotypes() || call_fields.block_length)
    return count_site_alleles(rows.cells, call_fields);
  return count_site_alleles(batch.fields[column - columns.begin()], batch.sample_count,
                            allele_counts);
}

}  // namespace

Result<ColumnBatch> make_column_batch(const ViewPlan& plan, const RowBlock& block,
                                      InfoParts parts) {
  FIDELIS_TRY(plan.check_contig_index(block.contig_index));
  const BatchRows& rows = block.batches[0];
  ColumnBatch batch{.contig_index = plan.contig_indexes[block.contig_index],
                    .sites = rows.sites,
                    .sample_count = rows.cells.sample_count,
                    .fields = list_format_columns(*rows.sites, rows.cells, rows.site_slots),
                    .packed_rows = rows.packed_rows,
                    .has_site_slots = !rows.site_slots.empty()};
  AlleleCountTable counts;
  const bool completes_counts =
      plan.options.reads_genotypes() && lacks_named_count(plan, *rows.sites);
  if (plan.counts_alleles || plan.options.is_non_reference_only || completes_counts) {
    const BatchRules& rules = plan.matrix->batches[0];
    CallFields fields = rules.schema.fields;
    fields.skips_unreadable_calls = plan.recounts_batch && !plan.options.is_non_reference_only;
    Result<AlleleCountTable> table = count_alleles(rows, fields, batch);
    if (!table) return rules.add_batch_name(table.get_error());
    counts = table.take_value();
  }
  if (const auto selected = select_rows(plan, block, counts)) keep_rows(*selected, batch, counts);
  if (completes_counts)
    batch.sites = FIDELIS_TRY(complete_named_counts(plan, *batch.sites, counts));
  if (plan.id_format) {
    const auto sites = std::make_shared<SiteBlock>(*batch.sites);
    sites->ids = plan.id_format->format_ids(plan.header.contig_names[batch.contig_index], *sites);
    batch.sites = sites;
  }
  // The steps above may have freed the sites that the fields referred to.
  for (FormatColumn& field : batch.fields) field.format_indexes = batch.sites->format_indexes;
  add_info(plan, std::move(counts), parts, batch);
  add_formats(plan.batches[0], batch);
  return batch;
}

}  // namespace fidelis
