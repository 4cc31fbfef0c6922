#include "matrix/allele.h"

#include <algorithm>
#include <array>

namespace fidelis {
namespace {

char convert_base(char base) {
  return base >= 'a' && base <= 'z' ? static_cast<char>(base - 'a' + 'A') : base;
}

bool is_base(char base) { return convert_base(base) >= 'A' && convert_base(base) <= 'Z'; }

}  // namespace

AlleleKind get_allele_kind(std::string_view allele) {
  if (!allele.empty() && std::ranges::all_of(allele, is_base)) return AlleleKind::kSequence;
  if (allele.empty() || allele == "." || allele == "<*>" || allele == "<NON_REF>" ||
      allele == "<X>") {
    return AlleleKind::kUnspecified;
  }
  if (allele == "*") return AlleleKind::kOverlappingDeletion;
  return allele.starts_with('<') ? AlleleKind::kSymbolic : AlleleKind::kBreakend;
}

std::string convert_to_upper_case(std::string_view bases) {
  std::string result(bases);
  for (char& base : result) base = convert_base(base);
  return result;
}

size_t trim_alleles(std::span<std::string> alleles, size_t max_prefix_size) {
  if (alleles.size() < 2) return 0;
  const auto shares_last_base = [&](const std::string& allele) {
    return allele.size() > 1 && convert_base(allele.back()) == convert_base(alleles[0].back());
  };
  while (std::ranges::all_of(alleles, shares_last_base)) {
    for (std::string& allele : alleles) allele.pop_back();
  }
  size_t prefix_size = 0;
  const auto shares_next_base = [&](const std::string& allele) {
    return allele.size() > prefix_size + 1 &&
           convert_base(allele[prefix_size]) == convert_base(alleles[0][prefix_size]);
  };
  while (prefix_size < max_prefix_size && std::ranges::all_of(alleles, shares_next_base)) {
    ++prefix_size;
  }
  if (prefix_size == 0) return 0;
  for (std::string& allele : alleles) allele.erase(0, prefix_size);
  return prefix_size;
}

bool NormalizedAllele::may_be_left_aligned() const {
  // At the start of a contig, the padding base follows the indel.
  return kind != AlleleKind::kSequence || reference.size() == alternate.size() || position <= 0 ||
         reference.back() != alternate.back() || reference.back() == 'N';
}

NormalizedAllele normalize_allele(int64_t position, int64_t end, std::string_view reference,
                                  std::string_view alternate) {
  const AlleleKind kind = get_allele_kind(alternate);
  if (kind != AlleleKind::kSequence || reference.empty()) {
    return {position,
            end,
            convert_to_upper_case(reference),
            std::string(alternate),
            {},
            kind == AlleleKind::kSequence ? AlleleKind::kBreakend : kind};
  }
  std::array alleles = {convert_to_upper_case(reference), convert_to_upper_case(alternate)};
  position += static_cast<int64_t>(trim_alleles(alleles, end - position - 1));
  return {position, position + std::ssize(alleles[0]), std::move(alleles[0]),
          std::move(alleles[1])};
}

}  // namespace fidelis
