#pragma once

#include <cstdint>

namespace fidelis {

/// Below this Manifest.profile_version, the spans, has_reference_blocks and the ploidies of
/// autosomes may be wrong, so queries derive them from the records again.
inline constexpr uint32_t kExactProfileVersion = 1;
/// Below this one, the span of a variant record without <*> or <NON_REF> lacks its FORMAT/LEN.
inline constexpr uint32_t kVariantLengthProfileVersion = 2;
/// From this one on, the ingest has compared the batch's contig codes with those of the store.
inline constexpr uint32_t kCheckedCodesProfileVersion = 3;
/// That of a new batch.
inline constexpr uint32_t kProfileVersion = 3;

}  // namespace fidelis
