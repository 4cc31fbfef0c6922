#include "matrix/call_mask.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "model/number_text.h"

namespace fidelis {
namespace {

/// BCF's sentinels are negative, so they fail too.
template <typename Integer>
void flag_low_integers(const uint8_t* values, uint32_t minimum, std::span<uint8_t> failures) {
  for (size_t sample = 0; sample < failures.size(); ++sample) {
    const int32_t value = +load_unaligned<Integer>(values + (sample * sizeof(Integer)));
    failures[sample] |= value < 0 || static_cast<uint32_t>(value) < minimum;
  }
}

/// A sample's value is that of `preferred`, or where that is missing, that of `values`.
void flag_low_values(const FieldCells& preferred, const FieldCells& values, uint32_t minimum,
                     std::span<uint8_t> failures) {
  if (preferred.shape.get_cell_size() == 0) {
    if (values.shape == FieldShape{ValueType::kInt8, 1}) {
      return flag_low_integers<int8_t>(values.data, minimum, failures);
    }
    if (values.shape == FieldShape{ValueType::kInt16, 1}) {
      return flag_low_integers<int16_t>(values.data, minimum, failures);
    }
  }
  for (size_t sample = 0; sample < failures.size(); ++sample) {
    double value = preferred.read_number(sample);
    if (std::isnan(value)) value = values.read_number(sample);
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

}  // namespace

Result<ByteSpan> flag_masked_samples(const CellBlock& cells, uint32_t site_index,
                                     const CallFields& fields, ScratchArena& arena) {
  const auto find_cells = [&](std::string_view name, std::optional<FieldId> field_id) {
    return check_numeric_cells(name, find_field_cells(cells, site_index, field_id),
                               cells.sample_count);
  };
  const std::span failures(arena.allocate_bytes(cells.sample_count), cells.sample_count);
  std::ranges::fill(failures, 0);
  if (fields.mask.min_quality) {
    const FieldCells qualities = FIDELIS_TRY(find_cells("GQ", fields.quality));
    flag_low_values({}, qualities, *fields.mask.min_quality, failures);
  }
  if (fields.mask.min_depth) {
    const FieldCells block_depths = FIDELIS_TRY(find_cells(kMinDepthFieldName, fields.block_depth));
    const FieldCells depths = FIDELIS_TRY(find_cells("DP", fields.depth));
    flag_low_values(block_depths, depths, *fields.mask.min_depth, failures);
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
