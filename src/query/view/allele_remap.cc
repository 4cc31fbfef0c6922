#include "query/view/allele_remap.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/vcf/output_record.h"
#include "matrix/genotype_code.h"
#include "query/view/cell_conversion.h"

namespace fidelis {
namespace {

/// Moves value i of a vector to index targets[i] of one with `value_count` values, or drops it.
struct VectorMap {
  std::vector<uint32_t> targets;
  uint32_t value_count = 0;
};

uint32_t get_genotype_index(uint32_t first_allele, uint32_t second_allele) {
  const auto [low, high] = std::minmax(first_allele, second_allele);
  if (high == kDroppedAllele) return kDroppedAllele;
  return (high * (high + 1) / 2) + low;
}

/// Returns one map per valid vector length, the longest first.
std::vector<VectorMap> make_vector_maps(AlleleDependence dependence, AlleleMap map) {
  VectorMap per_allele{{map.indexes.begin(), map.indexes.end()}, map.allele_count};
  if (dependence == AlleleDependence::kPerAllele) return {per_allele};
  VectorMap other;
  if (dependence == AlleleDependence::kPerAlternate) {
    other.value_count = std::max<uint32_t>(map.allele_count, 2) - 1;
    for (const uint32_t index : map.indexes.subspan(1)) {
      other.targets.push_back(index == kDroppedAllele ? index : std::max<uint32_t>(index, 1) - 1);
    }
    return {other};
  }
  other.value_count = get_genotype_index(0, map.allele_count);
  for (size_t second = 0; second < map.indexes.size(); ++second) {
    for (size_t first = 0; first <= second; ++first) {
      other.targets.push_back(get_genotype_index(map.indexes[first], map.indexes[second]));
    }
  }
  return {other, per_allele};
}

Result<const VectorMap*> find_vector_map(const std::vector<VectorMap>& maps, size_t value_count) {
  for (const VectorMap& map : maps) {
    if (map.targets.size() == value_count) return &map;
  }
  return make_error(ErrorCode::kFailedPrecondition, "a cell has value_count={}, expected {}",
                    value_count, maps[0].targets.size());
}

/// Returns the number of values before the end of the vector, or 0 for the cell ".".
size_t count_values(const TypedValue& cell) {
  const bool is_float = cell.shape.type == ValueType::kFloat;
  const uint32_t missing_bits = is_float ? kMissingFloatBits : kMissingInt32;
  const auto get_bits = [&](size_t index) -> uint32_t { return cell.get_integer(index); };
  const auto get_float_bits = [&](size_t index) {
    return load_unaligned<uint32_t>(cell.data.data() + (4 * index));
  };
  size_t count = 0;
  uint32_t last_bits = missing_bits;
  for (; count < cell.shape.value_count; ++count) {
    const uint32_t bits = is_float ? get_float_bits(count) : get_bits(count);
    if (bits == missing_bits + 1) break;
    last_bits = bits;
  }
  return count <= 1 && last_bits == missing_bits ? 0 : count;
}

Result<FieldCells> remap_numbers(const FieldCells& cells, uint32_t sample_count,
                                 const std::vector<VectorMap>& maps, ScratchArena& arena) {
  const FieldShape shape{cells.shape.type, maps[0].value_count};
  const size_t value_size = get_value_size(shape.type);
  uint8_t* const output = arena.allocate_bytes(sample_count * shape.get_cell_size());
  fill_missing_values(shape.type, size_t{sample_count} * shape.value_count, output);
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const TypedValue cell = cells.get_cell(sample);
    uint8_t* const values = output + (sample * shape.get_cell_size());
    size_t output_count = 1;
    if (const size_t count = count_values(cell); count > 0) {
      const VectorMap& map = *FIDELIS_TRY(find_vector_map(maps, count));
      for (size_t index = 0; index < count; ++index) {
        if (map.targets[index] == kDroppedAllele) continue;
        std::memcpy(values + (map.targets[index] * value_size), &cell.data[index * value_size],
                    value_size);
      }
      output_count = map.value_count;
    }
    fill_vector_ends(shape.type, shape.value_count - output_count,
                     values + (output_count * value_size));
  }
  return FieldCells{shape, output};
}

Result<ValueList> remap_list(const ValueList& values, const std::vector<VectorMap>& maps) {
  if (values.empty()) return values;
  const VectorMap& map = *FIDELIS_TRY(find_vector_map(maps, values.size()));
  ValueList remapped(map.value_count);
  for (size_t index = 0; index < values.size(); ++index) {
    if (map.targets[index] != kDroppedAllele) remapped[map.targets[index]] = values[index];
  }
  return remapped;
}

Result<FieldCells> remap_strings(const FieldCells& cells, uint32_t sample_count,
                                 const std::vector<VectorMap>& maps, ScratchArena& arena) {
  std::vector<ValueList> lists(sample_count);
  for (size_t sample = 0; sample < sample_count; ++sample) {
    lists[sample] = FIDELIS_TRY(remap_list(read_value_list(cells.get_cell(sample)), maps));
  }
  return write_value_lists(lists, ValueType::kChar, arena);
}

FieldCells remap_genotypes(const FieldCells& cells, uint32_t sample_count, AlleleMap map,
                           ScratchArena& arena) {
  constexpr uint32_t kMaxInt8AlleleCount = 63;
  const FieldShape shape{
      map.allele_count > kMaxInt8AlleleCount ? ValueType::kInt32 : cells.shape.type,
      cells.shape.value_count};
  const size_t value_size = get_value_size(shape.type);
  uint8_t* const output = arena.allocate_bytes(sample_count * shape.get_cell_size());
  widen_cells(cells, shape, sample_count, output);
  const TypedValue values{shape, {output, sample_count * shape.get_cell_size()}};
  for (size_t index = 0; index < size_t{sample_count} * shape.value_count; ++index) {
    const int32_t value = values.get_integer(index);
    const int32_t allele = decode_allele(value);
    if (allele <= 0) continue;
    // A call of an allele that the record lacks must not become one of the row's.
    const int32_t new_allele = allele < std::ssize(map.indexes)
                                   ? static_cast<int32_t>(map_called_allele(map.indexes[allele]))
                                   : -1;
    const int32_t remapped = encode_allele(new_allele, (value & 1) != 0);
    std::memcpy(output + (index * value_size), &remapped, value_size);
  }
  return {shape, output};
}

}  // namespace

Result<ValueList> remap_value_list(const ValueList& values, AlleleDependence dependence,
                                   AlleleMap map) {
  return remap_list(values, make_vector_maps(dependence, map));
}

Result<FieldCells> remap_cells(const FieldCells& cells, uint32_t sample_count,
                               AlleleDependence dependence, AlleleMap map, ScratchArena& arena) {
  if (dependence == AlleleDependence::kFixedLength) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "its values depend on the alleles, but its Number is not A, R or G");
  }
  if (dependence == AlleleDependence::kGenotype) {
    if (cells.has_integers()) return remap_genotypes(cells, sample_count, map, arena);
    return make_error(ErrorCode::kFailedPrecondition, "it is not stored as integers");
  }
  const std::vector<VectorMap> maps = make_vector_maps(dependence, map);
  return cells.shape.type == ValueType::kChar ? remap_strings(cells, sample_count, maps, arena)
                                              : remap_numbers(cells, sample_count, maps, arena);
}

}  // namespace fidelis
