#include "query/output/arrays/ragged_array.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "codec/simd/long_loop.h"
#include "query/output/arrays/integer_codes.h"

namespace fidelis {
namespace {

/// Shorter rows are copied together, which lets one vector loop convert many of them.
constexpr size_t kMinSharedSampleCount = 64;
/// A run of rows stays in the L1 cache between its inspection and its conversion.
constexpr size_t kMaxRunBytes = 16 << 10;

ElementType choose_element_type(const ArrayKey& key, FieldShape shape) {
  constexpr ElementType kTypes[] = {ElementType::kInt8,  ElementType::kInt8,  ElementType::kInt16,
                                    ElementType::kInt32, ElementType::kInt8,  ElementType::kFloat,
                                    ElementType::kInt8,  ElementType::kString};
  if (shape.get_cell_size() > 0) return kTypes[static_cast<uint8_t>(shape.type)];
  if (key.is_genotype() || key.type == "Integer") return ElementType::kInt8;
  return key.type == "Float" ? ElementType::kFloat : ElementType::kString;
}

void share_rows(const RaggedSource& source, RaggedArray& array) {
  std::vector<int64_t> buffer_indexes(source.storage.size(), -1);
  for (size_t row = 0; row < array.rows.size(); ++row) {
    if (array.rows[row].value_count == 0) continue;
    const uint8_t* const cells = source.column.get_cells(row).data;
    auto buffer = std::ranges::upper_bound(source.storage, cells, std::less(), &Buffer::data);
    FIDELIS_CHECK(buffer != source.storage.begin());
    --buffer;
    FIDELIS_CHECK(cells < buffer->end());
    int64_t& buffer_index = buffer_indexes[buffer - source.storage.begin()];
    if (buffer_index < 0) {
      buffer_index = std::ssize(array.buffers);
      array.buffers.push_back(*buffer);
    }
    array.rows[row].buffer_index = buffer_index;
    array.rows[row].offset = cells - buffer->data();
  }
}

void copy_rows(const RaggedSource& source, RaggedArray& array) {
  size_t size_bytes = 0;
  for (size_t row = 0; row < array.rows.size(); ++row) {
    array.rows[row].offset = static_cast<int64_t>(size_bytes);
    size_bytes += source.column.get_cells(row).shape.get_cell_size() * source.sample_count;
  }
  uint8_t* output = array.buffers.emplace_back(Buffer::allocate_recycled(size_bytes)).data();
  for (size_t row = 0; row < array.rows.size(); ++row) {
    const FieldCells cells = source.column.get_cells(row);
    const size_t cell_size = cells.shape.get_cell_size();
    if (cell_size == 0) continue;
    if (source.sample_order.empty())
      output = std::copy_n(cells.data, cell_size * source.sample_count, output);
    for (const uint32_t sample_index : source.sample_order)
      output = std::copy_n(cells.data + (sample_index * cell_size), cell_size, output);
  }
}

uint8_t* get_row_data(const RaggedArray& array, size_t row) {
  return array.buffers[array.rows[row].buffer_index].data() + array.rows[row].offset;
}

/// Returns an uninitialized array with the vector lengths of `rows`.
RaggedArray allocate_flags(std::string name, bool is_scalar, std::vector<RowLayout> rows,
                           size_t sample_count) {
  int64_t size_bytes = 0;
  for (RowLayout& row : rows) {
    row = {0, size_bytes, static_cast<int64_t>(ElementType::kBool), row.value_count};
    size_bytes += row.value_count * static_cast<int64_t>(sample_count);
  }
  return {std::move(name), is_scalar, {Buffer::allocate_recycled(size_bytes)}, std::move(rows)};
}

/// Adjacent rows of one shape.
template <typename T>
struct IntegerRun {
  static constexpr T kEndOfVector = std::numeric_limits<T>::min() + 1;
  static constexpr T kHasSentinelValue = 1;
  static constexpr T kHasVectorEnd = 2;
  static constexpr T kHasNegativeValue = 4;

  T get_value(size_t index) const { return load_unaligned<T>(data + (index * sizeof(T))); }
  void set_value(size_t index, T value) const {
    store_unaligned(data + (index * sizeof(T)), value);
  }

  /// Returns a combination of the flags.
  T inspect_values() const {
    T result = 0;
    codec::run_vectorized_if_long(value_count, [run = *this, &result] {
      T min_value = 0;
      for (size_t index = 0; index < run.value_count; ++index)
        min_value = std::min(min_value, run.get_value(index));
      T flags = min_value < 0 ? kHasNegativeValue : 0;
      for (size_t index = 0; min_value < 0 && index < run.value_count; ++index) {
        const T value = run.get_value(index);
        flags |= ((value | 1) == -1 ? kHasSentinelValue : 0) |
                 (value == kEndOfVector ? kHasVectorEnd : 0);
      }
      result = flags;
    });
    return result;
  }

  template <T (*Convert)(T)>
  void convert_values() const {
    codec::run_vectorized_if_long(value_count, [run = *this] {
      for (size_t index = 0; index < run.value_count; ++index)
        run.set_value(index, Convert(run.get_value(index)));
    });
  }

  /// Whether a value follows the end of its vector. That is rare, and this test takes a tenth of
  /// the time of clear_stale_values().
  bool has_stale_values(size_t vector_length) const {
    constexpr size_t kMinStepValueCount = 2048;
    std::vector<T> is_inner(
        std::min(value_count, ((kMinStepValueCount / vector_length) + 1) * vector_length), 1);
    for (size_t first = 0; first < is_inner.size(); first += vector_length) is_inner[first] = 0;
    return codec::run_vectorized([run = *this, is_inner = std::span<const T>(is_inner)] {
      T result = 0;
      for (size_t first = 0; first < run.value_count; first += is_inner.size()) {
        const size_t count = std::min(is_inner.size(), run.value_count - first);
        for (size_t index = 1; index < count; ++index) {
          result |= is_inner[index] & (run.get_value(first + index - 1) == kEndOfVector) &
                    (run.get_value(first + index) != kEndOfVector);
        }
      }
      return result != 0;
    });
  }

  /// As the function of this name in cell_conversion.h, in place.
  void clear_stale_values(size_t vector_length) const {
    for (size_t first = 0; first < value_count; first += vector_length) {
      for (size_t index = first + 2; index < first + vector_length; ++index) {
        if (get_value(index - 1) == kEndOfVector) set_value(index, kEndOfVector);
      }
    }
  }

  /// Flags `odd_value` and the value below it.
  void write_mask(T odd_value, uint8_t* mask) const {
    for (size_t index = 0; index < value_count; ++index)
      mask[index] = (get_value(index) | 1) == odd_value;
  }

  uint8_t* data;
  size_t value_count;
};

/// Gives the integers of an array the conventions of Array, in place.
class IntegerConverter {
 public:
  IntegerConverter(const ArrayKey& key, RaggedArray& array, size_t sample_count)
      : is_genotype_(key.is_genotype()), array_(array), sample_count_(sample_count) {}

  /// Returns the phases of GT, or the mask of another key that needs one.
  std::optional<RaggedArray> convert_rows() {
    if (is_genotype_) {
      flags_ = allocate_flags("call_genotype_phased", /*is_scalar=*/true,
                              std::vector(array_.rows.size(), RowLayout{.value_count = 1}),
                              sample_count_);
      std::ranges::fill(flags_.buffers[0], 0);
    }
    visit_runs(array_.rows.size(), [&](size_t row, auto run) {
      is_genotype_ ? convert_genotypes(row, run) : convert_numbers(row, run);
    });
    if (flags_.rows.empty()) return std::nullopt;
    return std::move(flags_);
  }

 private:
  /// Calls `visit_run` with the first row and the values of each integer run before `end_row`.
  void visit_runs(size_t end_row, const auto& visit_run) const {
    for (size_t row = 0; row < end_row;) {
      switch (static_cast<ElementType>(array_.rows[row].element_type)) {
        case ElementType::kInt8:
          row = visit_next_run<int8_t>(row, end_row, visit_run);
          break;
        case ElementType::kInt16:
          row = visit_next_run<int16_t>(row, end_row, visit_run);
          break;
        case ElementType::kInt32:
          row = visit_next_run<int32_t>(row, end_row, visit_run);
          break;
        default:
          ++row;
      }
    }
  }

  /// Returns the end of the run.
  template <typename T>
  size_t visit_next_run(size_t first_row, size_t end_row, const auto& visit_run) const {
    const RowLayout& first = array_.rows[first_row];
    if (first.value_count == 0) return first_row + 1;
    const size_t row_value_count = first.value_count * sample_count_;
    IntegerRun<T> run{get_row_data(array_, first_row), row_value_count};
    size_t row = first_row + 1;
    for (; row < end_row; ++row, run.value_count += row_value_count) {
      const RowLayout& next = array_.rows[row];
      if ((run.value_count + row_value_count) * sizeof(T) > kMaxRunBytes ||
          next.element_type != first.element_type || next.value_count != first.value_count ||
          get_row_data(array_, row) != run.data + (run.value_count * sizeof(T))) {
        break;
      }
    }
    visit_run(first_row, run);
    return row;
  }

  template <typename T>
  void convert_genotypes(size_t row, IntegerRun<T> run) const {
    const size_t ploidy = array_.rows[row].value_count;
    const std::span phases(get_row_data(flags_, row), run.value_count / ploidy);
    codec::run_vectorized_if_long(run.value_count, [=] {
      [[clang::always_inline]] write_phases<T>(run.data, ploidy, phases);
    });
    run.template convert_values<convert_genotype_code<T>>();
  }

  template <typename T>
  void convert_numbers(size_t row, IntegerRun<T> run) {
    const T flags = run.inspect_values();
    if (const size_t length = array_.rows[row].value_count;
        (flags & run.kHasVectorEnd) != 0 && length > 2 && run.has_stale_values(length)) {
      run.clear_stale_values(length);
    }
    if ((flags & run.kHasSentinelValue) != 0 && flags_.rows.empty()) {
      flags_ = allocate_flags(array_.name + "_mask", array_.is_scalar, array_.rows, sample_count_);
      // In the converted rows, each -1 and -2 is a sentinel.
      visit_runs(row, [&](size_t converted_row, auto converted) {
        converted.write_mask(-1, get_row_data(flags_, converted_row));
      });
    }
    if (!flags_.rows.empty()) run.write_mask(run.kEndOfVector, get_row_data(flags_, row));
    if ((flags & run.kHasNegativeValue) != 0) run.template convert_values<convert_sentinel<T>>();
  }

  const bool is_genotype_;
  RaggedArray& array_;
  const size_t sample_count_;
  /// Without rows until it is needed.
  RaggedArray flags_;
};

}  // namespace

void append_ragged_arrays(const ArrayKey& key, const RaggedSource& source,
                          std::vector<RaggedArray>& arrays) {
  RaggedArray array{key.array_name, key.is_scalar()};
  std::vector<RowLayout> format_layouts;
  for (const auto& [shape, offset] : source.column.layouts) {
    format_layouts.push_back({.element_type = static_cast<int64_t>(choose_element_type(key, shape)),
                              .value_count = shape.get_cell_size() > 0 ? shape.value_count : 0});
  }
  array.rows.reserve(source.column.format_indexes.size());
  for (const uint32_t format_index : source.column.format_indexes) {
    const RowLayout& row = array.rows.emplace_back(format_layouts[format_index]);
    if (row.value_count > 1 && static_cast<ElementType>(row.element_type) != ElementType::kString)
      array.is_scalar = false;
  }
  const bool shares_rows =
      source.sample_order.empty() && source.sample_count >= kMinSharedSampleCount;
  shares_rows ? share_rows(source, array) : copy_rows(source, array);
  std::optional<RaggedArray> flags =
      IntegerConverter(key, array, source.sample_count).convert_rows();
  arrays.push_back(std::move(array));
  if (flags) arrays.push_back(std::move(*flags));
}

}  // namespace fidelis
