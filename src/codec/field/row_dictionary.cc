#include "codec/field/row_dictionary.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace fidelis::codec {
namespace {

/// Numbers distinct byte strings in order of appearance.
class CellSet {
 public:
  uint32_t add_cell(ByteSpan bytes) {
    uint32_t& number = find_slot(bytes);
    if (number != 0) return number - 1;
    cells_.push_back(bytes);
    number = cells_.size();
    if (cells_.size() * 2 > slots_.size()) {
      slots_.assign(slots_.size() * 4, 0);
      for (uint32_t id = 0; id < cells_.size(); ++id) find_slot(cells_[id]) = id + 1;
    }
    return cells_.size() - 1;
  }

  const std::vector<ByteSpan>& get_cells() const { return cells_; }

 private:
  uint32_t& find_slot(ByteSpan bytes) {
    uint32_t hash = 0;
    for (const uint8_t byte : bytes) hash = (hash ^ byte) * 0x01000193;
    for (size_t slot = hash ^ hash >> 15;; ++slot) {
      uint32_t& number = slots_[slot & (slots_.size() - 1)];
      if (number == 0 || std::ranges::equal(cells_[number - 1], bytes)) return number;
    }
  }

  std::vector<uint32_t> slots_ = std::vector<uint32_t>(256);
  std::vector<ByteSpan> cells_;
};

/// How often each distinct cell occurs in some lanes.
class CellCounts {
 public:
  explicit CellCounts(size_t id_count) : counts_(id_count) {}

  void add_id(uint32_t id) {
    if (counts_[id]++ == 0) ids_.push_back(id);
    ++total_count_;
  }
  void clear_counts() {
    for (const uint32_t id : ids_) counts_[id] = 0;
    ids_.clear();
    total_count_ = 0;
  }

  const std::vector<uint32_t>& get_ids() const { return ids_; }
  uint64_t get_count(uint32_t id) const { return counts_[id]; }
  uint64_t get_total_count() const { return total_count_; }

 private:
  std::vector<uint32_t> counts_;
  std::vector<uint32_t> ids_;
  uint64_t total_count_ = 0;
};

class DictionaryBuilder {
 public:
  DictionaryBuilder(const Grid& grid, std::span<const OpaqueRow> rows, int16_t* symbols)
      : grid_(grid),
        row_count_(rows.size()),
        symbols_(symbols),
        ids_(grid.get_lane_count(rows.size())) {
    for (size_t row = 0; row < row_count_; ++row)
      identify_cells(rows[row], &ids_[grid.get_lane_count(row)]);
  }

  std::vector<Dictionary> build_dictionaries() {
    CellCounts counts(set_.get_cells().size());
    // An entry that the preceding row also has costs only its index.
    std::vector<size_t> next_rows(set_.get_cells().size(), SIZE_MAX);
    uint64_t separate_size = 0;
    for (size_t row = 0; row < row_count_; ++row) {
      mark_repeats(row, counts);
      count_cells(row, row + 1, counts);
      separate_size += estimate_size(
          counts, [&](uint32_t id) { return std::exchange(next_rows[id], row + 1) == row; });
    }
    count_cells(0, row_count_, counts);
    entry_symbols_.assign(set_.get_cells().size(), kLiteralSymbol);
    if (estimate_size(counts, [](uint32_t /*id*/) { return false; }) <= separate_size ||
        row_count_ == 1) {
      return {build_dictionary(0, row_count_, counts, kMaxSharedEntryCount)};
    }
    std::vector<Dictionary> dictionaries;
    for (size_t row = 0; row < row_count_; ++row) {
      count_cells(row, row + 1, counts);
      dictionaries.push_back(build_dictionary(row, row + 1, counts, kMaxRowEntryCount));
    }
    return dictionaries;
  }

 private:
  void identify_cells(const OpaqueRow& row, uint32_t* ids) {
    for (size_t sample = 0; sample < grid_.sample_count; ++sample) {
      const ByteSpan cell = row.get_cell(sample);
      const bool is_same =
          sample != 0 && std::memcmp(cell.data(), cell.data() - cell.size(), cell.size()) == 0;
      ids[sample] = is_same ? ids[sample - 1] : set_.add_cell(trim_cell(cell));
    }
  }

  /// Calls `visit(lane)` for the cells of some rows that are not repeats.
  template <typename Visitor>
  void visit_cells(size_t first_row, size_t end_row, Visitor visit) const {
    for (size_t row = first_row; row < end_row; ++row) {
      const size_t first_lane = grid_.get_lane_count(row);
      for (size_t lane = first_lane; lane < first_lane + grid_.sample_count; ++lane) {
        if (symbols_[lane] != kRepeatSymbol) visit(lane);
      }
    }
  }

  void count_cells(size_t first_row, size_t end_row, CellCounts& counts) const {
    counts.clear_counts();
    visit_cells(first_row, end_row, [&](size_t lane) { counts.add_id(ids_[lane]); });
  }

  /// Marks the cells that equal the preceding row's, unless chance explains them. The most frequent
  /// cell is left to its entry, unless repeats are more frequent still.
  void mark_repeats(size_t row, CellCounts& counts) {
    int16_t* symbols = symbols_ + grid_.get_lane_count(row);
    std::fill_n(symbols, grid_.pitch, kFirstEntrySymbol);
    if (row == 0) return;
    count_cells(row, row + 1, counts);
    const uint32_t frequent_id =
        std::ranges::max(counts.get_ids(), {}, [&](uint32_t id) { return counts.get_count(id); });
    const uint32_t* ids = &ids_[grid_.get_lane_count(row)];
    const uint32_t* previous_ids = ids - grid_.pitch;
    uint64_t repeat_count = 0;
    uint64_t frequent_repeat_count = 0;
    for (size_t sample = 0; sample < grid_.sample_count; ++sample) {
      repeat_count += ids[sample] == previous_ids[sample];
      frequent_repeat_count += (ids[sample] == previous_ids[sample]) & (ids[sample] == frequent_id);
    }
    const bool is_exempt = counts.get_count(frequent_id) >= std::max<uint64_t>(repeat_count, 2);
    uint64_t pair_count = 0;
    for (const uint32_t id : counts.get_ids()) {
      if (!is_exempt || id != frequent_id)
        pair_count += counts.get_count(id) * (counts.get_count(id) - 1);
    }
    if ((repeat_count - (is_exempt ? frequent_repeat_count : 0)) * grid_.sample_count <=
        pair_count * 2)
      return;
    for (size_t sample = 0; sample < grid_.sample_count; ++sample) {
      if (ids[sample] == previous_ids[sample] && (!is_exempt || ids[sample] != frequent_id))
        symbols[sample] = kRepeatSymbol;
    }
  }

  /// A rough size in bits of the counted cells with their own dictionary.
  template <typename Predicate>
  uint64_t estimate_size(const CellCounts& counts, Predicate is_known_entry) const {
    uint64_t size = 0;
    for (const uint32_t id : counts.get_ids()) {
      const uint64_t count = counts.get_count(id);
      const uint64_t byte_count = set_.get_cells()[id].size();
      if (count == 1) {
        size += byte_count * 6;
      } else {
        size += count * (std::bit_width(counts.get_total_count() / count) - 1) + 8 +
                (is_known_entry(id) ? 0 : byte_count * 8);
      }
    }
    return size;
  }

  /// Also sets the symbols of the counted rows.
  Dictionary build_dictionary(size_t first_row, size_t end_row, const CellCounts& counts,
                              size_t max_entry_count) {
    std::vector<std::pair<int64_t, uint32_t>> candidates;
    for (const uint32_t id : counts.get_ids()) {
      entry_symbols_[id] = kLiteralSymbol;
      if (counts.get_count(id) >= 2)
        candidates.emplace_back(-static_cast<int64_t>(counts.get_count(id)), id);
    }
    std::ranges::sort(candidates);
    Dictionary entries;
    for (const auto& [negated_count, id] : candidates) {
      const ByteSpan cell = set_.get_cells()[id];
      if (entries.size() == max_entry_count || entry_byte_count_ + cell.size() > kMaxEntryByteCount)
        break;
      entry_symbols_[id] = static_cast<int16_t>(entries.empty() ? kFirstEntrySymbol
                                                                : kLiteralSymbol + entries.size());
      entries.push_back(cell);
      entry_byte_count_ += cell.size();
    }
    visit_cells(first_row, end_row,
                [&](size_t lane) { symbols_[lane] = entry_symbols_[ids_[lane]]; });
    return entries;
  }

  const Grid& grid_;
  size_t row_count_;
  int16_t* symbols_;
  CellSet set_;
  Plane<uint32_t> ids_;
  /// By id, for the dictionary that is being built.
  std::vector<int16_t> entry_symbols_;
  size_t entry_byte_count_ = 0;
};

}  // namespace

std::vector<Dictionary> build_dictionaries(const Grid& grid, std::span<const OpaqueRow> rows,
                                           int16_t* symbols) {
  return DictionaryBuilder(grid, rows, symbols).build_dictionaries();
}

}  // namespace fidelis::codec
