#pragma once

#include <filesystem>

#include "base/result.h"
#include "model/annotation_assembly.h"
#include "proto/genes.pb.h"

namespace fidelis {

struct GeneTable {
  proto::ImportGenesRequest request;
  /// Its lengths have the genes' contig names.
  StatedAssembly assembly;
};

/// Reads the genes of a GFF3, GTF or BED file, or of a table (docs/reference/tables.md). In GFF3
/// these are the gene and pseudogene features, in GTF each copy of a gene_id, and otherwise the
/// rows. A file without a gene is an error.
Result<GeneTable> read_gene_file(const std::filesystem::path& path);

}  // namespace fidelis
