#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace fidelis {

inline constexpr size_t kMaxTextLineBytes = size_t{64} << 20;

using LineVisitor = std::function<Status(std::string_view line, size_t line_number)>;

/// Calls `visit_line` for each line of a plain or gzip text file that is not blank, without the
/// byte order mark. LF, CRLF and CR end a line. "-" is stdin. Returns the number of the line that
/// follows the last terminator.
/// Errors: those of `visit_line`; kNotFound, kIoError; kInvalidArgument for incomplete gzip or
/// BGZF, a file that changes, binary or UTF-16 data, and a line above kMaxTextLineBytes.
Result<size_t> visit_text_lines(const std::filesystem::path& path, const LineVisitor& visit_line);

/// Prefixes an error with "PATH:LINE".
Status add_line_context(const Status& status, const std::filesystem::path& path,
                        size_t line_number);

/// Returns the lower-case suffix of `path`, such as ".bed", ignoring a final ".gz" or ".bgz".
std::string get_format_suffix(const std::filesystem::path& path);

std::string convert_to_lower_case(std::string_view text);

}  // namespace fidelis
