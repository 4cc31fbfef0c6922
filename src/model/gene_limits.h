#pragma once

#include <cstdint>

namespace fidelis {

/// Transcripts of one gene with a longer gap between them are separate copies.
inline constexpr uint64_t kMaxTranscriptGapBases = 10'000;
/// No human gene is longer.
inline constexpr uint64_t kMaxGeneLengthBases = 2'500'000;

}  // namespace fidelis
