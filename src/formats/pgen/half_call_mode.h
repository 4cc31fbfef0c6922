#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace fidelis::pgen {

/// What a diploid call with one missing allele becomes, as with plink2's --vcf-half-call.
enum class HalfCallMode : uint8_t { kError, kHaploid, kMissing, kReference };

/// An absent `text` gives kError.
inline Result<HalfCallMode> parse_half_call_mode(const std::optional<std::string>& text) {
  if (!text || text == "error") return HalfCallMode::kError;
  if (text == "haploid") return HalfCallMode::kHaploid;
  if (text == "missing") return HalfCallMode::kMissing;
  if (text == "reference") return HalfCallMode::kReference;
  return make_error(ErrorCode::kInvalidArgument,
                    "half_call \"{}\" is not error, haploid, missing or reference", *text);
}

}  // namespace fidelis::pgen
