#include "formats/tables/group_labels.h"

#include <algorithm>
#include <unordered_map>

#include "base/label_spelling.h"
#include "base/text.h"

namespace fidelis {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

}  // namespace

Result<std::vector<std::string>> split_group_list(std::string_view text) {
  const std::vector<std::string_view> parts = split_text(text, ',');
  bool is_ambiguous = parts.size() > 1 && text.find_first_of("([") < text.rfind(',');
  std::vector<std::string> labels;
  for (const std::string_view part : parts) {
    // A decimal comma, or a thousands separator.
    is_ambiguous |=
        !labels.empty() && !part.empty() && is_digit(labels.back().back()) && is_digit(part[0]);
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
