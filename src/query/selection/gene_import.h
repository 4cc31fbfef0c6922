#pragma once

#include <filesystem>

#include "executor/session.h"
#include "proto/genes.pb.h"

namespace fidelis {

/// Reads the genes of a plain or gzip GFF3, GTF or BED file; the content selects the format. In
/// GFF3 these are the gene and pseudogene features, in GTF the span of each gene_id, and in BED the
/// lines, named by their fourth column. A file without a gene is an error.
Result<proto::ImportGenesRequest> read_gene_file(const std::filesystem::path& path);

/// Replaces the store's annotation with that of `path`, and returns the number of genes. Needs the
/// ingester or admin role.
Result<size_t> import_genes(Session& session, const std::filesystem::path& path);

}  // namespace fidelis
