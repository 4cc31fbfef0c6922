#include "codec/field/opaque_rows.h"

#include <cstring>

#include "codec/field/row_dictionary.h"

namespace fidelis::codec {
namespace {

constexpr unsigned kSymbolStream = FieldModel::kStreamCount - 6;
constexpr unsigned kTextStream = kSymbolStream + 1;
/// One for each byte of a 32-bit value.
constexpr unsigned kFirstNumberStream = kTextStream + 1;

class OpaqueCoder {
 public:
  OpaqueCoder(PlaneCoder& coder, FieldPlanes& field, std::vector<uint32_t> field_rows)
      : coder_(coder),
        grid_(coder.get_grid()),
        field_(field),
        field_rows_(std::move(field_rows)),
        row_count_(field_rows_.size()),
        dictionaries_(row_count_),
        literal_sizes_(row_count_, 0),
        symbols_(grid_.allocate_zero_plane<int16_t>(row_count_)) {}

  void code_rows() {
    if (coder_.is_encoding()) {
      build_dictionaries();
    } else {
      allocate_cells();
    }
    code_dictionaries();
    if (coder_.has_failed()) return;
    code_symbols();
    code_literals();
    for (size_t row = 0; row < row_count_ && coder_.is_decoding(); ++row) fill_row(row);
  }

 private:
  OpaqueRow get_row(size_t row) const {
    return {field_.cells[field_rows_[row]], field_.get_shape(field_rows_[row]).get_cell_size()};
  }
  /// Only for decoding, when the rows are in `opaque_storage`.
  uint8_t* get_output_row(size_t row) const { return const_cast<uint8_t*>(get_row(row).cells); }

  void build_dictionaries() {
    for (size_t row = 0; row < row_count_; ++row) {
      int16_t* symbols = &symbols_[grid_.get_lane_count(row)];
      dictionaries_[row] = build_row_dictionary(
          get_row(row), row == 0 ? OpaqueRow() : get_row(row - 1), grid_.sample_count, symbols);
      for (uint32_t sample = 0; sample < grid_.sample_count; ++sample) {
        if (symbols[sample] != kLiteralSymbol) continue;
        const auto size = static_cast<int32_t>(trim_cell(get_row(row).get_cell(sample)).size());
        literal_sizes_[row] = std::max(literal_sizes_[row], size);
      }
    }
  }

  void allocate_cells() {
    size_t size_bytes = 0;
    for (const uint32_t row : field_rows_) size_bytes += field_.get_shape(row).get_cell_size();
    field_.opaque_storage = Buffer::allocate(size_bytes * grid_.sample_count);
    std::ranges::fill(field_.opaque_storage, 0);
    const uint8_t* next_row = field_.opaque_storage.data();
    for (const uint32_t row : field_rows_) {
      field_.cells[row] = next_row;
      next_row += field_.get_shape(row).get_cell_size() * grid_.sample_count;
    }
  }

  /// An entry's code is its size, or -1 - n if it equals entry n of the preceding row.
  int32_t get_entry_code(size_t row, ByteSpan entry) const {
    for (size_t index = 0; row > 0 && index < dictionaries_[row - 1].entries.size(); ++index) {
      if (std::ranges::equal(dictionaries_[row - 1].entries[index], entry))
        return -1 - static_cast<int32_t>(index);
    }
    return static_cast<int32_t>(entry.size());
  }

  void code_dictionaries() {
    std::vector<int32_t> entry_counts(row_count_);
    std::vector<int32_t> entry_codes;
    std::vector<int32_t> entry_bytes;
    for (size_t row = 0; row < row_count_; ++row) {
      entry_counts[row] = static_cast<int32_t>(dictionaries_[row].entries.size());
      for (const ByteSpan entry : dictionaries_[row].entries) {
        entry_codes.push_back(get_entry_code(row, entry));
        if (entry_codes.back() >= 0)
          entry_bytes.insert(entry_bytes.end(), entry.begin(), entry.end());
      }
    }
    coder_.code_site_column(entry_counts.data(), row_count_);
    size_t entry_count = 0;
    for (const int32_t count : entry_counts) entry_count += count & kMaxEntryCount;
    entry_codes.resize(entry_count);
    coder_.code_site_column(entry_codes.data(), entry_count);
    size_t byte_count = 0;
    const int32_t* code = entry_codes.data();
    for (size_t row = 0; row < row_count_; ++row) {
      dictionaries_[row].entries.resize(entry_counts[row] & kMaxEntryCount);
      for (size_t index = 0; index < dictionaries_[row].entries.size(); ++index, ++code) {
        if (*code > static_cast<int64_t>(get_row(row).cell_size)) return coder_.set_failed();
        byte_count += std::max(*code, 0);
      }
    }
    entry_bytes.resize(byte_count);
    coder_.code_site_column(entry_bytes.data(), byte_count);
    if (coder_.is_encoding()) return;
    entry_storage_.assign(entry_bytes.begin(), entry_bytes.end());
    resolve_entries(entry_codes.data());
  }

  void resolve_entries(const int32_t* code) {
    ByteReader storage(entry_storage_);
    for (size_t row = 0; row < row_count_; ++row) {
      for (ByteSpan& entry : dictionaries_[row].entries) {
        const size_t previous_index = -1 - *code;
        if (*code >= 0) {
          entry = storage.read_bytes(*code);
        } else if (row > 0 && previous_index < dictionaries_[row - 1].entries.size()) {
          entry = dictionaries_[row - 1].entries[previous_index];
        } else {
          return coder_.set_failed();
        }
        ++code;
      }
    }
  }

  void code_symbols() {
    const Plane<int32_t> row_contexts(row_count_);
    for (size_t row = 0; row < row_count_; ++row) row_contexts[row] = dictionaries_[row].context;
    coder_.code_site_column(row_contexts.data(), row_count_);
    const Plane<uint8_t> contexts =
        broadcast_column(grid_, row_count_, row_contexts.data(), kContextCount - 1);
    coder_.code_symbols(kSymbolStream, row_count_, contexts.data(), symbols_.data());
  }

  /// Codes one plane per byte offset, over the rows that have a literal that long.
  void code_literals() {
    coder_.code_site_column(literal_sizes_.data(), row_count_);
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < row_count_; ++row) {
      if (static_cast<uint32_t>(literal_sizes_[row]) > get_row(row).cell_size)
        return coder_.set_failed();
      if (literal_sizes_[row] > 0) rows.push_back(row);
    }
    for (int32_t offset = 0; !rows.empty() && !coder_.has_failed(); ++offset) {
      code_literal_plane(rows, offset);
      std::erase_if(rows, [&](uint32_t row) { return literal_sizes_[row] == offset + 1; });
    }
  }

  void code_literal_plane(std::span<const uint32_t> rows, size_t offset) {
    const Plane<uint8_t> contexts = grid_.allocate_plane<uint8_t>(rows.size());
    const Plane<int16_t> bytes = grid_.allocate_zero_plane<int16_t>(rows.size());
    const auto visit_literals = [&](auto visit) {
      for (size_t index = 0; index < rows.size(); ++index) {
        const int16_t* symbols = &symbols_[grid_.get_lane_count(rows[index])];
        const size_t cell_size = get_row(rows[index]).cell_size;
        uint8_t* byte = get_output_row(rows[index]) + offset;
        for (uint32_t sample = 0; sample < grid_.sample_count; ++sample) {
          if (symbols[sample] == kLiteralSymbol)
            visit(index * grid_.pitch + sample, byte + sample * cell_size);
        }
      }
    };
    const bool is_text = field_.get_shape(field_rows_[rows[0]]).type == ValueType::kChar;
    std::fill_n(contexts.data(), grid_.get_lane_count(rows.size()), kSkippedContext);
    visit_literals([&](size_t lane, const uint8_t* byte) {
      const bool is_after_end = is_text && offset > 0 && byte[-1] == 0;
      contexts[lane] =
          is_after_end ? kContextCount - 1 : std::min<size_t>(offset, kContextCount - 2);
      bytes[lane] = *byte;
    });
    coder_.code_symbols(is_text ? kTextStream : kFirstNumberStream + offset % 4, rows.size(),
                        contexts.data(), bytes.data());
    if (coder_.is_decoding())
      visit_literals([&](size_t lane, uint8_t* byte) { *byte = bytes[lane] & 0xff; });
  }

  /// Writes the cells that are not literals.
  void fill_row(size_t row) {
    const std::vector<ByteSpan>& entries = dictionaries_[row].entries;
    const OpaqueRow previous_row = row == 0 ? OpaqueRow() : get_row(row - 1);
    const size_t cell_size = get_row(row).cell_size;
    uint8_t* cell = get_output_row(row);
    for (uint32_t sample = 0; sample < grid_.sample_count; ++sample, cell += cell_size) {
      const size_t symbol = static_cast<uint16_t>(symbols_[grid_.get_lane_count(row) + sample]);
      if (symbol == kLiteralSymbol) continue;
      const size_t entry_index = symbol == kFirstEntrySymbol ? 0 : symbol - kLiteralSymbol;
      if (symbol != kRepeatSymbol && entry_index >= entries.size()) return coder_.set_failed();
      const ByteSpan bytes =
          symbol == kRepeatSymbol ? previous_row.get_cell(sample) : entries[entry_index];
      if (bytes.size() == 1) {
        *cell = bytes[0];
      } else {
        std::copy_n(bytes.data(), std::min(bytes.size(), cell_size), cell);
      }
    }
  }

  PlaneCoder& coder_;
  const Grid& grid_;
  FieldPlanes& field_;
  /// The field's row for each row here.
  std::vector<uint32_t> field_rows_;
  uint32_t row_count_;
  std::vector<RowDictionary> dictionaries_;
  Bytes entry_storage_;
  /// The longest trimmed literal of each row.
  Plane<int32_t> literal_sizes_;
  Plane<int16_t> symbols_;
};

}  // namespace

void code_opaque_rows(PlaneCoder& coder, uint32_t row_count, FieldPlanes& field) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < row_count; ++row) {
    if (field.forms[row] == kOpaqueForm && field.get_shape(row).get_cell_size() != 0)
      rows.push_back(row);
  }
  if (!rows.empty()) OpaqueCoder(coder, field, std::move(rows)).code_rows();
}

}  // namespace fidelis::codec
