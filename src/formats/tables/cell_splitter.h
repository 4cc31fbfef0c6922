#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

using TableCells = std::vector<std::string>;

/// Splits a line as RFC 4180 does, and trims each cell. The result is never empty. With a space as
/// `separator`, a run of them counts as one.
/// Errors: kInvalidArgument for a quoted cell that does not end at a separator of this line.
Result<TableCells> split_cells(std::string_view line, char separator);

/// Returns a tab if `line` has one, else the comma, semicolon or space that ends its first cell,
/// and a tab for a line of one cell. The comma of "chr1:1,000" is not a separator.
char detect_separator(std::string_view line);

/// Whether `text` begins with a comma and exactly three digits.
bool starts_with_digit_group(std::string_view text);

}  // namespace fidelis
