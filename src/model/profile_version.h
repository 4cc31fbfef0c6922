#pragma once

#include <cstdint>

namespace fidelis {

/// Manifest.profile_version of a new batch. Under version 0, the spans, has_reference_blocks and
/// the ploidies of autosomes may be wrong, so queries derive them from the records again.
inline constexpr uint32_t kProfileVersion = 1;

}  // namespace fidelis
