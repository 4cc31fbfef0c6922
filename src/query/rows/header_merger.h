#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "formats/vcf/output_header.h"

namespace fidelis {

/// Builds the union of batch headers. The first definition of a key stands, except that differing
/// Number attributes widen to ".". The first header keeps its dictionary indexes.
class HeaderMerger {
 public:
  /// Returns the output index of each index of the header's key dictionary, or kNoKey.
  std::vector<int32_t> add_header(std::string_view header_text);

  /// Adds or replaces the definition of an INFO key, and returns its index.
  int32_t define_info_key(std::string_view name, std::string_view number, std::string_view type,
                          std::string_view description);

  /// Returns nullptr when no header defines the key.
  const HeaderLine* find_line(std::string_view kind, std::string_view name) const;
  /// Returns kNoKey when no header defines the key.
  int32_t find_key_index(const std::string& name) const;

  /// Returns the header without samples. Its contigs are those of `contig_order` that some header
  /// defines, in that order.
  OutputHeader build_header(const std::vector<std::string>& contig_order) const;

 private:
  int32_t assign_key_index(const std::string& name, int32_t preferred_index);
  void add_line(HeaderLine line);

  /// Contig lines are represented by one line with empty text.
  std::vector<HeaderLine> lines_;
  /// Structured lines by kind and ID, and other lines by their text.
  std::map<std::string, size_t> line_indexes_;
  std::unordered_map<std::string, std::string> contig_lines_;
  std::unordered_map<std::string, int32_t> key_indexes_ = {{"PASS", 0}};
  std::vector<std::string> key_names_ = {"PASS"};
};

}  // namespace fidelis
