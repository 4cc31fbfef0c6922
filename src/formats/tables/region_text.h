#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// The end of an interval that runs to the end of its contig.
inline constexpr uint64_t kUnboundedEnd = std::numeric_limits<int64_t>::max();

/// Parses a whole number such as "43000000", "43,000,000", "43.0M", "200kb" or "4.3e7".
Result<uint64_t> parse_position(std::string_view text);

/// Parses comma-separated regions: CONTIG, CONTIG:POS, CONTIG:START-END, CONTIG:START- or
/// CONTIG:-END, 1-based and inclusive. A region that equals one of `contig_names`, or is written
/// as {CONTIG}, is that contig even when it contains a colon. The result is never empty.
/// "1:100,123" is refused as ambiguous if "123" is one of `contig_names`.
Result<std::vector<proto::Interval>> parse_regions(std::string_view text,
                                                   std::span<const std::string> contig_names = {});

/// Parses one such region.
Result<proto::Interval> parse_region(std::string_view text,
                                     std::span<const std::string> contig_names = {});

/// Whether the result of parse_regions() for `text` can depend on its `contig_names`.
bool needs_contig_names(std::string_view text);

/// Converts a 1-based inclusive range. A `first_position` of 0 is the start of the contig. The
/// range 0-0 gives the interval [0, 0), which stands for POS 0 alone.
Result<proto::Interval> make_inclusive_interval(std::string_view contig, uint64_t first_position,
                                                uint64_t last_position);

}  // namespace fidelis
