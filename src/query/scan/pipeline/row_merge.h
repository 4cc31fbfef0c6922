#pragma once

#include "query/scan/row_block.h"

namespace fidelis {

/// Sets `block.row_count` and every batch's `site_indexes` from the batches' sites, which have the
/// key columns when more than one batch has sites. RowBlock states the rules.
void merge_rows(RowBlock& block);

}  // namespace fidelis
