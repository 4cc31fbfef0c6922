#include "query/output/arrays/stored_shapes.h"

#include <algorithm>

#include "query/rows/allele_remap.h"

namespace fidelis {
namespace {

FieldShape unite_shapes(FieldShape left, FieldShape right) {
  return {std::max(left.type, right.type), std::max(left.value_count, right.value_count)};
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

/// Returns the vector length of a field for `allele_count` alleles, or 0 if they do not decide it.
uint64_t count_remapped_values(AlleleDependence dependence, uint32_t allele_count,
                               uint32_t ploidy) {
  if (dependence == AlleleDependence::kPerAlternate) return allele_count - 1;
  if (dependence == AlleleDependence::kPerAllele) return allele_count;
  return dependence == AlleleDependence::kPerGenotype ? count_genotypes(allele_count, ploidy) : 0;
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
      for (const auto& [field_id, shape, withdrawal_count, carrier_mark] :
           sites.formats[format_index]) {
        if (std::ranges::count(columns, field_id, &FieldColumn::field_id) > 0) continue;
        shapes[batch_index][field_id] = unite_shapes(shapes[batch_index][field_id], shape);
      }
    }
  }
}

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

bool has_string_vectors(const ArrayKey& key) {
  return key.is_format && !key.is_genotype() && !key.is_scalar() && key.type != "Integer" &&
         key.type != "Float";
}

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

}  // namespace fidelis
