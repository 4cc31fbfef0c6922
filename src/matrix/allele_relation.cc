#include "matrix/allele_relation.h"

#include <algorithm>
#include <cctype>
#include <optional>

#include "matrix/symbolic_allele.h"
#include "matrix/value_list.h"

namespace fidelis {
namespace {

/// A symbolic allele without its subtypes: <CN2> has the name "CN" and the count 2.
struct SymbolicType {
  std::string name;
  std::optional<uint32_t> count;

  explicit SymbolicType(const NormalizedAllele& allele) {
    if (allele.kind != AlleleKind::kSymbolic) return;
    std::string_view text = std::string_view(allele.alternate).substr(1);
    text = text.substr(0, text.find_first_of(":>"));
    const size_t digit_offset = std::min(text.size(), text.find_first_of("0123456789"));
    name = convert_to_upper_case(text.substr(0, digit_offset));
    if (digit_offset < text.size())
      count = parse_index(text.substr(digit_offset), ValueType::kChar);
  }

  bool is_loss() const { return name == "DEL" || (name == "CN" && count == 0U); }
  bool is_gain() const { return name == "DUP" || (name == "CN" && count >= 2U); }
  bool is_inversion() const { return name == "INV"; }
  bool has_count() const { return count && (name == "CN" || name == "STR"); }
};

int64_t get_length_change(const NormalizedAllele& allele) {
  return std::ssize(allele.alternate) - std::ssize(allele.reference);
}

enum class EventType : uint8_t { kUnknown, kLoss, kGain, kInversion };

EventType get_event_type(const NormalizedAllele& allele) {
  if (allele.kind == AlleleKind::kSequence)
    return allele.alternate.size() == 1 && get_length_change(allele) < 0 ? EventType::kLoss
                                                                         : EventType::kUnknown;
  const SymbolicType type(allele);
  if (type.is_loss()) return EventType::kLoss;
  if (type.is_gain()) return EventType::kGain;
  return type.is_inversion() ? EventType::kInversion : EventType::kUnknown;
}

/// Whether the alleles state different counts for one locus.
bool has_different_count(const NormalizedAllele& left, const NormalizedAllele& right) {
  if (!is_same_locus(left, right)) return false;
  if (is_tandem_repeat(left) && is_tandem_repeat(right)) return has_different_repeats(left, right);
  const SymbolicType left_type(left);
  const SymbolicType right_type(right);
  return left_type.has_count() && right_type.has_count() && left_type.name == right_type.name &&
         left_type.count != right_type.count;
}

/// Returns the base that a substitution has at `position`, or 0 outside of it.
char get_alternate_base(const NormalizedAllele& allele, int64_t position) {
  return position >= allele.position && position < allele.end
             ? allele.alternate[position - allele.position]
             : '\0';
}

/// Whether `has_base` holds for the position and the new base of each change of a substitution.
bool has_all_changes(const NormalizedAllele& allele, const auto& has_base) {
  for (int64_t offset = 0; offset < std::ssize(allele.alternate); ++offset) {
    const char base = allele.alternate[offset];
    if (base != allele.reference[offset] && !has_base(allele.position + offset, base)) return false;
  }
  return true;
}

}  // namespace

std::string Indel::shift_bases(int64_t position) const {
  // A shift by one base moves the first base to the end.
  std::string shifted(bases);
  std::ranges::rotate(shifted, shifted.begin() + ((position - start) % std::ssize(shifted)));
  return shifted;
}

int64_t Indel::find_mismatch(int64_t position, std::string_view reference) const {
  for (const unsigned char letter : reference) {
    const int base = std::toupper(letter);
    if (base != 'N' && base != get_repeat_base(position)) return position;
    ++position;
  }
  return kNoMismatch;
}

std::optional<Indel> find_indel(const NormalizedAllele& allele) {
  const int64_t change = get_length_change(allele);
  const std::string_view padding = change > 0 ? allele.reference : allele.alternate;
  const std::string_view bases = change > 0 ? allele.alternate : allele.reference;
  if (allele.kind != AlleleKind::kSequence || change == 0 || padding.size() != 1)
    return std::nullopt;
  if (bases.starts_with(padding)) return Indel{allele.position + 1, bases.substr(1)};
  if (bases.ends_with(padding)) return Indel{allele.position, bases.substr(0, bases.size() - 1)};
  return std::nullopt;
}

bool may_be_same_indel(const NormalizedAllele& left, const NormalizedAllele& right,
                       int64_t max_shift_length) {
  if (get_length_change(left) != get_length_change(right) || left == right ||
      std::max(left.position, right.position) - std::min(left.end, right.end) >= max_shift_length) {
    return false;
  }
  const auto shifts_to = [](const NormalizedAllele& earlier, const NormalizedAllele& later) {
    const std::optional<Indel> source = find_indel(earlier);
    const std::optional<Indel> target = find_indel(later);
    return source && target && source->start <= target->start && !later.may_be_left_aligned() &&
           source->shift_bases(target->start) == target->bases;
  };
  return shifts_to(left, right) || shifts_to(right, left);
}

std::vector<Indel> list_preceding_repeats(const NormalizedAllele& allele) {
  const std::string_view bases =
      get_length_change(allele) > 0 ? allele.alternate : allele.reference;
  std::vector<Indel> repeats;
  if (is_complex_allele(allele)) {
    for (size_t length = 1; length <= bases.size(); ++length)
      repeats.push_back({allele.position, bases.substr(0, length)});
  } else if (find_indel(allele)) {
    // For an indel that is not left-aligned, this is its shift by one base.
    repeats.push_back({allele.position, bases.substr(0, bases.size() - 1)});
  }
  return repeats;
}

bool may_differ_by_snp(const NormalizedAllele& earlier, const NormalizedAllele& later,
                       int64_t max_shift_length) {
  if (get_length_change(earlier) != get_length_change(later) ||
      later.position - earlier.end >= max_shift_length || !find_completing_snp(later))
    return false;
  const std::optional<Indel> source = find_indel(earlier);
  // The padding base, and all bases of the indel but the last.
  const std::string_view bases = get_length_change(later) > 0 ? later.alternate : later.reference;
  return source && source->start <= later.position &&
         source->shift_bases(later.position) == bases.substr(0, bases.size() - 1);
}

NormalizedAllele make_padding_snp(const NormalizedAllele& indel) {
  const std::string& bases = get_length_change(indel) > 0 ? indel.alternate : indel.reference;
  return {indel.position, indel.position + 1, {bases.front()}, {bases.back()}};
}

std::optional<NormalizedAllele> find_completing_snp(const NormalizedAllele& allele) {
  const std::optional<Indel> indel = find_indel(allele);
  if (!indel || indel->start == allele.position || indel->bases.back() == allele.reference[0])
    return std::nullopt;
  if (get_length_change(allele) > 0) return make_padding_snp(allele);
  return NormalizedAllele{allele.end - 1, allele.end, {indel->bases.back()}, {allele.reference[0]}};
}

bool may_be_same_event(const NormalizedAllele& left, const NormalizedAllele& right) {
  if (!left.is_symbolic() && !right.is_symbolic()) {
    // The shorter ones, such as the alleles of a tandem repeat, are exact.
    return std::max(left.end - left.position, right.end - right.position) > kMaxContextLength &&
           left.is_structural() && right.is_structural();
  }
  const NormalizedAllele& symbolic = left.is_symbolic() ? left : right;
  const NormalizedAllele& other = left.is_symbolic() ? right : left;
  const int64_t length =
      std::max<int64_t>(symbolic.end - symbolic.position - 1, symbolic.inserted_length);
  if (!other.is_structural() && (length <= 0 || 2 * other.get_sequence_length() < length))
    return false;
  const auto [first_type, last_type] = std::minmax({get_event_type(left), get_event_type(right)});
  return (first_type == EventType::kUnknown || first_type == last_type) &&
         !has_different_count(left, right);
}

bool keeps_reference_bases(const NormalizedAllele& allele) {
  const SymbolicType type(allele);
  return type.is_gain() || type.is_inversion();
}

bool is_locus_allele(const NormalizedAllele& allele) {
  const SymbolicType type(allele);
  return type.is_loss() || type.is_gain() || type.has_count() || type.name == "CNV";
}

bool is_deletion_or_duplication(const NormalizedAllele& allele) {
  const SymbolicType type(allele);
  return type.name == "DEL" || type.name == "DUP";
}

bool is_same_locus(const NormalizedAllele& left, const NormalizedAllele& right) {
  return left.position == right.position && left.end == right.end && is_locus_allele(left) &&
         is_locus_allele(right);
}

bool is_compound_allele(const NormalizedAllele& allele) {
  if (allele.kind != AlleleKind::kSequence || allele.get_sequence_length() == 0) return false;
  const bool has_padding_base = allele.reference.front() == allele.alternate.front() ||
                                allele.reference.back() == allele.alternate.back();
  return !has_padding_base || std::min(allele.reference.size(), allele.alternate.size()) > 1;
}

bool is_complex_allele(const NormalizedAllele& allele) {
  return get_length_change(allele) != 0 && is_compound_allele(allele);
}

bool may_contain_allele(const NormalizedAllele& whole, const NormalizedAllele& part) {
  if (!is_compound_allele(whole) || part.kind != AlleleKind::kSequence ||
      part.end < whole.position || whole.end <= part.position) {
    return false;
  }
  const int64_t whole_change = get_length_change(whole);
  const int64_t part_change = get_length_change(part);
  // Normalization removes the padding base from `whole`, but not from an insertion at its start.
  if (part.end == whole.position) {
    return whole_change > 0 && part_change > 0 && part.alternate.starts_with(part.reference) &&
           whole.alternate.starts_with(part.alternate.substr(part.reference.size()));
  }
  if (part_change != 0) return whole_change != 0 && (whole_change < 0) == (part_change < 0);
  return has_all_changes(part, [&](int64_t position, char base) {
    // A change of length leaves the alignment of the bases open.
    return whole_change == 0 ? get_alternate_base(whole, position) == base
                             : whole.alternate.find(base) != std::string::npos;
  });
}

bool may_shift_into_allele(const NormalizedAllele& whole, const NormalizedAllele& indel,
                           int64_t max_shift_length) {
  const int64_t change = get_length_change(indel);
  if (indel.kind != AlleleKind::kSequence || change * get_length_change(whole) <= 0 ||
      indel.end > whole.position || whole.position - indel.end >= max_shift_length) {
    return false;
  }
  const std::optional<Indel> part = find_indel(indel);
  return part && (change > 0 ? whole.alternate : whole.reference)
                     .starts_with(part->shift_bases(whole.position));
}

bool may_compose_allele(const NormalizedAllele& whole, std::span<const NormalizedAllele> alleles) {
  const auto is_part = [&](const NormalizedAllele& part) {
    return may_contain_allele(whole, part);
  };
  if (get_length_change(whole) != 0) {
    const auto is_any_part = [&](const NormalizedAllele& part) {
      return is_part(part) || may_shift_into_allele(whole, part);
    };
    return is_compound_allele(whole) && std::ranges::count_if(alleles, is_any_part) > 1 &&
           std::ranges::any_of(alleles, [&](const NormalizedAllele& part) {
             return is_any_part(part) && get_length_change(part) != 0;
           });
  }
  return is_compound_allele(whole) && has_all_changes(whole, [&](int64_t position, char base) {
           return std::ranges::any_of(alleles, [&](const NormalizedAllele& part) {
             return is_part(part) && get_alternate_base(part, position) == base;
           });
         });
}

}  // namespace fidelis
