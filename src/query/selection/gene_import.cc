#include "query/selection/gene_import.h"

#include "executor/catalog_queries.h"
#include "formats/tables/gene_table.h"
#include "model/annotation_assembly.h"

namespace fidelis {

Result<size_t> import_genes(Session& session, const std::filesystem::path& path) {
  GeneTable table = FIDELIS_TRY(read_gene_file(path));
  FIDELIS_TRY(check_assembly(table.contig_lengths, FIDELIS_TRY(list_contigs(session))));
  proto::ImportGenesRequest& request = table.request;
  for (const auto& [name, length] : table.contig_lengths) {
    proto::ContigLength& contig = *request.add_contig_lengths();
    contig.set_name(name);
    contig.set_length(length);
  }
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return request.genes_size();
}

}  // namespace fidelis
