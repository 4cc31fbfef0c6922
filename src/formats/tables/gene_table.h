#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"
#include "proto/genes.pb.h"

namespace fidelis {

struct GeneTable {
  proto::ImportGenesRequest request;
  /// From the ##sequence-region lines and the chromosome features of GFF3, by the genes' contig
  /// names.
  std::map<std::string, uint64_t> contig_lengths;
};

/// Reads the genes of a GFF3, GTF or BED file, or of a table (docs/tables.md). In GFF3 these are
/// the gene and pseudogene features, in GTF the span of each gene_id, and otherwise the rows. A
/// file without a gene is an error.
Result<GeneTable> read_gene_file(const std::filesystem::path& path);

}  // namespace fidelis
