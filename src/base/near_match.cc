#include "base/near_match.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

namespace fidelis {
namespace {

size_t count_common_prefix(std::string_view left, std::string_view right) {
  const auto is_same_letter = [](unsigned char first, unsigned char second) {
    return first == second || std::tolower(first) == std::tolower(second);
  };
  return std::ranges::mismatch(left, right, is_same_letter).in1 - left.begin();
}

std::string_view remove_contig_prefix(std::string_view name) {
  return count_common_prefix(name, "chr") == 3 ? name.substr(3) : name;
}

bool is_within_edits(std::string_view left, std::string_view right, int edit_count) {
  if (edit_count < 0) return false;
  const size_t prefix_size = count_common_prefix(left, right);
  left.remove_prefix(prefix_size);
  right.remove_prefix(prefix_size);
  if (left.empty() || right.empty()) return std::ssize(left) + std::ssize(right) <= edit_count;
  return is_within_edits(left.substr(1), right.substr(1), edit_count - 1) ||
         is_within_edits(left.substr(1), right, edit_count - 1) ||
         is_within_edits(left, right.substr(1), edit_count - 1);
}

}  // namespace

NearMatchFinder::NearMatchFinder(std::string_view name)
    : name_(remove_contig_prefix(name)), max_edit_count_(name_.size() < 4 ? 1 : 2) {}

void NearMatchFinder::add_candidate(std::string_view candidate) {
  while (is_within_edits(name_, remove_contig_prefix(candidate), max_edit_count_)) {
    best_candidate_ = candidate;
    --max_edit_count_;
  }
}

std::string NearMatchFinder::format_suggestion() const {
  return best_candidate_ ? fmt::format("; did you mean \"{}\"?", *best_candidate_) : "";
}

}  // namespace fidelis
