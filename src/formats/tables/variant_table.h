#pragma once

#include "formats/tables/table_reader.h"
#include "formats/tables/variant_list.h"
#include "model/annotation_assembly.h"

namespace fidelis {

/// Adds to `list` the entries of a list or table of variants, or of a VCF, .pvar, .bim, VEP or PGS
/// Catalog file (docs/reference/variants.md). `visit_entry`, unless it is empty, receives the row
/// of each entry. The caller passes the result to check_assembly().
/// Errors: those of read_table() and `visit_entry`; kInvalidArgument for a file without an entry.
Result<StatedAssembly> read_variant_file(const std::filesystem::path& path,
                                         const std::function<Status(const TableRow&)>& visit_entry,
                                         VariantList& list);

/// Whether the entries under `header` can match with VariantMatch::is_swapped.
bool has_effect_allele_column(const TableHeader& header);

}  // namespace fidelis
