#include "query/output/arrays/key_writer.h"

#include <algorithm>

#include "codec/simd/long_loop.h"
#include "query/output/arrays/integer_codes.h"
#include "query/rows/cell_conversion.h"

namespace fidelis {
namespace {

ValueType get_value_type(ElementType type) {
  constexpr ValueType kTypes[] = {ValueType::kInt8,  ValueType::kInt8,   ValueType::kInt16,
                                  ValueType::kInt32, ValueType::kAbsent, ValueType::kFloat,
                                  ValueType::kChar};
  return kTypes[static_cast<uint8_t>(type)];
}

template <typename T>
void convert_genotype_codes(std::span<T> codes, uint8_t* __restrict mask) {
  T* __restrict values = codes.data();
  for (size_t index = 0; index < codes.size(); ++index) {
    const T allele = convert_genotype_code(values[index]);
    values[index] = allele;
    mask[index] = allele < 0;
  }
}

}  // namespace

KeyWriter::KeyWriter(const ArrayKey& key, ArraySet& arrays, size_t array_index, size_t part_index,
                     size_t first_row_index)
    : key_(key),
      array_(arrays[array_index]),
      shape_{get_value_type(array_.type), 1},
      row_cell_count_(key.is_format ? array_.shape[1] : 1),
      cell_index_(first_row_index * row_cell_count_) {
  if (array_.shape.size() > (key.is_format ? 2 : 1)) shape_.value_count = array_.shape.back();
  if (array_.type == ElementType::kString && !array_.is_constant) {
    strings_ = &array_.strings[part_index];
  }
  if (key.is_genotype()) {
    mask_ = arrays[arrays.size() - 2].data.data();
    phased_ = arrays.back().data.data();
  } else if (key.type == "Integer") {
    const auto mask = std::ranges::find(arrays, key.array_name + "_mask", &Array::name);
    if (mask != arrays.end()) mask_ = mask->data.data();
  }
}

bool KeyWriter::advance_to_row(size_t row_index) {
  const size_t first_cell_index = row_index * row_cell_count_;
  if (cell_index_ < first_cell_index) append_missing_cells(first_cell_index - cell_index_);
  return cell_index_ == first_cell_index;
}

bool KeyWriter::append_cells(const FieldCells& cells, size_t cell_count) {
  if (array_.type == ElementType::kBool) {
    std::memset(array_.data.data() + cell_index_, 1, cell_count);
  } else if (cells.shape.get_cell_size() == 0 && strings_ != nullptr && !key_.is_format) {
    // A key without a value must differ from an absent one, which is ".".
    std::memset(array_.data.data() + (cell_index_ * shape_.value_count),
                encode_string_element({}, *strings_), cell_count * shape_.value_count);
  } else if (cells.shape.get_cell_size() == 0) {
    append_missing_cells(cell_count);
    return true;
  } else if (cells.shape.type != shape_.type && shape_.type > ValueType::kInt32) {
    return false;
  } else if (strings_ != nullptr) {
    for (size_t index = 0; index < cell_count; ++index) {
      write_string_cell(cell_index_ + index, view_as_text(cells.get_cell(index).data));
    }
  } else {
    uint8_t* const output = array_.data.data() + (cell_index_ * shape_.get_cell_size());
    widen_cells(cells, shape_, cell_count, output);
    clear_stale_values(cells, shape_, cell_count, output);
    unconverted_cell_count_ += cell_count;
  }
  cell_index_ += cell_count;
  if (unconverted_cell_count_ >= kStepCellCount) convert_cells();
  return true;
}

size_t KeyWriter::append_number_rows(const NumberRows& rows) {
  if ((shape_.type != ValueType::kFloat && shape_.type != ValueType::kInt32) || mask_ != nullptr ||
      array_.is_constant || row_cell_count_ > kMaxShortRowCellCount) {
    return 0;
  }
  convert_cells();
  auto* const output = reinterpret_cast<uint32_t*>(array_.data.data());
  const size_t row_count = rows.write_rows(shape_, output + (cell_index_ * shape_.value_count));
  cell_index_ += row_count * row_cell_count_;
  return row_count;
}

void KeyWriter::convert_cells() {
  const size_t cell_count = std::exchange(unconverted_cell_count_, 0);
  if (cell_count == 0) return;
  if (shape_.type == ValueType::kInt8) convert_integers<int8_t>(cell_count);
  if (shape_.type == ValueType::kInt16) convert_integers<int16_t>(cell_count);
  if (shape_.type == ValueType::kInt32) convert_integers<int32_t>(cell_count);
}

void KeyWriter::append_missing_cells(size_t cell_count) {
  convert_cells();
  const size_t first_cell_index = std::exchange(cell_index_, cell_index_ + cell_count);
  const size_t value_count = cell_count * shape_.value_count;
  if (array_.is_constant) return;
  if (mask_ != nullptr) {
    std::memset(mask_ + (first_cell_index * shape_.value_count), 1, value_count);
  }
  if (phased_ != nullptr) std::memset(phased_ + first_cell_index, 0, cell_count);
  uint8_t* const output = array_.data.data() + (first_cell_index * shape_.get_cell_size());
  if (shape_.type == ValueType::kFloat)
    return fill_missing_values(shape_.type, value_count, output);
  const int missing_byte = strings_ != nullptr ? '.' : array_.type == ElementType::kBool ? 0 : -1;
  std::memset(output, missing_byte, cell_count * shape_.get_cell_size());
}

void KeyWriter::write_string_cell(size_t cell_index, std::string_view text) {
  uint8_t* const elements = array_.data.data() + (cell_index * shape_.value_count);
  text = text.substr(0, text.find('\0'));
  if (text.empty()) text = ".";
  for (size_t index = 0; index < shape_.value_count; ++index) {
    const std::string_view value = key_.is_scalar() ? text : text.substr(0, text.find(','));
    elements[index] = encode_string_element(view_as_bytes(value), *strings_);
    text.remove_prefix(std::min(value.size() + 1, text.size()));
  }
}

template <typename T>
void KeyWriter::convert_integers(size_t cell_count) {
  const size_t first_cell_index = cell_index_ - cell_count;
  const size_t first_index = first_cell_index * shape_.value_count;
  const std::span<T> values(reinterpret_cast<T*>(array_.data.data()) + first_index,
                            cell_count * shape_.value_count);
  uint8_t* const mask = mask_ != nullptr ? mask_ + first_index : nullptr;
  if (!key_.is_genotype()) {
    return codec::run_vectorized_if_long(values.size(), [=] {
      for (size_t index = 0; mask != nullptr && index < values.size(); ++index) {
        mask[index] = values[index] <= std::numeric_limits<T>::min() + 1;
      }
      for (T& value : values) value = convert_sentinel(value);
    });
  }
  const std::span phases(phased_ + first_cell_index, cell_count);
  codec::run_vectorized_if_long(values.size(), [=, ploidy = shape_.value_count] {
    [[clang::always_inline]] write_phases<T>(reinterpret_cast<const uint8_t*>(values.data()),
                                             ploidy, phases);
    [[clang::always_inline]] convert_genotype_codes(values, mask);
  });
}

}  // namespace fidelis
