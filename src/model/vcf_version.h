#pragma once

#include <string_view>

namespace fidelis {

/// Whether the ##fileformat line of `header_text` names `version`, such as "4.4", or a later one.
inline bool has_vcf_version(std::string_view header_text, std::string_view version) {
  constexpr std::string_view kPrefix = "##fileformat=VCFv";
  const size_t offset = header_text.find(kPrefix);
  return offset != std::string_view::npos &&
         header_text.substr(offset + kPrefix.size(), version.size()) >= version;
}

}  // namespace fidelis
