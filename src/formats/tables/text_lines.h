#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace fidelis {

/// Calls `visit_line` for each line of a plain or gzip text file that is not blank, without the
/// byte order mark and the surrounding white space. LF, CRLF and CR end a line. "-" is stdin.
/// An error of `visit_line` ends the reading and is returned with the path and the line number.
/// Errors: kNotFound, kIoError; kInvalidArgument for truncated gzip and for binary or UTF-16 data.
Status visit_text_lines(const std::filesystem::path& path,
                        const std::function<Status(std::string_view line)>& visit_line);

/// Returns the lower-case suffix of `path`, such as ".bed", ignoring a final ".gz" or ".bgz".
std::string get_format_suffix(const std::filesystem::path& path);

std::string convert_to_lower_case(std::string_view text);

}  // namespace fidelis
