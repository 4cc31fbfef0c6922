#include "formats/tables/variant_table.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "formats/tables/identifier_lines.h"
#include "formats/tables/region_text.h"
#include "formats/tables/text_lines.h"
#include "formats/tables/vep_rows.h"
#include "formats/tables/weight_column.h"
#include "model/assembly_names.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

using Patterns = std::vector<VariantPattern>;

const ColumnNames kAssemblyColumn = {"assembly", "build", "genome", "genomebuild"};
/// No store has this contig, so its entries are reported.
constexpr std::string_view kUnmappedContig = "(unmapped)";
constexpr size_t kNotFound = std::string_view::npos;

Result<int64_t> parse_variant_position(std::string_view text) {
  const uint64_t position = FIDELIS_TRY(parse_position(text));
  if (position <= kMaxVariantPosition) return static_cast<int64_t>(position);
  return make_error(ErrorCode::kInvalidArgument, "position={} is too large", position);
}

Status check_alleles(std::string_view reference, std::string_view alternate) {
  if (get_allele_kind(reference) == AlleleKind::kSequence && reference != "NA" &&
      !alternate.empty() && alternate != "-")
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "REF=\"{:.60}\" and ALT=\"{:.60}\" are not alleles as in VCF, where an indel "
                    "has the preceding base",
                    reference, alternate);
}

/// Returns one of the comma-separated values of an INFO key, or "".
std::string_view find_info_value(std::string_view info, std::string_view prefix, size_t index) {
  for (const std::string_view pair : split_text(info, ';')) {
    if (!pair.starts_with(prefix)) continue;
    const std::vector<std::string_view> values = split_text(pair.substr(prefix.size()), ',');
    return index < values.size() ? values[index] : "";
  }
  return "";
}

/// Returns the value of ALT allele `alternate_index` after `prefix`, without its sign, or "".
std::string_view find_allele_length(std::string_view text, std::string_view prefix,
                                    size_t alternate_index) {
  std::string_view length = find_info_value(text, prefix, alternate_index);
  if (length.starts_with('-')) length.remove_prefix(1);
  // pandas writes a numeric column with missing values as floats.
  if (length.ends_with(".0")) length.remove_suffix(2);
  return length;
}

/// Returns 0 if the row does not state the end of ALT allele `alternate_index`.
Result<int64_t> parse_allele_end(const TableRow& row, const VariantColumns& columns,
                                 const VariantPattern& pattern, size_t alternate_index) {
  if (get_allele_kind(pattern.alternate) != AlleleKind::kSymbolic) return 0;
  if (columns.has_ambiguous_end) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the header is ambiguous: several columns mean END, SVLEN or INFO; rename one");
  }
  if (const std::string_view end = row.get_cell(columns.end); !is_missing_value(end))
    return parse_variant_position(end);
  const std::string_view info = row.get_cell(columns.info);
  const std::string_view end = find_info_value(info, "END=", 0);
  const std::string_view length = find_allele_length(info, "SVLEN=", alternate_index);
  const bool spans_length = std::ranges::any_of(
      std::array{"<DEL", "<DUP", "<INV", "<CNV"},
      [&](const char* prefix) { return pattern.alternate.starts_with(prefix); });
  const bool has_one_allele = row.get_cell(columns.alternate).find(',') == kNotFound;
  if (has_one_allele && !is_missing_value(end)) return parse_variant_position(end);
  if (spans_length && !is_missing_value(length) && !pattern.contig.empty())
    return pattern.position + 1 + FIDELIS_TRY(parse_variant_position(length));
  if (!has_one_allele && !is_missing_value(end) && spans_length) return parse_variant_position(end);
  const VariantPattern named = parse_variant_identifier(row.get_cell(columns.id));
  return named.position == pattern.position && named.alternate == pattern.alternate ? named.end : 0;
}

/// Sets what the row states about the size of the symbolic ALT allele of `pattern`.
Status parse_allele_size(const TableRow& row, const VariantColumns& columns, size_t alternate_index,
                         VariantPattern& pattern) {
  pattern.end = FIDELIS_TRY(parse_allele_end(row, columns, pattern, alternate_index));
  pattern.sv_length = 0;
  const bool is_insertion = convert_to_upper_case(pattern.alternate.substr(0, 4)) == "<INS";
  if (!pattern.alternate.starts_with('<') || (pattern.end != 0 && !is_insertion)) return {};
  std::string_view text = find_allele_length(row.get_cell(columns.length), "", alternate_index);
  if (is_missing_value(text) && is_insertion)
    text = find_allele_length(row.get_cell(columns.info), "SVLEN=", alternate_index);
  // As in a stored record, a length such as ">1200" counts as none.
  if (const Result<int64_t> length = parse_variant_position(text)) pattern.sv_length = *length;
  return {};
}

/// Returns the readings of a row's position or ID. They have alleles only if the ID has them.
Result<Patterns> parse_loci(const TableRow& row, const VariantColumns& columns) {
  const std::string_view rs_id = row.get_cell(columns.rs_id);
  const bool has_rs_id = has_variant_form(rs_id);
  const std::string_view id =
      has_rs_id && is_missing_value(row.get_cell(columns.id)) ? rs_id : row.get_cell(columns.id);
  const std::string_view position_text = row.get_cell(columns.position);
  if (columns.has_positions()) {
    const bool is_unplaced = columns.effect != kNoColumn && is_missing_value(position_text);
    if (!is_unplaced) {
      const int64_t position = FIDELIS_TRY(parse_variant_position(position_text));
      if (row.get_cell(columns.contig).empty())
        return make_error(ErrorCode::kInvalidArgument, "the contig name is empty");
      VariantPattern pattern{is_missing_value(id) ? "" : id, row.get_cell(columns.contig),
                             position - 1};
      if (columns.effect != kNoColumn && id.find('<') != kNotFound) {
        const VariantPattern named = parse_variant_identifier(id);
        if (named.position == pattern.position) pattern.end = named.end;
      }
      Patterns patterns = {pattern};
      // Either ID may identify or contradict a record.
      if (has_rs_id && rs_id != id) patterns.emplace_back(pattern).id = rs_id;
      return patterns;
    }
    if (columns.is_harmonized || is_missing_value(id))
      return Patterns{{.contig = kUnmappedContig, .position = -1}};
  }
  if (id.empty() || id == "." || starts_with_spreadsheet_error(id))
    return make_error(ErrorCode::kInvalidArgument, "the ID \"{}\" names no variant", id);
  // A number beside a column of rs numbers may be that of the row.
  if (columns.rs_id == kNoColumn || !is_integer(id)) return list_identifier_patterns(id);
  Patterns patterns = has_rs_id ? list_identifier_patterns(rs_id) : Patterns();
  patterns.push_back({.id = id, .flags = {.is_id_reading = has_rs_id, .may_be_row_number = true}});
  return patterns;
}

/// `pattern` has REF, and in `alternate` one or several ALT alleles.
Status add_ordered_patterns(VariantPattern pattern, std::string_view effect, Patterns& patterns) {
  const std::string_view alternate_list = pattern.alternate;
  const std::vector<std::string_view> alternates = split_text(alternate_list, ',');
  const std::string bases = convert_to_upper_case(effect);
  pattern.flags.is_swapped = bases == convert_to_upper_case(pattern.reference);
  pattern.flags.counts_reference = pattern.flags.is_swapped && alternates.size() > 1;
  const size_t former_count = patterns.size();
  for (const std::string_view alternate : alternates) {
    pattern.alternate = trim_whitespace(alternate);
    FIDELIS_TRY(check_alleles(pattern.reference, pattern.alternate));
    if (pattern.flags.is_swapped || bases == convert_to_upper_case(pattern.alternate))
      patterns.push_back(pattern);
  }
  if (patterns.size() > former_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the effect allele \"{:.60}\" is neither REF=\"{:.60}\" nor ALT=\"{:.60}\"",
                    effect, pattern.reference, alternate_list);
}

/// Either allele may be REF. `other_list` may be empty, or have several, as in "A/C" or "A,C".
void add_unordered_patterns(VariantPattern pattern, std::string_view effect,
                            std::string_view other_list, bool prefers_other_as_reference,
                            Patterns& patterns) {
  const std::vector<std::string_view> others =
      split_text(other_list, other_list.find('/') == kNotFound ? ',' : '/');
  const bool has_one_other = others.size() == 1 && !other_list.empty();
  pattern.alternate = effect;
  pattern.flags.is_unordered = true;
  pattern.flags.requires_one_row = has_one_other && !effect.empty() && !pattern.contig.empty();
  for (const std::string_view other : others) {
    pattern.reference = trim_whitespace(other);
    patterns.push_back(pattern);
    VariantPattern& swapped = patterns.emplace_back(pattern);
    std::swap(swapped.reference, swapped.alternate);
    swapped.flags.is_swapped = true;
    swapped.flags.is_fallback = prefers_other_as_reference;
    swapped.flags.counts_reference = !has_one_other;
  }
}

Result<Patterns> make_effect_patterns(const TableRow& row, const VariantColumns& columns,
                                      const Patterns& loci) {
  const auto get_allele = [&](size_t index) {
    return is_missing_value(row.get_cell(index)) ? "" : row.get_cell(index);
  };
  if (loci[0].contig == kUnmappedContig) return loci;
  const std::string_view effect = get_allele(columns.effect);
  if (effect.empty() && !columns.prefers_other_as_reference)
    return make_error(ErrorCode::kInvalidArgument, "the effect allele is missing");
  std::string_view other;
  for (const size_t index : {columns.other, columns.reference, columns.inferred_other}) {
    if (other.empty() && get_allele(index) != effect) other = get_allele(index);
  }
  Patterns patterns;
  for (VariantPattern pattern : loci) {
    if (columns.has_ordered_alleles()) {
      pattern.reference = row.get_cell(columns.reference);
      pattern.alternate = row.get_cell(columns.alternate);
      FIDELIS_TRY(parse_allele_size(row, columns, 0, pattern));
      FIDELIS_TRY(check_alleles(pattern.reference, pattern.alternate));
    }
    if (pattern.reference.empty()) {
      add_unordered_patterns(pattern, effect, other, columns.prefers_other_as_reference, patterns);
    } else {
      // The record with an ID such as "1:100:A:G" may have further ALT alleles.
      const Status status = add_ordered_patterns(pattern, effect, patterns);
      if (loci.size() == 1 || columns.has_ordered_alleles()) FIDELIS_TRY(status);
    }
  }
  return patterns;
}

/// A title such as "Variant list" reads as a header, under which the other variants of a line would
/// be ignored.
Status check_title(const TableRow& row, const VariantColumns& columns) {
  const bool may_be_title =
      row.may_follow_title || (row.separator == ' ' && row.header.has_column({"list", "set"}));
  for (size_t index = 0; may_be_title && !columns.has_positions() && index < row.cells.size();
       ++index) {
    if (index == columns.id || !has_variant_form(row.cells[index])) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "\"{:.60}\" is not in the variants' column, but the header may be a title; "
                      "begin a title with ##, or separate a header as its rows are",
                      row.cells[index]);
  }
  return {};
}

class VariantParser final : public TableParser {
 public:
  VariantParser(const std::filesystem::path& path, std::vector<double>* weights, VariantList& list)
      : file_name_(path.filename().string()),
        suffix_(get_format_suffix(path)),
        weights_(weights),
        list_(list) {}

  bool is_header(const TableHeader& header) const override { return is_variant_header(header); }
  bool is_header_of(const TableRow& row, bool has_header_form) const override {
    return is_variant_header_of(row, has_header_form);
  }
  bool is_data(const TableRow& row) const override { return is_variant_data(row); }
  bool is_row(const TableRow& row) const override { return is_variant_row(row); }

  bool has_default_meaning(const TableRow& row) override {
    const Result<VariantColumns> named = find_variant_columns(row.header);
    const auto unnamed = infer_position_columns(row.cells, suffix_ == ".bim");
    if (!named || !unnamed) return true;
    const VariantColumns columns =
        unnamed->value_or(VariantColumns{.id = 0, .effect = named->effect == 1 ? 1 : kNoColumn});
    return named->list_required_columns() == columns.list_required_columns() &&
           (weights_ == nullptr || WeightColumn().read_header(row.header));
  }

  // plink2 writes the IDs of one record as in "rs1;rs9".
  char choose_separator(std::string_view line) const override {
    const char separator = detect_separator(line);
    if (separator != ';') return separator;
    const std::vector<std::string_view> words = split_text(trim_whitespace(line), ' ');
    const std::vector<std::string_view> ids = split_text(words[0], ';');
    const bool is_joined_id = ids.size() > 1 && std::ranges::all_of(ids, has_digit) &&
                              (std::ranges::all_of(ids, has_variant_form) ||
                               (words.size() == 3 && is_base_sequence(words[1])));
    return is_joined_id ? ' ' : separator;
  }

  bool allows_trailing_separators(const TableRow& row) const override {
    const std::vector<size_t> indexes = list_required_columns(row.header);
    return indexes == std::vector<size_t>{0} ||
           std::ranges::count(indexes, row.cells.size() - 1) != 0;
  }

  // Spaces show no empty cell. Otherwise, no column that is ignored may precede one that is used.
  bool allows_missing_cells(const TableRow& row) const override {
    const Result<VariantColumns> columns = find_variant_columns(row.header);
    if (!columns) return true;
    if (row.separator == ' ') return false;
    std::set<size_t> indexes = {columns->other, columns->inferred_other, columns->end,
                                columns->length};
    for (const size_t index : list_required_columns(row.header)) indexes.insert(index);
    indexes.erase(kNoColumn);
    for (size_t index = 0; index < *indexes.rbegin(); ++index) {
      if (!indexes.contains(index) && index != columns->id && index != columns->uploaded)
        return false;
    }
    return true;
  }

  void parse_skipped_line(std::string_view line) override {
    if (weights_ != nullptr) weight_column_.read_comment(line);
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
    const VariantColumns columns = FIDELIS_TRY(find_columns(row));
    if (const std::string_view cell = row.get_cell(assembly_index_); cell != last_assembly_cell_) {
      last_assembly_cell_ = cell;
      assembly_.names.merge(find_assembly_names("build " + last_assembly_cell_));
    }
    if (columns.is_vep()) return add_entry(row, FIDELIS_TRY(vep_rows_.parse_row(row, columns)));
    Patterns patterns = FIDELIS_TRY(parse_loci(row, columns));
    if (columns.effect != kNoColumn)
      return add_entry(row, FIDELIS_TRY(make_effect_patterns(row, columns, patterns)));
    if (!columns.has_ordered_alleles()) return add_entry(row, patterns);
    size_t alternate_index = 0;
    for (const std::string_view alternate : split_text(row.get_cell(columns.alternate), ',')) {
      for (VariantPattern& pattern : patterns) {
        pattern.reference = row.get_cell(columns.reference);
        pattern.alternate = trim_whitespace(alternate);
        FIDELIS_TRY(check_alleles(pattern.reference, pattern.alternate));
        FIDELIS_TRY(parse_allele_size(row, columns, alternate_index, pattern));
      }
      ++alternate_index;
      const AlleleKind kind = get_allele_kind(patterns[0].alternate);
      if (kind == AlleleKind::kUnspecified) continue;
      // Bases identify their row, so the search needs no IDs.
      Patterns entry = patterns;
      if (kind < AlleleKind::kSymbolic && columns.has_positions()) entry[0].id = {};
      FIDELIS_TRY(add_entry(row, entry));
    }
    return {};
  }

  /// Call it after the last row.
  Result<StatedAssembly> finish_list(const std::string& source_name) const {
    if (list_.get_entry_count() == 0)
      return make_error(ErrorCode::kInvalidArgument, "{} has no variant", source_name);
    for (const Status& status :
         {identifier_lines_.check_ignored_cells(), vep_rows_.check_stated_alleles()}) {
      if (!status) return status.get_error().add_context(source_name);
    }
    if (!has_positions_) return StatedAssembly();
    const std::set<std::string>& names = is_harmonized_ ? harmonized_names_ : assembly_.names;
    StatedAssembly assembly{{}, names.empty() ? find_assembly_names(file_name_) : names};
    if (!is_harmonized_) assembly.contig_lengths = assembly_.contig_lengths;
    return assembly;
  }

 private:
  std::vector<size_t> list_required_columns(const TableHeader& header) const {
    const Result<VariantColumns> columns = find_variant_columns(header);
    if (!columns) return {0};
    std::vector<size_t> indexes = columns->list_required_columns();
    if (weights_ == nullptr) return indexes;
    if (const Result<size_t> index = find_weight_column(header)) indexes.push_back(*index);
    return indexes;
  }

  Result<VariantColumns> find_columns(const TableRow& row) {
    if (row.header.is_present()) {
      if (!named_columns_) FIDELIS_TRY(read_header(row.header));
      FIDELIS_TRY(check_title(row, *named_columns_));
      return *named_columns_;
    }
    if (is_vcf_) return kVcfColumns;
    const auto columns = FIDELIS_TRY(infer_position_columns(row.cells, suffix_ == ".bim"));
    if (!columns && row.cells.size() > 1 && !has_digit(row.cells[0]) &&
        is_header(TableHeader(row.cells, /*is_comment=*/false))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the line is a header, but rows precede it; move it to the top");
    }
    if (!columns && weights_ != nullptr)
      return VariantColumns{.id = 0, .effect = row.cells.size() > 1 ? 1 : kNoColumn};
    if (!columns) return identifier_lines_.find_columns(row);
    if (position_columns_.value_or(*columns) != *columns) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has its alleles in other columns than the earlier rows; add a "
                        "header row such as \"chrom pos ref alt\"");
    }
    position_columns_ = columns;
    return *columns;
  }

  Status read_header(const TableHeader& header) {
    named_columns_ = FIDELIS_TRY(find_variant_columns(header));
    if (weights_ != nullptr) FIDELIS_TRY(weight_column_.read_header(header));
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

  Status add_entry(const TableRow& row, const Patterns& patterns) {
    if (patterns.empty()) return {};
    has_positions_ |= !patterns[0].contig.empty();
    list_.add_entry(patterns);
    if (weights_ == nullptr) return {};
    const bool is_unmapped = patterns[0].contig == kUnmappedContig;
    weights_->push_back(FIDELIS_TRY(weight_column_.parse_weight(row, is_unmapped)));
    return {};
  }

  const std::string file_name_;
  const std::string suffix_;
  std::vector<double>* const weights_;
  VariantList& list_;
  bool is_vcf_ = false;
  /// Those of the current header, and those of the rows with positions under none.
  std::optional<VariantColumns> named_columns_;
  std::optional<VariantColumns> position_columns_;
  IdentifierLines identifier_lines_;
  VepRows vep_rows_;
  WeightColumn weight_column_;
  size_t assembly_index_ = kNoColumn;
  std::string last_assembly_cell_;
  StatedAssembly assembly_;
  std::set<std::string> harmonized_names_;
  bool is_harmonized_ = false;
  bool has_positions_ = false;
};

}  // namespace

Result<StatedAssembly> read_variant_file(const std::filesystem::path& path,
                                         std::vector<double>* weights, VariantList& list) {
  VariantParser parser(path, weights, list);
  FIDELIS_TRY(read_table(path, parser));
  return parser.finish_list("variants file " + path.string());
}

Result<StatedAssembly> read_variant_frame(std::string_view text, std::vector<double>* weights,
                                          VariantList& list) {
  const std::string name = weights == nullptr ? "variants" : "weights";
  VariantParser parser("", weights, list);
  FIDELIS_TRY(read_frame_text(name, text, parser));
  return parser.finish_list("the data frame " + name);
}

}  // namespace fidelis
