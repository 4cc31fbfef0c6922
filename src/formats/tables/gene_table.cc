#include "formats/tables/gene_table.h"

#include <algorithm>

#include "base/text.h"
#include "formats/tables/region_table.h"
#include "formats/tables/text_lines.h"
#include "model/gene_limits.h"
#include "model/refseq_chromosomes.h"

namespace fidelis {
namespace {

constexpr size_t kFeatureColumnCount = 9;
/// Each of these columns gives the gene a name.
const ColumnNames kNameColumns[] = {{"gene"},   {"genename"},     {"genesymbol"},
                                    {"symbol"}, {"hgncsymbol"},   {"name"},
                                    {"geneid"}, {"genestableid"}, {"ensemblgeneid"}};

/// Returns the value of `key=value` (GFF3) or `key "value"` (GTF), or "".
std::string_view find_attribute(std::string_view attributes, std::string_view key) {
  while (!attributes.empty()) {
    const size_t end = std::min(attributes.find(';'), attributes.size());
    const std::string_view pair = trim_whitespace(attributes.substr(0, end));
    if (pair.starts_with(key) && pair.find_first_of("= ") == key.size()) {
      const std::string_view value = trim_whitespace(pair.substr(key.size() + 1));
      return value.size() >= 2 && value[0] == '"' ? value.substr(1, value.size() - 2) : value;
    }
    attributes.remove_prefix(std::min(end + 1, attributes.size()));
  }
  return {};
}

void add_name(proto::Gene& gene, std::string_view name) {
  if (!name.empty() && std::ranges::find(gene.names(), name) == gene.names().end()) {
    gene.add_names(std::string(name));
  }
}

void add_feature_names(proto::Gene& gene, std::string_view attributes) {
  for (const std::string_view key : {"gene_name", "Name", "gene", "gene_id"}) {
    const std::string_view name = find_attribute(attributes, key);
    add_name(gene, name);
    // Ensembl identifiers are usually cited without their version.
    if (name.starts_with("ENS")) add_name(gene, name.substr(0, name.find('.')));
  }
  if (gene.names().empty()) add_name(gene, find_attribute(attributes, "ID"));
}

struct Span {
  uint64_t start = 0;
  uint64_t end = 0;
};

/// The lines of a GTF file with one gene_id on one contig, which need not include one for the gene.
class GtfGene {
 public:
  void add_line(std::string_view transcript_id, Span span) {
    auto [entry, end] = spans_.equal_range(transcript_id);
    for (; entry != end; ++entry) {
      const Span joined{std::min(entry->second.start, span.start),
                        std::max(entry->second.end, span.end)};
      // Copies may also share their transcript_id.
      if (joined.end - joined.start > kMaxGeneLengthBases) continue;
      entry->second = joined;
      return;
    }
    spans_.emplace(transcript_id, span);
  }

  /// For a line of type gene or transcript, which spans all lines of its copy.
  void add_whole_copy(std::string_view transcript_id, Span span) {
    whole_spans_.emplace(transcript_id, span);
  }

  std::vector<Span> list_copies() const {
    std::vector<Span> spans;
    spans.reserve(whole_spans_.size() + spans_.size());
    for (const auto& [transcript_id, span] : whole_spans_) spans.push_back(span);
    for (const auto& [transcript_id, span] : spans_) {
      if (!whole_spans_.contains(transcript_id)) spans.push_back(span);
    }
    std::ranges::sort(spans, {}, &Span::start);
    std::vector<Span> copies;
    for (const Span& span : spans) {
      if (copies.empty() || span.start > copies.back().end + kMaxTranscriptGapBases)
        copies.push_back(span);
      copies.back().end = std::max(copies.back().end, span.end);
    }
    return copies;
  }

 private:
  /// By transcript_id.
  std::multimap<std::string, Span, std::less<>> spans_;
  std::multimap<std::string, Span, std::less<>> whole_spans_;
};

class GeneParser final : public IntervalParser {
 public:
  explicit GeneParser(const std::filesystem::path& path)
      : IntervalParser(path, RegionsFormat::kUsuallyBed) {}

  bool is_data(const TableRow& row) const override {
    return is_feature(row.cells) || IntervalParser::is_data(row);
  }
  bool is_comment(std::string_view line) const override {
    return is_in_sequences_ || IntervalParser::is_comment(line);
  }

  // The gene's name may contain a space.
  bool allows_extra_cells(const TableRow& row, char separator) const override {
    return separator != ' ' && IntervalParser::allows_extra_cells(row, separator);
  }

  bool allows_trailing_separators(const TableRow& row) const override {
    const std::string& name = row.header.get_names()[row.cells.size() - 1];
    return is_coordinate_column(name) || is_name_column(name);
  }

  // No other column may precede a name.
  bool allows_missing_cells(const TableRow& row) const override {
    const std::vector<std::string>& names = row.header.get_names();
    const auto other_column = std::ranges::find_if(names, [](const std::string& name) {
      return !is_coordinate_column(name) && !is_name_column(name);
    });
    return std::none_of(other_column, names.end(), is_name_column) &&
           IntervalParser::allows_missing_cells(row);
  }

  void parse_skipped_line(std::string_view line) override {
    if (is_in_sequences_) return;
    IntervalParser::parse_skipped_line(line);
    is_in_sequences_ = trim_whitespace(line) == "##FASTA";
    if (!line.starts_with("##sequence-region")) return;
    const Result<TableCells> cells = split_cells(line, detect_separator(line));
    if (!cells || cells->size() < 4 || (*cells)[2] != "1") return;
    if (const auto length = parse_position((*cells)[3]))
      assembly_.contig_lengths[(*cells)[1]] = *length;
  }

  Status parse_row(const TableRow& row) override {
    return is_feature(row.cells) && !row.header.is_present() ? add_feature(row.cells)
                                                             : add_row(row);
  }

  /// A chromosome's own feature follows its genes in some sorted files.
  GeneTable take_table() {
    add_gtf_copies();
    for (proto::Gene& gene : *table_.request.mutable_genes()) {
      if (const auto known = find_refseq_chromosome(gene.interval().contig()))
        assembly_.contig_lengths.emplace(known->name, known->length);
      const auto chromosome = chromosome_names_.find(gene.interval().contig());
      if (chromosome != chromosome_names_.end())
        gene.mutable_interval()->set_contig(chromosome->second);
    }
    for (const auto& [accession, name] : chromosome_names_) {
      if (auto entry = assembly_.contig_lengths.extract(accession))
        assembly_.contig_lengths[name] = entry.mapped();
    }
    table_.assembly = get_assembly();
    return std::move(table_);
  }

 private:
  static bool is_name_column(const std::string& name) {
    return std::ranges::any_of(kNameColumns, [&](const ColumnNames& column) {
      return std::ranges::count(column, name) != 0;
    });
  }

  static bool is_feature(const TableCells& cells) {
    return cells.size() >= kFeatureColumnCount && !parse_position(cells[1]) &&
           parse_position(cells[3]);
  }

  Status add_row(const TableRow& row) {
    const TableHeader& header = row.header;
    proto::Gene& gene = *table_.request.add_genes();
    *gene.mutable_interval() = FIDELIS_TRY(parse_interval(row));
    if (!header.is_present()) add_name(gene, row.get_cell(3));
    for (const ColumnNames& column : kNameColumns) {
      if (header.has_column(column)) add_name(gene, FIDELIS_TRY(row.find_cell(column, 0)));
    }
    if (!gene.names().empty()) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the gene has no name; expected a column \"gene\", BED with CONTIG, START, "
                      "END and NAME, or the 9 tab-separated columns of GFF3 or GTF");
  }

  /// The feature gives the length even if the comments were removed from the file.
  Status add_chromosome(const TableCells& columns) {
    if (columns[2] == "region") {
      const std::string_view genome = find_attribute(columns[8], "genome");
      const std::string_view name = find_attribute(columns[8], "Name");
      if ((genome != "chromosome" && genome != "mitochondrion") || name.empty()) return {};
      chromosome_names_.emplace(columns[0], name);
    }
    if (columns[3] == "1")
      assembly_.contig_lengths.emplace(columns[0], FIDELIS_TRY(parse_position(columns[4])));
    return {};
  }

  Status add_feature(const TableCells& columns) {
    const std::string_view type = columns[2];
    const std::string_view attributes = columns[8];
    if (type == "region" || type == "chromosome") FIDELIS_TRY(add_chromosome(columns));
    const bool is_gtf = attributes.find("gene_id \"") != std::string_view::npos;
    if (!is_gtf && type != "gene" && type != "pseudogene" && !type.ends_with("_gene")) return {};
    const proto::Interval interval =
        FIDELIS_TRY(make_inclusive_interval(columns[0], FIDELIS_TRY(parse_position(columns[3])),
                                            FIDELIS_TRY(parse_position(columns[4]))));
    const auto add_gene = [&] {
      proto::Gene* gene = table_.request.add_genes();
      *gene->mutable_interval() = interval;
      add_feature_names(*gene, attributes);
      return gene;
    };
    if (!is_gtf) {
      add_gene();
      return {};
    }
    auto& [first_copy, lines] =
        gtf_genes_[{interval.contig(), std::string(find_attribute(attributes, "gene_id"))}];
    if (first_copy == nullptr) first_copy = add_gene();
    const std::string_view transcript_id = find_attribute(attributes, "transcript_id");
    if (type == "gene" || type == "transcript") {
      lines.add_whole_copy(transcript_id, {interval.start(), interval.end()});
    } else {
      lines.add_line(transcript_id, {interval.start(), interval.end()});
    }
    return {};
  }

  void add_gtf_copies() {
    for (const auto& [key, entry] : gtf_genes_) {
      const auto& [first_copy, lines] = entry;
      proto::Gene* gene = nullptr;
      for (const Span& span : lines.list_copies()) {
        gene = gene == nullptr ? first_copy : &(*table_.request.add_genes() = *first_copy);
        gene->mutable_interval()->set_start(span.start);
        gene->mutable_interval()->set_end(span.end);
      }
    }
  }

  GeneTable table_;
  /// By contig and gene_id.
  std::map<std::pair<std::string, std::string>, std::pair<proto::Gene*, GtfGene>> gtf_genes_;
  /// RefSeq places genes on accessions such as NC_000017.11, and names their chromosomes.
  std::map<std::string, std::string, std::less<>> chromosome_names_;
  bool is_in_sequences_ = false;
};

}  // namespace

Result<GeneTable> read_gene_file(const std::filesystem::path& path) {
  GeneParser parser(path);
  FIDELIS_TRY(read_table(path, parser));
  GeneTable table = parser.take_table();
  if (!table.request.genes().empty()) return table;
  return make_error(ErrorCode::kInvalidArgument, "{} has no gene", path.string());
}

}  // namespace fidelis
