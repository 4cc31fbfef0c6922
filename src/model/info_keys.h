#pragma once

#include <string_view>

namespace fidelis {

/// Whether the INFO key describes the allele itself, as END does, and so depends on no sample.
bool is_structural_info_key(std::string_view name);

/// Whether the INFO key is recomputed from the remaining samples after a withdrawal.
bool is_recomputed_info_key(std::string_view name);

}  // namespace fidelis
