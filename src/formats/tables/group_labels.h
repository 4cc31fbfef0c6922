#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// Splits the comma-separated groups of one sample, as `bcftools +fill-tags -S` does. The result is
/// never empty. Errors: kInvalidArgument for text that may be one label, such as "(40,50]" or
/// "0,5".
Result<std::vector<std::string>> split_group_list(std::string_view text);

/// `labels` are distinct. Errors: kInvalidArgument if two differ only in case, in the separators
/// of their words or in the format of a number, or if one is a list that contains another.
Status check_label_spellings(std::span<const std::string> labels);

}  // namespace fidelis
