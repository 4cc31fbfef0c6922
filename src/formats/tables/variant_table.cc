#include "formats/tables/variant_table.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "formats/tables/region_text.h"
#include "formats/tables/text_lines.h"
#include "model/assembly_names.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

/// Alternatives, of which the first that a header has is used.
using ColumnChoices = std::vector<ColumnNames>;

const ColumnChoices kContigColumn = {
    {"hmchr"}, {"chrom", "chr", "chrname", "chromosome", "chromosomename", "contig", "seqnames"}};
const ColumnChoices kPositionColumn = {
    {"hmpos"}, {"pos", "position", "chrposition", "bp", "basepairlocation", "genpos"}};
const ColumnChoices kIdColumn = {{"hmrsid"},
                                 {"variant", "variants", "variantid", "varid", "snp", "snps",
                                  "snpid", "marker", "markerid", "markername"},
                                 {"id", "ids"},
                                 {"rsid", "rsids"}};
const ColumnChoices kReferenceColumn = {{"ref", "reference", "refallele", "referenceallele"}};
const ColumnChoices kAlternateColumn = {
    {"alt", "alternate", "altallele", "alternateallele", "alternativeallele"}};
const ColumnChoices kEffectColumn = {{"effectallele", "ea"}, {"a1", "allele1"}};
const ColumnChoices kOtherColumn = {{"otherallele", "noneffectallele", "oa", "nea"},
                                    {"a2", "a0", "allele2", "allele0"}};
const ColumnChoices kInferredOtherColumn = {{"hminferotherallele"}};
const ColumnChoices kLocationColumn = {{"location"}};
const ColumnChoices kAlleleColumn = {{"allele"}};
const ColumnChoices kUploadedColumn = {{"uploadedvariation"}};
const ColumnNames kAssemblyColumn = {"assembly", "build", "genome", "genomebuild"};

constexpr size_t kNoColumn = SIZE_MAX;
constexpr size_t kNotFound = std::string_view::npos;
/// Bounds the pattern of a deletion for which VEP gives only the span.
constexpr uint64_t kMaxVepSpanLength = 1'000'000;

struct Columns {
  size_t contig = kNoColumn;
  size_t position = kNoColumn;
  size_t id = kNoColumn;
  size_t reference = kNoColumn;
  size_t alternate = kNoColumn;
  size_t effect = kNoColumn;
  size_t other = kNoColumn;
  size_t inferred_other = kNoColumn;
  /// VEP's.
  size_t location = kNoColumn;
  size_t allele = kNoColumn;
  size_t uploaded = kNoColumn;
  /// The PGS Catalog leaves the position empty where it could not map a variant.
  bool is_harmonized = false;
  /// A .bim file, whose second allele is usually REF.
  bool prefers_other_as_reference = false;

  bool is_vep() const { return location != kNoColumn && allele != kNoColumn; }
  bool has_positions() const {
    return contig != kNoColumn && position != kNoColumn &&
           (effect != kNoColumn || (reference != kNoColumn && alternate != kNoColumn));
  }
};

constexpr Columns kVcfColumns{.contig = 0, .position = 1, .reference = 3, .alternate = 4};

bool has_column(const TableHeader& header, const ColumnChoices& choices) {
  return std::ranges::any_of(choices, std::bind_front(&TableHeader::has_column, &header));
}

Result<Columns> find_named_columns(const TableHeader& header) {
  // A sample of a VCF file may have the name of a column.
  static const std::vector<std::string> kVcfNames = {"chrom", "pos",  "id",    "ref",
                                                     "alt",   "qual", "filter"};
  const std::vector<std::string>& names = header.get_names();
  if (std::ranges::mismatch(kVcfNames, names).in1 == kVcfNames.end()) return kVcfColumns;
  Columns columns{.is_harmonized = header.has_column(kPositionColumn[0])};
  const auto find_column = [&](const ColumnChoices& choices, size_t& index) -> Status {
    const auto column =
        std::ranges::find_if(choices, std::bind_front(&TableHeader::has_column, &header));
    if (column != choices.end()) index = FIDELIS_TRY(header.find_column(*column));
    return {};
  };
  for (const auto& [choices, index] :
       {std::pair(&kContigColumn, &columns.contig), std::pair(&kPositionColumn, &columns.position),
        std::pair(&kReferenceColumn, &columns.reference),
        std::pair(&kAlternateColumn, &columns.alternate),
        std::pair(&kEffectColumn, &columns.effect), std::pair(&kOtherColumn, &columns.other),
        std::pair(&kInferredOtherColumn, &columns.inferred_other),
        std::pair(&kLocationColumn, &columns.location), std::pair(&kAlleleColumn, &columns.allele),
        std::pair(&kUploadedColumn, &columns.uploaded)}) {
    FIDELIS_TRY(find_column(*choices, *index));
  }
  if (columns.has_positions() && columns.effect == kNoColumn) return columns;
  FIDELIS_TRY(find_column(kIdColumn, columns.id));
  if (columns.has_positions() || columns.is_vep() || columns.id != kNoColumn) return columns;
  return make_error(ErrorCode::kInvalidArgument,
                    "the header names neither an ID column nor the columns chrom, pos, ref and "
                    "alt; -R selects positions without alleles");
}

bool is_integer(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == kNotFound;
}

bool is_allele(std::string_view text) {
  return is_base_sequence(text.substr(0, text.find(','))) ||
         text.find_first_of("<*[]") != kNotFound;
}

bool is_missing_value(std::string_view text) {
  return text.empty() || text == "." || text == "0" || text == "NA";
}

/// For a row without a header.
Result<Columns> infer_columns(const TableRow& row, std::string_view suffix) {
  const auto is_bim_allele = [&](size_t index) {
    return is_allele(row.get_cell(index)) || is_missing_value(row.get_cell(index));
  };
  if (suffix == ".bim" ||
      (row.cells.size() == 6 && is_integer(row.cells[3]) && is_bim_allele(4) && is_bim_allele(5) &&
       parse_variant_identifier(row.cells[0]).id.size() < 6)) {
    return Columns{.contig = 0,
                   .position = 3,
                   .id = 1,
                   .effect = 4,
                   .other = 5,
                   .prefers_other_as_reference = true};
  }
  if (!parse_position(row.get_cell(1)) || row.cells[0].starts_with("rs") ||
      parse_variant_identifier(row.cells[0]).id.empty()) {
    return Columns{.id = 0, .effect = is_base_sequence(row.get_cell(1)) ? 1 : kNoColumn};
  }
  if (is_base_sequence(row.get_cell(2)) && is_allele(row.get_cell(3)))
    return Columns{.contig = 0, .position = 1, .reference = 2, .alternate = 3};
  if (is_base_sequence(row.get_cell(3)) && row.cells.size() > 4) return kVcfColumns;
  return make_error(ErrorCode::kInvalidArgument,
                    "without a header row, each line is CHROM:POS:REF:ALT, an ID, or CHROM POS REF "
                    "ALT; -R selects positions without alleles");
}

Status check_position(uint64_t position) {
  if (position <= kMaxVariantPosition) return {};
  return make_error(ErrorCode::kInvalidArgument, "position={} is too large", position);
}

Status check_alleles(const VariantPattern& pattern) {
  if (is_base_sequence(pattern.reference) && !pattern.alternate.empty() && pattern.alternate != "-")
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "REF=\"{:.60}\" and ALT=\"{:.60}\" are not alleles as in VCF, where an indel "
                    "has the preceding base",
                    pattern.reference, pattern.alternate);
}

class VariantParser final : public TableParser {
 public:
  VariantParser(const std::filesystem::path& path,
                const std::function<Status(const TableRow&)>& visit_entry, VariantList& list)
      : file_name_(path.filename().string()),
        suffix_(get_format_suffix(path)),
        visit_entry_(visit_entry),
        list_(list) {}

  bool is_header(const TableHeader& header) const override {
    const bool has_alleles =
        has_column(header, kEffectColumn) || has_column(header, kAlternateColumn);
    // A comment may have a word such as "variants".
    return (has_column(header, kContigColumn) && has_column(header, kPositionColumn)) ||
           (has_column(header, kLocationColumn) && has_column(header, kAlleleColumn)) ||
           (has_column(header, kIdColumn) && (!header.is_comment() || has_alleles));
  }

  bool is_data(const TableCells& cells) const override {
    return std::ranges::any_of(cells,
                               [](const std::string& cell) {
                                 return parse_variant_identifier(cell).id.empty() ||
                                        (cell.starts_with("rs") && is_integer(cell.substr(2)));
                               }) ||
           (cells.size() > 3 && (is_integer(cells[1]) || is_integer(cells[3])));
  }

  // Spaces show no empty cell.
  bool allows_missing_cells(const TableRow& row) const override { return row.separator != ' '; }

  void parse_skipped_line(std::string_view line) override {
    named_columns_.reset();
    is_vcf_ = is_vcf_ || line.starts_with("##fileformat=VCF") || line.starts_with("##contig=<");
    if (line.starts_with("##contig=<")) {
      const HeaderLine contig{std::string(line)};
      const Result<uint64_t> length = parse_position(contig.find_attribute("length"));
      if (length && *length > 0)
        assembly_.contig_lengths.emplace(contig.find_attribute("ID"), *length);
    }
    if (line.starts_with("#HmPOS_build=")) {
      harmonized_names_ = find_assembly_names(line);
    } else if (!is_vcf_ || line.starts_with("##contig=") || line.starts_with("##reference=")) {
      // The descriptions and commands of a VCF file may name any assembly.
      assembly_.names.merge(find_assembly_names(line));
    }
  }

  Status parse_row(const TableRow& row) override {
    if (row.header.is_present() && !named_columns_) FIDELIS_TRY(read_header(row.header));
    Columns columns = kVcfColumns;
    if (row.header.is_present()) {
      columns = *named_columns_;
    } else if (!is_vcf_) {
      columns = FIDELIS_TRY(infer_columns(row, suffix_));
    }
    if (const std::string_view cell = row.get_cell(assembly_index_); cell != last_assembly_cell_) {
      last_assembly_cell_ = cell;
      assembly_.names.merge(find_assembly_names("build " + last_assembly_cell_));
    }
    if (columns.is_vep() && !columns.has_positions()) return add_vep_entry(row, columns);
    const VariantPattern locus = FIDELIS_TRY(parse_locus(row, columns));
    if (columns.effect != kNoColumn) return add_effect_entry(row, columns, locus);
    if (columns.reference == kNoColumn || columns.alternate == kNoColumn)
      return add_entry(row, {locus});
    for (const std::string_view alternate : split_text(row.get_cell(columns.alternate), ',')) {
      VariantPattern pattern = locus;
      pattern.reference = row.get_cell(columns.reference);
      pattern.alternate = trim_whitespace(alternate);
      FIDELIS_TRY(check_alleles(pattern));
      if (get_allele_kind(pattern.alternate) != AlleleKind::kUnspecified)
        FIDELIS_TRY(add_entry(row, {pattern}));
    }
    return {};
  }

  StatedAssembly get_assembly() const {
    if (!has_positions_) return {};
    if (is_harmonized_) return {{}, harmonized_names_};
    return {assembly_.contig_lengths,
            assembly_.names.empty() ? find_assembly_names(file_name_) : assembly_.names};
  }

 private:
  Status read_header(const TableHeader& header) {
    named_columns_ = FIDELIS_TRY(find_named_columns(header));
    is_harmonized_ |= named_columns_->is_harmonized;
    assembly_index_ = header.has_column(kAssemblyColumn)
                          ? FIDELIS_TRY(header.find_column(kAssemblyColumn))
                          : kNoColumn;
    if (const size_t index = named_columns_->position;
        index != kNoColumn && !header.get_assembly_name(index).empty()) {
      assembly_.names.emplace(header.get_assembly_name(index));
    }
    return {};
  }

  Status add_entry(const TableRow& row, std::initializer_list<VariantPattern> patterns) {
    has_positions_ |= patterns.begin()->id.empty();
    list_.add_entry(patterns);
    return visit_entry_ ? visit_entry_(row) : Status();
  }

  /// Has alleles only if they are part of an identifier.
  static Result<VariantPattern> parse_locus(const TableRow& row, const Columns& columns) {
    const std::string_view id = row.get_cell(columns.id);
    const std::string_view position_text = row.get_cell(columns.position);
    if (columns.has_positions() && columns.is_harmonized && position_text.empty()) {
      // No store has this contig, so the entry is reported.
      return VariantPattern{.contig = "(unmapped)", .position = -1};
    }
    if (columns.has_positions() && !(is_missing_value(position_text) && !is_missing_value(id))) {
      const uint64_t position = FIDELIS_TRY(parse_position(position_text));
      FIDELIS_TRY(check_position(position));
      if (row.get_cell(columns.contig).empty())
        return make_error(ErrorCode::kInvalidArgument, "the contig name is empty");
      return VariantPattern{.contig = row.get_cell(columns.contig),
                            .position = static_cast<int64_t>(position) - 1};
    }
    if (id.empty() || id == "." || starts_with_spreadsheet_error(id))
      return make_error(ErrorCode::kInvalidArgument, "the ID \"{}\" names no variant", id);
    return parse_variant_identifier(id);
  }

  Status add_effect_entry(const TableRow& row, const Columns& columns, VariantPattern pattern) {
    const auto get_allele = [&](size_t index) {
      const std::string_view cell = row.get_cell(index);
      // The PGS Catalog may infer several, as in "A/C".
      return is_missing_value(cell) || cell.find('/') != kNotFound ? std::string_view() : cell;
    };
    const std::string_view effect = get_allele(columns.effect);
    if (effect.empty() && !columns.prefers_other_as_reference)
      return make_error(ErrorCode::kInvalidArgument, "the effect allele is missing");
    if (columns.reference != kNoColumn && columns.alternate != kNoColumn) {
      pattern.reference = row.get_cell(columns.reference);
      pattern.alternate = row.get_cell(columns.alternate);
      FIDELIS_TRY(check_alleles(pattern));
    }
    if (!pattern.reference.empty()) {
      const std::string bases = convert_to_upper_case(effect);
      pattern.is_swapped = bases == convert_to_upper_case(pattern.reference);
      if (pattern.is_swapped || bases == convert_to_upper_case(pattern.alternate))
        return add_entry(row, {pattern});
      return make_error(ErrorCode::kInvalidArgument,
                        "the effect allele \"{:.60}\" is neither REF=\"{:.60}\" nor ALT=\"{:.60}\"",
                        effect, pattern.reference, pattern.alternate);
    }
    pattern.alternate = effect;
    for (const size_t index : {columns.other, columns.reference, columns.inferred_other}) {
      if (pattern.reference.empty()) pattern.reference = get_allele(index);
    }
    VariantPattern swapped = pattern;
    std::swap(swapped.reference, swapped.alternate);
    swapped.is_swapped = true;
    swapped.is_fallback = columns.prefers_other_as_reference;
    return add_entry(row, {pattern, swapped});
  }

  /// Returns VEP's spelling of REF, or "" if the row lacks it.
  static std::string_view find_vep_reference(const TableRow& row, const Columns& columns) {
    std::string_view reference = row.get_cell(columns.reference);
    // A record without an ID is named as in "1_100_A/G".
    const std::string_view name = row.get_cell(columns.uploaded);
    if (const size_t end = name.find('/'); reference.empty() && end != kNotFound)
      reference = name.substr(0, end).substr(name.rfind('_', end) + 1);
    return reference == "-" || is_base_sequence(reference) ? reference : "";
  }

  /// VEP omits the padding base of an indel, and gives an insertion the two adjacent bases as its
  /// location. It has a row per transcript.
  Status add_vep_entry(const TableRow& row, const Columns& columns) {
    const std::string_view allele = row.get_cell(columns.allele);
    const std::string_view reference = find_vep_reference(row, columns);
    std::string key = fmt::format("{} {} {}", row.get_cell(columns.location), reference, allele);
    if (key == last_vep_key_) return {};
    last_vep_key_ = std::move(key);
    const proto::Interval span = FIDELIS_TRY(parse_region(row.get_cell(columns.location)));
    const uint64_t length = span.end() - span.start();
    if (length > kMaxVepSpanLength ||
        (allele != "-" && allele != "*" && !is_base_sequence(allele))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "Location=\"{:.60}\" and Allele=\"{:.60}\" identify no allele in bases; "
                        "for structural variants, use VEP's --vcf",
                        row.get_cell(columns.location), allele);
    }
    FIDELIS_TRY(check_position(span.end()));
    const auto start = static_cast<int64_t>(span.start());
    const std::string padded_allele = kUnknownBase + std::string(allele == "-" ? "" : allele);
    const VariantPattern insertion{
        .contig = span.contig(), .position = start, .reference = "?", .alternate = padded_allele};
    if (reference == "-") return add_entry(row, {insertion});
    const bool knows_reference = reference.size() == length;
    const std::string bases =
        knows_reference ? std::string(reference) : std::string(length, kUnknownBase);
    VariantPattern replacement{
        .contig = span.contig(), .position = start, .reference = bases, .alternate = allele};
    const std::string padded_bases = kUnknownBase + bases;
    if (allele == "-" || (knows_reference && allele != "*")) {
      replacement = {{}, span.contig(), start - 1, padded_bases, padded_allele};
    }
    if (knows_reference || length != 2 || allele == "-") return add_entry(row, {replacement});
    replacement.is_fallback = true;
    return add_entry(row, {insertion, replacement});
  }

  const std::string file_name_;
  const std::string suffix_;
  const std::function<Status(const TableRow&)>& visit_entry_;
  VariantList& list_;
  bool is_vcf_ = false;
  /// Those of the current header.
  std::optional<Columns> named_columns_;
  size_t assembly_index_ = kNoColumn;
  std::string last_assembly_cell_;
  std::string last_vep_key_;
  StatedAssembly assembly_;
  std::set<std::string> harmonized_names_;
  bool is_harmonized_ = false;
  bool has_positions_ = false;
};

}  // namespace

Result<StatedAssembly> read_variant_file(const std::filesystem::path& path,
                                         const std::function<Status(const TableRow&)>& visit_entry,
                                         VariantList& list) {
  VariantParser parser(path, visit_entry, list);
  FIDELIS_TRY(read_table(path, parser));
  if (list.get_entry_count() > 0) return parser.get_assembly();
  return make_error(ErrorCode::kInvalidArgument, "variants file {} has no variant", path.string());
}

bool has_effect_allele_column(const TableHeader& header) {
  return has_column(header, kEffectColumn);
}

}  // namespace fidelis
