#include "codec/field/genotype_codec.h"

#include "codec/field/genotype_splitter.h"
#include "codec/field/genotype_word.h"
#include "codec/field/linked_rows.h"

// Codes the kinds and the symbols, then at multi-allelic sites which ALT each non-REF allele is,
// and last the words of irregular cells.
namespace fidelis::codec {
namespace {

enum Stream : unsigned {
  kKindStream,
  kAlleleStream,
  kFirstAlternateStream,
  kSecondAlternateStream,
  kIrregularStream
};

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
    const bool is_coarse = coder_.has_minimal_site_columns();
    if (coder_.is_encoding()) {
      kind_range_ = split_genotypes(grid_, order_, field_, !is_coarse,
                                    {styles_.data(), words_, kinds_.data(), alleles_});
    }
    coder_.code_site_column(styles_.data(), row_count);
    coder_.code_site_column(&kind_range_, 1);
    const Plane<int32_t> is_phased(row_count);
    for (size_t row = 0; row < row_count; ++row) is_phased[row] = styles_[row] / kPhased & 1;
    if (kind_range_ != kUsualKinds)
      code_linked_rows(coder_, row_count, {kKindStream, 2, nullptr}, kinds_.data());
    code_linked_rows(coder_, row_count, {kAlleleStream, is_coarse ? 0U : 64U, is_phased.data()},
                     alleles_);
    if (coder_.is_decoding()) join_rows();
    code_alternate_alleles();
    if (kind_range_ == kAllKinds) code_irregular_cells();
  }

 private:
  void join_rows() {
    if (kind_range_ == kUsualKinds) return join_usual_rows<false>();
    if (kind_range_ == kUsualOrMissingKinds) return join_usual_rows<true>();
    for_each_cell(
        grid_, order_.row_count,
        [words = words_, kinds = kinds_.data()](size_t lane, int16_t style) {
          words[lane] = join_cell(static_cast<int16_t>(kinds[lane] ^ (style & 6)),
                                  static_cast<int16_t>(words[lane]), style);
        },
        styles_.data());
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
    for_each_cell(
        grid_, order_.row_count,
        [words = words_, kinds = kinds_.data()](size_t lane, int16_t base, int16_t low_toggle,
                                                int16_t high_toggle, int16_t missing_word) {
          const auto symbol = static_cast<int16_t>(words[lane]);
          const auto word =
              static_cast<int16_t>(base ^ (symbol & 1) * low_toggle ^ (symbol >> 1) * high_toggle);
          words[lane] = kHasMissingCells && kinds[lane] != 0 ? missing_word : word;
        },
        bases, low_toggles, high_toggles, missing_words);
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
          [=, words = words_, kinds = kinds_.data(), contexts = contexts.data(),
           symbols = symbols.data()](size_t lane, int16_t style, uint16_t coded_class) {
            const uint16_t word = words[lane];
            const uint16_t first = shift == 0 ? 0 : word & 0xff;
            const auto row_class = std::min<uint16_t>(coded_class, 4);
            const auto context =
                static_cast<uint8_t>(row_class + (first >= 4 ? 5 : 0) + (first >= 6 ? 5 : 0));
            const bool is_coded =
                is_alternate(word, static_cast<int16_t>(kinds[lane] ^ (style & 6)), shift) &
                (row_class != 0);
            contexts[lane] = is_coded ? context : kSkippedContext;
            symbols[lane] = static_cast<int16_t>(((word >> shift & 0xff) >> 1) - 2);
          },
          styles_.data(), row_classes.data());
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
    for_each_cell(
        grid_, order_.row_count,
        [kinds = kinds_.data(), contexts = contexts.data()](size_t lane, int16_t style) {
          contexts[lane] = (kinds[lane] ^ (style & 6)) == kIrregular ? 0 : kSkippedContext;
        },
        styles_.data());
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

}  // namespace

void code_genotypes(PlaneCoder& coder, const SiteOrder& order, FieldPlanes& field) {
  GenotypeCoder(coder, order, field).code_rows();
}

}  // namespace fidelis::codec
