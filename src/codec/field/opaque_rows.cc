#include "codec/field/opaque_rows.h"

#include <cstring>

#include "codec/field/dictionary_coder.h"
#include "codec/simd/index_search.h"

namespace fidelis::codec {
namespace {

constexpr unsigned kSymbolStream = FieldModel::kStreamCount - 6;
constexpr unsigned kTextStream = kSymbolStream + 1;
/// One for each byte of a 32-bit value.
constexpr unsigned kFirstNumberStream = kTextStream + 1;
constexpr uint8_t kAfterTextContext = kContextCount - 1;

/// Describes the most frequent kind of symbol in a row, and its share.
int32_t classify_symbols(std::span<const int16_t> symbols) {
  std::array<size_t, 4> counts{};
  for (int16_t symbol = 0; symbol <= kLiteralSymbol; ++symbol)
    counts[symbol] = std::ranges::count(symbols, symbol);
  counts[3] = symbols.size() - counts[0] - counts[1] - counts[2];
  const auto dominant = std::ranges::max_element(counts);
  const size_t other_count = symbols.size() - *dominant;
  const int32_t share = int32_t{other_count * 64 > symbols.size()} +
                        int32_t{other_count * 12 > symbols.size()} +
                        int32_t{other_count * 3 > symbols.size()};
  return static_cast<int32_t>(dominant - counts.begin()) * 4 + share;
}

/// Writes `bytes`, cut or padded with zeros to `cell_size`.
void write_cell(ByteSpan bytes, size_t cell_size, uint8_t* cell) {
  // Cells are a few bytes, for which calls of memcpy and memset cost more than this loop.
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t index = 0; index < cell_size; ++index)
    cell[index] = index < bytes.size() ? bytes[index] : 0;
}

class OpaqueCoder {
 public:
  OpaqueCoder(PlaneCoder& coder, std::vector<OpaqueRow> rows, bool is_text)
      : coder_(coder),
        grid_(coder.get_grid()),
        rows_(std::move(rows)),
        is_text_(is_text),
        row_contexts_(rows_.size()),
        literal_sizes_(rows_.size(), 0),
        symbols_(grid_.allocate_plane<int16_t>(rows_.size())),
        samples_(grid_.sample_count) {}

  void code_rows() {
    if (coder_.is_encoding()) analyze_rows();
    code_dictionaries(coder_, rows_.size(), dictionaries_, entry_storage_);
    if (coder_.has_failed()) return;
    coder_.code_site_column(row_contexts_.data(), rows_.size());
    const Plane<uint8_t> contexts =
        broadcast_column(grid_, rows_.size(), row_contexts_.data(), kContextCount - 1);
    coder_.code_symbols(
        {kSymbolStream, static_cast<uint32_t>(rows_.size()), contexts.data(), symbols_.data()});
    for (size_t row = 0; row < rows_.size() && coder_.is_decoding(); ++row) write_entries(row);
    code_literals();
    for (size_t row = 1; row < rows_.size() && coder_.is_decoding(); ++row) write_repeats(row);
  }

 private:
  /// Only for decoding, when the rows are in the field's `opaque_storage`.
  uint8_t* get_output_cell(size_t row, size_t sample) const {
    return const_cast<uint8_t*>(rows_[row].get_cell(sample).data());
  }

  std::span<const int16_t> get_symbols(size_t row) const {
    return {&symbols_[grid_.get_lane_count(row)], grid_.sample_count};
  }

  /// Returns the samples of `row` that have, or lack, `symbol`. Valid until the next call.
  std::span<const uint32_t> list_samples(size_t row, ValueMatch match, int16_t symbol) const {
    return list_indexes(get_symbols(row), match, symbol, samples_);
  }

  void analyze_rows() {
    dictionaries_ = build_dictionaries(grid_, rows_, symbols_.data());
    for (size_t row = 0; row < rows_.size(); ++row) {
      row_contexts_[row] = classify_symbols(get_symbols(row));
      for (const size_t sample : list_samples(row, ValueMatch::kEqual, kLiteralSymbol)) {
        literal_sizes_[row] =
            std::max(literal_sizes_[row],
                     static_cast<int32_t>(trim_cell(rows_[row].get_cell(sample)).size()));
      }
    }
  }

  /// Fills the row with its first entry, and then writes the other entries. Other cells become 0.
  void write_entries(size_t row) {
    const Dictionary& entries = dictionaries_[dictionaries_.size() == 1 ? 0 : row];
    const size_t cell_size = rows_[row].cell_size;
    const size_t row_size = cell_size * grid_.sample_count;
    uint8_t* cells = get_output_cell(row, 0);
    write_cell(entries.empty() ? ByteSpan() : entries[0], cell_size, cells);
    for (size_t size = cell_size; size < row_size; size *= 2)
      std::memcpy(cells + size, cells, std::min(size, row_size - size));
    const std::span<const int16_t> symbols = get_symbols(row);
    for (const size_t sample : list_samples(row, ValueMatch::kNotEqual, kFirstEntrySymbol)) {
      const size_t index = symbols[sample] - kLiteralSymbol;
      write_cell(index != 0 && index < entries.size() ? entries[index] : ByteSpan(), cell_size,
                 cells + sample * cell_size);
    }
  }

  void write_repeats(size_t row) {
    for (const size_t sample : list_samples(row, ValueMatch::kEqual, kRepeatSymbol)) {
      write_cell(rows_[row - 1].get_cell(sample), rows_[row].cell_size,
                 get_output_cell(row, sample));
    }
  }

  /// Codes one plane per byte offset, over the rows that have a literal that long.
  void code_literals() {
    coder_.code_site_column(literal_sizes_.data(), rows_.size());
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < rows_.size(); ++row) {
      if (static_cast<uint32_t>(literal_sizes_[row]) > rows_[row].cell_size)
        return coder_.set_failed();
      if (literal_sizes_[row] > 0) rows.push_back(row);
    }
    std::vector<Literal> literals = list_literals(rows);
    for (int32_t offset = 0; !rows.empty() && !coder_.has_failed(); ++offset) {
      code_literal_plane(rows.size(), literals, offset);
      if (std::erase_if(rows, [&](uint32_t row) { return literal_sizes_[row] == offset + 1; }) != 0)
        literals = list_literals(rows);
    }
  }

  struct Literal {
    size_t lane;
    uint8_t* bytes;
  };

  /// The lanes are those of a plane with only `rows`.
  std::vector<Literal> list_literals(std::span<const uint32_t> rows) const {
    std::vector<Literal> literals;
    for (size_t index = 0; index < rows.size(); ++index) {
      for (const size_t sample : list_samples(rows[index], ValueMatch::kEqual, kLiteralSymbol)) {
        literals.push_back(
            {grid_.get_lane_count(index) + sample, get_output_cell(rows[index], sample)});
      }
    }
    return literals;
  }

  void code_literal_plane(uint32_t row_count, std::span<const Literal> literals, size_t offset) {
    const Plane<uint8_t> contexts = grid_.allocate_plane<uint8_t>(row_count);
    const Plane<int16_t> symbols = grid_.allocate_zero_plane<int16_t>(row_count);
    // Symbol 0 always has the shortest code, so it goes to a frequent character.
    const auto get_mask = [&](size_t lane) {
      return is_text_ && contexts[lane] != kAfterTextContext ? '0' : 0;
    };
    std::fill_n(contexts.data(), grid_.get_lane_count(row_count), kSkippedContext);
    for (const auto& [lane, bytes] : literals) {
      const bool is_after_text = is_text_ && offset > 0 && bytes[offset - 1] == 0;
      contexts[lane] =
          is_after_text ? kAfterTextContext : std::min<size_t>(offset, kAfterTextContext - 1);
      symbols[lane] = static_cast<int16_t>(bytes[offset] ^ get_mask(lane));
    }
    const unsigned stream = is_text_ ? kTextStream : kFirstNumberStream + offset % 4;
    coder_.code_symbols({stream, row_count, contexts.data(), symbols.data()});
    if (coder_.is_encoding()) return;
    for (const auto& [lane, bytes] : literals) bytes[offset] = symbols[lane] ^ get_mask(lane);
  }

  PlaneCoder& coder_;
  const Grid& grid_;
  std::vector<OpaqueRow> rows_;
  bool is_text_;
  std::vector<Dictionary> dictionaries_;
  Bytes entry_storage_;
  Plane<int32_t> row_contexts_;
  /// The longest trimmed literal of each row.
  Plane<int32_t> literal_sizes_;
  Plane<int16_t> symbols_;
  Plane<uint32_t> samples_;
};

void allocate_cells(std::span<const uint32_t> rows, uint32_t sample_count, FieldPlanes& field) {
  size_t size_bytes = 0;
  for (const uint32_t row : rows) size_bytes += field.get_shape(row).get_cell_size() * sample_count;
  field.opaque_storage = Plane<uint8_t>(size_bytes);
  const uint8_t* next_row = field.opaque_storage.data();
  for (const uint32_t row : rows) {
    field.cells[row] = next_row;
    next_row += field.get_shape(row).get_cell_size() * sample_count;
  }
}

}  // namespace

void code_opaque_rows(PlaneCoder& coder, uint32_t row_count, FieldPlanes& field) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < row_count; ++row) {
    if (field.forms[row] == kOpaqueForm && field.get_shape(row).get_cell_size() != 0)
      rows.push_back(row);
  }
  if (rows.empty()) return;
  if (coder.is_decoding()) allocate_cells(rows, coder.get_grid().sample_count, field);
  std::vector<OpaqueRow> opaque_rows;
  opaque_rows.reserve(rows.size());
  for (const uint32_t row : rows)
    opaque_rows.push_back({field.cells[row], field.get_shape(row).get_cell_size()});
  OpaqueCoder(coder, std::move(opaque_rows), field.get_shape(rows[0]).type == ValueType::kChar)
      .code_rows();
}

}  // namespace fidelis::codec
