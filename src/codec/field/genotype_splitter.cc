#include "codec/field/genotype_splitter.h"

#include <cstring>

#include "codec/field/genotype_word.h"
#include "codec/field/linked_rows.h"

namespace fidelis::codec {
namespace {

struct RowCounts {
  /// Homozygous ALT cells minus homozygous REF cells.
  int16_t balance;
  bool has_missing_cells;
  bool has_other_cells;
};

/// The fast case of split_any_cells(): cells of `usual_kind` with alleles 0 and 1, or missing ones.
/// Writes kinds already XORed with `usual_kind`.
[[gnu::always_inline]] inline RowCounts split_usual_cells(const uint16_t* words, size_t count,
                                                          int16_t usual_kind, int16_t* kinds,
                                                          int16_t* alleles) {
  const uint16_t reference_word = build_word(usual_kind, 0);

  const uint16_t missing_word = build_word(static_cast<int16_t>(usual_kind | 1), 0);
  const bool has_missing_kind = usual_kind != kBothPhased;
  const uint16_t allele_mask = usual_kind == kHaploid ? 0x0002 : 0x0202;
  const uint16_t second_mask = usual_kind == kHaploid ? 0x0002 : 0x0200;
  int16_t balance = 0;
  uint16_t missing_bits = 0;
  uint16_t other_bits = 0;
  visit_lanes(count, [=, &balance, &missing_bits, &other_bits](size_t lane) {
    const bool is_missing = (words[lane] == missing_word) & has_missing_kind;
    // Allele 1 differs from allele 0 in bits 1 and 2.
    const uint16_t difference = is_missing ? 0 : words[lane] ^ reference_word;
    const bool is_second_alternate = static_cast<uint16_t>(difference & second_mask) != 0;
    const auto bits = static_cast<int16_t>((difference & 2) + is_second_alternate);
    other_bits |= difference ^ static_cast<uint16_t>((difference & allele_mask) * 3);
    missing_bits |= is_missing;
    kinds[lane] = is_missing;
    alleles[lane] = is_missing ? kIgnoredSymbol : bits;
    balance = static_cast<int16_t>(balance + (bits == 3) - (bits == 0));
  });
  return {balance, missing_bits != 0, other_bits != 0};
}

/// Writes each cell's kind and allele bits, and returns RowCounts::balance.
[[gnu::always_inline]] inline int16_t split_any_cells(const uint16_t* words, size_t count,
                                                      uint16_t allele_count, int16_t* kinds,
                                                      int16_t* alleles) {
  int16_t balance = 0;
  visit_lanes(count, [=, &balance](size_t lane) {
    const uint16_t word = words[lane];
    const int16_t kind = get_cell_kind(word, allele_count);
    const uint16_t first = word & 0xff;
    const uint16_t second = kind == kHaploid ? first : word >> 8;
    const auto bits = static_cast<int16_t>((first >= 4 ? 2 : 0) + (second >= 4));
    const int16_t symbol = (kind & 1) != 0 ? kIgnoredSymbol : bits;
    kinds[lane] = kind;
    alleles[lane] = symbol;
    balance = static_cast<int16_t>(balance + (symbol == 3) - (symbol == 0));
  });
  return balance;
}

class GenotypeSplitter {
 public:
  GenotypeSplitter(const Grid& grid, const SiteOrder& order, const FieldPlanes& field,
                   bool may_flip_rows, const GenotypePlanes& planes)
      : grid_(grid), order_(order), field_(field), may_flip_rows_(may_flip_rows), planes_(planes) {}

  [[gnu::always_inline]] KindRange split_rows() {
    int16_t style = kUnphased;
    for (size_t row = 0; row < order_.row_count; ++row) {
      const size_t first_lane = grid_.get_lane_count(row);
      prefetch_cells(field_, row, order_.row_count, grid_.sample_count);
      load_row(row, planes_.words + first_lane);
      const uint16_t allele_count = row < order_.multiallelic_row_count ? 63 : 2;
      const size_t sample_count = field_.numeric_counts[row] != 0 ? grid_.sample_count : 0;
      [[clang::always_inline]] style = split_row(first_lane, sample_count, allele_count, style & 6);
      planes_.styles[row] = style;
      if (sample_count == grid_.pitch) continue;
      std::fill(&planes_.kinds[first_lane + sample_count], &planes_.kinds[first_lane + grid_.pitch],
                0);
      std::fill(&planes_.symbols[first_lane + sample_count],
                &planes_.symbols[first_lane + grid_.pitch], 0);
    }
    return static_cast<KindRange>(kind_range_);
  }

 private:
  [[gnu::always_inline]] void load_row(size_t row, uint16_t* words) const {
    const uint8_t* cells = field_.cells[row];
    const int32_t ploidy = field_.numeric_counts[row];
    std::fill(words + (ploidy != 0 ? grid_.sample_count : 0), words + grid_.pitch, 0);
    if (ploidy == 2) std::memcpy(words, cells, size_t{grid_.sample_count} * 2);
    if (ploidy != 1) return;
    visit_lanes(grid_.sample_count,
                [=](size_t lane) { words[lane] = cells[lane] | kEndOfVectorByte << 8; });
  }

  /// Fills one row of the kinds and the symbols, and returns its style.
  int16_t split_row(size_t first_lane, size_t sample_count, uint16_t allele_count,
                    int16_t usual_kind) {
    const uint16_t* words = planes_.words + first_lane;
    int16_t* kinds = &planes_.kinds[first_lane];
    int16_t* alleles = &planes_.symbols[first_lane];
    const RowCounts counts = split_usual_cells(words, sample_count, usual_kind, kinds, alleles);
    int16_t balance = counts.balance;
    if (counts.has_other_cells) {
      balance = split_any_cells(words, sample_count, allele_count, kinds, alleles);
      usual_kind = choose_usual_kind({kinds, sample_count}, usual_kind);
    } else if (counts.has_missing_cells) {
      kind_range_ = std::max<int32_t>(kind_range_, kUsualOrMissingKinds);
    }
    const auto style =
        static_cast<int16_t>(usual_kind | (balance > 0 && may_flip_rows_ ? kFlippedStyle : 0));
    if (style == kPhased) return style;
    visit_lanes(sample_count, [=](size_t lane) {
      const int16_t bits = alleles[lane];
      const int16_t symbol = apply_gray_code(flip_allele_bits(bits, style), style);
      alleles[lane] = bits == kIgnoredSymbol ? kIgnoredSymbol : symbol;
    });
    return style;
  }

  /// Returns the kind of most cells, and XORs `kinds` with it.
  [[gnu::always_inline]] int16_t choose_usual_kind(std::span<int16_t> kinds, int16_t usual_kind) {
    uint16_t other_count = 0;
    uint16_t irregular_count = 0;
    for (const int16_t kind : kinds) {
      other_count += (kind & 6) != usual_kind;
      irregular_count += kind == kIrregular;
    }
    // The margin keeps the style constant where two kinds are about as frequent, as on chrX.
    if (size_t{other_count} * 3 > kinds.size() * 2) usual_kind = find_frequent_kind(kinds);
    int16_t bits = 0;
    for (int16_t& kind : kinds) {
      kind = static_cast<int16_t>(kind ^ usual_kind);
      bits = static_cast<int16_t>(bits | kind);
    }
    kind_range_ = std::max<int32_t>(
        kind_range_, irregular_count != 0 ? kAllKinds : std::min<int32_t>(bits, kRegularKinds));
    return usual_kind;
  }

  static int16_t find_frequent_kind(std::span<const int16_t> kinds) {
    std::array<uint32_t, 4> counts{};
    for (const int16_t kind : kinds) ++counts[kind / 2];
    return static_cast<int16_t>((std::ranges::max_element(counts) - counts.begin()) * 2);
  }

  Grid grid_;
  const SiteOrder& order_;
  const FieldPlanes& field_;
  bool may_flip_rows_;
  GenotypePlanes planes_;
  int32_t kind_range_ = kUsualKinds;
};

}  // namespace

KindRange split_genotypes(const Grid& grid, const SiteOrder& order, const FieldPlanes& field,
                          bool may_flip_rows, const GenotypePlanes& planes) {
  return run_vectorized(
      [&] { return GenotypeSplitter(grid, order, field, may_flip_rows, planes).split_rows(); });
}

}  // namespace fidelis::codec
