#pragma once

#include <span>
#include <string_view>

#include "codec/site_block.h"

namespace fidelis {

/// Whether the INFO key describes the allele itself, as END does, and so depends on no sample.
bool is_structural_info_key(std::string_view name);

/// Whether the INFO key is recomputed from the remaining samples after a withdrawal.
bool is_recomputed_info_key(std::string_view name);

/// Removes the pairs whose key is among the ascending dictionary indexes `key_indexes`.
void remove_info_keys(std::span<const int32_t> key_indexes, InfoColumn& info);

}  // namespace fidelis
