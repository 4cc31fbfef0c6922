#pragma once

#include <cstdint>
#include <string_view>

namespace fidelis {

/// Returns the known assembly in which a nuclear chromosome has `length`, named as by
/// find_assembly_names(), or "". `normal_form` is from normalize_contig_name().
std::string_view find_length_assembly(std::string_view normal_form, uint64_t length);

}  // namespace fidelis
