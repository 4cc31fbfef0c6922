#include "query/rows/local_allele_remap.h"

#include "matrix/genotype_code.h"

namespace fidelis {
namespace {

/// The local alleles of one sample after the remap.
struct LocalMap {
  /// The new local index of each old one, or kDroppedAllele.
  std::vector<uint32_t> local_indexes;
  /// The row's index of each new local allele.
  std::vector<uint32_t> row_indexes;
};

Result<LocalMap> make_local_map(const std::optional<std::vector<uint32_t>>& indexes,
                                AlleleMap map) {
  if (!indexes || std::ranges::max(*indexes) >= map.indexes.size() || indexes->front() != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a cell's local alleles are not indexes of the record's {} alleles",
                      map.indexes.size());
  }
  LocalMap result;
  for (const uint32_t index : *indexes) {
    const bool is_dropped = map.indexes[index] == kDroppedAllele;
    result.local_indexes.push_back(is_dropped ? kDroppedAllele : result.row_indexes.size());
    if (!is_dropped) result.row_indexes.push_back(map.indexes[index]);
  }
  return result;
}

Result<ValueList> remap_local_genotype(const std::string& text, const LocalMap& map) {
  const std::optional<std::vector<int32_t>> codes = parse_genotype_text(text);
  if (!codes || decode_allele(std::ranges::max(*codes)) >= std::ssize(map.local_indexes)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "\"{:.20}\" is not a genotype of {} local alleles", text,
                      map.local_indexes.size());
  }
  std::string result;
  for (const int32_t code : *codes) {
    if (!result.empty()) result += (code & 1) != 0 ? '|' : '/';
    const int32_t allele = decode_allele(code);
    result += allele < 0 ? "." : std::to_string(map_called_allele(map.local_indexes[allele]));
  }
  return ValueList{result.insert(0, get_phase_prefix(text))};
}

Result<ValueList> remap_local_cell(const FieldCells& cells, size_t sample_index,
                                   AlleleDependence dependence, const LocalMap& map,
                                   const FieldCells& genotypes) {
  using enum AlleleDependence;
  const TypedValue cell = cells.get_cell(sample_index);
  ValueList values = read_value_list(cell);
  if (values.empty()) return values;
  if (dependence == kLocalGenotype) return remap_local_genotype(values[0], map);
  if (lists_local_alleles(dependence)) {
    values.clear();
    for (const uint32_t index :
         std::span(map.row_indexes).subspan(dependence == kLocalAlleles ? 0 : 1)) {
      values.push_back(format_index(index, cell.shape.type));
    }
    return values;
  }
  AlleleDependence number = kPerGenotype;
  if (dependence == kPerLocalAlternate) number = kPerAlternate;
  if (dependence == kPerLocalAllele) number = kPerAllele;
  return remap_value_list(
      values, sample_index, number,
      {map.local_indexes, static_cast<uint32_t>(map.row_indexes.size()), genotypes});
}

}  // namespace

Result<FieldCells> remap_local_cells(const FieldCells& cells, uint32_t sample_count,
                                     AlleleDependence dependence, const LocalAlleles& local_alleles,
                                     AlleleMap map, ScratchArena& arena) {
  std::vector<ValueList> lists(sample_count);
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const LocalMap local_map = FIDELIS_TRY(make_local_map(local_alleles.read_indexes(sample), map));
    lists[sample] =
        FIDELIS_TRY(remap_local_cell(cells, sample, dependence, local_map, map.genotypes));
  }
  return write_value_lists(lists, cells.shape.type, arena);
}

}  // namespace fidelis
