#include "query/output/arrays/row_index.h"

#include <algorithm>

#include "base/byte_io.h"
#include "base/digest.h"
#include "query/output/arrays/array_layout.h"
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

FieldShape unite_shapes(FieldShape left, FieldShape right) {
  return {std::max(left.type, right.type), std::max(left.value_count, right.value_count)};
}

/// The largest stored shape of each field, by batch and FieldId. The site columns have them.
/// For a batch with a withdrawn sample, a field whose cells were read has their shape instead.
using StoredShapes = std::vector<std::vector<FieldShape>>;

void add_stored_shapes(const ScanSnapshot& snapshot, const RowBlock& block, StoredShapes& shapes) {
  for (size_t batch_index = 0; batch_index < shapes.size(); ++batch_index) {
    const SiteBlock& sites = *block.batches[batch_index].sites;
    std::span<const FieldColumn> columns;
    if (snapshot.batches[batch_index].withdrawn_sample_count > 0) {
      columns = block.batches[batch_index].cells.columns;
    }
    for (const FieldColumn& column : columns) {
      FieldShape& united = shapes[batch_index][column.field_id];
      for (const FieldShape shape : column.shapes) united = unite_shapes(united, shape);
    }
    std::vector<uint8_t> is_used(sites.formats.size());
    for (const uint32_t format_index : sites.format_indexes) is_used[format_index] = 1;
    for (size_t format_index = 0; format_index < is_used.size(); ++format_index) {
      if (is_used[format_index] == 0) continue;
      for (const auto& [field_id, shape, withdrawal_count] : sites.formats[format_index]) {
        if (std::ranges::count(columns, field_id, &FieldColumn::field_id) > 0) continue;
        shapes[batch_index][field_id] = unite_shapes(shapes[batch_index][field_id], shape);
      }
    }
  }
}

/// As add_stored_shapes(), for only the biallelic records, whose cells a split row has unchanged.
void add_biallelic_shapes(const ScanSnapshot& snapshot, const RowBlock& block,
                          StoredShapes& shapes) {
  for (size_t batch_index = 0; batch_index < shapes.size(); ++batch_index) {
    const SiteBlock& sites = *block.batches[batch_index].sites;
    std::span<const FieldColumn> columns;
    if (snapshot.batches[batch_index].withdrawn_sample_count > 0) {
      columns = block.batches[batch_index].cells.columns;
    }
    for (size_t site_index = 0; site_index < sites.format_indexes.size(); ++site_index) {
      if (sites.allele_counts[site_index] != 2) continue;
      for (const RecordField& field : sites.get_format(site_index)) {
        const auto column = std::ranges::find(columns, field.field_id, &FieldColumn::field_id);
        FieldShape& united = shapes[batch_index][field.field_id];
        united = unite_shapes(united,
                              column == columns.end() ? field.shape : column->shapes[site_index]);
      }
    }
  }
}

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

/// Returns the shape of GT. It is at least diploid: the stored shapes still cover withdrawn
/// samples, whose sex a haploid region would reveal.
FieldShape find_genotype_shape(const View& view, const StoredShapes& shapes,
                               uint32_t allele_count) {
  // BCF's int8 holds the allele indexes up to 62.
  FieldShape shape{allele_count > 63 ? ValueType::kInt16 : ValueType::kInt8, 2};
  for (size_t batch_index = 0; batch_index < shapes.size(); ++batch_index) {
    const proto::Manifest& manifest = *view.scan->get_snapshot().batches[batch_index].manifest;
    for (const char* const name : {"GT", "LGT"}) {
      const std::optional<FieldId> field_id = find_field_id(manifest, name);
      if (!field_id || shapes[batch_index][*field_id].type > ValueType::kInt32) continue;
      shape = unite_shapes(shape, shapes[batch_index][*field_id]);
    }
  }
  return shape;
}

/// Whether GT may come from an LGT of Type String with over two alleles, which only its cells tell.
bool may_have_polyploid_text(const View& view, const StoredShapes& shapes) {
  if (view.plan.genotype_key_index == kNoKey) return false;
  for (size_t batch_index = 0; batch_index < shapes.size(); ++batch_index) {
    const auto field_id =
        find_field_id(*view.scan->get_snapshot().batches[batch_index].manifest, "LGT");
    const FieldShape shape = field_id ? shapes[batch_index][*field_id] : FieldShape();
    if (shape.type == ValueType::kChar && shape.value_count >= std::string_view("0/0/0").size())
      return true;
  }
  return false;
}

/// Returns the vector length of a field for `allele_count` alleles, or 0 if they do not decide it.
uint64_t count_remapped_values(AlleleDependence dependence, uint32_t allele_count,
                               uint32_t ploidy) {
  if (dependence == AlleleDependence::kPerAlternate) return allele_count - 1;
  if (dependence == AlleleDependence::kPerAllele) return allele_count;
  return dependence == AlleleDependence::kPerGenotype ? count_genotypes(allele_count, ploidy) : 0;
}

bool has_string_vectors(const ArrayKey& key) {
  return key.is_format && !key.is_genotype() && !key.is_scalar() && key.type != "Integer" &&
         key.type != "Float";
}

/// Sets the extents of the FORMAT keys whose cells were not read. `unchanged_shapes` covers the
/// records whose cells a row may have without remapping.
void infer_format_extents(const View& view, const ArraySchema& schema, const StoredShapes& shapes,
                          const StoredShapes& unchanged_shapes, uint32_t assumed_ploidy,
                          NamedExtents& extents) {
  FieldShape genotype_shape = find_genotype_shape(view, shapes, extents.allele_count);
  genotype_shape.value_count = std::max(genotype_shape.value_count, assumed_ploidy);
  for (const ArrayKey& key : schema.keys) {
    if (!key.is_genotype() || !may_have_polyploid_text(view, shapes)) continue;
    genotype_shape.value_count =
        std::max(genotype_shape.value_count, extents.keys[key.array_name].shape.value_count);
  }
  const uint32_t ploidy = genotype_shape.value_count;
  for (size_t batch_index = 0; batch_index < shapes.size(); ++batch_index) {
    for (size_t field_id = 0; field_id < shapes[batch_index].size(); ++field_id) {
      const FieldMapping& field = view.plan.batches[batch_index].fields[field_id];
      const int32_t index = find_index(schema.format_indexes, field.key_index);
      if (index == kNoKey || has_string_vectors(schema.keys[index])) continue;
      FieldShape shape = shapes[batch_index][field_id];
      if (shape.type == ValueType::kChar) shape.value_count = 1;
      const auto remapped_count = static_cast<uint32_t>(
          count_remapped_values(field.dependence, extents.allele_count, ploidy));
      if (shape.type != ValueType::kAbsent && remapped_count > 0) {
        const uint32_t unchanged_count = unchanged_shapes[batch_index][field_id].value_count;
        shape.value_count = std::max(remapped_count, std::min(shape.value_count, unchanged_count));
      }
      FieldShape& united = extents.keys[schema.keys[index].array_name].shape;
      united = unite_shapes(united, shape);
    }
  }
  for (const ArrayKey& key : schema.keys) {
    if (key.is_genotype()) {
      extents.keys[key.array_name] = {genotype_shape};
    } else if (key.is_format && key.type == "Integer") {
      // Only the cells tell whether one is -1 or -2.
      auto& [shape, needs_mask] = extents.keys[key.array_name];
      shape = unite_shapes(shape, {ValueType::kInt32, 1});
      needs_mask = true;
    }
  }
}

/// Returns the fields whose stored shape may widen an array for the cell of a withdrawn sample.
std::vector<std::string> list_revealing_fields(const View& view, const StoredShapes& shapes,
                                               uint32_t allele_count) {
  std::vector<std::string> names;
  for (size_t batch_index = 0; batch_index < shapes.size(); ++batch_index) {
    const ScanBatch& batch = view.scan->get_snapshot().batches[batch_index];
    if (batch.withdrawn_sample_count == 0 || !view.plan.options.reads_cells()) continue;
    for (int field_id = 0; field_id < batch.manifest->format_keys_size(); ++field_id) {
      const std::string& name = batch.manifest->format_keys(field_id).name();
      const FieldMapping& field = view.plan.batches[batch_index].fields[field_id];
      const bool is_genotype = name == "GT" || name == "LGT";
      uint64_t min_value_count = std::max<uint64_t>(
          is_genotype ? 2 : count_remapped_values(field.dependence, allele_count, 2), 1);
      // Until the erasure, only the cells tell whether any record keeps the key.
      if (batch.has_unerased_samples && field.dependence == AlleleDependence::kPerGenotype)
        min_value_count = 0;
      if ((is_genotype || field.column_index != kNoColumn) &&
          shapes[batch_index][field_id].type != ValueType::kChar &&
          shapes[batch_index][field_id].value_count > min_value_count) {
        names.push_back(name);
      }
    }
  }
  return names;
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

std::string compute_sample_digest(const ScanSnapshot& snapshot) {
  Bytes bytes;
  for (const ScanBatch& batch : snapshot.batches) {
    append_fixed(bytes, batch.manifest->attempt_id());
    append_varint(bytes, batch.sample_indexes.size());
    for (const uint32_t sample_index : batch.sample_indexes) append_fixed(bytes, sample_index);
  }
  return compute_digest(bytes).format_hex();
}

void add_known_ploidy_ranges(const proto::Manifest& manifest, PinnedSnapshot& pinned) {
  for (const proto::PloidyZone& zone : manifest.ploidy_zones()) {
    const bool is_known =
        zone.ploidies().find_first_not_of(static_cast<char>(kUnknownPloidy)) != std::string::npos;
    // A withdrawal removes a zone in which all remaining samples have the default.
    if (is_known && PloidyZones(zone.contig(), 0).is_autosome()) continue;
    const auto contig = std::ranges::find(manifest.contigs(), zone.contig(), &proto::Contig::name);
    const PloidyZones zones(zone.contig(),
                            contig == manifest.contigs().end() ? 0 : contig->length());
    if (is_known && zones.get_default_ploidy(zones.find_zone(zone.start())) != kUnknownPloidy)
      continue;
    std::string& text = pinned.known_ploidy_ranges[zone.contig()];
    text += fmt::format("{:?} {} {};", manifest.batch_name(), zone.start(), is_known);
    if (is_known) continue;
    RegionSet::RangesByContig ranges;
    for (const auto& exception : zone.exceptions()) {
      ranges[zone.contig()].push_back({exception.start(), exception.end()});
    }
    const RegionSet merged(std::move(ranges));
    for (const auto [start, end] : merged.get_ranges(zone.contig())) {
      text += fmt::format("{}-{};", start, end);
    }
  }
}

PinnedSnapshot pin_snapshot(const View& view) {
  const ScanSnapshot& snapshot = view.scan->get_snapshot();
  PinnedSnapshot pinned{view.plan.header.contig_names, compute_sample_digest(snapshot)};
  for (uint32_t index = 0; index < snapshot.batches.size(); ++index) {
    const ScanBatch& batch = snapshot.batches[index];
    pinned.key_versions[batch.manifest->batch_name()] = {batch.withdrawn_sample_count,
                                                         batch.has_unerased_samples};
    if (snapshot.batches.size() > 1 && batch.withdrawn_sample_count == 0) {
      pinned.stored_ploidy_batch_names.push_back(batch.manifest->batch_name());
    }
    if (snapshot.batches.size() > 1 && view.plan.matrix->batches[index].assumption) {
      add_known_ploidy_ranges(*batch.manifest, pinned);
    }
    for (const proto::KeyDefinition& key : batch.manifest->info_keys()) {
      if (view.plan.options.includes_info_key(key.name())) {
        pinned.info_key_batches[key.name()].push_back(index);
      }
    }
  }
  return pinned;
}

/// Pins each batch that may have FORMAT/LEN in a record of `block`.
void pin_span_versions(const ScanSnapshot& snapshot, const RowBlock& block,
                       PinnedSnapshot& pinned) {
  for (uint32_t index = 0; index < block.batches.size(); ++index) {
    const ScanBatch& batch = snapshot.batches[index];
    const auto field_id = find_field_id(*batch.manifest, "LEN");
    if (!field_id || pinned.span_versions.contains(index)) continue;
    const SiteBlock& sites = *block.batches[index].sites;
    const auto has_length = [&](const RecordFormat& format) {
      return std::ranges::count(format, *field_id, &RecordField::field_id) > 0;
    };
    const bool has_formats = sites.format_indexes.size() == sites.get_site_count();
    if (has_formats && std::ranges::none_of(sites.formats, has_length)) continue;
    pinned.span_versions[index] = batch.withdrawn_sample_count;
  }
}

Status check_span_versions(const ScanSnapshot& snapshot, const PinnedSnapshot& pinned) {
  for (const auto& [index, withdrawn_sample_count] : pinned.span_versions) {
    const ScanBatch& batch = snapshot.batches.at(index);
    if (batch.withdrawn_sample_count != withdrawn_sample_count) {
      return make_error(ErrorCode::kConflict,
                        "a sample of batch \"{}\" has been withdrawn, which may shorten the spans "
                        "of FORMAT/LEN",
                        batch.manifest->batch_name());
    }
  }
  return {};
}

/// Whether `options` names an INFO key of Type String, which may hold nearly all of the site bytes.
bool selects_string_info_key(const ScanSnapshot& snapshot, const ViewOptions& options) {
  if (!options.includes_info || !options.info_key_names) return false;
  return std::ranges::any_of(snapshot.batches, [&](const ScanBatch& batch) {
    return std::ranges::any_of(batch.manifest->info_keys(), [&](const proto::KeyDefinition& key) {
      return key.type() == "String" &&
             std::ranges::count(*options.info_key_names, key.name()) > 0 &&
             std::ranges::count(kRequiredInfoKeyNames, key.name()) == 0;
    });
  });
}

/// Runs the scan of `sites`, and sets the chunks and the extents of its keys. These get the array
/// names of `full_schema`, because a name depends on the other keys. `biallelic_shapes` is
/// measured only for RowForm::kSplit.
Result<StoredShapes> measure_sites(const View& sites, const ArraySchema& full_schema,
                                   RowChunker chunker, RowIndex& index,
                                   StoredShapes& biallelic_shapes) {
  const ArraySchema schema(sites.plan);
  StoredShapes shapes;
  for (const BatchMapping& batch : sites.plan.batches) shapes.emplace_back(batch.fields.size());
  biallelic_shapes = shapes;
  ArrayExtents extents = NamedExtents().select_keys(schema);
  FIDELIS_TRY(sites.scan->run_scan<MeasuredBlock>(
      [&](RowBlock& block) { return measure_block(schema, std::move(block)); },
      [&](const MeasuredBlock& measured) {
        pin_span_versions(sites.scan->get_snapshot(), measured.block, index.snapshot);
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

ArrayExtents NamedExtents::select_keys(const ArraySchema& schema) const {
  ArrayExtents extents{.allele_count = allele_count};
  for (const ArrayKey& array_key : schema.keys) {
    const auto found = keys.find(array_key.array_name);
    const Key key = found == keys.end() ? Key() : found->second;
    extents.shapes.push_back(key.shape);
    extents.needs_mask.push_back(key.needs_mask);
  }
  return extents;
}

Result<RowIndex> index_rows(ScanClient& client, const ScanRequest& request,
                            const ViewOptions& options, uint64_t chunk_row_count,
                            const std::stop_token& stop_token) {
  ViewOptions header_options = options;
  header_options.reads_records = false;
  const View view = FIDELIS_TRY(open_view(client, request, header_options));
  const ArraySchema schema(view.plan);
  RowIndex index{.header_arrays = make_header_arrays(schema),
                 .snapshot = pin_snapshot(view),
                 .warnings = view.warnings};
  for (const ScanBatch& batch : view.scan->get_snapshot().batches) {
    index.batch_names.push_back(batch.manifest->batch_name());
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
  const auto scan_sites = [&]() -> Result<StoredShapes> {
    const View sites =
        FIDELIS_TRY(open_pinned_view(client, site_request, site_options, index.snapshot));
    sites.scan->set_stop_token(stop_token);
    index.snapshot.stored_site_sizes.clear();
    for (size_t batch_index = 0; batch_index < sites.plan.batches.size(); ++batch_index) {
      index.snapshot.stored_site_sizes.push_back(
          sites.scan->estimate_stored_site_size(batch_index));
    }
    return measure_sites(
        sites, schema, RowChunker(request.regions, view.plan.header.contig_names, chunk_row_count),
        index, biallelic_shapes);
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
                       options.row_form == RowForm::kSplit ? biallelic_shapes : shapes,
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
  equalize_dimensions(schema, index.extents);
  index.empty_arrays = allocate_arrays(schema, index.extents.select_keys(schema), 0);
  return index;
}

Result<View> open_pinned_view(ScanClient& client, ScanRequest request, const ViewOptions& options,
                              const PinnedSnapshot& snapshot) {
  request.contig_order = snapshot.contig_order;
  request.stored_ploidy_batch_names = snapshot.stored_ploidy_batch_names;
  request.key_versions = snapshot.key_versions;
  ViewOptions part_options = options;
  part_options.is_dataset_part = true;
  Result<View> view = plan_view(client, request, std::move(part_options));
  // Every name and key of the request was valid for the snapshot.
  if (view.has_code(ErrorCode::kNotFound) || view.has_code(ErrorCode::kInvalidArgument)) {
    return make_error(ErrorCode::kConflict, "selected data has been withdrawn: {}",
                      view.get_error().message);
  }
  if (!view) return view;
  // A chunk's sites may be larger than the dataset's mean because of annotations that it omits.
  std::span<const double> max_site_sizes = snapshot.stored_site_sizes;
  if (selects_string_info_key(view->scan->get_snapshot(), options)) max_site_sizes = {};
  FIDELIS_TRY(check_view_memory(*view, options, max_site_sizes));
  PinnedSnapshot current = pin_snapshot(*view);
  if (current.sample_digest != snapshot.sample_digest) {
    return Error{ErrorCode::kConflict, "a selected sample or batch has been withdrawn"};
  }
  FIDELIS_TRY(check_span_versions(view->scan->get_snapshot(), snapshot));
  for (const auto& [name, batch_indexes] : snapshot.info_key_batches) {
    if (options.includes_info_key(name) && current.info_key_batches[name] != batch_indexes) {
      return make_error(ErrorCode::kConflict,
                        "a sample of a selected batch has been withdrawn, which changes INFO/{}",
                        name);
    }
  }
  for (const auto& [contig, ranges] : snapshot.known_ploidy_ranges)
    current.known_ploidy_ranges.try_emplace(contig);
  for (const auto& [contig, ranges] : current.known_ploidy_ranges) {
    if (request.regions && request.regions->get_ranges(contig).empty()) continue;
    const auto pinned = snapshot.known_ploidy_ranges.find(contig);
    if (pinned != snapshot.known_ploidy_ranges.end() && pinned->second == ranges) continue;
    return make_error(
        ErrorCode::kConflict,
        "a batch's last sample of known ploidy on {} has been withdrawn, which changes AF", contig);
  }
  return view;
}

}  // namespace fidelis
