#pragma once

#include "base/result.h"
#include "formats/vcf/output_buffer.h"
#include "matrix/row_block.h"
#include "query/output/view/view_plan.h"

namespace fidelis {

/// Appends the output rows of `block` as uncompressed BCF. `output` retains the cell storage that
/// it refers to, and must not outlive `plan`. Thread-safe. Errors: those of visit_block_records()
/// and append_bcf_record().
Status append_bcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output);

}  // namespace fidelis
