#include "matrix/local_alleles.h"

#include "matrix/genotype_code.h"
#include "matrix/value_list.h"

namespace fidelis {
namespace {

ValueList convert_local_genotype(const TypedValue& cell,
                                 const std::optional<std::vector<uint32_t>>& indexes) {
  ValueList codes;
  const std::string_view text = view_as_text(cell.data);
  for (const int32_t code : parse_genotype_text(text.substr(0, text.find('\0')))
                                .value_or(std::vector{encode_allele(-1)})) {
    const auto local_index = static_cast<uint32_t>(decode_allele(code));
    const bool is_known = indexes && local_index < indexes->size();
    const int32_t allele = is_known ? static_cast<int32_t>((*indexes)[local_index]) : -1;
    codes.push_back(format_index(encode_allele(allele, (code & 1) != 0), ValueType::kInt32));
  }
  return codes;
}

}  // namespace

std::optional<std::vector<uint32_t>> LocalAlleles::read_indexes(size_t sample_index) const {
  const ValueList elements = read_value_list(cells.get_cell(sample_index));
  std::vector<uint32_t> indexes;
  if (!includes_reference || elements.empty()) indexes.push_back(0);
  for (const std::string& element : elements) {
    const std::optional<uint32_t> index = parse_index(element, cells.shape.type);
    if (!index || *index > UINT16_MAX) return std::nullopt;
    indexes.push_back(*index);
  }
  return indexes;
}

std::optional<std::vector<int32_t>> parse_genotype_text(std::string_view text) {
  std::vector<int32_t> codes;
  for (bool is_phased = false;;) {
    const size_t separator_offset = text.find_first_of("/|");
    const std::string_view allele = text.substr(0, separator_offset);
    const std::optional<uint32_t> index = parse_index(allele, ValueType::kChar);
    if (index ? *index > UINT16_MAX : allele != ".") return std::nullopt;
    codes.push_back(encode_allele(index ? static_cast<int32_t>(*index) : -1, is_phased));
    if (separator_offset == std::string_view::npos) return codes;
    is_phased = text[separator_offset] == '|';
    text.remove_prefix(separator_offset + 1);
  }
}

FieldCells read_unmasked_genotypes(const CellBlock& cells, uint32_t site_index,
                                   const CallFields& fields, ScratchArena& arena) {
  const FieldCells genotypes = find_field_cells(cells, site_index, fields.genotype);
  if (genotypes.has_integers() || !fields.local_genotype) return genotypes;
  const FieldCells local_genotypes = find_field_cells(cells, site_index, fields.local_genotype);
  if (local_genotypes.shape.type != ValueType::kChar) return {};
  LocalAlleles alleles{find_field_cells(cells, site_index, fields.local_alleles), true};
  if (!alleles.is_present())
    alleles = {find_field_cells(cells, site_index, fields.local_alternates)};
  std::vector<ValueList> codes(cells.sample_count);
  for (size_t sample = 0; sample < codes.size(); ++sample) {
    codes[sample] =
        convert_local_genotype(local_genotypes.get_cell(sample), alleles.read_indexes(sample));
  }
  return write_value_lists(codes, ValueType::kInt32, arena);
}

}  // namespace fidelis
