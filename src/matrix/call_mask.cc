#include "matrix/call_mask.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

#include "model/number_text.h"

namespace fidelis {
namespace {

/// BCF's sentinels are negative, so they fail too.
template <typename Integer>
void flag_low_integers(const uint8_t* values, uint32_t minimum, std::span<uint8_t> failures) {
  // A comparison in the values' own width fills a vector register.
  const auto max_failing_value = static_cast<Integer>(
      std::min<int64_t>(int64_t{minimum} - 1, std::numeric_limits<Integer>::max()));
  for (size_t sample = 0; sample < failures.size(); ++sample)
    failures[sample] |=
        load_unaligned<Integer>(values + (sample * sizeof(Integer))) <= max_failing_value;
}

/// A sample's value is its first among `fields` that is not missing.
void flag_low_values(std::span<const FieldCells> fields, uint32_t minimum,
                     std::span<uint8_t> failures) {
  if (fields.size() == 1 && fields[0].shape == FieldShape{ValueType::kInt8, 1})
    return flag_low_integers<int8_t>(fields[0].data, minimum, failures);
  if (fields.size() == 1 && fields[0].shape == FieldShape{ValueType::kInt16, 1})
    return flag_low_integers<int16_t>(fields[0].data, minimum, failures);
  for (size_t sample = 0; sample < failures.size(); ++sample) {
    double value = std::nan("");
    for (size_t index = 0; index < fields.size() && std::isnan(value); ++index)
      value = fields[index].read_number(sample);
    failures[sample] |= std::isnan(value) || value < minimum;
  }
}

void write_masked_genotypes(const FieldCells& genotypes, std::span<const uint8_t> failures,
                            uint8_t* output) {
  const auto [shape, input] = genotypes;
  if (shape == FieldShape{ValueType::kInt8, 2}) {
    for (size_t sample = 0; sample < failures.size(); ++sample) {
      const auto codes = load_unaligned<uint16_t>(input + (2 * sample));
      // The end of the vector, which has the sign bit, stays.
      const uint16_t masked = (codes & 0x8000) != 0 ? codes & 0xff00 : 0;
      store_unaligned<uint16_t>(output + (2 * sample), failures[sample] != 0 ? masked : codes);
    }
    return;
  }
  std::ranges::copy(genotypes.get_cells(failures.size()).data, output);
  const size_t value_size = get_value_size(shape.type);
  for (size_t sample = 0; sample < failures.size(); ++sample) {
    if (failures[sample] == 0) continue;
    const TypedValue cell = genotypes.get_cell(sample);
    size_t ploidy = 0;
    while (ploidy < shape.value_count && cell.get_integer(ploidy) >= 0) ++ploidy;
    std::fill_n(output + (sample * shape.get_cell_size()), ploidy * value_size, 0);
  }
}

Result<FieldCells> check_numeric_cells(std::string_view name, const FieldCells& cells,
                                       size_t sample_count) {
  if (cells.shape.type != ValueType::kChar) return cells;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const std::string_view text = cells.get_first_text(sample);
    if (text.empty() || text == "." || parse_number_text(text)) continue;
    return make_error(ErrorCode::kUnsupported,
                      "FORMAT/{} has Type=String, and its value \"{:.20}\" is neither a number "
                      "nor \".\"; omit the mask, or correct the batch and ingest it again",
                      name, text);
  }
  return cells;
}

/// A tile still stores a field that a withdrawal has removed from its record.
bool is_omitted_field(const CellBlock& cells, uint32_t site_index, FieldId field_id) {
  return std::ranges::binary_search(cells.omitted_fields, std::pair(site_index, field_id));
}

}  // namespace

Error MaskRule::make_absence_error(std::string_view cause) const {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} needs FORMAT/{}, which {}; give --absent-mask-field keep to leave such "
                    "calls unchanged, or --absent-mask-field mask to make them missing",
                    option_name, field_name, cause);
}

const MaskRule* find_undecided_mask_rule(const BatchRows& rows, uint32_t site_index,
                                         const CallFields& fields) {
  if (fields.mask.absent_field != AbsentMaskField::kError) return nullptr;
  return find_absent_mask_rule(rows.sites->get_format(site_index), fields);
}

const MaskRule* find_absent_mask_rule(const RecordFormat& format, const CallFields& fields) {
  const auto is_present = [&](FieldId field_id) {
    return find_field_shape(format, field_id).get_cell_size() > 0;
  };
  for (const MaskRule& rule : kMaskRules) {
    if (fields.mask.*rule.minimum && !rule.has_matching_field(fields, is_present)) return &rule;
  }
  return nullptr;
}

Result<ByteSpan> flag_masked_samples(const CellBlock& cells, uint32_t site_index,
                                     const CallFields& fields, ScratchArena& arena) {
  const std::span failures(arena.allocate_bytes(cells.sample_count), cells.sample_count);
  std::ranges::fill(failures, 0);
  for (const MaskRule& rule : kMaskRules) {
    const std::optional<uint32_t> minimum = fields.mask.*rule.minimum;
    if (!minimum) continue;
    std::array<FieldCells, MaskRule::kFieldCount> present_fields;
    size_t present_count = 0;
    for (const auto& [name, member] : rule.fields) {
      const FieldCells values = find_field_cells(cells, site_index, fields.*member);
      if (values.shape.get_cell_size() == 0 ||
          is_omitted_field(cells, site_index, *(fields.*member)))
        continue;
      present_fields[present_count++] =
          FIDELIS_TRY(check_numeric_cells(name, values, cells.sample_count));
    }
    if (present_count > 0 || fields.mask.absent_field == AbsentMaskField::kMask) {
      flag_low_values(std::span(present_fields).first(present_count), *minimum, failures);
    }
  }
  return ByteSpan(failures);
}

Result<FieldCells> mask_genotypes(const FieldCells& genotypes, const CellBlock& cells,
                                  uint32_t site_index, const CallFields& fields,
                                  ScratchArena& arena) {
  if (!fields.mask.has_minimum() || !genotypes.has_integers()) return genotypes;
  const ByteSpan failures = FIDELIS_TRY(flag_masked_samples(cells, site_index, fields, arena));
  return mask_samples(genotypes, failures, arena);
}

FieldCells mask_samples(const FieldCells& genotypes, ByteSpan failures, ScratchArena& arena) {
  uint8_t* const output = arena.allocate_bytes(failures.size() * genotypes.shape.get_cell_size());
  write_masked_genotypes(genotypes, failures, output);
  return FieldCells{genotypes.shape, output};
}

}  // namespace fidelis
