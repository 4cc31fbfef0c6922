#pragma once

#include "formats/tables/table_reader.h"

/// Decides what the columns of a table of variants mean (docs/reference/variants.md).
namespace fidelis {

inline constexpr size_t kNoColumn = SIZE_MAX;

struct VariantColumns {
  size_t contig = kNoColumn;
  size_t position = kNoColumn;
  size_t id = kNoColumn;
  /// Set if `id` is another column.
  size_t rs_id = kNoColumn;
  size_t reference = kNoColumn;
  size_t alternate = kNoColumn;
  size_t effect = kNoColumn;
  size_t other = kNoColumn;
  size_t inferred_other = kNoColumn;
  size_t end = kNoColumn;
  size_t length = kNoColumn;
  size_t info = kNoColumn;
  /// VEP's.
  size_t location = kNoColumn;
  size_t allele = kNoColumn;
  size_t uploaded = kNoColumn;
  size_t feature = kNoColumn;
  /// The PGS Catalog and the GWAS Catalog leave the position empty where they could not map it.
  bool is_harmonized = false;
  /// Several columns are named END, SVLEN or INFO.
  bool has_ambiguous_end = false;
  /// A .bim file, whose second allele is usually REF.
  bool prefers_other_as_reference = false;

  bool operator==(const VariantColumns&) const = default;
  bool is_vep() const { return location != kNoColumn && allele != kNoColumn && !has_positions(); }
  bool has_ordered_alleles() const { return reference != kNoColumn && alternate != kNoColumn; }
  bool has_positions() const {
    return contig != kNoColumn && position != kNoColumn &&
           (effect != kNoColumn || has_ordered_alleles());
  }
  /// Returns the columns in which every row needs a value.
  std::vector<size_t> list_required_columns() const;
};

inline constexpr VariantColumns kVcfColumns{
    .contig = 0, .position = 1, .id = 2, .reference = 3, .alternate = 4, .info = 7};

/// Whether `header` is that of a table of variants, and not a row or a comment with such a word.
bool is_variant_header(const TableHeader& header);
/// As TableParser::is_header_of().
bool is_variant_header_of(const TableRow& row, bool has_header_form);
/// As TableParser::is_data() and TableParser::is_row().
bool is_variant_data(const TableRow& row);
bool is_variant_row(const TableRow& row);

/// Errors: kInvalidArgument for two columns with one meaning, or if none identifies the variants.
Result<VariantColumns> find_variant_columns(const TableHeader& header);

/// For a row without a header. Returns no columns if its first cell is not a contig before a
/// position. Errors: kInvalidArgument for a position without alleles.
Result<std::optional<VariantColumns>> infer_position_columns(const TableCells& cells, bool is_bim);

/// Errors: kInvalidArgument unless `header` shows which allele its weights refer to.
Status check_effect_allele_column(const TableHeader& header);

/// Whether `text` is an rs number, CHROM:POS:REF:ALT or CHROM:POS.
bool has_variant_form(std::string_view text);
bool has_digit(std::string_view text);
bool is_integer(std::string_view text);
bool is_missing_value(std::string_view text);

}  // namespace fidelis
