#pragma once

#include <cstdint>

namespace fidelis {

/// Below this Manifest.profile_version, the spans, has_reference_blocks and the ploidies of
/// autosomes may be wrong, so queries derive them from the records again.
inline constexpr uint32_t kExactProfileVersion = 1;
/// Below this one, the span of a variant record without <*> or <NON_REF> lacks its FORMAT/LEN.
inline constexpr uint32_t kVariantLengthProfileVersion = 2;
/// That of a new batch.
inline constexpr uint32_t kProfileVersion = 2;

}  // namespace fidelis
