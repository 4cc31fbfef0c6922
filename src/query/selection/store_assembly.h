#pragma once

#include "executor/session.h"
#include "model/annotation_assembly.h"

namespace fidelis {

/// Applies check_assembly() to the stored batches, and to the contigs and header of one that is
/// being ingested.
Status check_store_assembly(Session& session, const StatedAssembly& assembly,
                            std::vector<proto::Contig> contigs = {},
                            std::string_view header_text = "");

}  // namespace fidelis
