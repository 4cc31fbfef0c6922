#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "matrix/allele.h"
#include "matrix/record.h"

/// What a call of one allele says about a different allele that overlaps it.
namespace fidelis {

inline constexpr int64_t kNoMismatch = std::numeric_limits<int64_t>::max();
/// For a `max_shift_length`, which bounds the bases between the alleles.
inline constexpr int64_t kAnyShiftLength = std::numeric_limits<int64_t>::max();

/// A pure insertion or deletion, without its padding base.
struct Indel {
  /// Returns the base that the reference has at `position` if the indel can be shifted beyond it.
  char get_repeat_base(int64_t position) const {
    const int64_t offset = (position - start) % std::ssize(bases);
    return bases[offset < 0 ? offset + std::ssize(bases) : offset];
  }
  /// Returns the first position at which a REF at `position` has another base, or kNoMismatch.
  int64_t find_mismatch(int64_t position, std::string_view reference) const;
  /// Returns `bases` after a shift to `position`, which is not before `start`.
  std::string shift_bases(int64_t position) const;

  /// The position of the first deleted base, or of the base that follows the inserted ones.
  int64_t start = 0;
  std::string_view bases;
};

/// The result points into `allele`.
std::optional<Indel> find_indel(const NormalizedAllele& allele);
/// Whether the alleles differ, and may be one indel at two positions of a repeat. The later one is
/// then not left-aligned.
bool may_be_same_indel(const NormalizedAllele& left, const NormalizedAllele& right,
                       int64_t max_shift_length = kPrecedingContextLength);
/// Returns each indel at `allele` that an earlier one may equal if may_be_same_indel(),
/// may_differ_by_snp() or may_shift_into_allele() holds for them. The result points into `allele`.
std::vector<Indel> list_preceding_repeats(const NormalizedAllele& allele);

/// Whether two indels may give haplotypes that differ only in one base, so that `earlier` with
/// find_completing_snp() of `later` equals `later`. For deletions, `later` with its
/// make_padding_snp() then equals `earlier`.
bool may_differ_by_snp(const NormalizedAllele& earlier, const NormalizedAllele& later,
                       int64_t max_shift_length = kPrecedingContextLength);
/// Returns nothing unless `allele` is a left-aligned indel after its padding base.
std::optional<NormalizedAllele> find_completing_snp(const NormalizedAllele& allele);
/// Returns the change of the padding base to the indel's last base.
NormalizedAllele make_padding_snp(const NormalizedAllele& indel);

/// Whether the alleles may be two estimates, or two spellings, of one event.
bool may_be_same_event(const NormalizedAllele& left, const NormalizedAllele& right);

/// Whether a carrier has every base of the span: <DUP>, <INV>, and <CNn> with n of at least 2.
bool keeps_reference_bases(const NormalizedAllele& allele);

/// Whether it is a symbolic allele that states a copy number or a repeat count.
bool is_locus_allele(const NormalizedAllele& allele);
/// Whether it is a <DEL> or a <DUP>, which a genotyper may test without measuring the copy number.
bool is_deletion_or_duplication(const NormalizedAllele& allele);
/// Whether both are locus alleles with the same span.
bool is_same_locus(const NormalizedAllele& left, const NormalizedAllele& right);

/// Whether `whole` is an MNP or a complex allele of which `part` may be one change.
bool may_contain_allele(const NormalizedAllele& whole, const NormalizedAllele& part);
/// Whether `indel` ends before the complex allele `whole`, and may be the left-aligned form of its
/// first bases.
bool may_shift_into_allele(const NormalizedAllele& whole, const NormalizedAllele& indel,
                           int64_t max_shift_length = kPrecedingContextLength);
/// Whether one haplotype with several of `alleles` may have all changes of `whole`.
bool may_compose_allele(const NormalizedAllele& whole, std::span<const NormalizedAllele> alleles);
/// Whether it is a sequence, and neither a SNP nor a pure insertion or deletion.
bool is_compound_allele(const NormalizedAllele& allele);
/// Whether it is a compound allele that changes the length.
bool is_complex_allele(const NormalizedAllele& allele);

}  // namespace fidelis
