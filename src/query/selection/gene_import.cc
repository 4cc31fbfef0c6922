#include "query/selection/gene_import.h"

#include "executor/catalog_queries.h"
#include "formats/tables/gene_table.h"
#include "query/selection/store_assembly.h"

namespace fidelis {

Result<size_t> import_genes(Session& session, const std::filesystem::path& path) {
  GeneTable table = FIDELIS_TRY(read_gene_file(path));
  const Status status = check_store_assembly(session, table.assembly);
  if (!status) return status.get_error().add_context(path.string());
  proto::ImportGenesRequest& request = table.request;
  request.set_has_separate_copies(true);
  for (const std::string& name : table.assembly.names) request.add_assembly_names(name);
  for (const auto& [name, length] : table.assembly.contig_lengths) {
    proto::ContigLength& contig = *request.add_contig_lengths();
    contig.set_name(name);
    contig.set_length(length);
  }
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return request.genes_size();
}

Status confirm_genes(Session& session) {
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(proto::ConfirmGenesRequest()));
  return {};
}

}  // namespace fidelis
