#include "matrix/allele_list.h"

#include <algorithm>

namespace fidelis {
namespace {

bool is_same_base(unsigned char left, unsigned char right) {
  return std::toupper(left) == std::toupper(right);
}

bool is_sequence(std::string_view allele) {
  return allele.find_first_of("<*[].") == std::string_view::npos;
}

uint8_t classify_allele(std::string_view reference, std::string_view allele) {
  if (allele == "<*>" || allele == "<NON_REF>" || allele == "<X>" || allele == ".") return 0;
  if (!is_sequence(allele)) return allele.starts_with('<') ? kOtherVariant : kBreakendOrOverlap;
  while (!reference.empty() && !allele.empty() && is_same_base(reference.front(), allele.front())) {
    reference.remove_prefix(1);
    allele.remove_prefix(1);
  }
  while (!reference.empty() && !allele.empty() && is_same_base(reference.back(), allele.back())) {
    reference.remove_suffix(1);
    allele.remove_suffix(1);
  }
  if (reference.size() != allele.size()) {
    return reference.empty() || allele.empty() ? kIndel : kOtherVariant;
  }
  if (allele.empty()) return 0;
  return allele.size() == 1 ? kSnp : kMnp;
}

void extend_alleles(AlleleList& alleles, std::string_view longer_reference) {
  if (longer_reference.size() <= alleles[0].size()) return;
  const std::string_view suffix = longer_reference.substr(alleles[0].size());
  for (std::string& allele : alleles) {
    if (is_sequence(allele)) allele += suffix;
  }
}

}  // namespace

uint8_t classify_alleles(const AlleleList& alleles) {
  uint8_t classes = 0;
  for (size_t index = 1; index < alleles.size(); ++index) {
    classes |= classify_allele(alleles[0], alleles[index]);
  }
  return classes;
}

std::vector<uint32_t> merge_allele_lists(AlleleList added, AlleleList& merged) {
  if (merged.empty()) merged.push_back(added[0]);
  const size_t prefix_size = std::min(added[0].size(), merged[0].size());
  if (!std::equal(added[0].data(), added[0].data() + prefix_size, merged[0].data(), is_same_base)) {
    return {};
  }
  extend_alleles(merged, added[0]);
  extend_alleles(added, merged[0]);
  std::vector<uint32_t> indexes = {0};
  for (const std::string& allele : std::span(added).subspan(1)) {
    // An allele that one record lists twice keeps two indexes, so that no value is overwritten.
    uint32_t index = 1;
    while (index < merged.size() && (!std::ranges::equal(merged[index], allele, is_same_base) ||
                                     std::ranges::count(indexes, index) > 0)) {
      ++index;
    }
    if (index == merged.size()) merged.push_back(allele);
    indexes.push_back(index);
  }
  return indexes;
}

void trim_common_suffix(AlleleList& alleles) {
  const auto ends_like_reference = [&](const std::string& allele) {
    return allele.size() > 1 && allele.back() == alleles[0].back();
  };
  while (alleles.size() > 1 && std::ranges::all_of(alleles, ends_like_reference)) {
    for (std::string& allele : alleles) allele.pop_back();
  }
}

}  // namespace fidelis
