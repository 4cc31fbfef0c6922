#include "query/selection/gene_import.h"

#include "executor/catalog_queries.h"
#include "formats/tables/gene_table.h"

namespace fidelis {
namespace {

Status check_assembly(Session& session, const GeneTable& table) {
  if (table.contig_lengths.empty()) return {};
  for (const proto::Contig& contig : FIDELIS_TRY(list_contigs(session))) {
    const std::string& name = contig.name();
    auto found = table.contig_lengths.find(name);
    if (found == table.contig_lengths.end()) {
      found = table.contig_lengths.find(name.starts_with("chr") ? name.substr(3) : "chr" + name);
    }
    // hg19 and GRCh37 differ in their mitochondrial sequence alone.
    if (found == table.contig_lengths.end() || contig.length() == 0 || name == "chrM") continue;
    if (found->second == contig.length()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the annotation is of another assembly: its ##sequence-region line gives {} "
                      "length={}, but the store has length={}",
                      found->first, found->second, contig.length());
  }
  return {};
}

}  // namespace

Result<size_t> import_genes(Session& session, const std::filesystem::path& path) {
  GeneTable table = FIDELIS_TRY(read_gene_file(path));
  FIDELIS_TRY(check_assembly(session, table));
  proto::ImportGenesRequest& request = table.request;
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return request.genes_size();
}

}  // namespace fidelis
