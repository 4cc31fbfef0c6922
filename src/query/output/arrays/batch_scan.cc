#include "query/output/arrays/batch_scan.h"

#include <algorithm>

#include "model/info_keys.h"
#include "query/output/arrays/array_layout.h"
#include "query/output/arrays/array_writer.h"
#include "query/plan/matrix_scan.h"
#include "query/rows/absent_info.h"

namespace fidelis {
namespace {

Status check_options(const ScanRequest& request, const ViewOptions& options) {
  const MatrixOptions& matrix = options.matrix;
  const std::pair<std::string_view, bool> refused_options[] = {
      {"unlisted", matrix.unlisted.has_value()},
      {"min_gq", matrix.mask.min_quality.has_value()},
      {"min_dp", matrix.mask.min_depth.has_value()},
      {"absent_mask_field", matrix.mask.absent_field != AbsentMaskField::kError},
      {"a filter such as max_af", matrix.frequency_filter.is_active()},
      {"variants", request.variant_query != nullptr},
      {"all_sites", request.includes_all_sites},
      {"merge_alleles", options.row_form == RowForm::kMerged},
      {"split_alleles", options.row_form == RowForm::kSplit},
      {"INFO key N_UNLISTED", options.info_key_names && options.includes_info_key("N_UNLISTED")}};
  for (const auto& [name, is_set] : refused_options) {
    if (!is_set) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} does not apply to scan_batches(), which returns each batch's records as "
                      "stored; use scan()",
                      name);
  }
  return {};
}

/// Returns those of AC, AN and AF that `options` name.
std::vector<std::string> list_named_counts(const ViewOptions& options) {
  std::vector<std::string> names = options.info_key_names.value_or(std::vector<std::string>());
  std::erase_if(names, [](const std::string& name) { return !is_recomputed_info_key(name); });
  return names;
}

/// Refuses what only the rows of SiteMode::kMerged provide.
Status check_batch(const ScanBatch& batch, const ViewOptions& options) {
  const proto::Manifest& manifest = *batch.manifest;
  if (options.field_names && options.reads_genotypes() && find_field_id(manifest, "LGT")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "batch \"{}\" has LGT, which scan_batches() does not convert for the field "
                      "GT, non_reference or a named AC, AN or AF; give fields=None, or use scan()",
                      manifest.batch_name());
  }
  for (const std::string& name : list_named_counts(options)) {
    if (!batch.reads_stored_counts && !make_record_schema(manifest).fields.has_genotypes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "INFO key {} is computed from GT, which batch \"{}\" does not define; do "
                        "not name the key, or select all samples of the batch",
                        name, manifest.batch_name());
    }
    if (std::ranges::count(manifest.info_keys(), name, &proto::KeyDefinition::name) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "batch \"{}\" does not define INFO key {}, and scan_batches() adds no key; "
                      "use scan() or count()",
                      manifest.batch_name(), name);
  }
  return {};
}

/// `snapshot` has one batch of `whole`, and no contigs.
ViewPlan make_batch_plan(const ScanSnapshot& snapshot, const ViewPlan& whole,
                         const std::vector<std::string>& sample_order) {
  const ScanBatch& batch = snapshot.batches[0];
  const auto matrix = std::make_shared<MatrixPlan>();
  matrix->batches.emplace_back(batch.manifest, batch.sample_indexes, whole.options.matrix);
  matrix->contigs = whole.matrix->contigs;
  matrix->shard = whole.matrix->shard;
  ViewPlan plan = make_view_plan(snapshot, matrix, whole.options, sample_order);
  FIDELIS_CHECK(plan.site_mode != SiteMode::kMerged);
  plan.id_format = whole.id_format;
  plan.contig_indexes = whole.contig_indexes;
  plan.header.contig_names = whole.header.contig_names;
  return plan;
}

std::vector<std::pair<ArrayKey, uint32_t>> list_fields(const ViewPlan& plan) {
  const ArraySchema schema(plan);
  std::vector<std::pair<ArrayKey, uint32_t>> fields;
  for (const FieldMapping& field : plan.batches[0].fields) {
    const int32_t index = find_index(schema.format_indexes, field.key_index);
    if (field.column_index != kNoColumn && index != kNoKey)
      fields.emplace_back(schema.keys[index], field.column_index);
  }
  return fields;
}

ViewPlan remove_format_lines(ViewPlan plan) {
  std::erase_if(plan.header.lines,
                [](const HeaderLine& line) { return line.get_kind() == "FORMAT"; });
  return plan;
}

/// `block` has only the batch of `schema`. The result has no array if no record passes the filters.
Result<BatchArrays> convert_batch(const BatchSchema& schema, size_t batch_index, RowBlock block) {
  BatchArrays arrays{batch_index};
  ColumnBatch columns = FIDELIS_TRY(make_column_batch(schema.plan, block, InfoParts::kByKey));
  if (columns.get_row_count() == 0) return arrays;
  std::vector<Buffer>& storage = block.batches[0].cell_storage;
  std::erase_if(storage, [](const Buffer& buffer) { return buffer.empty(); });
  std::ranges::sort(storage, std::less(), &Buffer::data);
  for (const auto& [key, column_index] : schema.fields) {
    append_ragged_arrays(
        key,
        {columns.fields[column_index], columns.sample_count, storage, schema.plan.sample_order},
        arrays.fields);
  }
  const MeasuredBlock measured = measure_site_columns(schema.site_schema, std::move(columns));
  arrays.sites = allocate_arrays(schema.site_schema, measured.extents, 1);
  FIDELIS_TRY(write_block_arrays(schema.site_schema, measured, 0, 0, arrays.sites));
  return arrays;
}

Result<std::vector<BatchArrays>> convert_block(const BatchScan& scan, RowBlock& block) {
  std::vector<BatchArrays> batches;
  for (size_t index = 0; index < block.batches.size(); ++index) {
    RowBlock part{.contig_index = block.contig_index,
                  .row_count = block.batches[index].sites->get_site_count()};
    if (part.row_count == 0) continue;
    part.batches.push_back(std::move(block.batches[index]));
    BatchArrays arrays = FIDELIS_TRY(convert_batch(*scan.schemas[index], index, std::move(part)));
    if (!arrays.sites.empty()) batches.push_back(std::move(arrays));
  }
  return batches;
}

}  // namespace

BatchSchema::BatchSchema(ViewPlan view_plan)
    : fields(list_fields(view_plan)),
      plan(remove_format_lines(std::move(view_plan))),
      site_schema(plan) {}

Result<BatchScan> open_batch_scan(ScanClient& client, ScanRequest request, ViewOptions options) {
  FIDELIS_TRY(check_options(request, options));
  // A record keeps its LGT, and needs no memory for padding.
  options.returns_arrays = false;
  options.completes_named_counts = !list_named_counts(options).empty();
  options.configure_request(request);
  // AC, AN and AF describe a batch's selected samples, whether or not it is the only one.
  request.stored_counts = StoredCounts::kWithoutGenotypes;
  const std::vector<std::string> sample_order =
      request.excludes_samples ? std::vector<std::string>() : request.sample_names;
  const uint64_t memory_limit_bytes = request.memory_limit_bytes;
  auto [scan, matrix] = FIDELIS_TRY(open_matrix_scan(client, std::move(request), options.matrix,
                                                     RowForm::kStored, MatrixUse::kStoredRows));
  // The cells are converted in place, so no two blocks may share a row.
  FIDELIS_CHECK(!matrix->has_context);
  const ScanSnapshot& snapshot = scan->get_snapshot();
  BatchScan result{{std::move(scan), make_view_plan(snapshot, std::move(matrix), options, {}),
                    memory_limit_bytes}};
  View& view = result.view;
  if (options.id_format)
    view.plan.id_format = FIDELIS_TRY(IdFormat::parse_format(*options.id_format));
  view.plan.header.sample_names = std::vector<std::string>();
  view.warnings = describe_omitted_info_keys(snapshot, view.plan);
  FIDELIS_TRY(check_view_info_keys(snapshot, options));
  FIDELIS_TRY(check_view_memory(view, options));
  ScanSnapshot batch_snapshot{.format_keys = snapshot.format_keys};
  for (const ScanBatch& batch : snapshot.batches) {
    FIDELIS_TRY(check_batch(batch, options));
    batch_snapshot.batches = {batch};
    result.schemas.push_back(
        std::make_unique<BatchSchema>(make_batch_plan(batch_snapshot, view.plan, sample_order)));
  }
  return result;
}

Status scan_batch_arrays(const BatchScan& scan, const std::function<Status(BatchArrays)>& consume) {
  return scan.view.scan->run_scan<std::vector<BatchArrays>>(
      [&](RowBlock& block) { return convert_block(scan, block); },
      [&](std::vector<BatchArrays> batches) -> Status {
        for (BatchArrays& arrays : batches) FIDELIS_TRY(consume(std::move(arrays)));
        return {};
      });
}

}  // namespace fidelis
