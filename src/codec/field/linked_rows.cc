#include "codec/field/linked_rows.h"

#include <optional>

namespace fidelis::codec {
namespace {

/// Per row: the distance back to its reference row or 0, and its frequency class.
struct RowLinks {
  Plane<int32_t> distances;
  Plane<int32_t> classes;
};

/// Class 0 has no non-zero symbol. The limits of the others are about 2.5 times apart.
int32_t get_frequency_class(uint32_t nonzero_count, uint32_t sample_count) {
  constexpr uint32_t kInverseFractions[] = {160, 64, 26, 11, 5, 3};
  int32_t frequency_class = nonzero_count != 0;
  for (const uint32_t inverse : kInverseFractions)
    frequency_class += nonzero_count * inverse > sample_count;
  return frequency_class;
}

/// A rough size of a row, in bits.
uint32_t estimate_row_size(uint32_t nonzero_count, uint32_t sample_count) {
  if (nonzero_count == 0) return 0;
  return nonzero_count * (std::bit_width(sample_count / nonzero_count) + 2);
}

[[gnu::always_inline]] inline uint32_t count_differences(const int16_t* row,
                                                         const int16_t* reference,
                                                         size_t lane_count) {
  uint16_t count = 0;
  for (size_t lane = 0; lane < lane_count; ++lane) {
    count += (row[lane] != reference[lane]) & (row[lane] != kIgnoredSymbol);
  }
  return count;
}

/// The low two bits of the first 256 symbols of recent rows, stored so that one vector operation
/// compares a row with several of them.
class RowSignatures {
 public:
  static constexpr size_t kWordCount = 8;
  using Signature = std::array<uint64_t, kWordCount>;

  /// `capacity` is a power of two, unless no row is added.
  explicit RowSignatures(size_t capacity)
      : capacity_(capacity), words_(capacity * kWordCount), rows_(capacity) {}

  /// Sets `mask` to one bit for each symbol that is not ignored.
  [[gnu::always_inline]] static Signature compute_signature(const int16_t* symbols,
                                                            size_t lane_count, Signature& mask) {
    constexpr size_t kLaneCount = sizeof(Signature) / 2;
    std::array<uint16_t, kLaneCount> bits{};
    std::array<uint16_t, kLaneCount> mask_bits{};
    for (size_t step = 0; step < std::min<size_t>(lane_count / kLaneCount, 8); ++step) {
#pragma clang loop unroll(disable)
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        const int16_t symbol = symbols[step * kLaneCount + lane];
        const bool is_known = symbol != kIgnoredSymbol;
        bits[lane] = bits[lane] * 4 + (is_known ? symbol & 3 : 0);
        mask_bits[lane] = mask_bits[lane] * 4 + is_known;
      }
    }
    mask = std::bit_cast<Signature>(mask_bits);
    return std::bit_cast<Signature>(bits);
  }

  [[gnu::always_inline]] void add_row(uint32_t row, const Signature& signature) {
    const size_t slot = added_count_++ & (capacity_ - 1);
    rows_[slot] = row;
    for (size_t word = 0; word < kWordCount; ++word)
      words_[word * capacity_ + slot] = signature[word];
  }

  /// Returns the most similar row, and of several the last.
  [[gnu::always_inline]] std::optional<uint32_t> find_nearest_row(const Signature& signature,
                                                                  const Signature& mask) const {
    uint64_t best = UINT64_MAX;
    for (size_t slot = 0; slot < std::min(added_count_, capacity_); ++slot) {
      uint64_t difference_count = 0;
#pragma unroll
      for (size_t word = 0; word < kWordCount; ++word) {
        const uint64_t bits = words_[word * capacity_ + slot] ^ signature[word];
        difference_count += std::popcount((bits | bits >> 1) & mask[word]);
      }
      best = std::min(best, difference_count << 32 | ~rows_[slot]);
    }
    return added_count_ == 0 ? std::nullopt : std::optional(~static_cast<uint32_t>(best));
  }

 private:
  size_t capacity_;
  size_t added_count_ = 0;
  Plane<uint64_t> words_;
  Plane<uint32_t> rows_;
};

class RowLinker {
 public:
  RowLinker(const PlaneCoder& coder, size_t search_row_count, int16_t* symbols)
      : grid_(coder.get_grid()),
        is_coarse_(coder.has_minimal_site_columns()),
        min_linked_count_(search_row_count == 0 ? UINT32_MAX
                          : is_coarse_          ? grid_.sample_count / 4 + 2
                                                : 2),
        signatures_(search_row_count),
        symbols_(symbols),
        zero_row_(grid_.pitch, 0) {}

  /// Chooses the reference of `row`, and writes what remains to `residuals` unless that is nothing.
  [[gnu::always_inline]] void link_row(uint32_t row, const RowLinks& links, int16_t* residuals) {
    int16_t* lanes = symbols_ + grid_.get_lane_count(row);
    const uint32_t nonzero_count = count_differences(lanes, zero_row_.data(), grid_.pitch);
    const Candidate best = nonzero_count >= min_linked_count_ ? find_reference(row, nonzero_count)
                                                              : Candidate{row, nonzero_count};
    links.distances[row] = static_cast<int32_t>(row - best.row);
    links.classes[row] = is_coarse_ ? 1 + (best.count * 8 > grid_.sample_count)
                                    : get_frequency_class(best.count, grid_.sample_count);
    if (nonzero_count == 0 && !is_coarse_) return;
    const int16_t* reference =
        best.row == row ? zero_row_.data() : symbols_ + grid_.get_lane_count(best.row);
    visit_lanes(grid_.pitch, [=](size_t lane) {
      lanes[lane] = lanes[lane] == kIgnoredSymbol ? reference[lane] : lanes[lane];
      residuals[lane] = static_cast<int16_t>(lanes[lane] ^ reference[lane]);
    });
  }

 private:
  static constexpr uint32_t kReferenceBitCount = 12;

  struct Candidate {
    uint32_t row;
    uint32_t count;
  };

  /// Returns the best row and its differences, or `row` itself; later rows may refer to `row`.
  [[gnu::always_inline]] Candidate find_reference(uint32_t row, uint32_t nonzero_count) {
    const int16_t* lanes = symbols_ + grid_.get_lane_count(row);
    RowSignatures::Signature mask;
    const auto signature = RowSignatures::compute_signature(lanes, grid_.pitch, mask);
    const std::optional<uint32_t> nearest_row = signatures_.find_nearest_row(signature, mask);
    signatures_.add_row(row, signature);
    if (!nearest_row) return {row, nonzero_count};
    const uint32_t count =
        count_differences(lanes, symbols_ + grid_.get_lane_count(*nearest_row), grid_.pitch);
    const bool is_smaller =
        count < nonzero_count && estimate_row_size(count, grid_.sample_count) + kReferenceBitCount <
                                     estimate_row_size(nonzero_count, grid_.sample_count);
    return is_smaller ? Candidate{*nearest_row, count} : Candidate{row, nonzero_count};
  }

  const Grid& grid_;
  /// Two classes and few references keep the site columns short.
  bool is_coarse_;
  uint32_t min_linked_count_;
  RowSignatures signatures_;
  int16_t* symbols_;
  Plane<int16_t> zero_row_;
};

/// Lists the rows for which `column` is not 0, and returns their number.
uint32_t list_nonzero_rows(const Plane<int32_t>& column, uint32_t row_count, uint32_t* rows) {
  return run_vectorized([=, values = column.data()] {
    uint32_t count = 0;
    for (uint32_t row = 0; row < row_count; ++row) {
      rows[row] = row;
      count += values[row] != 0;
    }
    if (count == 0 || count == row_count) return count;
    for (uint32_t row = 0, index = 0; row < row_count; ++row) {
      rows[index] = row;
      index += values[row] != 0;
    }
    return count;
  });
}

/// Moves consecutive `residuals` to the rows of `coded`, and clears the other rows.
void spread_rows(size_t pitch, uint32_t row_count, const CodedRows& coded, const int16_t* residuals,
                 int16_t* symbols) {
  std::fill_n(symbols, row_count * pitch, 0);
  for (size_t index = 0; index < coded.rows.size(); ++index) {
    if (pitch == 1) {
      symbols[coded.rows[index]] = residuals[index];
    } else {
      std::copy_n(residuals + index * pitch, pitch, symbols + coded.rows[index] * pitch);
    }
  }
}

/// `residuals` has the rows of `coded`. Decoding fills `symbols` with them and with zeros.
void code_residuals(PlaneCoder& coder, unsigned stream, uint32_t row_count, const CodedRows& coded,
                    int16_t* residuals, int16_t* symbols) {
  if (coder.try_decode_rows(stream, row_count, coded, symbols)) return;
  const Grid& grid = coder.get_grid();
  const Plane<uint8_t> contexts =
      broadcast_column(grid, coded.rows.size(), coded.contexts, kContextCount - 1);
  const bool is_in_place = coder.is_decoding() && coded.rows.size() == row_count;
  coder.code_symbols(stream, coded.rows.size(), contexts.data(), is_in_place ? symbols : residuals);
  if (coder.is_decoding() && !is_in_place)
    spread_rows(grid.pitch, row_count, coded, residuals, symbols);
}

void add_reference_rows(PlaneCoder& coder, uint32_t row_count, const RowLinks& links,
                        int16_t* symbols) {
  const Plane<uint32_t> linked_rows(row_count);
  const uint32_t linked_count = list_nonzero_rows(links.distances, row_count, linked_rows.data());
  run_vectorized([&, pitch = size_t{coder.get_grid().pitch}] {
    for (const uint32_t row : std::span(linked_rows.data(), linked_count)) {
      const uint32_t distance = links.distances[row];
      if (distance > row) return coder.set_failed();
      int16_t* lanes = symbols + row * pitch;
      const int16_t* reference = lanes - distance * pitch;
      visit_lanes(pitch, [=](size_t lane) {
        lanes[lane] = static_cast<int16_t>(lanes[lane] ^ reference[lane]);
      });
    }
  });
}

}  // namespace

void code_linked_rows(PlaneCoder& coder, uint32_t row_count, const LinkedRowOptions& options,
                      int16_t* symbols) {
  const Grid& grid = coder.get_grid();
  const RowLinks links{Plane<int32_t>(row_count), Plane<int32_t>(row_count)};
  const Plane<int16_t> residuals = grid.allocate_plane<int16_t>(row_count);
  if (coder.is_encoding()) {
    run_vectorized([&] {
      RowLinker linker(coder, options.search_row_count, symbols);
      for (uint32_t row = 0, coded_count = 0; row < row_count; ++row) {
        linker.link_row(row, links, &residuals[grid.get_lane_count(coded_count)]);
        coded_count += links.classes[row] != 0;
      }
    });
  }
  coder.code_site_column(links.distances.data(), row_count);
  coder.code_site_column(links.classes.data(), row_count);

  const Plane<uint32_t> coded_rows(row_count);
  const uint32_t coded_count = list_nonzero_rows(links.classes, row_count, coded_rows.data());
  if (options.row_kinds != nullptr) {
    for_each_lane(Grid(1), row_count,
                  [classes = links.classes.data(), kinds = options.row_kinds](size_t row) {
                    classes[row] = (classes[row] & 7) + kinds[row] * 8;
                  });
  }
  const bool has_all_rows = coded_count == row_count;
  for (uint32_t index = 0; index < coded_count && !has_all_rows; ++index)
    links.classes[index] = links.classes[coded_rows[index]];
  code_residuals(coder, options.stream, row_count,
                 {{coded_rows.data(), coded_count}, links.classes.data()}, residuals.data(),
                 symbols);
  if (coder.is_decoding()) add_reference_rows(coder, row_count, links, symbols);
}

}  // namespace fidelis::codec
