#pragma once

#include "formats/vcf/output_buffer.h"
#include "matrix/row_block.h"
#include "query/output/view/view_plan.h"

namespace fidelis {

/// Appends the rows of `block` as VCF lines, and the end of each row's span to `span_ends` unless
/// that is null. Thread-safe.
/// Errors: those of visit_block_records() and VcfFormatter::append_record().
Status append_vcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output,
                        std::vector<int64_t>* span_ends);

}  // namespace fidelis
