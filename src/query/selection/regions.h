#pragma once

#include <cstdint>
#include <filesystem>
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
Result<std::vector<proto::Interval>> parse_regions(std::string_view text,
                                                   std::span<const std::string> contig_names = {});

/// Reads a plain or gzip file of regions. A *.bed file is 0-based and half-open; in a *.vcf file
/// each record selects its POS; any other file has 1-based inclusive lines of CONTIG POS,
/// CONTIG START END or one region as in parse_regions(), in a *.csv file with commas or semicolons
/// between the columns. A file without a region is an error.
Result<std::vector<proto::Interval>> read_regions_file(const std::filesystem::path& path);

/// Splits a line of a BED or similar file at tabs, or at runs of spaces if it has no tab, and
/// removes the quotes around a column.
std::vector<std::string_view> split_columns(std::string_view line);

/// Whether `columns` are a comment, a track or browser line, or the names of the columns.
bool is_table_header(std::span<const std::string_view> columns);

/// Converts the first three columns of a BED line.
Result<proto::Interval> parse_bed_interval(std::span<const std::string_view> columns);

/// Converts a 1-based inclusive range. A `first_position` of 0 is the start of the contig.
Result<proto::Interval> make_inclusive_interval(std::string_view contig, uint64_t first_position,
                                                uint64_t last_position);

}  // namespace fidelis
