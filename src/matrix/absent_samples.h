#pragma once

#include <cstdint>

#include "matrix/allele_counts.h"

/// What the batches that do not list a row add to its counts, and whether its AF is defined.
namespace fidelis {

/// What the cells of a batch are in a row that it does not list.
enum class Absence : uint8_t {
  /// Missing, because the batch has one of the row's alleles in another row.
  kOtherRow,
  /// Missing, because the batch's calls at this position are in the row of other alleles.
  kOtherAlleles,
  /// Missing, because the batch's record is filtered out or has no genotypes, or its reference
  /// blocks leave a gap.
  kNotCalled,
  /// Missing, because the filter list drops the batch's record for its FILTER of ".". The batch
  /// would count if it had no carrier.
  kEmptyFilter,
  /// Missing, because an overlapping record is filtered out. The batch would count if it had a
  /// carrier.
  kUncalledOverlap,
  /// Missing, because the batch has nothing there, and the declaration says no more.
  kUnlisted,
  /// Missing, because the batch lists its carriers, but is not known to be callable there. It would
  /// count if it had a carrier.
  kUncallable,
  /// As kUnlisted, but without a declaration: the samples may be reference.
  kUndeclared,
  /// Missing, because the samples are reference, but the ploidy of none of them is known.
  kUnknownPloidy,
  /// Missing, because an overlapping allele or block may start in a part that is not examined.
  kUnknownOverlap,
  kDerived,
  kAssumed,
  /// The batch lists the row, and its samples without a call there may be inside their blocks.
  kInsideBlocks,
};

inline bool has_derivation(Absence absence) { return absence >= Absence::kDerived; }

/// Whether AN leaves out the whole batch because it has no carrier.
inline bool omits_non_carriers(Absence absence) {
  return absence == Absence::kUncallable || absence == Absence::kUncalledOverlap ||
         absence == Absence::kUnknownOverlap;
}

/// The selected samples of the batches that do not list a row.
struct AbsentSamples {
  /// Those with a derived or assumed call, and their share of AN.
  uint32_t derived_count = 0;
  uint32_t assumed_count = 0;
  uint32_t called_allele_count = 0;
  /// Those of `derived_count` whose call has a missing allele.
  uint32_t partial_call_count = 0;
  /// Those of `derived_count` that are missing in their batch's record of the row.
  uint32_t inside_block_count = 0;
  /// The others.
  uint32_t missing_count = 0;
  uint32_t unlisted_count = 0;
  /// Those of `unlisted_count` with Absence::kOtherRow or kOtherAlleles.
  uint32_t other_row_count = 0;
  /// The alleles that AN leaves out selectively.
  uint32_t omitted_allele_count = 0;
  /// Those of them that may be copies of the row's indel in another spelling.
  uint32_t respelled_allele_count = 0;
  /// All alleles of the batches that list the row, and its indel in another spelling too.
  uint32_t respelled_source_allele_count = 0;
  /// False when AC / AN leaves out samples for a reason that depends on their genotypes.
  bool defines_frequency = true;
  /// Whether Absence::kUndeclared, kUnknownPloidy, kUnknownOverlap, kUncallable and kEmptyFilter
  /// are among those reasons.
  bool has_undeclared_batch = false;
  bool has_unknown_ploidy = false;
  bool has_unknown_overlap = false;
  bool has_uncallable_batch = false;
  bool has_empty_filter = false;
  /// Whether a batch has one of the row's alleles in another row, so that AC may lack copies.
  bool has_split_allele = false;
  /// Whether the calls of a batch that lists a stored or merged row do not decide its alleles.
  bool has_incomplete_source = false;

  /// `calls` is the result of the Derivation, if `absence` has one.
  void add_batch(Absence absence, uint32_t sample_count, SiteTally calls = {});
  /// Takes the results of a Derivation, and of find_relaxed_derivation() and has_respelled_allele()
  /// of AbsenceResolver.
  void add_omitted_alleles(SiteTally calls, SiteTally relaxed_calls, bool has_respelled_allele);
  void add_respelled_source(uint32_t allele_count) {
    defines_frequency = false;
    respelled_source_allele_count += allele_count;
  }
  void add_incomplete_source() {
    defines_frequency = false;
    has_incomplete_source = true;
  }
};

}  // namespace fidelis
