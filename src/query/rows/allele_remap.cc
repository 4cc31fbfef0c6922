#include "query/rows/allele_remap.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/vcf/output_record.h"
#include "matrix/genotype_code.h"
#include "query/rows/cell_conversion.h"

namespace fidelis {
namespace {

/// Moves value i of a vector to index targets[i] of one with `value_count` values, or drops it.
struct VectorMap {
  std::vector<uint32_t> targets;
  uint32_t value_count = 0;
};

/// Bounds a remapped Number=G vector of a ploidy above 2.
constexpr uint32_t kMaxPolyploidValueCount = 1 << 20;

/// Returns the index of the call `alleles` in a Number=G vector, and sorts them.
uint32_t get_genotype_index(std::span<uint32_t> alleles) {
  if (std::ranges::count(alleles, kDroppedAllele) > 0) return kDroppedAllele;
  std::ranges::sort(alleles);
  uint32_t genotype_index = 0;
  for (uint32_t index = 0; index < alleles.size(); ++index)
    genotype_index += count_genotypes(alleles[index], index + 1);
  return genotype_index;
}

VectorMap make_genotype_map(AlleleMap map, uint32_t ploidy) {
  VectorMap result{std::vector<uint32_t>(count_genotypes(map.indexes.size(), ploidy)),
                   count_genotypes(map.allele_count, ploidy)};
  // Ascending, and the first allele varies fastest.
  std::vector<uint32_t> call(ploidy);
  std::vector<uint32_t> new_call(ploidy);
  for (uint32_t& target : result.targets) {
    for (uint32_t index = 0; index < ploidy; ++index) new_call[index] = map.indexes[call[index]];
    target = get_genotype_index(new_call);
    uint32_t index = 0;
    for (; index + 1 < ploidy && call[index] == call[index + 1]; ++index) call[index] = 0;
    ++call[index];
  }
  return result;
}

/// Each ALT allele has `group_size` consecutive values.
VectorMap make_alternate_map(AlleleMap map, uint32_t group_size) {
  VectorMap result{.value_count = (std::max<uint32_t>(map.allele_count, 2) - 1) * group_size};
  for (const uint32_t index : map.indexes.subspan(1)) {
    const uint32_t first = (std::max<uint32_t>(index, 1) - 1) * group_size;
    for (uint32_t offset = 0; offset < group_size; ++offset)
      result.targets.push_back(index == kDroppedAllele ? index : first + offset);
  }
  return result;
}

/// Returns one map per valid vector length, the longest first.
std::vector<VectorMap> make_vector_maps(AlleleDependence dependence, AlleleMap map) {
  using enum AlleleDependence;
  if (dependence == kPerAlternate) return {make_alternate_map(map, 1)};
  if (dependence == kPairPerAlternate) return {make_alternate_map(map, 2)};
  if (dependence == kQuadruplePerAlternate) return {make_alternate_map(map, 4)};
  VectorMap per_allele{{map.indexes.begin(), map.indexes.end()}, map.allele_count};
  if (dependence == kPerAllele) return {per_allele};
  return {make_genotype_map(map, 2), per_allele};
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

/// Whether Number=G vectors depend on GT. With one allele, every ploidy has one genotype.
bool needs_call_ploidy(AlleleMap map) {
  return map.genotypes.shape.value_count > 2 || map.indexes.size() == 1;
}

/// Returns the ploidy of a sample's GT if its Number=G vector of `value_count` values is remapped
/// with that ploidy, and otherwise 0.
uint32_t find_vector_ploidy(size_t value_count, size_t sample_index, AlleleMap map) {
  if (!map.genotypes.has_integers()) return 0;
  const auto ploidy = static_cast<uint32_t>(count_values(map.genotypes.get_cell(sample_index)));
  const bool is_valid = count_genotypes(map.indexes.size(), ploidy) == value_count &&
                        count_genotypes(map.allele_count, ploidy) <= kMaxPolyploidValueCount;
  return is_valid ? ploidy : 0;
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

/// Remaps cell by cell, which is slower than remap_numbers().
Result<FieldCells> remap_lists(const FieldCells& cells, uint32_t sample_count,
                               AlleleDependence dependence, AlleleMap map, ScratchArena& arena) {
  const std::vector<VectorMap> maps = make_vector_maps(dependence, map);
  std::vector<ValueList> lists(sample_count);
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const ValueList values = read_value_list(cells.get_cell(sample));
    lists[sample] = FIDELIS_TRY(dependence == AlleleDependence::kPerGenotype
                                    ? remap_value_list(values, sample, dependence, map)
                                    : remap_list(values, maps));
  }
  return write_value_lists(lists, cells.shape.type, arena);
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
    if (decode_allele(value) <= 0) continue;
    const int32_t remapped = remap_genotype_code(value, map.indexes);
    std::memcpy(output + (index * value_size), &remapped, value_size);
  }
  return {shape, output};
}

}  // namespace

uint32_t count_genotypes(uint32_t allele_count, uint32_t ploidy) {
  uint64_t count = 1;
  for (uint64_t index = 0; index < ploidy && count < UINT32_MAX; ++index)
    count = count * (allele_count + index) / (index + 1);
  return std::min<uint64_t>(count, UINT32_MAX);
}

bool has_only_missing_cells(const FieldCells& cells, uint32_t sample_count) {
  for (size_t sample = 0; sample < sample_count; ++sample) {
    if (!read_value_list(cells.get_cell(sample)).empty()) return false;
  }
  return true;
}

Result<ValueList> remap_value_list(const ValueList& values, size_t sample_index,
                                   AlleleDependence dependence, AlleleMap map) {
  if (dependence == AlleleDependence::kPerGenotype) {
    if (const uint32_t ploidy = find_vector_ploidy(values.size(), sample_index, map); ploidy > 0)
      return remap_list(values, {make_genotype_map(map, ploidy)});
  }
  return remap_list(values, make_vector_maps(dependence, map));
}

Result<FieldCells> remap_cells(const FieldCells& cells, uint32_t sample_count,
                               AlleleDependence dependence, AlleleMap map, ScratchArena& arena) {
  if (dependence == AlleleDependence::kFixedLength) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "its values depend on the alleles, but its Number is not A, R or G");
  }
  if (dependence == AlleleDependence::kPerRepeat || dependence == AlleleDependence::kPerBase) {
    if (has_only_missing_cells(cells, sample_count)) return cells;
    return make_error(ErrorCode::kFailedPrecondition,
                      "its values belong to the bases of the stored alleles");
  }
  if (dependence == AlleleDependence::kGenotype) {
    if (cells.has_integers()) return remap_genotypes(cells, sample_count, map, arena);
    return make_error(ErrorCode::kFailedPrecondition, "it is not stored as integers");
  }
  const bool needs_ploidy = dependence == AlleleDependence::kPerGenotype && needs_call_ploidy(map);
  return cells.shape.type == ValueType::kChar || needs_ploidy
             ? remap_lists(cells, sample_count, dependence, map, arena)
             : remap_numbers(cells, sample_count, make_vector_maps(dependence, map), arena);
}

uint32_t measure_genotype_vectors(const FieldCells& cells, uint32_t sample_count, AlleleMap map) {
  if (!needs_call_ploidy(map)) return count_genotypes(map.allele_count, 2);
  uint32_t max_ploidy = 0;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const size_t value_count = count_values(cells.get_cell(sample));
    if (value_count == 0) continue;
    uint32_t ploidy = find_vector_ploidy(value_count, sample, map);
    if (ploidy == 0) ploidy = value_count == count_genotypes(map.indexes.size(), 2) ? 2 : 1;
    max_ploidy = std::max(max_ploidy, ploidy);
  }
  return count_genotypes(map.allele_count, max_ploidy);
}

}  // namespace fidelis
