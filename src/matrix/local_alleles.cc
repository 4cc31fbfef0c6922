#include "matrix/local_alleles.h"

#include <cstring>

#include "matrix/genotype_code.h"
#include "matrix/value_list.h"

namespace fidelis {
namespace {

/// A haploid LGT may be declared as a number.
std::string read_genotype_text(const FieldCells& cells, size_t sample_index) {
  if (cells.shape.type != ValueType::kChar) {
    const double index = cells.read_number(sample_index);
    return std::isnan(index) ? "." : fmt::format("{}", index);
  }
  const std::string_view text = view_as_text(cells.get_cell(sample_index).data);
  return text.empty() || text[0] == '\0' ? "." : std::string(text.substr(0, text.find('\0')));
}

/// Returns nothing unless `text` is a call of the alleles at `indexes`.
std::optional<ValueList> convert_local_genotype(std::string_view text,
                                                const std::optional<std::vector<uint32_t>>& indexes,
                                                uint32_t allele_count) {
  const std::optional<std::vector<int32_t>> local_codes = parse_genotype_text(text);
  if (!local_codes) return std::nullopt;
  ValueList codes;
  for (const int32_t code : *local_codes) {
    int32_t allele = decode_allele(code);
    if (allele >= 0) {
      if (!indexes || allele >= std::ssize(*indexes) || (*indexes)[allele] >= allele_count)
        return std::nullopt;
      allele = static_cast<int32_t>((*indexes)[allele]);
    }
    codes.push_back(format_index(encode_allele(allele, (code & 1) != 0), ValueType::kInt32));
  }
  return codes;
}

/// Hail writes GT=0/0 in every block, and the block's own call only in LGT.
FieldCells correct_block_genotypes(const FieldCells& genotypes, const CellBlock& cells,
                                   uint32_t site_index, const CallFields& fields,
                                   ScratchArena& arena) {
  const FieldCells lengths = find_field_cells(cells, site_index, fields.block_length);
  const FieldCells local_genotypes = find_field_cells(cells, site_index, fields.local_genotype);
  if (lengths.shape.value_count == 0 || local_genotypes.shape.value_count == 0) return genotypes;
  const auto is_alternate = [](int32_t code) { return decode_allele(code) > 0; };
  const size_t width = genotypes.shape.value_count;
  const size_t value_size = get_value_size(genotypes.shape.type);
  uint8_t* corrected = nullptr;
  for (size_t sample = 0; sample < cells.sample_count; ++sample) {
    if (read_block_length(lengths, sample) <= 0 || width < 2) continue;
    const TypedValue call = genotypes.get_cell(sample);
    if (decode_allele(call.get_integer(0)) != 0 || decode_allele(call.get_integer(1)) != 0 ||
        (width > 2 && call.get_integer(2) != kEndOfVectorInt32))
      continue;
    // "." is an absent value, and no call.
    const std::string text = read_genotype_text(local_genotypes, sample);
    if (text == "." || text == "0/0" || text == "0|0") continue;
    const std::optional<std::vector<int32_t>> codes = parse_genotype_text(text);
    if (!codes || codes->size() > 2 || std::ranges::any_of(*codes, is_alternate)) continue;
    if (corrected == nullptr) {
      const ByteSpan stored = genotypes.get_cells(cells.sample_count).data;
      corrected = arena.allocate_bytes(stored.size());
      std::ranges::copy(stored, corrected);
    }
    const uint32_t end_of_vector = (1U << ((8 * value_size) - 1)) + 1;
    for (size_t index = 0; index < 2; ++index) {
      const uint32_t code = index < codes->size() ? (*codes)[index] : end_of_vector;
      std::memcpy(corrected + (((sample * width) + index) * value_size), &code, value_size);
    }
  }
  return corrected == nullptr ? genotypes : FieldCells{genotypes.shape, corrected};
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
  text.remove_prefix(get_phase_prefix(text).size());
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

Result<FieldCells> read_unmasked_genotypes(const CellBlock& cells, uint32_t site_index,
                                           const CallFields& fields, ScratchArena& arena) {
  const FieldCells genotypes = find_field_cells(cells, site_index, fields.genotype);
  if (genotypes.has_integers() && fields.corrects_block_genotypes())
    return correct_block_genotypes(genotypes, cells, site_index, fields, arena);
  if (genotypes.has_integers() || !fields.local_genotype) return genotypes;
  const FieldCells local_genotypes = find_field_cells(cells, site_index, fields.local_genotype);
  if (local_genotypes.shape.type == ValueType::kAbsent) return FieldCells();
  LocalAlleles alleles{find_field_cells(cells, site_index, fields.local_alleles), true};
  if (!alleles.is_present())
    alleles = {find_field_cells(cells, site_index, fields.local_alternates)};
  std::vector<ValueList> codes(cells.sample_count);
  for (size_t sample = 0; sample < codes.size(); ++sample) {
    const std::string text = read_genotype_text(local_genotypes, sample);
    // As in GT, the index 1 is allowed where ALT is ".".
    auto call = convert_local_genotype(text, alleles.read_indexes(sample),
                                       std::max<uint32_t>(2, cells.allele_counts[site_index]));
    if (!call && fields.skips_unreadable_calls) call = convert_local_genotype(".", {}, 0);
    if (!call) {
      return make_error(ErrorCode::kUnsupported,
                        "FORMAT/LGT \"{:.20}\" is not a genotype of the local alleles in LAA or "
                        "LA; correct the batch and ingest it again",
                        text);
    }
    codes[sample] = std::move(*call);
  }
  return write_value_lists(codes, ValueType::kInt32, arena);
}

}  // namespace fidelis
