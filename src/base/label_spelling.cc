#include "base/label_spelling.h"

#include <algorithm>
#include <bit>
#include <cctype>
#include <cstdint>

#include "base/text.h"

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

/// Converts accented Latin letters and full-width forms, spaces and dashes to ASCII, and drops
/// invisible characters.
std::string fold_to_ascii(std::string_view text) {
  std::string folded;
  while (!text.empty()) {
    const auto lead_byte = static_cast<unsigned char>(text[0]);
    const std::string_view bytes = text.substr(0, std::max(1, std::countl_one(lead_byte)));
    text.remove_prefix(bytes.size());
    uint32_t code_point = lead_byte & (0xffU >> bytes.size());
    for (const char byte : bytes.substr(1)) code_point = code_point << 6 | (byte & 0x3f);
    const bool is_combining_accent = code_point >= 0x300 && code_point < 0x370;
    const bool is_invisible = code_point == 0xad ||
                              (code_point >= 0x200b && code_point <= 0x200f) ||
                              code_point == 0x2060 || code_point == 0xfeff;
    if (is_combining_accent || is_invisible) continue;
    if (code_point == 0xa0 || (code_point >= 0x2000 && code_point <= 0x200a) ||
        code_point == 0x202f || code_point == 0x3000) {
      folded += ' ';
    } else if ((code_point >= 0x2010 && code_point <= 0x2015) || code_point == 0x2212) {
      folded += '-';
    } else if (code_point >= 0xff01 && code_point <= 0xff5e) {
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

}  // namespace

std::string normalize_label(std::string_view label) {
  std::string text = fold_to_ascii(label);
  for (char& character : text) {
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  }
  if (text.ends_with('.')) text.pop_back();
  std::ranges::replace(text, '_', ' ');
  text = normalize_number(std::string(trim_whitespace(text)));
  const auto is_repeated_space = [](char left, char right) { return left == ' ' && right == ' '; };
  text.erase(std::ranges::unique(text, is_repeated_space).begin(), text.end());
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

}  // namespace fidelis
