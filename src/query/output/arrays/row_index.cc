#include "query/output/arrays/row_index.h"

#include <algorithm>

#include "query/output/arrays/array_layout.h"
#include "query/output/arrays/stored_shapes.h"
#include "query/plan/profile_correction.h"
#include "query/rows/allele_remap.h"

namespace fidelis {
namespace {

/// A default chunk has about 64 MiB of diploid genotypes, or else this many rows.
constexpr uint64_t kDefaultChunkCellCount = 1 << 25;
constexpr uint64_t kMaxDefaultChunkRowCount = 1 << 18;
/// A longer Number=G vector is measured in the cells. Its bound from the allele count and ploidy
/// may come from rows that lack the key, and reaches billions of values.
constexpr uint32_t kMaxInferredValueCount = 1 << 16;

/// Divides rows, which arrive in order, into chunks.
class RowChunker {
 public:
  RowChunker(const std::optional<RegionSet>& regions, const std::vector<std::string>& contig_names,
             uint64_t chunk_row_count)
      : regions_(regions), contig_names_(contig_names), chunk_row_count_(chunk_row_count) {}

  void add_rows(int32_t contig_index, std::span<const int64_t> positions) {
    for (const int64_t position : positions) {
      const bool starts_chunk = chunks_.empty() || chunks_.back().row_count == chunk_row_count_;
      if (starts_chunk || contig_index != contig_index_) {
        finish_contig();
        first_position_ = position;
      }
      if (contig_index != contig_index_ || position != last_position_) position_row_count_ = 0;
      if (starts_chunk) chunks_.push_back({{}, contig_index, position, position_row_count_});
      contig_index_ = contig_index;
      last_position_ = position;
      ++position_row_count_;
      ++chunks_.back().row_count;
    }
  }

  std::vector<RowChunk> finish_chunks() {
    finish_contig();
    return std::move(chunks_);
  }

 private:
  /// Adds the regions of the last chunk's rows on the current contig. A row may start before the
  /// region that it overlaps, so they reach to the first selected position from the last row on.
  void finish_contig() {
    if (chunks_.empty()) return;
    static constexpr PositionRange kWholeContig{.start = -1};
    const std::string& contig = contig_names_[contig_index_];
    const auto ranges = regions_ ? regions_->get_ranges(contig) : std::span(&kWholeContig, 1);
    for (const auto [start, end] : find_overlapping_ranges(ranges, {.start = first_position_})) {
      chunks_.back().regions[contig].push_back(
          {std::max(start, first_position_), std::clamp(last_position_ + 1, start + 1, end)});
      if (end > last_position_) break;
    }
  }

  const std::optional<RegionSet>& regions_;
  const std::vector<std::string>& contig_names_;
  const uint64_t chunk_row_count_;
  std::vector<RowChunk> chunks_;
  int32_t contig_index_ = kNoKey;
  /// Of the last chunk's rows on that contig.
  int64_t first_position_ = 0;
  int64_t last_position_ = 0;
  /// The rows so far at `last_position_`.
  uint64_t position_row_count_ = 0;
};

uint32_t find_max_assumed_ploidy(const proto::Manifest& manifest) {
  uint32_t ploidy = 0;
  for (const proto::PloidyZone& zone : manifest.ploidy_zones()) {
    for (const uint8_t value : zone.ploidies()) ploidy = std::max<uint32_t>(ploidy, value);
    for (const auto& exception : zone.exceptions()) ploidy = std::max(ploidy, exception.ploidy());
  }
  return ploidy;
}

/// Corrects the ploidies first, because a view of only the header has the stored ones.
Result<uint32_t> find_max_assumed_ploidy(ScanClient& client, const ScanRequest& request,
                                         const View& view) {
  const std::vector<ScanBatch>& batches = view.scan->get_snapshot().batches;
  uint32_t ploidy = 0;
  for (size_t index = 0; batches.size() > 1 && index < batches.size(); ++index) {
    BatchRules rules = view.plan.matrix->batches[index];
    if (!rules.assumption) continue;
    if (view.plan.genotype_key_index != kNoKey)
      FIDELIS_TRY(correct_batch_profile(client, request, batches[index], rules));
    ploidy = std::max(ploidy, find_max_assumed_ploidy(rules.assumption->get_manifest()));
  }
  return ploidy;
}

/// Arrays share dimensions, so a view with some keys needs the sizes that all of them give.
void equalize_dimensions(const ArraySchema& schema, NamedExtents& extents) {
  for (const ArrayKey& key : schema.keys) {
    const uint32_t value_count = extents.keys[key.array_name].shape.value_count;
    if (key.number == "R") extents.allele_count = std::max(extents.allele_count, value_count);
    if (key.number == "A") extents.allele_count = std::max(extents.allele_count, value_count + 1);
  }
  for (const Array& array : allocate_arrays(schema, extents.select_keys(schema), 0)) {
    const auto key = extents.keys.find(array.name);
    if (key != extents.keys.end() && array.dimensions.back() != "variants" &&
        array.dimensions.back() != "samples") {
      key->second.shape.value_count = array.shape.back();
    }
  }
}

/// Whether some batch's field of the FORMAT key `key` has `dependence`, which a reserved name or
/// another batch's Number can give it. `key` is an element of `schema.keys`.
bool has_dependence(const ArraySchema& schema, const ArrayKey& key, AlleleDependence dependence) {
  return std::ranges::any_of(schema.plan.batches, [&](const BatchMapping& batch) {
    return std::ranges::any_of(batch.fields, [&](const FieldMapping& field) {
      const int32_t index = find_index(schema.format_indexes, field.key_index);
      return field.dependence == dependence && index != kNoKey && &schema.keys[index] == &key;
    });
  });
}

/// Whether the view remaps vectors of genotypes by the ploidy of GT.
bool remaps_by_ploidy(const ViewPlan& plan) {
  return plan.matrix->row_form != RowForm::kStored && plan.genotype_key_index != kNoKey;
}

/// Returns options that give the same rows with the fewest cells.
ViewOptions make_site_options(ViewOptions options, const ArraySchema& schema) {
  options.field_names.emplace();
  options.measures_genotype_vectors = true;
  bool has_genotype_vectors = false;
  for (const ArrayKey& key : schema.keys) {
    if (!has_string_vectors(key)) continue;
    options.field_names->push_back(key.name);
    has_genotype_vectors |= has_dependence(schema, key, AlleleDependence::kPerGenotype) ||
                            has_dependence(schema, key, AlleleDependence::kPerLocalGenotype);
  }
  if (has_genotype_vectors && remaps_by_ploidy(schema.plan))
    options.field_names->emplace_back(kGenotypeFieldName);
  // Naming a computed key would read GT, although the alleles alone give its shape.
  if (options.info_key_names && schema.plan.counts_alleles) {
    for (const std::string_view name : kComputedInfoKeyNames)
      std::erase(*options.info_key_names, name);
  }
  if (!options.reads_genotypes()) options.matrix.mask = {};
  return options;
}

/// Returns the numeric per-genotype keys that exceed kMaxInferredValueCount in `extents`.
std::vector<ArrayKey> list_oversized_keys(const ArraySchema& schema, const NamedExtents& extents) {
  std::vector<ArrayKey> keys;
  std::ranges::copy_if(schema.keys, std::back_inserter(keys), [&](const ArrayKey& key) {
    const auto found = extents.keys.find(key.array_name);
    return key.is_format && !has_string_vectors(key) && found != extents.keys.end() &&
           found->second.shape.value_count > kMaxInferredValueCount &&
           (key.number == "G" || has_dependence(schema, key, AlleleDependence::kPerGenotype));
  });
  return keys;
}

/// Returns the fields that the chunks of `keys` read, as group_arrays() in dataset.py does.
std::vector<std::string> list_chunk_fields(const ArraySchema& schema,
                                           std::span<const ArrayKey> keys) {
  const bool remaps_alleles = schema.plan.matrix->row_form != RowForm::kStored;
  std::vector<std::string> names;
  for (const ArrayKey& key : keys) names.push_back(key.name);
  for (const ArrayKey& key : schema.keys) {
    if (remaps_alleles && key.is_format &&
        (key.name == "GT" || key.name == "LGT" || key.name == "LA" || key.name == "LAA")) {
      names.push_back(key.name);
    }
  }
  return names;
}

void list_keys(const ArraySchema& schema, RowIndex& index) {
  for (size_t key_index = 0; key_index < schema.info_indexes.size(); ++key_index) {
    const bool is_computed =
        std::cmp_equal(key_index, schema.plan.unlisted_count_key_index) ||
        schema.plan.get_info_action(static_cast<int32_t>(key_index)) >= InfoAction::kAlleleCounts;
    if (schema.info_indexes[key_index] != kNoKey && is_computed) {
      index.computed_array_names.insert(schema.keys[schema.info_indexes[key_index]].array_name);
    }
  }
  for (const ArrayKey& key : schema.keys) index.key_names[key.array_name] = key.name;
}

/// Runs the scan of `sites`, and sets the chunks and the extents of its keys. These get the array
/// names of `full_schema`, because a name depends on the other keys. `biallelic_shapes` is
/// measured only for RowForm::kSplit. `has_records` is as for find_optional_batches().
Result<StoredShapes> measure_sites(const View& sites, const ArraySchema& full_schema,
                                   RowChunker chunker, RowIndex& index,
                                   StoredShapes& biallelic_shapes, std::vector<bool>& has_records) {
  const ArraySchema schema(sites.plan);
  StoredShapes shapes;
  for (const BatchMapping& batch : sites.plan.batches) shapes.emplace_back(batch.fields.size());
  biallelic_shapes = shapes;
  ArrayExtents extents = NamedExtents().select_keys(schema);
  FIDELIS_TRY(sites.scan->run_scan<MeasuredBlock>(
      [&](RowBlock& block) { return measure_block(schema, std::move(block)); },
      [&](const MeasuredBlock& measured) {
        add_span_dependencies(sites.scan->get_snapshot(), measured.block, index.plan);
        for (size_t batch_index = 0; batch_index < has_records.size(); ++batch_index) {
          if (measured.block.batches[batch_index].sites->get_site_count() > 0)
            has_records[batch_index] = true;
        }
        // Also without rows: block boundaries vary, and each scan must cover the same records.
        add_stored_shapes(sites.scan->get_snapshot(), measured.block, shapes);
        if (sites.plan.matrix->row_form == RowForm::kSplit)
          add_biallelic_shapes(sites.scan->get_snapshot(), measured.block, biallelic_shapes);
        if (measured.extents.row_count == 0) return Status();
        extents.add_extents(measured.extents);
        chunker.add_rows(sites.plan.contig_indexes[measured.block.contig_index],
                         measured.columns.sites->positions);
        return Status();
      }));
  index.chunks = chunker.finish_chunks();
  index.extents.allele_count = extents.allele_count;
  std::map<std::pair<bool, std::string>, std::string> array_names;
  for (const ArrayKey& key : full_schema.keys)
    array_names[{key.is_format, key.name}] = key.array_name;
  for (size_t key_index = 0; key_index < schema.keys.size(); ++key_index) {
    const ArrayKey& key = schema.keys[key_index];
    const auto found = array_names.find({key.is_format, key.name});
    if (found == array_names.end()) continue;
    const std::string& name = found->second;
    if (index.computed_array_names.contains(name)) continue;
    index.extents.keys[name] = {extents.shapes[key_index], extents.needs_mask[key_index]};
  }
  return shapes;
}

}  // namespace

Result<RowIndex> index_rows(ScanClient& client, const ScanRequest& request,
                            const ViewOptions& options, uint64_t chunk_row_count,
                            const std::stop_token& stop_token) {
  ViewOptions header_options = options;
  header_options.reads_records = false;
  ScanRequest header_request = request;
  header_request.lists_private_sites = true;
  const View view = FIDELIS_TRY(open_view(client, std::move(header_request), header_options));
  const ArraySchema schema(view.plan);
  RowIndex index{.header_arrays = make_header_arrays(schema),
                 .plan = make_dataset_plan(view),
                 .warnings = view.warnings};
  for (const ScanBatch& batch : view.scan->get_snapshot().batches) {
    if (!batch.sample_indexes.empty()) index.batch_names.push_back(batch.manifest->batch_name());
  }
  list_keys(schema, index);
  if (chunk_row_count == 0) {
    const uint64_t sample_count = std::max<size_t>(view.plan.header.sample_names.size(), 1);
    chunk_row_count =
        std::clamp<uint64_t>(kDefaultChunkCellCount / sample_count, 1, kMaxDefaultChunkRowCount);
  }

  ScanRequest site_request = request;
  site_request.batch_names = index.batch_names;
  ViewOptions site_options = make_site_options(options, schema);
  StoredShapes biallelic_shapes;
  std::vector<bool> has_records(view.plan.batches.size());
  const auto scan_sites = [&]() -> Result<StoredShapes> {
    const View sites =
        FIDELIS_TRY(open_dataset_view(client, site_request, site_options, index.plan));
    sites.scan->set_stop_token(stop_token);
    index.plan.stored_site_sizes.clear();
    for (size_t batch_index = 0; batch_index < sites.plan.batches.size(); ++batch_index) {
      index.plan.stored_site_sizes.push_back(sites.scan->estimate_stored_site_size(batch_index));
    }
    return measure_sites(
        sites, schema, RowChunker(request.regions, view.plan.header.contig_names, chunk_row_count),
        index, biallelic_shapes, has_records);
  };
  StoredShapes shapes = FIDELIS_TRY(scan_sites());
  std::vector<std::string> names = list_revealing_fields(view, shapes, index.extents.allele_count);
  // Remapping a Number=G vector needs the ploidy of its call.
  const bool needs_ploidies = !names.empty() && remaps_by_ploidy(view.plan);
  if (needs_ploidies || may_have_polyploid_text(view, shapes))
    names.emplace_back(kGenotypeFieldName);
  if (!names.empty()) {
    std::ranges::copy(names, std::back_inserter(*site_options.field_names));
    shapes = FIDELIS_TRY(scan_sites());
  }

  infer_format_extents(view, schema, shapes,
                       view.plan.matrix->row_form == RowForm::kSplit ? biallelic_shapes : shapes,
                       FIDELIS_TRY(find_max_assumed_ploidy(client, request, view)), index.extents);
  if (const auto keys = list_oversized_keys(schema, index.extents); !keys.empty()) {
    NamedExtents extents = index.extents;
    site_options.field_names = list_chunk_fields(schema, keys);
    FIDELIS_TRY(scan_sites());
    for (const ArrayKey& key : keys) {
      extents.keys[key.array_name].shape.value_count =
          std::max<uint32_t>(index.extents.keys[key.array_name].shape.value_count, 1);
    }
    index.extents = std::move(extents);
  }
  for (const ArrayKey& key : schema.keys) {
    // Whatever their declared Number, these get a value per ALT allele.
    if (index.computed_array_names.contains(key.array_name) &&
        (key.name == "AC" || key.name == "AF")) {
      index.extents.keys[key.array_name].shape.value_count = index.extents.allele_count - 1;
    }
  }
  find_optional_batches(view.scan->get_snapshot(), has_records, index.plan);
  index.plan.filter_names = schema.filter_names;
  equalize_dimensions(schema, index.extents);
  index.empty_arrays = allocate_arrays(schema, index.extents.select_keys(schema), 0);
  return index;
}

}  // namespace fidelis
