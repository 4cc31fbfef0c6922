#pragma once

#include "catalog/withdrawal.h"

/// Hides the header lines that name a withdrawn sample, in whichever batch they are.
namespace fidelis {

/// Returns the ascending indexes of those lines in the header of the committed `batch`. A name that
/// one of its remaining samples has again does not count. The time is linear in the header's size.
std::vector<uint32_t> find_naming_lines(const Batch& batch, const WithdrawnNames& names);

/// Returns the header without the lines at `line_indexes`. Records cannot be read without their
/// definitions, so those lose only their Description.
std::string redact_header_lines(std::string_view header_text,
                                std::span<const uint32_t> line_indexes);

}  // namespace fidelis
