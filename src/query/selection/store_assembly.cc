#include "query/selection/store_assembly.h"

#include "proto/coordinator.pb.h"

namespace fidelis {

Status check_store_assembly(Session& session, const StatedAssembly& assembly,
                            std::vector<proto::Contig> contigs, std::string_view header_text) {
  const auto stored = FIDELIS_TRY(
      session.call_coordinator<proto::ListContigsResponse>(proto::ListContigsRequest()));
  contigs.insert(contigs.begin(), stored.contigs().begin(), stored.contigs().end());
  std::set<std::string> names = find_header_assemblies(header_text);
  names.insert(stored.assembly_names().begin(), stored.assembly_names().end());
  return check_assembly(assembly, contigs, names);
}

}  // namespace fidelis
