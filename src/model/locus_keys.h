#pragma once

#include <array>
#include <string_view>

namespace fidelis {

/// The INFO keys with which callers of tandem repeats and copy numbers describe a locus. They write
/// one that has only reference calls like a reference block: with ALT=. and END.
inline constexpr auto kLocusKeyNames = std::to_array<std::string_view>(
    {"RU", "RUS", "RUL", "REPID", "TRID", "MOTIF", "MOTIFS", "PERIOD", "REFLEN", "CNVLEN"});

}  // namespace fidelis
