#include "query/output/arrays/array_writer.h"

#include "formats/vcf/typed_output.h"
#include "query/output/arrays/array_layout.h"
#include "query/output/arrays/key_writer.h"
#include "query/rows/record_builder.h"

namespace fidelis {
namespace {

class ArrayWriter {
 public:
  ArrayWriter(const ArraySchema& schema, const MeasuredBlock& measured, size_t first_row_index,
              size_t part_index, ArraySet& arrays)
      : schema_(schema),
        measured_(measured),
        sites_(*measured.columns.sites),
        row_count_(sites_.get_site_count()),
        first_row_index_(first_row_index),
        part_index_(part_index),
        arrays_(arrays) {
    key_writers_.reserve(schema.keys.size());
    for (const ArrayKey& key : schema.keys) {
      key_writers_.emplace_back(key, arrays, kFirstKeyArray + key_writers_.size(), part_index,
                                first_row_index);
    }
  }

  Status write_rows() {
    write_numbers();
    write_ids();
    write_alleles();
    write_filters();
    for (const InfoPart& part : measured_.columns.info)
      part.key_index == kNoKey ? write_mixed_info(part) : write_info_key(part);
    if (measured_.copied_fields) {
      for (const CopiedField& field : *measured_.copied_fields) write_copied_field(field);
    } else if (schema_.plan.keeps_stored_cells()) {
      for (const FieldMapping& field : schema_.plan.batches[0].fields) write_stored_field(field);
    } else {
      FIDELIS_TRY(write_record_fields());
    }
    for (KeyWriter& writer : key_writers_) {
      writer.advance_to_row(first_row_index_ + row_count_);
      writer.convert_cells();
    }
    return status_;
  }

 private:
  /// Returns the block's part of an array that has `row_size` elements per row.
  template <typename T>
  std::span<T> get_rows(SiteArrayIndex array_index, size_t row_size = 1) const {
    return {reinterpret_cast<T*>(arrays_[array_index].data.data()) + (first_row_index_ * row_size),
            row_count_ * row_size};
  }

  void write_numbers() const {
    std::ranges::fill(get_rows<int32_t>(kContigArray), measured_.columns.contig_index);
    std::ranges::transform(sites_.positions, get_rows<int32_t>(kPositionArray).begin(),
                           [](int64_t position) { return static_cast<int32_t>(position + 1); });
    std::ranges::copy(sites_.reference_lengths, get_rows<uint32_t>(kLengthArray).begin());
    std::ranges::copy(sites_.quality_bits, get_rows<uint32_t>(kQualityArray).begin());
  }

  void write_ids() const {
    const std::span ids = get_rows<uint8_t>(kIdArray);
    ByteColumn& strings = arrays_[kIdArray].strings[part_index_];
    // Listed first, because whether a row has an ID is not predictable.
    std::vector<uint32_t> named_rows(row_count_);
    const uint32_t* const offsets = sites_.ids.offsets.data();
    size_t named_count = 0;
    for (uint32_t row = 0; row < ids.size(); ++row) {
      named_rows[named_count] = row;
      named_count += offsets[row + 1] - offsets[row] > 1;
    }
    std::ranges::fill(ids, '.');
    strings.bytes.reserve(sites_.ids.bytes.size());
    strings.offsets.reserve(named_count + 1);
    for (const uint32_t row : std::span(named_rows).first(named_count)) {
      const ByteSpan id = parse_typed_value(sites_.ids.get_value(row)).data;
      if (!id.empty()) ids[row] = encode_string_element(id, strings);
    }
    std::ranges::transform(ids, get_rows<uint8_t>(kIdMaskArray).begin(),
                           [](uint8_t element) { return element == '.'; });
  }

  void write_alleles() const {
    const size_t row_size = arrays_[kAlleleArray].shape[1];
    const std::span elements = get_rows<uint8_t>(kAlleleArray, row_size);
    std::ranges::fill(elements, 0);
    ByteColumn& strings = arrays_[kAlleleArray].strings[part_index_];
    // Most rows are two typed strings of one letter. The others are not predictable, so they are
    // listed first.
    const PaddedColumn column(sites_.alleles);
    std::vector<uint32_t> other_rows(row_count_ + 1);
    uint32_t* next_other = other_rows.data();
    const uint16_t* const allele_counts = sites_.allele_counts.data();
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const uint32_t offset = column.offsets[row];
      const auto word = load_unaligned<uint32_t>(column.bytes + offset);
      const bool is_usual = (column.offsets[row + 1] - offset == 4) &
                            ((word & 0xc0ffc0ff) == 0x40174017) & (allele_counts[row] == 2);
      if (row_size >= 2) {
        store_unaligned<uint16_t>(&elements[row * row_size],
                                  is_usual ? ((word >> 8) & 0xff) | ((word >> 16) & 0xff00) : 0);
      }
      *next_other = row;
      next_other += is_usual ? 0 : 1;
    }
    for (const uint32_t row : std::span(other_rows.data(), next_other)) {
      ByteSpan alleles = sites_.alleles.get_value(row);
      for (uint8_t& element : elements.subspan(row * row_size, allele_counts[row]))
        element = encode_string_element(take_typed_value(alleles).data, strings);
    }
  }

  void write_filters() const {
    const size_t row_size = schema_.filter_names.size();
    const std::span flags = get_rows<uint8_t>(kFilterArray, row_size);
    std::ranges::fill(flags, 0);
    for (size_t row = 0; row < row_count_; ++row) {
      const ByteSpan bytes = sites_.filters.get_value(row);
      // Most rows have one int8.
      if (bytes.size() == 2 && bytes[0] == 0x11) [[likely]] {
        const int32_t filter_index =
            find_index(schema_.filter_indexes, static_cast<int8_t>(bytes[1]));
        if (filter_index != kNoKey) flags[(row * row_size) + filter_index] = 1;
        continue;
      }
      const TypedValue filters = parse_typed_value(bytes);
      for (uint32_t index = 0; filters.is_integer() && index < filters.shape.value_count; ++index) {
        const int32_t filter_index = find_index(schema_.filter_indexes, filters.get_integer(index));
        if (filter_index != kNoKey) flags[(row * row_size) + filter_index] = 1;
      }
    }
  }

  void write_info_key(const InfoPart& part) {
    const int32_t index = find_index(schema_.info_indexes, part.key_index);
    if (index == kNoKey || !key_writers_[index].advance_to_row(first_row_index_)) return;
    const NumberRows rows(part.key_index, *part.pairs, part.entry_indexes);
    for (size_t row = key_writers_[index].append_number_rows(rows); row < row_count_; ++row) {
      if (part.get_pairs(row).empty()) continue;
      key_writers_[index].advance_to_row(first_row_index_ + row);
      append_cells(index, row, rows.get_row(row), 1);
    }
  }

  void write_mixed_info(const InfoPart& part) {
    for (size_t row = 0; row < row_count_; ++row) {
      visit_info_pairs(part.get_pairs(row), [&](const InfoPair& pair) {
        const int32_t index = find_index(schema_.info_indexes, pair.key_index);
        // Of a key that a record repeats, the first value stands.
        if (index == kNoKey || !key_writers_[index].advance_to_row(first_row_index_ + row)) return;
        append_cells(index, row, {pair.value.shape, pair.value.data.data()}, 1);
      });
    }
  }

  /// Short rows of one shape are written together.
  void write_stored_field(const FieldMapping& field) {
    if (field.column_index == kNoColumn) return;
    const int32_t index = schema_.format_indexes[field.key_index];
    const FormatColumn& column = measured_.columns.fields[field.column_index];
    const size_t sample_count = measured_.columns.sample_count;
    constexpr size_t kRunBytes = 4096;
    std::array<uint8_t, kRunBytes + kCopySizeBytes> run;
    size_t end = key_writers_[index].append_number_rows({column, sample_count});
    for (size_t first = end; first < row_count_; first = end) {
      FieldCells values = column.get_cells(first);
      const size_t row_size_bytes = values.shape.get_cell_size() * sample_count;
      end = first + 1;
      if (values.shape.type == ValueType::kAbsent) continue;
      if (row_size_bytes <= kRunBytes / 8) {
        const size_t max_end = std::min(row_count_, first + (kRunBytes / (row_size_bytes + 1)));
        uint8_t* run_end = run.data();
        const FormatColumn::Layout* const layouts = column.layouts.data();
        const uint32_t* const format_indexes = column.format_indexes.data();
        const uint8_t* const* const rows = column.rows;
        for (end = first; end < max_end; ++end) {
          const auto& [shape, offset] = layouts[format_indexes[end]];
          if (shape != values.shape) break;
          run_end = copy_padded(rows[end] + offset, row_size_bytes, run_end);
        }
        values.data = run.data();
      }
      key_writers_[index].advance_to_row(first_row_index_ + first);
      append_cells(index, first, values, (end - first) * sample_count);
    }
  }

  void write_copied_field(const CopiedField& copied) {
    const int32_t index = schema_.format_indexes[copied.field.key_index];
    FIDELIS_CHECK(key_writers_[index].advance_to_row(first_row_index_ + copied.row_index));
    append_cells(index, copied.row_index, {copied.field.shape, copied.cells.data()},
                 schema_.plan.header.sample_names.size());
  }

  Status write_record_fields() {
    size_t row = 0;
    return visit_block_records(schema_.plan, measured_.block, [&](const OutputRecord& record) {
      const CellRun* run = record.runs.data();
      for (const OutputField& field : record.fields) {
        const int32_t index = schema_.format_indexes[field.key_index];
        FIDELIS_CHECK(key_writers_[index].advance_to_row(first_row_index_ + row));
        for (const uint32_t sample_count : record.run_sample_counts) {
          append_cells(index, row, {field.shape, (run++)->data}, sample_count);
        }
      }
      ++row;
      return status_;
    });
  }

  void append_cells(int32_t key_index, size_t row, const FieldCells& cells, size_t cell_count) {
    if (key_writers_[key_index].append_cells(cells, cell_count) || !status_) return;
    status_ = make_error(ErrorCode::kFailedPrecondition,
                         "{} at {}:{} has another type than in other records",
                         schema_.keys[key_index].name,
                         schema_.plan.header.contig_names[measured_.columns.contig_index],
                         sites_.positions[row] + 1);
  }

  const ArraySchema& schema_;
  const MeasuredBlock& measured_;
  const SiteBlock& sites_;
  const size_t row_count_;
  const size_t first_row_index_;
  const size_t part_index_;
  ArraySet& arrays_;
  std::vector<KeyWriter> key_writers_;
  /// The first error.
  Status status_;
};

}  // namespace

Status write_block_arrays(const ArraySchema& schema, const MeasuredBlock& block,
                          size_t first_row_index, size_t part_index, ArraySet& arrays) {
  return ArrayWriter(schema, block, first_row_index, part_index, arrays).write_rows();
}

}  // namespace fidelis
