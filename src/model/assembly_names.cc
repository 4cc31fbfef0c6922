#include "model/assembly_names.h"

#include <algorithm>
#include <cctype>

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
    {"mm39", "GRCm39"},       {"grch37p13", "GRCh37"},  {"grch37lite", "GRCh37"},
    {"grch38p13", "GRCh38"},  {"grch38p14", "GRCh38"}};

/// Returns the words of `text` in lower case, with a space before and after each. "hg19ToHg38" and
/// "hg19 -> hg38" give " hg19 to hg38 ".
std::string normalize_words(std::string_view text) {
  std::string lower_text = std::string(text) + ' ';
  std::ranges::transform(text, lower_text.begin(),
                         [](unsigned char byte) { return std::tolower(byte); });
  std::string words = " ";
  for (size_t offset = 0; offset < lower_text.size(); ++offset) {
    const std::string_view rest = std::string_view(lower_text).substr(offset);
    const bool follows_digit = std::isdigit(static_cast<unsigned char>(words.back())) != 0;
    if (rest.starts_with("->") || (follows_digit && rest.starts_with("to"))) {
      words += words.back() == ' ' ? "to " : " to ";
      ++offset;
    } else if (std::isalnum(static_cast<unsigned char>(rest[0])) != 0) {
      words += rest[0];
    } else if (words.back() != ' ') {
      words += ' ';
    }
  }
  return words;
}

}  // namespace

std::set<std::string> find_assembly_names(std::string_view text) {
  static constexpr std::string_view kSourcePhrases[] = {" lifted from", "over from",
                                                        " converted from", "mapped from"};
  const std::string words = normalize_words(text);
  std::set<std::string> names;
  std::set<std::string> target_names;
  for (const auto& [alias, name] : kAliases) {
    const size_t offset = words.rfind(' ' + std::string(alias) + ' ');
    if (offset == std::string::npos) continue;
    const auto follows_phrase = [&](std::string_view phrase) {
      return std::string_view(words).substr(0, offset).ends_with(phrase);
    };
    if (std::ranges::any_of(kSourcePhrases, follows_phrase)) continue;
    (follows_phrase(" to") ? target_names : names).emplace(name);
  }
  return target_names.empty() ? names : target_names;
}

std::string_view extract_assembly_name(std::string& column_name) {
  for (const auto& [alias, name] : kAliases) {
    if (column_name.size() <= alias.size()) continue;
    const bool is_prefix = column_name.starts_with(alias);
    if (!is_prefix && !column_name.ends_with(alias)) continue;
    column_name.erase(is_prefix ? 0 : column_name.size() - alias.size(), alias.size());
    return name;
  }
  return {};
}

}  // namespace fidelis
