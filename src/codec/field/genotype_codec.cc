#include "codec/field/genotype_codec.h"

#include <cstring>

#include "codec/field/linked_rows.h"

// A cell is a word of two BCF bytes. It is coded as a kind (ploidy, phase, missing), two bits that
// say which alleles are not REF, and at multi-allelic sites which ALT those are.
namespace fidelis::codec {
namespace {

/// Bit 0 turns a kind into its missing call.
enum CellKind : int16_t {
  kUnphased,
  kUnphasedMissing,
  kPhased,
  kPhasedMissing,
  kHaploid,
  kHaploidMissing,
  /// VCF 4.4 also sets the phase bit of the first allele.
  kBothPhased,
  kIrregular,
};

/// A row's style is its usual kind, plus this if ALT is the major allele.
constexpr int32_t kFlippedStyle = 1;
constexpr uint16_t kEndOfVectorByte = 0x81;
/// Stands for an irregular cell until its own word is decoded.
constexpr uint16_t kIrregularWord = 0x8181;

/// What the kinds of a block need, in ascending order of cost.
enum KindRange : int32_t { kUsualKinds, kUsualOrMissingKinds, kRegularKinds, kAllKinds };

enum Stream : unsigned {
  kKindStream,
  kAlleleStream,
  kFirstAlternateStream,
  kSecondAlternateStream,
  kIrregularStream
};

[[gnu::always_inline]] inline int16_t get_cell_kind(uint16_t word, uint16_t allele_count) {
  const uint16_t first = word & 0xff;
  const uint16_t second = word >> 8;
  const bool has_first = static_cast<uint16_t>((first >> 1) - 1) < allele_count;
  const bool has_second = static_cast<uint16_t>((second >> 1) - 1) < allele_count;
  const uint16_t phases = word & 0x0101;
  const int16_t diploid_kind = phases == 0        ? kUnphased
                               : phases == 0x0100 ? kPhased
                               : phases == 0x0101 ? kBothPhased
                                                  : kIrregular;
  const int16_t haploid_kind = (word & 0xff01) == kEndOfVectorByte << 8 ? kHaploid : kIrregular;
  const int16_t missing_kind = word == 0                       ? kUnphasedMissing
                               : word == 0x0100                ? kPhasedMissing
                               : word == kEndOfVectorByte << 8 ? kHaploidMissing
                                                               : kIrregular;
  return !has_first ? missing_kind : has_second ? diploid_kind : haploid_kind;
}

/// Unphased and haploid rows use a Gray code, in which the symbol is the dosage.
[[gnu::always_inline]] inline bool is_dosage_style(int16_t style) { return (style & kPhased) == 0; }

/// `bits` has the first allele in bit 1. Swapping keeps 0/1 at symbol 1 in a flipped dosage row.
[[gnu::always_inline]] inline int16_t flip_allele_bits(int16_t bits, int16_t style) {
  const auto swapped = static_cast<int16_t>((bits >> 1 | bits << 1) & 3);
  const auto flipped = static_cast<int16_t>((is_dosage_style(style) ? swapped : bits) ^ 3);
  return (style & kFlippedStyle) != 0 ? flipped : bits;
}

/// Its own inverse.
[[gnu::always_inline]] inline int16_t apply_gray_code(int16_t bits, int16_t style) {
  return static_cast<int16_t>(is_dosage_style(style) ? bits ^ bits >> 1 : bits);
}

/// Returns the word of a cell whose ALT alleles are all 1.
[[gnu::always_inline]] inline uint16_t build_word(int16_t kind, int16_t allele_bits) {
  const uint16_t first = 2 + (allele_bits & 2) + (kind == kBothPhased);
  const uint16_t second = 2 + (allele_bits & 1) * 2;
  const uint16_t phase = (kind & kPhased) << 7;
  const bool is_haploid = (kind & 6) == kHaploid;
  const uint16_t alleles = is_haploid ? second : first | second << 8;
  const uint16_t word =
      ((kind & 1) != 0 ? 0 : alleles) | (is_haploid ? kEndOfVectorByte << 8 : phase);
  return kind == kIrregular ? kIrregularWord : word;
}

[[gnu::always_inline]] inline uint16_t join_cell(int16_t kind, int16_t symbol, int16_t style) {
  return build_word(kind, flip_allele_bits(apply_gray_code(symbol, style), style));
}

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
  const int second_shift = usual_kind == kHaploid ? 1 : 9;
  int16_t balance = 0;
  uint16_t missing_bits = 0;
  uint16_t other_bits = 0;
  visit_lanes(count, [=, &balance, &missing_bits, &other_bits](size_t lane) {
    const bool is_missing = (words[lane] == missing_word) & has_missing_kind;
    // Allele 1 differs from allele 0 in bits 1 and 2.
    const uint16_t difference = is_missing ? 0 : words[lane] ^ reference_word;
    const auto bits = static_cast<int16_t>((difference & 2) | (difference >> second_shift & 1));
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

class GenotypeCoder {
 public:
  GenotypeCoder(PlaneCoder& coder, const SiteOrder& order, FieldPlanes& field)
      : coder_(coder),
        grid_(coder.get_grid()),
        order_(order),
        field_(field),
        words_(reinterpret_cast<uint16_t*>(field.values[0].data())),
        styles_(order.row_count),
        kinds_(grid_.allocate_plane<int16_t>(order.row_count)),
        allele_storage_(coder.is_encoding() ? grid_.allocate_plane<int16_t>(order.row_count)
                                            : Plane<int16_t>()),
        alleles_(coder.is_encoding() ? allele_storage_.data() : field.values[0].data()) {}

  void code_rows() {
    const uint32_t row_count = order_.row_count;
    if (coder_.is_encoding()) run_vectorized([this] { [[clang::always_inline]] split_rows(); });
    coder_.code_site_column(styles_.data(), row_count);
    coder_.code_site_column(&kind_range_, 1);
    const Plane<int32_t> is_phased(row_count);
    for (size_t row = 0; row < row_count; ++row) is_phased[row] = styles_[row] / kPhased & 1;
    if (kind_range_ != kUsualKinds)
      code_linked_rows(coder_, row_count, {kKindStream, 2, nullptr}, kinds_.data());
    code_linked_rows(
        coder_, row_count,
        {kAlleleStream, coder_.has_minimal_site_columns() ? 0U : 64U, is_phased.data()}, alleles_);
    if (coder_.is_decoding()) join_rows();
    code_alternate_alleles();
    if (kind_range_ == kAllKinds) code_irregular_cells();
  }

 private:
  void split_rows() {
    int16_t style = kUnphased;
    for (size_t row = 0; row < order_.row_count; ++row) {
      const size_t first_lane = grid_.get_lane_count(row);
      load_row(row, words_ + first_lane);
      const uint16_t allele_count = row < order_.multiallelic_row_count ? 63 : 2;
      const size_t sample_count = field_.numeric_counts[row] != 0 ? grid_.sample_count : 0;
      [[clang::always_inline]] style = split_row(first_lane, sample_count, allele_count, style & 6);
      styles_[row] = style;
      if (sample_count == grid_.pitch) continue;
      std::fill(&kinds_[first_lane + sample_count], &kinds_[first_lane + grid_.pitch], 0);
      std::fill(&alleles_[first_lane + sample_count], &alleles_[first_lane + grid_.pitch], 0);
    }
  }

  [[gnu::always_inline]] void load_row(size_t row, uint16_t* words) const {
    const uint8_t* cells = field_.cells[row];
    const int32_t ploidy = field_.numeric_counts[row];
    std::fill(words + (ploidy != 0 ? grid_.sample_count : 0), words + grid_.pitch, 0);
    if (ploidy == 2) std::memcpy(words, cells, size_t{grid_.sample_count} * 2);
    if (ploidy != 1) return;
    visit_lanes(grid_.sample_count,
                [=](size_t lane) { words[lane] = cells[lane] | kEndOfVectorByte << 8; });
  }

  /// Fills one row of `kinds_` and `alleles_`, and returns its style.
  int16_t split_row(size_t first_lane, size_t sample_count, uint16_t allele_count,
                    int16_t usual_kind) {
    const uint16_t* words = words_ + first_lane;
    int16_t* kinds = &kinds_[first_lane];
    int16_t* alleles = &alleles_[first_lane];
    const RowCounts counts = split_usual_cells(words, sample_count, usual_kind, kinds, alleles);
    int16_t balance = counts.balance;
    if (counts.has_other_cells) {
      balance = split_any_cells(words, sample_count, allele_count, kinds, alleles);
      usual_kind = choose_usual_kind({kinds, sample_count}, usual_kind);
    } else if (counts.has_missing_cells) {
      kind_range_ = std::max<int32_t>(kind_range_, kUsualOrMissingKinds);
    }
    const auto style = static_cast<int16_t>(
        usual_kind | (balance > 0 && !coder_.has_minimal_site_columns() ? kFlippedStyle : 0));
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

  void join_rows() {
    if (kind_range_ == kUsualKinds) return join_usual_rows<false>();
    if (kind_range_ == kUsualOrMissingKinds) return join_usual_rows<true>();
    for_each_cell(
        grid_, order_.row_count,
        [words = words_, styles = styles_.data(), kinds = kinds_.data()](size_t row, size_t lane) {
          const auto style = static_cast<int16_t>(styles[row]);
          words[lane] = join_cell(static_cast<int16_t>(kinds[lane] ^ (style & 6)),
                                  static_cast<int16_t>(words[lane]), style);
        });
  }

  /// With one kind, each bit of the symbol toggles fixed bits of the word.
  template <bool kHasMissingCells>
  void join_usual_rows() {
    const Plane<uint16_t> columns(size_t{order_.row_count} * 4);
    uint16_t* bases = columns.data();
    uint16_t* low_toggles = bases + order_.row_count;
    uint16_t* high_toggles = low_toggles + order_.row_count;
    uint16_t* missing_words = high_toggles + order_.row_count;
    for_each_lane(Grid(1), order_.row_count, [=, styles = styles_.data()](size_t row) {
      const auto style = static_cast<int16_t>(styles[row]);
      const auto kind = static_cast<int16_t>(style & 6);
      const uint16_t base = join_cell(kind, 0, style);
      bases[row] = base;
      low_toggles[row] = join_cell(kind, 1, style) ^ base;
      high_toggles[row] = join_cell(kind, 2, style) ^ base;
      missing_words[row] = build_word(static_cast<int16_t>(kind | 1), 0);
    });
    for_each_cell(grid_, order_.row_count,
                  [=, words = words_, kinds = kinds_.data()](size_t row, size_t lane) {
                    const uint16_t symbol = words[lane];
                    const uint16_t word = bases[row] ^
                                          static_cast<uint16_t>((symbol & 1) * low_toggles[row]) ^
                                          static_cast<uint16_t>((symbol >> 1) * high_toggles[row]);
                    const uint16_t missing_word = missing_words[row];
                    words[lane] = kHasMissingCells && kinds[lane] != 0 ? missing_word : word;
                  });
  }

  /// Whether the byte at `shift` is an ALT allele of a regular cell.
  [[gnu::always_inline]] static bool is_alternate(uint16_t word, int16_t kind, unsigned shift) {
    return (static_cast<uint16_t>((word >> shift & 0xff) - 4) < 124) & (kind != kIrregular);
  }

  /// Per multi-allelic row: 0 if all ALT alleles are 1, up to 4 if nearly none is.
  void classify_alternate_alleles(int32_t* row_classes) const {
    run_vectorized([&] {
      for (size_t row = 0; row < order_.multiallelic_row_count; ++row) {
        uint32_t count = 0;
        uint32_t higher_count = 0;
        const auto* bytes = reinterpret_cast<const int8_t*>(words_ + grid_.get_lane_count(row));
        for (size_t index = 0; index < size_t{grid_.pitch} * 2; ++index) {
          count += bytes[index] >= 4;
          higher_count += bytes[index] >= 6;
        }
        row_classes[row] = (higher_count > 0) + (higher_count * 8 > count) +
                           (higher_count * 2 > count) + (higher_count * 8 > count * 7);
      }
    });
  }

  void code_alternate_alleles() {
    const uint32_t row_count = order_.multiallelic_row_count;
    const Plane<int32_t> row_classes(row_count, 1);
    if (kind_range_ == kUsualKinds) std::fill_n(kinds_.data(), grid_.get_lane_count(row_count), 0);
    if (coder_.is_encoding() && !coder_.has_minimal_site_columns())
      classify_alternate_alleles(row_classes.data());
    coder_.code_site_column(row_classes.data(), row_count);
    const Plane<uint8_t> contexts = grid_.allocate_plane<uint8_t>(row_count);
    const Plane<int16_t> symbols = grid_.allocate_plane<int16_t>(row_count);
    for (const unsigned shift : {0, 8}) {
      for_each_cell(
          grid_, row_count,
          [=, words = words_, styles = styles_.data(), kinds = kinds_.data(),
           row_classes = row_classes.data(), contexts = contexts.data(),
           symbols = symbols.data()](size_t row, size_t lane) {
            const uint16_t word = words[lane];
            const uint16_t first = shift == 0 ? 0 : word & 0xff;
            const auto row_class = static_cast<uint16_t>(std::min<uint32_t>(row_classes[row], 4));
            const auto context =
                static_cast<uint8_t>(row_class + (first >= 4 ? 5 : 0) + (first >= 6 ? 5 : 0));
            const bool is_coded =
                is_alternate(word, static_cast<int16_t>(kinds[lane] ^ (styles[row] & 6)), shift) &
                (row_class != 0);
            contexts[lane] = is_coded ? context : kSkippedContext;
            symbols[lane] = static_cast<int16_t>(((word >> shift & 0xff) >> 1) - 2);
          });
      coder_.code_symbols(kFirstAlternateStream + shift / 8, row_count, contexts.data(),
                          symbols.data());
      if (coder_.is_encoding()) continue;
      for_each_lane(grid_, row_count, [=, words = words_, symbols = symbols.data()](size_t lane) {
        words[lane] += (symbols[lane] & 63) << (shift + 1);
      });
    }
  }

  void code_irregular_cells() {
    const Plane<uint8_t> contexts = grid_.allocate_plane<uint8_t>(order_.row_count);
    for_each_cell(grid_, order_.row_count,
                  [styles = styles_.data(), kinds = kinds_.data(), contexts = contexts.data()](
                      size_t row, size_t lane) {
                    contexts[lane] =
                        (kinds[lane] ^ (styles[row] & 6)) == kIrregular ? 0 : kSkippedContext;
                  });
    // The kinds have served their purpose, so their plane holds the words as symbols.
    int16_t* symbols = coder_.is_encoding() ? field_.values[0].data() : kinds_.data();
    coder_.code_symbols(kIrregularStream, order_.row_count, contexts.data(), symbols);
    if (coder_.is_encoding()) return;
    for_each_lane(grid_, order_.row_count,
                  [=, words = words_, contexts = contexts.data()](size_t lane) {
                    const uint16_t irregular_word = symbols[lane];
                    words[lane] = contexts[lane] == 0 ? irregular_word : words[lane];
                  });
  }

  PlaneCoder& coder_;
  const Grid& grid_;
  const SiteOrder& order_;
  FieldPlanes& field_;
  uint16_t* words_;
  Plane<int32_t> styles_;
  /// Each cell's kind XOR its row's usual one.
  Plane<int16_t> kinds_;
  Plane<int16_t> allele_storage_;
  /// When decoding, the words replace these symbols in place.
  int16_t* alleles_;
  int32_t kind_range_ = kUsualKinds;
};

CallPlanes allocate_calls(const Grid& grid, uint32_t row_count) {
  return {grid.allocate_plane<uint8_t>(row_count), grid.allocate_plane<uint8_t>(row_count),
          grid.allocate_plane<uint8_t>(row_count)};
}

}  // namespace

void code_genotypes(PlaneCoder& coder, const SiteOrder& order, FieldPlanes& field) {
  GenotypeCoder(coder, order, field).code_rows();
}

CallPlanes summarize_calls(const Grid& grid, uint32_t row_count, const FieldPlanes* genotypes) {
  CallPlanes calls = allocate_calls(grid, row_count);
  if (genotypes == nullptr) {
    std::fill_n(calls.states.data(), grid.get_lane_count(row_count), kMissingCall);
    std::fill_n(calls.low_alleles.data(), grid.get_lane_count(row_count), 0);
    std::fill_n(calls.high_alleles.data(), grid.get_lane_count(row_count), 0);
    return calls;
  }
  for_each_cell(grid, row_count,
                [words = genotypes->values[0].data(), ploidies = genotypes->numeric_counts.data(),
                 states = calls.states.data(), lows = calls.low_alleles.data(),
                 highs = calls.high_alleles.data()](size_t row, size_t lane) {
                  const uint16_t word = words[lane];
                  const bool is_haploid = word >> 8 == kEndOfVectorByte;
                  const uint16_t first = ((word & 0xff) >> 1) - 1;
                  const uint16_t second = is_haploid ? first : (word >> 9) - 1;
                  const uint16_t high = std::max(first, second);
                  const bool is_missing = (high >= 63) | (ploidies[row] == 0);
                  const uint8_t state = is_haploid  ? kHaploidCall
                                        : high != 0 ? kAlternateCall
                                                    : kReferenceCall;
                  states[lane] = is_missing ? uint8_t{kMissingCall} : state;
                  lows[lane] = is_missing ? 0 : std::min(first, second);
                  highs[lane] = is_missing ? 0 : high;
                });
  return calls;
}

CallPlanes localize_calls(const Grid& grid, uint32_t row_count, const CallPlanes& calls) {
  CallPlanes local = allocate_calls(grid, row_count);
  std::copy_n(calls.states.data(), grid.get_lane_count(row_count), local.states.data());
  for_each_lane(grid, row_count,
                [lows = calls.low_alleles.data(), highs = calls.high_alleles.data(),
                 local_lows = local.low_alleles.data(),
                 local_highs = local.high_alleles.data()](size_t lane) {
                  local_lows[lane] = lows[lane] != 0;
                  local_highs[lane] = (lows[lane] != 0) + (highs[lane] != lows[lane]);
                });
  return local;
}

}  // namespace fidelis::codec
