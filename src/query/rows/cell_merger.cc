#include "query/rows/cell_merger.h"

#include <algorithm>
#include <ranges>

#include "codec/short_copy.h"
#include "formats/vcf/output_buffer.h"
#include "formats/vcf/typed_output.h"
#include "matrix/shape_narrowing.h"
#include "query/rows/allele_remap.h"
#include "query/rows/cell_conversion.h"
#include "query/rows/dosage_mask.h"
#include "query/rows/local_allele_remap.h"

namespace fidelis {
namespace {

/// The hardware prefetcher cannot follow a sequence of rows per batch and field. Longer rows are
/// not copied to BCF output, but the alleles of GT are counted.
void prefetch_next_row(const FieldColumn& column, size_t site_index, size_t sample_count,
                       bool is_genotype) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr size_t kMaxGenotypeBytes = 4096;
  if (site_index + 1 >= column.rows.size()) return;
  const uint8_t* const cells = column.rows[site_index + 1];
  const size_t size_bytes = sample_count * column.shapes[site_index + 1].get_cell_size();
  if (size_bytes >= (is_genotype ? kMaxGenotypeBytes : OutputBuffer::kMinReferenceBytes)) return;
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes)
    __builtin_prefetch(cells + offset);
}

AlleleMap make_allele_map(const ViewPlan& plan, const RowBlock& block, const MatrixRow& row,
                          const SiteSource& source) {
  return {source.allele_map, row.allele_count,
          find_field_cells(block.batches[source.batch_index].cells, source.site_index,
                           plan.matrix->batches[source.batch_index].schema.fields.genotype)};
}

}  // namespace

CellMerger::CellMerger(const ViewPlan& plan, const RowBlock& block)
    : plan_(plan), block_(block), joins_runs_(plan.has_short_runs()) {
  uint32_t first_sample = 0;
  for (const BatchMapping& batch : plan.batches) {
    first_samples_.push_back(first_sample);
    first_sample += batch.sample_count;
  }
}

Status CellMerger::merge_cells(const MatrixRow& row, std::span<const BatchField> derived_fields,
                               OutputRecord& record) {
  arena_.release_bytes();
  record.fields.clear();
  record.runs.clear();
  record.measured_fields.clear();
  source_fields_.clear();
  for (const SiteSource& source : row.sources)
    FIDELIS_TRY(collect_source_fields(row, source, record));
  if (plan_.options.matrix.mask.has_minimum())
    FIDELIS_TRY(mask_dosages(plan_, block_, row, source_fields_, arena_));
  FIDELIS_TRY(check_stored_ploidies(row, derived_fields));
  for (const BatchField& field : derived_fields) {
    if (field.cells.shape.value_count == 0) continue;
    if (const SiteSource* const source = field.replaced_source) {
      // The map is empty if the record lacks only alleles of private records.
      FieldCells cells = field.cells;
      if (!source->allele_map.empty())
        cells = FIDELIS_TRY(remap_field(row, *source, cells, AlleleDependence::kGenotype));
      source_fields_.push_back({field.batch_index, field.key_index, cells, true});
    } else if (!std::ranges::binary_search(row.sources, field.batch_index, {},
                                           &SiteSource::batch_index) ||
               !fill_uncalled_cells(field)) {
      source_fields_.push_back(field);
    }
  }
  for (BatchField& field : source_fields_) {
    // PLINK 2 reads only 8-bit GT, which a record of 64 alleles does not have before it is split.
    if (field.cells.shape.type == ValueType::kInt8 ||
        field.key_index != plan_.header.genotype_key_index || !field.cells.has_integers()) {
      continue;
    }
    field.cells =
        narrow_integer_type(field.cells, plan_.batches[field.batch_index].sample_count, arena_);
    field.is_temporary = true;
  }
  FIDELIS_TRY(choose_shapes(record));
  // Only batches without a selected sample list the row, and no call is derived.
  if (row.sources.empty() && record.fields.empty() && plan_.genotype_key_index != kNoKey) {
    OutputField& field = record.fields.emplace_back();
    field.key_index = plan_.genotype_key_index;
    field.shape = {ValueType::kInt8,
                   plan_.matrix->find_uncalled_ploidy(block_.contig_index, row.position)};
  }
  keep_dosages_diploid(row, record);
  joins_runs_ ? join_runs(record) : convert_runs(record);
  if (!plan_.sample_order.empty()) reorder_samples(plan_.sample_order, arena_, record);
  return {};
}

Status CellMerger::check_stored_ploidies(const MatrixRow& row,
                                         std::span<const BatchField> derived_fields) const {
  const auto has_genotypes = [&](const SiteSource& source) {
    return std::ranges::any_of(source_fields_, [&](const BatchField& field) {
      return field.batch_index == source.batch_index &&
             field.key_index == plan_.genotype_key_index && field.cells.has_integers();
    });
  };
  // Only a derived call of unknown ploidy takes that of the row.
  const auto has_known_ploidies = [&](const BatchField& field) {
    return field.calls != nullptr &&
           !std::ranges::binary_search(row.sources, field.batch_index, {},
                                       &SiteSource::batch_index) &&
           std::ranges::count(std::span(field.calls, plan_.batches[field.batch_index].sample_count),
                              0, &DerivedCall::ploidy) == 0;
  };
  for (const SiteSource& source : row.sources) {
    const std::vector<uint32_t>& sites = block_.batches[source.batch_index].lowered_ploidy_sites;
    if (!std::ranges::binary_search(sites, source.site_index)) continue;
    const auto known_count = std::ranges::count_if(derived_fields, has_known_ploidies);
    if (plan_.genotype_key_index == kNoKey ||
        (row.sources.size() + known_count == plan_.batches.size() &&
         std::ranges::count(derived_fields, plan_.genotype_key_index, &BatchField::key_index) ==
             known_count &&
         std::ranges::all_of(row.sources, has_genotypes))) {
      return {};
    }
    return plan_.matrix->batches[source.batch_index].add_batch_name(
        {ErrorCode::kConflict, "a sample has been withdrawn, which changes the ploidy of a row"});
  }
  return {};
}

Status CellMerger::collect_source_fields(const MatrixRow& row, const SiteSource& source,
                                         OutputRecord& record) {
  const BatchMapping& batch = plan_.batches[source.batch_index];
  const FieldColumn* const columns = block_.batches[source.batch_index].cells.columns.data();
  const SiteBlock& sites = get_sites(block_, source);
  // Alleles are trimmed or extended together with REF.
  const bool has_same_bases =
      row.alleles.empty() ||
      parse_typed_value(row.alleles).data.size() ==
          parse_typed_value(sites.alleles.get_value(source.site_index)).data.size();
  for (const RecordField& field : sites.get_format(source.site_index)) {
    const FieldMapping& mapping = batch.fields[field.field_id];
    if (mapping.column_index == kNoColumn) continue;
    // Filled in place: a copy of a struct that was just written member by member stalls.
    BatchField& entry = source_fields_.emplace_back();
    entry.batch_index = source.batch_index;
    entry.key_index = mapping.key_index;
    entry.cells.shape = field.shape;
    entry.cells.data = columns[mapping.column_index].rows[source.site_index];
    if (!joins_runs_) {
      prefetch_next_row(columns[mapping.column_index], source.site_index, batch.sample_count,
                        mapping.key_index == plan_.genotype_key_index);
    }
    entry.is_temporary =
        needs_remap(mapping.dependence, source.allele_map.empty(), has_same_bases) &&
        field.shape.get_cell_size() > 0;
    if (!entry.is_temporary) continue;
    if (plan_.options.measures_genotype_vectors && field.shape.type != ValueType::kChar &&
        mapping.dependence == AlleleDependence::kPerGenotype) {
      const uint32_t value_count = measure_genotype_vectors(
          entry.cells, batch.sample_count, make_allele_map(plan_, block_, row, source));
      record.measured_fields.push_back({mapping.key_index, {field.shape.type, value_count}});
      source_fields_.pop_back();
      continue;
    }
    const auto remapped = remap_field(row, source, entry.cells, mapping.dependence);
    if (!remapped) {
      return remapped.get_error().add_context(
          fmt::format("cannot remap FORMAT/{}, which --fields can leave out",
                      plan_.header.key_names[mapping.key_index]));
    }
    entry.cells = *remapped;
  }
  const CallFields& call_fields = plan_.matrix->batches[source.batch_index].schema.fields;
  if (call_fields.computes_genotypes() && plan_.genotype_key_index != kNoKey) {
    FieldCells genotypes = FIDELIS_TRY(plan_.matrix->batches[source.batch_index].read_genotypes(
        block_.batches[source.batch_index].cells, source.site_index, arena_));
    if (!genotypes.has_integers()) return {};
    if (!source.allele_map.empty()) {
      genotypes = FIDELIS_TRY(remap_field(row, source, genotypes, AlleleDependence::kGenotype));
    }
    // It follows a stored GT, and so replaces it.
    source_fields_.push_back({source.batch_index, plan_.genotype_key_index, genotypes, true});
  }
  return {};
}

Result<FieldCells> CellMerger::remap_field(const MatrixRow& row, const SiteSource& source,
                                           const FieldCells& cells, AlleleDependence dependence) {
  const BatchMapping& batch = plan_.batches[source.batch_index];
  const AlleleMap map = make_allele_map(plan_, block_, row, source);
  if (!lists_local_alleles(dependence) && !refers_to_local_alleles(dependence)) {
    return remap_cells(cells, batch.sample_count, dependence, map, arena_);
  }
  LocalAlleles local_alleles{cells, dependence == AlleleDependence::kLocalAlleles};
  if (refers_to_local_alleles(dependence)) {
    const RecordFormat& format = get_sites(block_, source).get_format(source.site_index);
    const auto list = std::ranges::find_if(format, [&](const RecordField& field) {
      return lists_local_alleles(batch.fields[field.field_id].dependence);
    });
    if (list == format.end()) {
      if (has_only_missing_cells(cells, batch.sample_count)) return cells;
      return make_error(ErrorCode::kFailedPrecondition, "the record has neither LAA nor LA");
    }
    // The local alleles keep their order.
    if (row.split_allele == nullptr && std::ranges::count(source.allele_map, kDroppedAllele) == 0)
      return cells;
    local_alleles = {find_field_cells(block_.batches[source.batch_index].cells, source.site_index,
                                      list->field_id),
                     batch.fields[list->field_id].dependence == AlleleDependence::kLocalAlleles};
    if (!local_alleles.is_present()) {
      return make_error(ErrorCode::kFailedPrecondition, "the field LAA or LA has no cells");
    }
  }
  return remap_local_cells(cells, batch.sample_count, dependence, local_alleles, map, arena_);
}

Status CellMerger::choose_shapes(OutputRecord& record) const {
  for (const BatchField& source : source_fields_) {
    auto field = std::ranges::find(record.fields, source.key_index, &OutputField::key_index);
    if (field == record.fields.end()) {
      const bool is_genotype = source.key_index == plan_.header.genotype_key_index;
      record.fields.emplace_back().key_index = source.key_index;
      field = record.fields.end() - 1;
      if (is_genotype) {
        std::rotate(record.fields.begin(), field, record.fields.end());
        field = record.fields.begin();
      }
    }
    const FieldShape shape = source.cells.shape;
    if (shape == field->shape || shape.get_cell_size() == 0) continue;
    const ValueType wider_type = std::max(shape.type, field->shape.type);
    if (field->shape.type != ValueType::kAbsent && field->shape.type != shape.type &&
        wider_type > ValueType::kInt32) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batches store FORMAT/{} with the BCF types {} and {}",
                        plan_.header.key_names[source.key_index],
                        static_cast<int>(field->shape.type), static_cast<int>(shape.type));
    }
    field->shape = {wider_type, std::max(shape.value_count, field->shape.value_count)};
  }
  return {};
}

void CellMerger::keep_dosages_diploid(const MatrixRow& row, OutputRecord& record) const {
  const int32_t genotype_key = plan_.header.genotype_key_index;
  if (record.fields.empty() || record.fields[0].key_index != genotype_key ||
      record.fields[0].shape.value_count != 1) {
    return;
  }
  // The stored FORMAT decides, so that GT does not depend on the other returned fields. For DS the
  // batch's keys do, because a withdrawal can remove it from a record.
  for (const SiteSource& source : row.sources) {
    const auto& fields = plan_.batches[source.batch_index].fields;
    const auto has_name = [&](const auto& field, std::string_view name) {
      return field.key_index != kNoKey && plan_.header.key_names[field.key_index] == name;
    };
    const auto is_genotype = [&](const RecordField& field) {
      return has_name(fields[field.field_id], "GT") || has_name(fields[field.field_id], "LGT");
    };
    if (std::ranges::none_of(get_sites(block_, source).get_format(source.site_index),
                             is_genotype) &&
        std::ranges::any_of(fields, [&](const auto& field) { return has_name(field, "DS"); }))
      record.fields[0].shape.value_count = 2;
  }
}

bool CellMerger::fill_uncalled_cells(const BatchField& derived) {
  // A computed GT follows the stored one.
  const auto fields = std::views::reverse(source_fields_);
  const auto stored = std::ranges::find_if(fields, [&](const BatchField& field) {
    return field.batch_index == derived.batch_index && field.key_index == derived.key_index &&
           field.cells.has_integers();
  });
  if (stored == fields.end()) return false;
  const uint32_t sample_count = plan_.batches[derived.batch_index].sample_count;
  FieldShape shape = stored->cells.shape;
  for (const DerivedCall call : std::span(derived.calls, sample_count))
    shape.value_count = std::max<uint32_t>(shape.value_count, call.ploidy);
  const size_t cell_size = shape.get_cell_size();
  uint8_t* const cells = arena_.allocate_bytes(sample_count * cell_size);
  std::copy_n(convert_cells(*stored, shape).data, sample_count * cell_size, cells);
  const uint8_t* const derived_cells = convert_cells(derived, shape).data;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    if (derived.calls[sample].called_count == 0) continue;
    std::copy_n(derived_cells + (sample * cell_size), cell_size, cells + (sample * cell_size));
  }
  stored->cells = {shape, cells};
  stored->is_temporary = true;
  return true;
}

CellRun CellMerger::convert_cells(const BatchField& source, FieldShape shape) {
  if (source.cells.shape == shape) return {source.cells.data, source.is_temporary};
  const uint32_t sample_count = plan_.batches[source.batch_index].sample_count;
  uint8_t* const cells = arena_.allocate_bytes(sample_count * shape.get_cell_size());
  FieldCells input = source.cells;
  if (source.calls != nullptr) {
    input.shape.value_count = shape.value_count;
    uint8_t* const codes = arena_.allocate_bytes(sample_count * input.shape.get_cell_size());
    write_genotypes({source.calls, sample_count}, input.shape,
                    plan_.matrix->batches[source.batch_index].is_fully_phased, codes);
    if (input.shape == shape) return {codes, true};
    input.data = codes;
  }
  widen_cells(input, shape, sample_count, cells);
  return {cells, true};
}

void CellMerger::join_runs(OutputRecord& record) {
  record.run_sample_counts.assign(1, plan_.sample_count);
  joined_rows_.clear();
  for (const OutputField& field : record.fields) {
    const size_t size_bytes = plan_.sample_count * field.shape.get_cell_size();
    uint8_t* const cells = arena_.allocate_bytes(size_bytes);
    copy_bytes({get_missing_cells(field, plan_.sample_count).data, size_bytes}, cells);
    joined_rows_.push_back(cells);
    record.runs.push_back({cells, true});
  }
  for (const BatchField& source : source_fields_) {
    if (source.cells.shape.get_cell_size() == 0) continue;
    const auto field = std::ranges::find(record.fields, source.key_index, &OutputField::key_index);
    const size_t cell_size = field->shape.get_cell_size();
    copy_bytes({convert_cells(source, field->shape).data,
                plan_.batches[source.batch_index].sample_count * cell_size},
               joined_rows_[field - record.fields.begin()] +
                   (first_samples_[source.batch_index] * cell_size));
  }
}

void CellMerger::convert_runs(OutputRecord& record) {
  const size_t batch_count = plan_.batches.size();
  if (record.run_sample_counts.size() != batch_count) {
    record.run_sample_counts.clear();
    for (const BatchMapping& batch : plan_.batches)
      record.run_sample_counts.push_back(batch.sample_count);
  }
  record.runs.resize(record.fields.size() * batch_count);
  for (const BatchField& source : source_fields_) {
    if (source.cells.shape.get_cell_size() == 0) continue;
    const auto field = std::ranges::find(record.fields, source.key_index, &OutputField::key_index);
    record.runs[((field - record.fields.begin()) * batch_count) + source.batch_index] =
        convert_cells(source, field->shape);
  }
  CellRun* run = record.runs.data();
  for (const OutputField& field : record.fields) {
    CellRun missing;
    for (const BatchMapping& batch : plan_.batches) {
      if (run->data == nullptr) {
        if (!missing.is_uniform) missing = get_missing_cells(field, batch.sample_count);
        *run = missing;
      }
      ++run;
    }
  }
}

CellRun CellMerger::get_missing_cells(const OutputField& field, uint32_t sample_count) {
  const bool is_genotype = field.key_index == plan_.header.genotype_key_index;
  MissingRow& latest =
      missing_rows_[(field.key_index + (7 * field.shape.value_count)) % missing_rows_.size()];
  if (latest.cells == nullptr || latest.field.key_index != field.key_index ||
      latest.field.shape != field.shape) {
    latest = {field, plan_.missing_cells->find_cells(field.shape, is_genotype)};
  }
  if (latest.cells != nullptr) return {.data = latest.cells, .is_uniform = true};
  uint8_t* const cells = arena_.allocate_bytes(sample_count * field.shape.get_cell_size());
  fill_missing_cells(field.shape, is_genotype, sample_count, cells);
  return {cells, true};
}

void reorder_samples(std::span<const uint32_t> sample_order, ScratchArena& arena,
                     OutputRecord& record) {
  const size_t run_count = record.run_sample_counts.size();
  for (size_t index = 0; index < record.fields.size(); ++index) {
    const size_t cell_size = record.fields[index].shape.get_cell_size();
    const uint8_t* input = record.get_run(index, 0).data;
    uint8_t* const output = arena.allocate_bytes(sample_order.size() * cell_size);
    if (run_count > 1) {
      uint8_t* end = arena.allocate_bytes(sample_order.size() * cell_size);
      input = end;
      for (size_t run = 0; run < run_count; ++run) {
        end = std::copy_n(record.get_run(index, run).data,
                          record.run_sample_counts[run] * cell_size, end);
      }
    }
    if (cell_size > 0) gather_cells(input, cell_size, sample_order, output);
    record.runs[index] = {output, true};
  }
  record.runs.resize(record.fields.size());
  record.run_sample_counts.assign(1, sample_order.size());
}

}  // namespace fidelis
