#pragma once

#include <filesystem>

#include "executor/session.h"

namespace fidelis {

/// Replaces the store's annotation with that of `path`, and returns the number of genes. Needs the
/// ingester or admin role. Errors: those of read_gene_file(); kFailedPrecondition when the file
/// declares another length for a contig than the store has.
Result<size_t> import_genes(Session& session, const std::filesystem::path& path);

/// Lifts the refusal of an earlier release's annotation that cannot be verified. Needs the ingester
/// or admin role.
Status confirm_genes(Session& session);

}  // namespace fidelis
