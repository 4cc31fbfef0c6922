#pragma once

#include "base/result.h"
#include "vcf/output_header.h"
#include "vcf/output_record.h"

namespace fidelis {

/// Appends `record` as uncompressed BCF. `output` may refer to the segments that are not temporary.
/// Errors: kUnsupported when a position, count or size exceeds its BCF field.
Status append_bcf_record(const OutputHeader& header, const OutputRecord& record,
                         OutputBuffer& output);

}  // namespace fidelis
