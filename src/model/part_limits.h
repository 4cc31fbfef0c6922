#pragma once

#include <cstdint>

#include "base/result.h"

namespace fidelis {

inline constexpr int64_t kMaxIngestPartCount = 1000;

/// `part_number` counts from 1. Errors: kInvalidArgument.
inline Status check_part_number(int64_t part_number, int64_t part_count) {
  if (part_number >= 1 && part_number <= part_count && part_count <= kMaxIngestPartCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid part {}/{}: expected I/N with 1 <= I <= N <= {}", part_number,
                    part_count, kMaxIngestPartCount);
}

}  // namespace fidelis
