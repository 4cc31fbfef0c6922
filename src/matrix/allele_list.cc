#include "matrix/allele_list.h"

#include <algorithm>

#include "matrix/allele.h"

namespace fidelis {
namespace {

bool is_same_base(unsigned char left, unsigned char right) {
  return std::toupper(left) == std::toupper(right);
}

uint8_t classify_allele(std::string_view reference, std::string_view alternate) {
  const NormalizedAllele allele = normalize_allele(0, std::ssize(reference), reference, alternate);
  if (allele.kind == AlleleKind::kUnspecified || allele.reference == allele.alternate) return 0;
  if (allele.kind == AlleleKind::kSymbolic) return kOtherVariant;
  if (allele.kind != AlleleKind::kSequence) return kBreakendOrOverlap;
  const std::string& left = allele.reference;
  const std::string& right = allele.alternate;
  if (left.size() == right.size()) return left.size() == 1 ? kSnp : kMnp;
  const bool has_padding_base = std::min(left.size(), right.size()) == 1 &&
                                (left.front() == right.front() || left.back() == right.back());
  return has_padding_base ? kIndel : kOtherVariant;
}

void extend_alleles(AlleleList& alleles, std::string_view longer_reference) {
  if (longer_reference.size() <= alleles[0].size()) return;
  const std::string_view suffix = longer_reference.substr(alleles[0].size());
  for (std::string& allele : alleles) {
    if (get_allele_kind(allele) == AlleleKind::kSequence) allele += suffix;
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

}  // namespace fidelis
