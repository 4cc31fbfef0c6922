#include "codec/field/row_dictionary.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace fidelis::codec {
namespace {

bool is_same_cell(ByteSpan left, ByteSpan right) {
  // Most cells are a few bytes, for which a call of memcmp costs more than the loop.
  if (left.size() != right.size()) return false;
  for (size_t index = 0; index < left.size(); ++index) {
    if (left[index] != right[index]) return false;
  }
  return true;
}

struct DistinctCell {
  ByteSpan bytes;
  uint32_t count = 0;
  /// Those of `count` that repeat the preceding row.
  uint32_t repeat_count = 0;
  int16_t symbol = kLiteralSymbol;
};

/// Numbers the distinct cells of a row in order of appearance.
class CellSet {
 public:
  explicit CellSet(size_t max_count) : slots_(std::bit_ceil(max_count * 2)) {}

  uint32_t add_cell(ByteSpan bytes) {
    uint32_t hash = 0;
    for (const uint8_t byte : bytes) hash = (hash ^ byte) * 0x01000193;
    for (size_t slot = hash ^ hash >> 16;; ++slot) {
      uint32_t& number = slots_[slot & (slots_.size() - 1)];
      if (number == 0) {
        cells_.push_back({bytes});
        number = cells_.size();
      }
      if (is_same_cell(cells_[number - 1].bytes, bytes)) return number - 1;
    }
  }

  std::vector<DistinctCell>& get_cells() { return cells_; }

 private:
  std::vector<uint32_t> slots_;
  std::vector<DistinctCell> cells_;
};

/// Gives the cells that are worth an entry their symbols. `exempt_cell` is never a repeat.
std::vector<ByteSpan> choose_entries(std::vector<DistinctCell>& cells, size_t exempt_cell) {
  std::vector<std::pair<int64_t, size_t>> candidates;
  for (size_t index = 0; index < cells.size(); ++index) {
    const int64_t use_count =
        cells[index].count - (index == exempt_cell ? 0 : cells[index].repeat_count);
    if (use_count >= 2) candidates.emplace_back(-use_count, index);
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kMaxEntryCount));
  std::vector<ByteSpan> entries;
  for (const auto& candidate : candidates) {
    DistinctCell& cell = cells[candidate.second];
    cell.symbol =
        static_cast<int16_t>(entries.empty() ? kFirstEntrySymbol : kLiteralSymbol + entries.size());
    entries.push_back(cell.bytes);
  }
  return entries;
}

int32_t classify_symbols(std::span<const int16_t> symbols) {
  std::array<size_t, 4> counts{};
  for (const int16_t symbol : symbols) ++counts[std::min<int16_t>(symbol, 3)];
  const auto dominant = std::ranges::max_element(counts);
  const size_t other_count = symbols.size() - *dominant;
  const int32_t share = int32_t{other_count * 64 > symbols.size()} +
                        int32_t{other_count * 12 > symbols.size()} +
                        int32_t{other_count * 3 > symbols.size()};
  return static_cast<int32_t>(dominant - counts.begin()) * 4 + share;
}

}  // namespace

RowDictionary build_row_dictionary(const OpaqueRow& row, const OpaqueRow& previous_row,
                                   uint32_t sample_count, int16_t* symbols) {
  CellSet set(sample_count);
  std::vector<DistinctCell>& cells = set.get_cells();
  std::vector<uint32_t> cell_indexes(sample_count);
  uint32_t repeat_count = 0;
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    const ByteSpan bytes = trim_cell(row.get_cell(sample));
    const uint32_t last_index = sample == 0 ? 0 : cell_indexes[sample - 1];
    cell_indexes[sample] = sample != 0 && is_same_cell(cells[last_index].bytes, bytes)
                               ? last_index
                               : set.add_cell(bytes);
    const bool is_repeat = previous_row.cells != nullptr &&
                           is_same_cell(trim_cell(previous_row.get_cell(sample)), bytes);
    symbols[sample] = is_repeat ? kRepeatSymbol : kLiteralSymbol;
    ++cells[cell_indexes[sample]].count;
    cells[cell_indexes[sample]].repeat_count += is_repeat;
    repeat_count += is_repeat;
  }
  const auto frequent = std::ranges::max_element(cells, {}, &DistinctCell::count);
  const bool prefers_entry = frequent->count >= std::max(repeat_count, 2U);
  const size_t exempt_cell = prefers_entry ? frequent - cells.begin() : cells.size();
  RowDictionary dictionary{choose_entries(cells, exempt_cell)};
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    if (symbols[sample] != kRepeatSymbol || cell_indexes[sample] == exempt_cell) {
      symbols[sample] = cells[cell_indexes[sample]].symbol;
    }
  }
  dictionary.context = classify_symbols({symbols, sample_count});
  return dictionary;
}

}  // namespace fidelis::codec
