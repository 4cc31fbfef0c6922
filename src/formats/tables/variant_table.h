#pragma once

#include "formats/tables/table_reader.h"
#include "formats/tables/variant_list.h"
#include "model/annotation_assembly.h"

namespace fidelis {

/// Adds to `list` the entries of a list or table of variants, or of a VCF, .pvar, .bim, VEP or PGS
/// Catalog file (docs/reference/variants.md). `weights`, unless it is null, receives the weight of
/// each entry (docs/reference/score.md). The caller passes the result to check_assembly().
/// Errors: those of read_table() and WeightColumn; kInvalidArgument for a file without an entry.
Result<StatedAssembly> read_variant_file(const std::filesystem::path& path,
                                         std::vector<double>* weights, VariantList& list);

/// The same for a data frame, as for read_frame_text().
Result<StatedAssembly> read_variant_frame(std::string_view text, std::vector<double>* weights,
                                          VariantList& list);

}  // namespace fidelis
