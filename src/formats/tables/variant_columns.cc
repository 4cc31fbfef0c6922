#include "formats/tables/variant_columns.h"

#include <algorithm>
#include <functional>

#include "formats/tables/region_text.h"
#include "formats/tables/variant_list.h"
#include "model/number_text.h"

namespace fidelis {
namespace {

/// Alternatives, of which the first that a header has is used.
using ColumnChoices = std::vector<ColumnNames>;

const ColumnChoices kContigColumn = {
    {"hmchr", "hmchrom"},
    {"chrom", "chr", "chrname", "chromosome", "chromosomename", "contig", "seqnames"}};
const ColumnChoices kPositionColumn = {
    {"hmpos"},
    {"pos", "position", "chrposition", "bp", "basepairlocation"},
    // regenie's position. Beside BP, it is BOLT-LMM's genetic position.
    {"genpos"}};
const ColumnChoices kIdColumn = {{"hmrsid"},
                                 {"variant", "variants", "variantid", "varid", "snp", "snps",
                                  "snpid", "marker", "markerid", "markername"},
                                 {"id", "ids"},
                                 {"rsid", "rsids"}};
const ColumnChoices kReferenceColumn = {{"ref", "reference", "refallele", "referenceallele"}};
const ColumnChoices kAlternateColumn = {
    {"alt", "alternate", "altallele", "alternateallele", "alternativeallele"}};
const ColumnChoices kHarmonizedEffectColumn = {{"hmeffectallele"}};
const ColumnChoices kHarmonizedOtherColumn = {{"hmotherallele"}};
const ColumnChoices kEffectColumn = {{"hmeffectallele"}, {"effectallele", "ea"}, {"a1", "allele1"}};
const ColumnChoices kOtherColumn = {{"otherallele", "noneffectallele", "oa", "nea"},
                                    {"a2", "a0", "allele2", "allele0"}};
const ColumnChoices kInferredOtherColumn = {{"hminferotherallele"}};
const ColumnChoices kEndColumn = {{"end"}};
const ColumnChoices kLengthColumn = {{"svlen"}};
const ColumnChoices kInfoColumn = {{"info"}};
const ColumnChoices kLocationColumn = {{"location"}};
const ColumnChoices kAlleleColumn = {{"allele"}};
const ColumnChoices kUploadedColumn = {{"uploadedvariation"}};
const ColumnChoices kFeatureColumn = {{"featuretype"}, {"feature"}, {"gene"}};
/// These mark a comment as a header, although the reader may refuse it.
const ColumnChoices kStatisticColumn = {
    {"beta", "weight", "effectweight", "or", "oddsratio", "hr"}};
const ColumnChoices kRiskAlleleColumn = {{"riskallele", "allele"}};

constexpr size_t kNotFound = std::string_view::npos;

bool has_column(const TableHeader& header, const ColumnChoices& choices) {
  return std::ranges::any_of(choices, std::bind_front(&TableHeader::has_column, &header));
}

bool has_allele_column(const TableHeader& header) {
  return has_column(header, kEffectColumn) || has_column(header, kOtherColumn) ||
         has_column(header, kAlternateColumn) || has_column(header, kRiskAlleleColumn);
}

bool has_position_columns(const TableHeader& header) {
  return has_column(header, kContigColumn) && has_column(header, kPositionColumn);
}

/// Whether Allele2 is the effect allele, and Allele1 the other.
bool is_saige_result(const TableHeader& header) {
  return header.has_column({"allele1"}) && header.has_column({"allele2"}) &&
         header.has_column({"acallele2", "afallele2"}) && !has_column(header, {kEffectColumn[1]});
}

bool is_allele(std::string_view text) {
  return is_base_sequence(text.substr(0, text.find(','))) ||
         text.find_first_of("<*[]") != kNotFound;
}

bool names_variant(std::string_view text) {
  return (text.starts_with("rs") && is_integer(text.substr(2))) ||
         !parse_variant_identifier(text).contig.empty();
}

bool has_position_cells(const TableCells& cells) {
  const auto columns = infer_position_columns(cells, /*is_bim=*/false);
  return columns && columns->has_value();
}

}  // namespace

bool has_digit(std::string_view text) { return text.find_first_of("0123456789") != kNotFound; }

bool is_integer(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == kNotFound;
}

bool is_missing_value(std::string_view text) {
  return text.empty() || text == "." || text == "0" || text == "NA";
}

bool has_variant_form(std::string_view text) {
  const size_t colon = text.find(':');
  return names_variant(text) || (colon != kNotFound && is_integer(text.substr(colon + 1)) &&
                                 (colon <= 2 || text.starts_with("chr")));
}

std::vector<size_t> VariantColumns::list_required_columns() const {
  if (is_vep()) return {location, allele};
  std::vector<size_t> indexes = has_positions() ? std::vector{contig, position} : std::vector{id};
  if (has_ordered_alleles()) indexes.insert(indexes.end(), {reference, alternate});
  if (effect != kNoColumn) indexes.push_back(effect);
  return indexes;
}

bool is_variant_header(const TableHeader& header) {
  if (has_position_columns(header) ||
      (has_column(header, kLocationColumn) && has_column(header, kAlleleColumn)))
    return true;
  // A row may have a cell such as "SNP".
  if (has_position_cells(header.get_cells()) ||
      std::ranges::any_of(header.get_cells(), names_variant))
    return false;
  if (!header.is_comment()) return has_column(header, kIdColumn);
  return (has_column(header, kIdColumn) && header.count_named_columns() > 1) ||
         (has_allele_column(header) && has_column(header, kStatisticColumn));
}

bool is_variant_header_of(const TableRow& row, bool has_header_form) {
  static const ColumnNames kSentenceWords = {"and", "are", "by", "for", "from", "in",  "is",
                                             "my",  "of",  "on", "the", "to",   "with"};
  const TableHeader& header = row.header;
  const size_t column_count = header.get_names().size();
  if (header.has_column(kSentenceWords) || column_count > row.cells.size()) return false;
  if (has_allele_column(header)) return true;
  if (has_position_columns(header)) return has_header_form;
  const Result<VariantColumns> columns = find_variant_columns(header);
  if (!columns || column_count != row.cells.size() || !has_digit(row.get_cell(columns->id)))
    return false;
  // After a space, it must change the meaning of a row that has no other.
  return has_header_form || (columns->id == 0 ? header.has_column({"or", "oddsratio", "hr"})
                                              : !has_variant_form(row.cells[0]));
}

bool is_variant_data(const TableRow& row) {
  // A title may name a variant after its first word.
  return has_position_cells(row.cells) ||
         (row.separator == ' ' ? names_variant(row.cells[0])
                               : std::ranges::any_of(row.cells, names_variant));
}

bool is_variant_row(const TableRow& row) {
  const Result<VariantColumns> columns = find_variant_columns(row.header);
  if (!columns) return false;
  const auto is_value = [&](size_t index) {
    const std::string_view cell = row.get_cell(index);
    return !cell.empty() && !cell.starts_with('#') && cell.find(' ') == kNotFound;
  };
  if (columns->contig == 0 && row.cells[0].starts_with('#')) return false;
  if (columns->is_vep())
    return is_value(0) && row.get_cell(columns->location).find(':') != kNotFound;
  const size_t allele_index = columns->effect == kNoColumn ? columns->reference : columns->effect;
  const bool has_allele = allele_index == kNoColumn || is_allele(row.get_cell(allele_index));
  if (columns->has_positions() && has_allele && is_value(columns->contig) &&
      parse_position(row.get_cell(columns->position))) {
    // An ID that begins with # is that of a row that was commented out.
    return columns->id != 0 || !row.cells[0].starts_with('#') ||
           !has_variant_form(row.cells[0].substr(1));
  }
  // It may also be from a list without a header.
  if (is_value(0) && has_digit(row.cells[0]) &&
      (has_variant_form(row.cells[0]) || (row.cells.size() == 1 && allele_index == kNoColumn) ||
       (is_base_sequence(row.get_cell(1)) && parse_number_text(row.get_cell(2)))))
    return true;
  if (!has_allele || !is_value(columns->id)) return false;
  const bool has_all_cells = row.cells.size() == row.header.get_names().size();
  const std::string_view id = row.get_cell(columns->id);
  if (has_digit(id)) return row.separator != ' ' || (has_all_cells && !is_integer(id));
  return has_all_cells && row.cells.size() > 1 && row.separator != ' ' &&
         std::ranges::count(row.cells, "") == 0;
}

Result<VariantColumns> find_variant_columns(const TableHeader& header) {
  // A sample of a VCF file may have the name of a column.
  static const std::vector<std::string> kVcfNames = {"chrom", "pos",  "id",    "ref",
                                                     "alt",   "qual", "filter"};
  const std::vector<std::string>& names = header.get_names();
  if (std::ranges::mismatch(kVcfNames, names).in1 == kVcfNames.end()) return kVcfColumns;
  VariantColumns columns{.is_harmonized = header.has_column(kPositionColumn[0])};
  const auto find_column = [&](const ColumnChoices& choices, size_t& index) -> Status {
    const auto column =
        std::ranges::find_if(choices, std::bind_front(&TableHeader::has_column, &header));
    if (column != choices.end()) index = FIDELIS_TRY(header.find_column(*column));
    return {};
  };
  // The study's own alleles may be those of the other strand.
  const ColumnChoices& other_column =
      has_column(header, kHarmonizedEffectColumn) ? kHarmonizedOtherColumn : kOtherColumn;
  for (const auto& [choices, index] :
       {std::pair(&kContigColumn, &columns.contig), std::pair(&kPositionColumn, &columns.position),
        std::pair(&kReferenceColumn, &columns.reference),
        std::pair(&kAlternateColumn, &columns.alternate),
        std::pair(&kEffectColumn, &columns.effect), std::pair(&other_column, &columns.other),
        std::pair(&kInferredOtherColumn, &columns.inferred_other),

        std::pair(&kLocationColumn, &columns.location), std::pair(&kAlleleColumn, &columns.allele),
        std::pair(&kUploadedColumn, &columns.uploaded)}) {
    FIDELIS_TRY(find_column(*choices, *index));
  }
  // Only a symbolic allele needs them.
  columns.has_ambiguous_end = !find_column(kEndColumn, columns.end) ||
                              !find_column(kLengthColumn, columns.length) ||
                              !find_column(kInfoColumn, columns.info);
  if (columns.is_vep()) FIDELIS_TRY(find_column(kFeatureColumn, columns.feature));
  if (is_saige_result(header)) std::swap(columns.effect, columns.other);
  const Status id_status = find_column(kIdColumn, columns.id);
  if (columns.has_positions() && columns.effect == kNoColumn) return columns;
  FIDELIS_TRY(id_status);
  if (const Result<size_t> index = header.find_column(kIdColumn.back());
      header.has_column(kIdColumn.back()) && index && *index != columns.id)
    columns.rs_id = *index;
  if (columns.has_positions() || columns.is_vep() || columns.id != kNoColumn) return columns;
  return make_error(ErrorCode::kInvalidArgument,
                    "the header names neither an ID column nor the columns chrom, pos, ref and "
                    "alt; -R selects positions without alleles");
}

Result<std::optional<VariantColumns>> infer_position_columns(const TableCells& cells, bool is_bim) {
  const auto get_cell = [&](size_t index) {
    return index < cells.size() ? cells[index] : std::string_view();
  };
  const auto is_bim_allele = [&](size_t index) {
    return is_allele(cells[index]) || is_missing_value(cells[index]);
  };
  if (is_bim || (cells.size() == 6 && is_integer(cells[3]) && is_bim_allele(4) &&
                 is_bim_allele(5) && cells[0].size() < 6 && !names_variant(cells[0]))) {
    return std::optional(VariantColumns{.contig = 0,
                                        .position = 3,
                                        .id = 1,
                                        .effect = 4,
                                        .other = 5,
                                        .prefers_other_as_reference = true});
  }
  if (!parse_position(get_cell(1)) || cells[0].starts_with("rs") || names_variant(cells[0]))
    return std::optional<VariantColumns>();
  if (is_base_sequence(get_cell(2)) && is_allele(get_cell(3)))
    return std::optional(
        VariantColumns{.contig = 0, .position = 1, .reference = 2, .alternate = 3});
  if (is_base_sequence(get_cell(3)) && cells.size() > 4) return std::optional(kVcfColumns);
  return make_error(ErrorCode::kInvalidArgument,
                    "without a header row, each line is CHROM:POS:REF:ALT, an ID, or CHROM POS REF "
                    "ALT; -R selects positions without alleles");
}

Status check_effect_allele_column(const TableHeader& header) {
  if (!has_column(header, kEffectColumn)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the header names no effect allele; name the column of the allele that the "
                      "weights refer to effect_allele or A1");
  }
  if (has_column(header, {kEffectColumn[0], kEffectColumn[1]}) || is_saige_result(header))
    return {};
  const bool has_second_frequency =
      header.has_column({"acallele2", "afallele2", "af2", "afa2", "a2freq", "freqa2", "freq2"}) &&
      !header.has_column({"afallele1", "af1", "afa1", "a1freq", "freqa1", "freq1"});
  // As from regenie, BOLT-LMM and GEMMA, or from METAL.
  const bool refers_to_first_allele =
      header.has_column({"a1", "allele0"}) ||
      (header.has_column({"markername"}) && header.has_column({"direction"}));
  if (refers_to_first_allele && !has_second_frequency) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the effect allele is ambiguous, because programs differ in whether a weight "
                    "refers to allele 1 or allele 2; name its column effect_allele, and the other "
                    "other_allele");
}

}  // namespace fidelis
