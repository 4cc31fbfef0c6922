#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace fidelis {

enum class AlleleKind : uint8_t {
  kSequence,
  /// ".", <*>, <NON_REF> and <X>, which stand for no allele in particular.
  kUnspecified,
  /// "*".
  kOverlappingDeletion,
  kSymbolic,
  kBreakend,
};

AlleleKind get_allele_kind(std::string_view allele);

inline bool is_block_allele(std::string_view allele) {
  return allele == "<*>" || allele == "<NON_REF>";
}

std::string convert_to_upper_case(std::string_view bases);

/// Removes the bases that all `alleles` share, leaving at least one in each: first those at the
/// end, then up to `max_prefix_size` at the start. Returns the number removed at the start.
size_t trim_alleles(std::span<std::string> alleles, size_t max_prefix_size);

/// An allele that is spelled in bases is a structural variant from this length on.
inline constexpr int64_t kMinStructuralLength = 50;

/// One ALT allele in the form that does not depend on the other alleles of its record. Two records
/// list the same allele when these are equal.
struct NormalizedAllele {
  /// Zero-based and half-open.
  int64_t position = 0;
  int64_t end = 0;
  /// Sequences are in upper case and trimmed.
  std::string reference;
  std::string alternate;
  /// What else tells symbolic alleles apart: their length, partner locus and repeats. Opaque.
  std::string qualifier;
  AlleleKind kind = AlleleKind::kSequence;
  /// The SVLEN of a symbolic insertion, or 0.
  uint32_t inserted_length = 0;

  /// Whether it is a symbolic allele or a breakend.
  bool is_symbolic() const { return kind >= AlleleKind::kSymbolic; }
  /// The bases of the longer of REF and ALT, without the padding base; 0 unless it is a sequence.
  int64_t get_sequence_length() const;
  bool is_structural() const {
    return is_symbolic() || get_sequence_length() >= kMinStructuralLength;
  }
  /// False when the bases prove that an indel has an equivalent spelling further left.
  bool may_be_left_aligned() const;

  /// Ignores the letter case and the REF of symbolic alleles and breakends, which may be N.
  bool operator==(const NormalizedAllele& other) const;
  /// Equal alleles have equal hashes, in every process.
  uint64_t compute_hash() const;
};

/// `position` and `end` are the record's. The result starts before `end`, and has no qualifier.
NormalizedAllele normalize_allele(int64_t position, int64_t end, std::string_view reference,
                                  std::string_view alternate);

}  // namespace fidelis
