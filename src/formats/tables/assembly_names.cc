#include "formats/tables/assembly_names.h"

#include <algorithm>
#include <cctype>

#include "formats/tables/text_lines.h"

namespace fidelis {
namespace {

struct AssemblyAlias {
  /// In lower case, with single spaces in place of punctuation.
  std::string_view alias;
  std::string_view name;
};

constexpr AssemblyAlias kAliases[] = {
    {"ncbi36", "NCBI36"},     {"hg18", "NCBI36"},       {"build 36", "NCBI36"},
    {"grch37", "GRCh37"},     {"hg19", "GRCh37"},       {"b37", "GRCh37"},
    {"hs37d5", "GRCh37"},     {"g1k v37", "GRCh37"},    {"assembly19", "GRCh37"},
    {"build 37", "GRCh37"},   {"build37", "GRCh37"},    {"grch38", "GRCh38"},
    {"hg38", "GRCh38"},       {"b38", "GRCh38"},        {"hs38dh", "GRCh38"},
    {"assembly38", "GRCh38"}, {"build 38", "GRCh38"},   {"build38", "GRCh38"},
    {"chm13", "T2T-CHM13"},   {"chm13v2", "T2T-CHM13"}, {"db hs1", "T2T-CHM13"},
    {"grcm38", "GRCm38"},     {"mm10", "GRCm38"},       {"grcm39", "GRCm39"},
    {"mm39", "GRCm39"}};

}  // namespace

std::set<std::string> find_assembly_names(std::string_view text) {
  std::string words = " ";
  for (const char character : convert_to_lower_case(text) + ' ') {
    if (std::isalnum(static_cast<unsigned char>(character)) != 0) {
      words += character;
    } else if (words.back() != ' ') {
      words += ' ';
    }
  }
  std::set<std::string> names;
  std::set<std::string> target_names;
  for (const auto& [alias, name] : kAliases) {
    const size_t offset = words.rfind(' ' + std::string(alias) + ' ');
    if (offset == std::string::npos) continue;
    const std::string_view preceding_text = std::string_view(words).substr(0, offset);
    if (preceding_text.ends_with(" lifted from") || preceding_text.ends_with("over from")) continue;
    (preceding_text.ends_with(" to") ? target_names : names).emplace(name);
  }
  return target_names.empty() ? names : target_names;
}

std::string remove_assembly_name(std::string column_name) {
  for (const auto& [alias, name] : kAliases) {
    if (column_name.size() <= alias.size()) continue;
    if (column_name.starts_with(alias)) return column_name.substr(alias.size());
    if (column_name.ends_with(alias))
      return column_name.substr(0, column_name.size() - alias.size());
  }
  return column_name;
}

}  // namespace fidelis
