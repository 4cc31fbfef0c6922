#include "query/selection/gene_import.h"

#include "executor/catalog_queries.h"
#include "formats/tables/gene_table.h"
#include "model/contig_name.h"

namespace fidelis {
namespace {

Status check_assembly(Session& session, const GeneTable& table) {
  if (table.contig_lengths.empty()) return {};
  std::map<std::string, std::string> names_by_normal_form;
  for (const auto& [name, length] : table.contig_lengths) {
    names_by_normal_form.emplace(normalize_contig_name(name), name);
  }
  for (const proto::Contig& contig : FIDELIS_TRY(list_contigs(session))) {
    const auto found = names_by_normal_form.find(normalize_contig_name(contig.name()));
    if (found == names_by_normal_form.end() || contig.length() == 0) continue;
    const std::string& name =
        table.contig_lengths.contains(contig.name()) ? contig.name() : found->second;
    const uint64_t length = table.contig_lengths.at(name);
    // hg19 and GRCh37 differ in their mitochondrial sequence alone.
    if (length == contig.length() || contig.name() == "chrM" || name == "chrM") continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the annotation is of another assembly: it gives {} length={}, but the store "
                      "has length={}",
                      name, length, contig.length());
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
