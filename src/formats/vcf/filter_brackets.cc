#include "formats/vcf/filter_brackets.h"

#include <algorithm>

#include "base/text.h"
#include "model/header_line.h"

namespace fidelis {

std::optional<EncodedFilterLine> encode_filter_brackets(std::string_view line,
                                                        std::span<const std::string> used_names) {
  if (!line.starts_with("##FILTER=<")) return std::nullopt;
  line = trim_whitespace(line);
  // htslib accepts a line without its last bracket, or with text after it.
  const bool is_complete = line.ends_with('>');
  const HeaderLine parsed{std::string(line) + (is_complete ? "" : ">")};
  const std::string_view name = parsed.find_attribute("ID");
  std::string encoded_name;
  int depth = 0;
  bool closes_line = false;
  for (const char& character : name) {
    depth += (character == '<' ? 1 : 0) - (character == '>' ? 1 : 0);
    closes_line |= depth < 0;
    encoded_name += character == '<'   ? "%3C"
                    : character == '>' ? "%3E"
                                       : std::string_view(&character, 1);
  }
  if (closes_line ? !is_complete : depth == 0) return std::nullopt;
  while (std::ranges::count(used_names, encoded_name) > 0) encoded_name += '_';
  EncodedFilterLine encoded{parsed.text, std::string(name)};
  encoded.text.replace(name.data() - parsed.text.data(), name.size(), encoded_name);
  return encoded;
}

}  // namespace fidelis
