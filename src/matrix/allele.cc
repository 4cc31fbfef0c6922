#include "matrix/allele.h"

#include <algorithm>
#include <array>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/random.h"

namespace fidelis {
namespace {

char convert_base(char base) {
  return base >= 'a' && base <= 'z' ? static_cast<char>(base - 'a' + 'A') : base;
}

bool is_base(char base) { return convert_base(base) >= 'A' && convert_base(base) <= 'Z'; }

/// Returns a symbolic allele or a breakend in upper case, with N for its copy of the REF base.
std::string make_symbolic_key(const NormalizedAllele& allele) {
  std::string key = convert_to_upper_case(allele.alternate);
  if (allele.kind != AlleleKind::kBreakend || allele.reference.empty()) return key;
  char& padding_base = is_base(key.front()) ? key.front() : key.back();
  if (padding_base == allele.reference.front()) padding_base = 'N';
  return key;
}

}  // namespace

AlleleKind get_allele_kind(std::string_view allele) {
  if (!allele.empty() && std::ranges::all_of(allele, is_base)) return AlleleKind::kSequence;
  if (allele.empty() || allele == "." || is_block_allele(allele) || allele == "<X>") {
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

int64_t NormalizedAllele::get_sequence_length() const {
  if (kind != AlleleKind::kSequence) return 0;
  return std::max(std::ssize(reference), std::ssize(alternate)) - 1;
}

bool NormalizedAllele::operator==(const NormalizedAllele& other) const {
  if (position != other.position || end != other.end || kind != other.kind) return false;
  if (!is_symbolic()) return reference == other.reference && alternate == other.alternate;
  return qualifier == other.qualifier &&
         (alternate == other.alternate || make_symbolic_key(*this) == make_symbolic_key(other));
}

uint64_t NormalizedAllele::compute_hash() const {
  const std::string key =
      is_symbolic() ? make_symbolic_key(*this) + '\t' + qualifier : reference + '\t' + alternate;
  return load_unaligned<uint64_t>(compute_digest(view_as_bytes(key)).bytes.data()) ^ mix_bits(end);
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
