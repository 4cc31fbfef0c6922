#include "query/selection/gene_import.h"

#include <algorithm>
#include <map>

#include "base/random.h"
#include "base/text.h"
#include "formats/tables/text_lines.h"
#include "query/selection/regions.h"

namespace fidelis {
namespace {

constexpr size_t kFeatureColumnCount = 9;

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

class GeneParser {
 public:
  Status parse_line(std::string_view line) {
    is_in_sequences_ = is_in_sequences_ || line == "##FASTA";
    if (is_in_sequences_ || line.starts_with('#')) return {};
    const std::vector<std::string_view> columns = split_text(line, '\t');
    const bool is_feature = columns.size() >= kFeatureColumnCount && !parse_position(columns[1]) &&
                            parse_position(columns[3]);
    return is_feature ? add_feature(columns) : add_bed_line(split_columns(line));
  }

  proto::ImportGenesRequest take_genes() { return std::move(request_); }

 private:
  Status add_bed_line(const std::vector<std::string_view>& columns) {
    if (is_table_header(columns)) return {};
    if (columns.size() < 4 || !parse_position(columns[1])) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expected the 9 tab-separated columns of GFF3 or GTF, or BED with CONTIG, "
                        "START, END and NAME");
    }
    proto::Gene& gene = *request_.add_genes();
    *gene.mutable_interval() = FIDELIS_TRY(parse_bed_interval(columns));
    add_name(gene, columns[3]);
    return {};
  }

  Status add_feature(const std::vector<std::string_view>& columns) {
    const std::string_view type = columns[2];
    const std::string_view attributes = columns[8];
    if (type == "region" && find_attribute(attributes, "genome") == "chromosome") {
      chromosome_names_.emplace(columns[0], find_attribute(attributes, "Name"));
    }
    const bool is_gtf = attributes.find("gene_id \"") != std::string_view::npos;
    if (!is_gtf && type != "gene" && type != "pseudogene" && !type.ends_with("_gene")) return {};
    const auto chromosome = chromosome_names_.find(columns[0]);
    const proto::Interval interval = FIDELIS_TRY(make_inclusive_interval(
        chromosome == chromosome_names_.end() ? columns[0] : chromosome->second,
        FIDELIS_TRY(parse_position(columns[3])), FIDELIS_TRY(parse_position(columns[4]))));
    proto::Gene* gene = nullptr;
    proto::Gene*& known_gene =
        is_gtf ? gtf_genes_[{interval.contig(), std::string(find_attribute(attributes, "gene_id"))}]
               : gene;
    if (known_gene == nullptr) {
      known_gene = request_.add_genes();
      *known_gene->mutable_interval() = interval;
      add_feature_names(*known_gene, attributes);
    }
    proto::Interval& span = *known_gene->mutable_interval();
    span.set_start(std::min(span.start(), interval.start()));
    span.set_end(std::max(span.end(), interval.end()));
    return {};
  }

  proto::ImportGenesRequest request_;
  /// By contig and gene_id: a GTF file need not have a line for the gene itself.
  std::map<std::pair<std::string, std::string>, proto::Gene*> gtf_genes_;
  /// RefSeq places genes on accessions such as NC_000017.11, and names their chromosomes.
  std::map<std::string, std::string, std::less<>> chromosome_names_;
  bool is_in_sequences_ = false;
};

}  // namespace

Result<proto::ImportGenesRequest> read_gene_file(const std::filesystem::path& path) {
  GeneParser parser;
  FIDELIS_TRY(
      visit_text_lines(path, [&](std::string_view line) { return parser.parse_line(line); }));
  proto::ImportGenesRequest request = parser.take_genes();
  if (request.genes().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no gene", path.string());
  }
  return request;
}

Result<size_t> import_genes(Session& session, const std::filesystem::path& path) {
  proto::ImportGenesRequest request = FIDELIS_TRY(read_gene_file(path));
  request.set_request_id(generate_random_id());
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return request.genes_size();
}

}  // namespace fidelis
