#pragma once

#include <string>
#include <string_view>

namespace fidelis {

/// Returns a form that is equal for spellings of one label that differ in case, Latin accents, word
/// separators or number format. It keeps the punctuation that has a meaning, as in "ER-", "-1",
/// "1-2" and "1.5".
std::string normalize_label(std::string_view label);

}  // namespace fidelis
