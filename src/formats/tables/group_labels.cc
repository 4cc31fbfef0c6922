#include "formats/tables/group_labels.h"

#include <algorithm>
#include <bit>
#include <cctype>
#include <unordered_map>

#include "base/text.h"
#include "formats/tables/text_lines.h"

namespace fidelis {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
/// The letter without its accent for each code point from U+00C0 on, or "?".
constexpr std::string_view kBaseLetters =
    "aaaaaa?ceeeeiiii?nooooo??uuuuy??aaaaaa?ceeeeiiii?nooooo??uuuuy?y"
    "aaaaaaccccccccdd??eeeeeeeeeegggggggghh??iiiiiiiii???jjkk?llllll?"
    "???nnnnnn???oooooo??rrrrrrsssssssstttt??uuuuuuuuuuuuwwyyyzzzzzz?";

bool is_digit(unsigned char character) { return std::isdigit(character) != 0; }

bool is_word_character(unsigned char character) {
  return character >= 0x80 || std::isalnum(character) != 0;
}

/// Converts accented Latin letters and full-width forms to ASCII, and drops invisible characters.
std::string fold_to_ascii(std::string_view text) {
  std::string folded;
  while (!text.empty()) {
    const auto lead_byte = static_cast<unsigned char>(text[0]);
    const std::string_view bytes = text.substr(0, std::max(1, std::countl_one(lead_byte)));
    text.remove_prefix(bytes.size());
    uint32_t code_point = lead_byte & (0xffU >> bytes.size());
    for (const char byte : bytes.substr(1)) code_point = code_point << 6 | (byte & 0x3f);
    const bool is_combining_accent = code_point >= 0x300 && code_point < 0x370;
    if (is_combining_accent || code_point == 0xa0 || code_point == 0x200b) continue;
    if (code_point >= 0xff01 && code_point <= 0xff5e) {
      folded += static_cast<char>(code_point - 0xff01 + '!');
    } else if (code_point - 0xc0 < kBaseLetters.size() && kBaseLetters[code_point - 0xc0] != '?') {
      folded += kBaseLetters[code_point - 0xc0];
    } else {
      folded += bytes;
    }
  }
  return folded;
}

/// Gives "01" and "1.0" the form "1", and returns other text unchanged.
std::string normalize_number(std::string text) {
  const size_t start = text.starts_with('-') ? 1 : 0;
  if (text.find_first_not_of("0123456789.", start) != kNotFound) return text;
  if (std::ranges::count(text, '.') == 1) {
    text.erase(text.find_last_not_of('0') + 1);
    if (text.ends_with('.')) text.pop_back();
  }
  while (text[start] == '0' && is_digit(text[start + 1])) text.erase(start, 1);
  return text;
}

/// Keeps the punctuation that has a meaning, as in "ER-", "-1", "1-2" and "1.5".
std::string normalize_label(std::string_view label) {
  std::string text = convert_to_lower_case(fold_to_ascii(label));
  if (text.ends_with('.')) text.pop_back();
  std::ranges::replace(text, '_', ' ');
  text = normalize_number(std::string(trim_whitespace(text)));
  std::string normal_form;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    const char previous = index == 0 ? '\0' : text[index - 1];
    const char next = text[index + 1];
    const bool separates_words =
        character == ' ' || ((character == '-' || character == '.') &&
                             is_word_character(previous) && is_word_character(next));
    if (!separates_words || (is_digit(previous) && is_digit(next)))
      normal_form += character == ' ' ? '-' : character;
  }
  return normal_form;
}

}  // namespace

Result<std::vector<std::string>> split_group_list(std::string_view text) {
  const std::vector<std::string_view> parts = split_text(text, ',');
  bool is_ambiguous = parts.size() > 1 && text.find_first_of("([") < text.rfind(',');
  std::vector<std::string> labels;
  for (const std::string_view part : parts) {
    is_ambiguous |= part != trim_whitespace(part);
    if (!part.empty()) labels.emplace_back(part);
  }
  if (!is_ambiguous && !labels.empty()) return labels;
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{:.60}\" may be one group or a comma-separated list; quote one label, or "
                    "give each group its own row",
                    text);
}

Status check_label_spellings(std::span<const std::string> labels) {
  std::unordered_map<std::string, std::string_view> labels_by_normal_form;
  for (const std::string& label : labels) {
    const auto [entry, is_new] = labels_by_normal_form.try_emplace(normalize_label(label), label);
    if (is_new) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the groups {:?} and {:?} may be spellings of one label; spell them alike, "
                      "or rename one",
                      entry->second, label);
  }
  for (const std::string& label : labels) {
    if (label.find_first_of(",;") == kNotFound) continue;
    for (const std::string_view part : split_text(label, label[label.find_first_of(",;")])) {
      const auto found = labels_by_normal_form.find(normalize_label(part));
      if (found == labels_by_normal_form.end()) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the group {:?} may be a list that contains the group {:?}; give each "
                        "group its own row, or remove the comma or semicolon",
                        label, found->second);
    }
  }
  return {};
}

}  // namespace fidelis
