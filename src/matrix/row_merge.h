#pragma once

#include <span>

#include "matrix/record_schema.h"
#include "matrix/row_block.h"

namespace fidelis {

/// Sets `block.row_count` and every batch's `site_indexes` from the batches' sites, which have the
/// key columns when more than one batch has sites. RowBlock states the rules.
/// `schemas` has one element per batch.
void merge_rows(RowBlock& block, std::span<const RecordSchema> schemas);

}  // namespace fidelis
