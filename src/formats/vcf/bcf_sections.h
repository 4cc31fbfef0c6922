#pragma once

#include <span>
#include <vector>

#include "formats/deflate/cell_deflater.h"

namespace fidelis {

/// Divides whole, valid BCF records, which are the concatenation of `spans`, into their site
/// columns and FORMAT fields. Returns nothing for records of fewer than `min_sample_count` samples.
std::vector<cell_deflate::Section> list_bcf_sections(std::span<const ByteSpan> spans,
                                                     size_t min_sample_count);

}  // namespace fidelis
