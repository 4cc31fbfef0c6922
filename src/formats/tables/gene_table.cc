#include "formats/tables/gene_table.h"

#include <algorithm>

#include "base/text.h"
#include "formats/tables/region_table.h"
#include "formats/tables/text_lines.h"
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

class GeneParser final : public IntervalParser {
 public:
  explicit GeneParser(const std::string& suffix) : IntervalParser(suffix, /*expects_bed=*/true) {}

  bool is_data(const TableCells& cells) const override {
    return is_feature(cells) || IntervalParser::is_data(cells);
  }
  bool is_comment(std::string_view line) const override {
    return is_in_sequences_ || IntervalParser::is_comment(line);
  }

  // The gene's name may contain a space.
  bool allows_extra_cells(const TableRow& row, char separator) const override {
    return separator != ' ' && IntervalParser::allows_extra_cells(row, separator);
  }

  void parse_skipped_line(std::string_view line) override {
    IntervalParser::parse_skipped_line(line);
    is_in_sequences_ = is_in_sequences_ || trim_whitespace(line) == "##FASTA";
    if (!line.starts_with("##sequence-region")) return;
    const Result<TableCells> cells = split_cells(line, detect_separator(line));
    if (!cells || cells->size() < 4 || (*cells)[2] != "1") return;
    if (const auto length = parse_position((*cells)[3]))
      table_.contig_lengths[(*cells)[1]] = *length;
  }

  Status parse_row(const TableRow& row) override {
    return is_feature(row.cells) && !row.header.is_present() ? add_feature(row.cells)
                                                             : add_row(row);
  }

  /// A chromosome's own feature follows its genes in some sorted files.
  GeneTable take_table() {
    for (proto::Gene& gene : *table_.request.mutable_genes()) {
      if (const auto known = find_refseq_chromosome(gene.interval().contig()))
        table_.contig_lengths.emplace(known->name, known->length);
      const auto chromosome = chromosome_names_.find(gene.interval().contig());
      if (chromosome != chromosome_names_.end())
        gene.mutable_interval()->set_contig(chromosome->second);
    }
    for (const auto& [accession, name] : chromosome_names_) {
      if (auto entry = table_.contig_lengths.extract(accession))
        table_.contig_lengths[name] = entry.mapped();
    }
    return std::move(table_);
  }

 private:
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
      table_.contig_lengths.emplace(columns[0], FIDELIS_TRY(parse_position(columns[4])));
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
    proto::Gene* gene = nullptr;
    proto::Gene*& known_gene =
        is_gtf ? gtf_genes_[{interval.contig(), std::string(find_attribute(attributes, "gene_id"))}]
               : gene;
    if (known_gene == nullptr) {
      known_gene = table_.request.add_genes();
      *known_gene->mutable_interval() = interval;
      add_feature_names(*known_gene, attributes);
    }
    proto::Interval& span = *known_gene->mutable_interval();
    span.set_start(std::min(span.start(), interval.start()));
    span.set_end(std::max(span.end(), interval.end()));
    return {};
  }

  GeneTable table_;
  /// By contig and gene_id: a GTF file need not have a line for the gene itself.
  std::map<std::pair<std::string, std::string>, proto::Gene*> gtf_genes_;
  /// RefSeq places genes on accessions such as NC_000017.11, and names their chromosomes.
  std::map<std::string, std::string, std::less<>> chromosome_names_;
  bool is_in_sequences_ = false;
};

}  // namespace

Result<GeneTable> read_gene_file(const std::filesystem::path& path) {
  GeneParser parser(get_format_suffix(path));
  FIDELIS_TRY(read_table(path, parser));
  GeneTable table = parser.take_table();
  if (!table.request.genes().empty()) return table;
  return make_error(ErrorCode::kInvalidArgument, "{} has no gene", path.string());
}

}  // namespace fidelis
