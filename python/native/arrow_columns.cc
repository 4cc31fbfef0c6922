#include "arrow_columns.h"

#include "formats/vcf/output_record.h"
#include "query/output/calls/call_format.h"

namespace fidelis::python {
namespace {

/// Builds one Arrow array. Lists use only the offsets, numbers only the values, and strings both.
class ArrayBuilder {
 public:
  ArrayBuilder() { append_number(offsets_, int32_t{0}); }

  template <typename Number>
  void add_number(Number value, bool is_valid = true) {
    append_number(values_, value);
    add_validity(is_valid);
  }
  void add_text(std::string_view text, bool is_valid = true) {
    if (is_valid) values_.append_text(text);
    add_list(values_.get_copied_size(), is_valid);
  }
  void add_list(size_t end_offset, bool is_valid) {
    append_number(offsets_, static_cast<int32_t>(end_offset));
    add_validity(is_valid);
  }
  size_t get_length() const { return length_; }

  void append_buffers(bool has_offsets, bool has_values, ArraySet& buffers) const {
    append_buffer(validity_, buffers);
    if (has_offsets) append_buffer(offsets_.list_spans()[0], buffers);
    if (has_values) {
      append_buffer(values_.get_copied_size() > 0 ? values_.list_spans()[0] : ByteSpan(), buffers);
    }
  }

 private:
  template <typename Number>
  static void append_number(OutputBuffer& buffer, Number value) {
    uint8_t* const output = buffer.reserve_bytes(sizeof(value));
    store_unaligned(output, value);
    buffer.commit_bytes(output + sizeof(value));
  }
  static void append_buffer(ByteSpan bytes, ArraySet& buffers) {
    buffers.push_back({.shape = {bytes.size()}, .data = Buffer::copy_from(bytes)});
  }
  void add_validity(bool is_valid) {
    if (length_ % 8 == 0) validity_.push_back(0);
    validity_.back() |= (is_valid ? 1 : 0) << (length_++ % 8);
  }

  Bytes validity_;
  OutputBuffer offsets_;
  OutputBuffer values_;
  size_t length_ = 0;
};

template <typename Visitor>
void visit_calls(std::span<const CallRun> runs, const Visitor& visit_call) {
  for (const CallRun& run : runs) {
    for (uint32_t index = run.first_index; index < run.end_index; ++index)
      visit_call(*run.calls, index);
  }
}

void append_fixed_columns(std::span<const CallRun> runs, ArraySet& buffers) {
  ArrayBuilder contigs;
  ArrayBuilder positions;
  ArrayBuilder references;
  ArrayBuilder alternates;
  ArrayBuilder samples;
  visit_calls(runs, [&](const BatchCalls& calls, uint32_t index) {
    contigs.add_text(calls.row->contig);
    positions.add_number<int64_t>(calls.row->allele.position + 1);
    references.add_text(calls.row->allele.reference);
    alternates.add_text(calls.row->allele.alternate);
    samples.add_text(calls.batch->sample_names[calls.sample_indexes[index]]);
  });
  for (const ArrayBuilder* builder : {&contigs, &positions, &references, &alternates, &samples}) {
    builder->append_buffers(/*has_offsets=*/builder != &positions, /*has_values=*/true, buffers);
  }
}

void append_text_column(const CallColumn& column, size_t column_index,
                        std::span<const CallRun> runs, ArraySet& buffers) {
  ArrayBuilder builder;
  OutputBuffer scratch;
  const ValueTextWriter writer;
  visit_calls(runs, [&](const BatchCalls& calls, uint32_t index) {
    const TypedValue cell = calls.columns[column_index].get_cell(index);
    uint8_t* const start =
        scratch.reserve_bytes(get_max_text_size(cell.shape) + kMaxNumberTextBytes);
    const std::string_view text = view_as_text(ByteSpan(
        start + 1, write_call_cell(writer, column, cell, calls.has_phase_prefixes, start)));
    builder.add_text(text, text != ".");
  });
  builder.append_buffers(/*has_offsets=*/true, /*has_values=*/true, buffers);
}

/// Adds the values before the end of the vector; none for the cell ".".
void add_cell_numbers(const TypedValue& cell, ArrayBuilder& numbers) {
  const bool is_integer = cell.is_integer();
  const uint32_t missing_bits = is_integer ? kMissingInt32 : kMissingFloatBits;
  const uint32_t end_bits = missing_bits + 1;
  const auto get_bits = [&](size_t index) -> uint32_t {
    if (index >= cell.shape.value_count || cell.data.empty()) return end_bits;
    return is_integer ? cell.get_integer(index) : load_unaligned<uint32_t>(&cell.data[4 * index]);
  };
  if (get_bits(0) == missing_bits && get_bits(1) == end_bits) return;
  for (size_t index = 0;; ++index) {
    const uint32_t bits = get_bits(index);
    if (bits == end_bits) return;
    numbers.add_number(bits, bits != missing_bits);
  }
}

Status append_numeric_column(const CallColumn& column, size_t column_index,
                             std::span<const CallRun> runs, ArraySet& buffers) {
  ArrayBuilder lists;
  ArrayBuilder numbers;
  const AlleleCount* invalid_row = nullptr;
  visit_calls(runs, [&](const BatchCalls& calls, uint32_t index) {
    const TypedValue cell = calls.columns[column_index].get_cell(index);
    if (!cell.data.empty() &&
        (cell.is_integer() ? ValueType::kInt32 : cell.shape.type) != column.type) {
      invalid_row = calls.row;
      return;
    }
    const size_t first_offset = numbers.get_length();
    add_cell_numbers(cell, numbers);
    const size_t value_count = numbers.get_length() - first_offset;
    if (column.is_vector) return lists.add_list(numbers.get_length(), value_count > 0);
    if (value_count == 0) numbers.add_number(int32_t{0}, /*is_valid=*/false);
    if (value_count > 1) invalid_row = calls.row;
  });
  if (invalid_row != nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}:{}: a cell does not fit the declared Type or Number of field {}, which "
                      "`fields` can leave out",
                      invalid_row->contig, invalid_row->allele.position + 1, column.name);
  }
  if (column.is_vector) lists.append_buffers(/*has_offsets=*/true, /*has_values=*/false, buffers);
  numbers.append_buffers(/*has_offsets=*/false, /*has_values=*/true, buffers);
  return {};
}

}  // namespace

Result<ArraySet> make_arrow_buffers(std::span<const CallColumn> columns,
                                    std::span<const CallRun> runs) {
  ArraySet buffers;
  append_fixed_columns(runs, buffers);
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].type == ValueType::kChar) {
      append_text_column(columns[index], index, runs, buffers);
    } else {
      FIDELIS_TRY(append_numeric_column(columns[index], index, runs, buffers));
    }
  }
  return buffers;
}

}  // namespace fidelis::python
