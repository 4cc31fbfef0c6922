#include "codec/field/numeric_rows.h"

#include <cstring>
#include <map>

#include "codec/field/cell_ends.h"
#include "codec/field/value_converter.h"

namespace fidelis::codec {
namespace {

template <typename Converter>
bool is_lossless(Converter converter, const uint8_t* cells, size_t value_count) {
  using Value = typename Converter::Value;
  constexpr size_t kStepCount = 128;
  return run_vectorized([=] {
    Value difference = 0;
    for (size_t first = 0; first < value_count && difference == 0; first += kStepCount) {
      const size_t end = std::min(value_count, first + kStepCount);
      for (size_t index = first; index < end; ++index) {
        const auto value = load_unaligned<Value>(cells + index * sizeof(Value));
        difference |= value ^ converter.store_value(converter.load_value(value));
      }
    }
    return difference == 0;
  });
}

void load_value_rows(const Grid& grid, const FieldPlanes& field, size_t first_row, size_t end_row) {
  for (size_t index = 0; index < field.values.size(); ++index) {
    for (size_t row = first_row; row < std::min<size_t>(end_row, field.row_counts[index]); ++row) {
      const size_t first =
          static_cast<int32_t>(index) < field.numeric_counts[row] ? grid.sample_count : 0;
      if (first != grid.pitch)
        std::fill_n(&field.values[index][row * grid.pitch + first], grid.pitch - first,
                    kMissingValue);
    }
  }
  run_vectorized([&field, first_row, end_row, sample_count = size_t{grid.sample_count},
                  pitch = size_t{grid.pitch}] {
    for (size_t row = first_row; row < end_row;) {
      const int32_t key = field.row_keys[row];
      if (key == kOpaqueRowKey) {
        ++row;
        continue;
      }
      visit_row_converter(field, row, [&](const auto& converter) {
        for (; row < end_row && field.row_keys[row] == key; ++row) {
          prefetch_cells(field, row, sample_count);
          converter.load_cells(field.cells[row], sample_count, row * pitch);
        }
      });
    }
  });
}

void count_plane_rows(uint32_t row_count, uint32_t plane_count, FieldPlanes& field) {
  // Predictors read the first plane in all rows.
  field.row_counts = {row_count};
  for (uint32_t end = row_count; field.row_counts.size() < plane_count;) {
    end = run_vectorized([end, counts = field.numeric_counts.data(),
                          index = static_cast<int32_t>(field.row_counts.size())] {
      uint32_t last = 0;
      for (uint32_t row = 0; row < end; ++row)
        last = std::max(last, counts[row] > index ? row + 1 : 0);
      return last;
    });
    field.row_counts.resize(field.numeric_counts[end - 1], end);
  }
}

}  // namespace

int32_t choose_row_form(FieldRole role, FieldShape shape, int32_t allele_count,
                        const uint8_t* cells, uint32_t sample_count, int32_t preferred_form) {
  if (!allows_numeric_form(role, static_cast<uint32_t>(shape.type), shape.value_count,
                           allele_count)) {
    return kOpaqueForm;
  }
  const size_t value_count = size_t{shape.value_count} * sample_count;
  if (shape.type != ValueType::kFloat) {
    const bool fits =
        shape.type != ValueType::kInt32 || is_lossless(Int32Converter(), cells, value_count);
    return fits ? kIntegerForm : kOpaqueForm;
  }
  constexpr size_t kFormCount = kScales.size() - kIntegerForm;
  for (size_t step = 0; step < kFormCount; ++step) {
    const size_t form = kIntegerForm + (preferred_form - kIntegerForm + step) % kFormCount;
    if (is_lossless(FloatConverter{static_cast<float>(kScales[form])}, cells, value_count)) {
      return static_cast<int32_t>(form);
    }
  }
  return kOpaqueForm;
}

bool has_categorical_cells(const FieldPlanes& field, uint32_t row_count, uint32_t sample_count) {
  constexpr size_t kProbeCount = 256;
  constexpr size_t kMaxCategoryCount = 24;
  std::map<int32_t, size_t> counts;
  size_t probe_count = 0;
  for (size_t probe = 0; probe < kProbeCount && size_t{row_count} * sample_count >= kProbeCount;
       ++probe) {
    const size_t row = probe * row_count / kProbeCount;
    const FieldShape shape = field.get_shape(row);
    if (field.forms[row] == kOpaqueForm || shape.value_count != 1) continue;
    // Without its sign, a sentinel is nearly 0 and does not widen the range.
    uint32_t bits = 0;
    std::memcpy(&bits, field.cells[row] + probe * 37 % sample_count * shape.get_cell_size(),
                shape.get_cell_size());
    ++counts[static_cast<int32_t>(bits & ~(1U << (shape.get_cell_size() * 8 - 1)))];
    ++probe_count;
    if (counts.size() > kMaxCategoryCount) return false;
  }
  if (probe_count < kProbeCount / 2) return false;
  const size_t top_count =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->second;
  const size_t range = counts.rbegin()->first - counts.begin()->first;
  const size_t rare_count =
      std::ranges::count_if(counts, [](const auto& entry) { return entry.second == 1; });
  return top_count * 10 < probe_count * 9 && range > counts.size() * 4 &&
         rare_count * 4 <= counts.size();
}

void classify_rows(uint32_t row_count, FieldPlanes& field) {
  const auto [max_count, opaque_count] = run_vectorized(
      [types = field.types.data(), counts = field.value_counts.data(), forms = field.forms.data(),
       numeric_counts = field.numeric_counts.data(), keys = field.row_keys.data(), row_count] {
        int32_t maximum = 0;
        uint32_t other_count = 0;
        visit_lanes(row_count, [=, &maximum, &other_count](size_t row) {
          const int32_t value_count = counts[row];
          const int32_t count = forms[row] != kOpaqueForm ? value_count : 0;
          const int32_t key = count << 8 | types[row] << 4 | forms[row];
          numeric_counts[row] = count;
          keys[row] = count != 0 ? key : kOpaqueRowKey;
          maximum = count > maximum ? count : maximum;
          other_count += count != value_count;
        });
        return std::pair(maximum, other_count);
      });
  field.has_opaque_rows = opaque_count != 0;
  // GT has no value planes.
  if (max_count != 0)
    count_plane_rows(row_count, field.role == FieldRole::kGenotype ? 1 : max_count, field);
}

std::optional<FieldPlanes> make_uniform_field(FieldRole role, const SiteOrder& order,
                                              ValueType type, int32_t count_offset,
                                              uint32_t max_cell_size) {
  FieldPlanes field{
      .role = role, .uniform_type = type, .numeric_counts = Plane<int32_t>(order.row_count)};
  const auto [min_count, max_count] = run_vectorized(
      [role, count_offset, row_count = order.row_count, counts = field.numeric_counts.data(),
       allele_counts = order.allele_counts.data()] {
        std::pair<uint32_t, uint32_t> range(UINT32_MAX, 0);
        for (size_t row = 0; row < row_count; ++row) {
          const uint32_t count = static_cast<uint32_t>(count_offset) +
                                 get_expected_value_count(role, allele_counts[row]);
          counts[row] = static_cast<int32_t>(count);
          range = {count < range.first ? count : range.first,
                   count > range.second ? count : range.second};
        }
        return range;
      });
  // A count that grows with the alleles stays within their genotypes; others must suit any site.
  const bool follows_alleles = count_offset == 0;
  if (min_count == 0 || uint64_t{max_count} * get_value_size(type) > max_cell_size ||
      !allows_numeric_form(role, static_cast<uint32_t>(type), max_count,
                           follows_alleles ? kMaxNumericValueCount : 0)) {
    return std::nullopt;
  }
  count_plane_rows(order.row_count, role == FieldRole::kGenotype ? 1 : max_count, field);
  return field;
}

void allocate_value_planes(const Grid& grid, FieldPlanes& field) {
  field.values.reserve(field.row_counts.size());
  for (size_t index = 0; index < field.row_counts.size(); ++index)
    field.values.push_back(grid.allocate_plane<int16_t>(field.get_row_capacity(index)));
  field.ends = grid.allocate_plane<uint8_t>(field.row_counts[0]);
}

void pad_value_planes(const Grid& grid, const FieldPlanes& field) {
  for (size_t index = 0; index < field.values.size() && grid.pitch == 1; ++index)
    std::fill_n(&field.values[index][field.row_counts[index]], Grid::kVectorLaneCount,
                kEndOfVector);
}

void load_cells(const Grid& grid, const FieldPlanes& field) {
  // The L1 cache holds the values of this many lanes until their ends are found.
  constexpr size_t kStepLaneCount = 4096;
  const size_t step = std::max<size_t>(kStepLaneCount / grid.pitch, 1);
  pad_value_planes(grid, field);
  for (size_t row = 0; row < field.row_counts[0]; row += step) {
    const size_t end_row = std::min<size_t>(row + step, field.row_counts[0]);
    load_value_rows(grid, field, row, end_row);
    find_cell_ends(grid, field, row, end_row);
  }
}

FieldPlanes load_strip(const Grid& grid, const FieldPlanes& block, uint32_t first_row,
                       uint32_t row_count) {
  FieldPlanes strip = FieldPlanes::allocate_shapes(block.role, row_count);
  strip.block = &block;
  strip.first_row = first_row;
  for (const auto column : {&FieldPlanes::types, &FieldPlanes::value_counts, &FieldPlanes::forms,
                            &FieldPlanes::numeric_counts, &FieldPlanes::row_keys}) {
    std::copy_n(&(block.*column)[first_row], row_count, (strip.*column).data());
  }
  std::copy_n(&block.cells[first_row], row_count, strip.cells.data());
  strip.row_counts = block.row_counts;
  for (uint32_t& count : strip.row_counts)
    count = std::min(count - std::min(count, first_row), row_count);
  allocate_value_planes(grid, strip);
  load_cells(grid, strip);
  return strip;
}

}  // namespace fidelis::codec
