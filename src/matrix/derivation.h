#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "matrix/allele_counts.h"
#include "matrix/allele_set.h"
#include "matrix/local_alleles.h"

/// How the samples of a batch get calls in a row that the batch does not list. A derivation is
/// planned from site columns alone, and evaluated wherever the cells are: in a client or on a node.
namespace fidelis {

inline constexpr uint32_t kMaxDerivedPloidy = UINT8_MAX;

/// A call without an ALT allele of its row.
struct DerivedCall {
  /// Zero where it is unknown.
  uint8_t ploidy = 0;
  /// The alleles that are REF; the others are missing.
  uint8_t called_count = 0;

  SiteTally tally_copies(uint32_t call_count) const {
    if (called_count == 0) return {};
    return {call_count, call_count * called_count, called_count < ploidy ? call_count : 0};
  }
  bool operator==(const DerivedCall&) const = default;
};

SiteTally tally_calls(std::span<const DerivedCall> calls);
SiteTally tally_calls(std::span<const DerivedCall> calls, std::span<const uint32_t> sample_indexes);

/// The result has no value when no ploidy is known.
FieldShape choose_genotype_shape(std::span<const DerivedCall> calls);
/// Writes GT cells of that shape. A call with a missing allele is never phased.
void write_genotypes(std::span<const DerivedCall> calls, FieldShape shape, bool is_phased,
                     uint8_t* output);

/// The reference calls of a batch's selected samples, each with its own ploidy. Immutable.
struct ReferenceCalls {
  explicit ReferenceCalls(std::span<const uint8_t> ploidies, bool is_phased = false);
  /// For a derivation without evidence, whose calls are final.
  explicit ReferenceCalls(std::vector<DerivedCall> derived_calls, bool is_phased = false);

  bool has_one_ploidy() const {
    return tally.called_allele_count == calls.size() * genotype_shape.value_count;
  }

  std::vector<DerivedCall> calls;
  SiteTally tally;
  FieldShape genotype_shape;
  Buffer genotypes;
};

/// An indel and a SNP that together may spell the row's indel.
enum class HaplotypePart : uint8_t { kNone, kIndel, kSnp };

/// A record of the batch that overlaps the row.
struct Evidence {
  /// Identifies the record. AbsenceResolver sets it to the index in BatchRows::sites.
  uint64_t site_key = 0;
  /// The bases that a call of the record speaks for, relative to the row's position.
  int64_t start = 0;
  int64_t end = 0;
  /// Whether FORMAT/LEN, counted from `start`, replaces `end` for the samples that have it.
  bool uses_length = false;
  /// The alleles whose carriers are missing in the row.
  AlleleSet overlapping_alleles;
  /// Whether the record reaches the row only by FORMAT/LEN. It then says nothing about a sample
  /// whose own LEN, counted from `start`, does not.
  bool is_length_only = false;
  /// Whether FORMAT/LEN is a block only in the calls without an ALT allele.
  bool ignores_carrier_lengths = false;
  /// Whether the record has no specified ALT allele. Only set in a BatchQuery, whose receivers lack
  /// the alleles.
  bool is_monomorphic = false;
  /// Unless it is kNone, a carrier of `overlapping_alleles` is missing only if it carries those of
  /// the other part too.
  HaplotypePart haplotype_part = HaplotypePart::kNone;

  auto operator<=>(const Evidence&) const = default;
};

enum class DerivationRule : uint8_t {
  /// A sample without an overlapping allele is a non-carrier as far as it is called in all of the
  /// records with a positive `end`. If it has a call in none, kReferenceBlocks applies to it.
  kOtherRecords,
  /// A sample is reference if its calls cover the row, and have no overlapping allele.
  kReferenceBlocks,
  /// A sample is reference unless it has an overlapping allele or no-call.
  kAssumedReference,
  /// For a batch that lists the row: kReferenceBlocks applies to a sample without a call in the
  /// record. The other samples get no call, and keep their own.
  kUncalledSamples,
};

/// Selects length records: the records with FORMAT/LEN that start at or before a row. One per
/// sample may reach the row, so all derivations share one list of them, in the order of the rows.
/// Each is an Evidence whose `start` and `end` are the record's span on the contig.
struct LengthRange {
  /// Into that list; the end is exclusive. The member order sorts derivations so that
  /// LengthCoverage reads each record once.
  size_t end_index = 0;
  size_t first_index = 0;
  /// Of the row.
  int64_t position = 0;

  std::span<const Evidence> select_records(std::span<const Evidence> length_records) const;
  auto operator<=>(const LengthRange&) const = default;
};

struct Derivation {
  /// For kOtherRecords and kUncalledSamples, further evidence for kReferenceBlocks.
  std::optional<LengthRange> length_range;
  DerivationRule rule = DerivationRule::kOtherRecords;
  /// For kOtherRecords and kUncalledSamples, how many of `evidence` are those records. The rest is
  /// the evidence for kReferenceBlocks.
  uint32_t record_count = 0;
  /// For kReferenceBlocks, the number of bases to cover.
  int64_t length = 0;
  /// Each of the two parts is ascending by position.
  std::vector<Evidence> evidence;
  /// For kAssumedReference.
  std::shared_ptr<const ReferenceCalls> reference_calls;

  auto operator<=>(const Derivation&) const = default;
};

/// The cells of one Evidence. A field that its record lacks has no integers.
struct EvidenceCells {
  FieldCells genotypes;
  FieldCells lengths;
  /// Set if a call may be masked. A masked carrier is still not known to be reference.
  FieldCells unmasked_genotypes;
};

/// A call with a coverage depth of 0 is masked. Errors: those of read_genotypes().
inline Result<EvidenceCells> read_evidence_cells(const CellBlock& cells, uint32_t site_index,
                                                 bool is_monomorphic, const CallFields& fields,
                                                 ScratchArena& arena) {
  const FieldCells genotypes =
      FIDELIS_TRY(read_unmasked_genotypes(cells, site_index, fields, arena));
  FieldCells masked = FIDELIS_TRY(mask_genotypes(genotypes, cells, site_index, fields, arena));
  if (is_monomorphic || !fields.masks_only_monomorphic_depths)
    masked = mask_zero_depths(masked, cells, site_index, fields, DepthScope::kAllCalls, arena);
  return EvidenceCells{masked, find_field_cells(cells, site_index, fields.block_length),
                       masked.data != genotypes.data ? genotypes : FieldCells()};
}

/// Evaluates DerivationRule::kReferenceBlocks for one sample, from records in position order.
struct SampleCoverage {
  void add_record(const Evidence& evidence, const EvidenceCells& cells, size_t sample_index);
  DerivedCall get_call(int64_t row_length) const {
    return end == 0 || end < row_length ? DerivedCall() : DerivedCall{ploidy, ploidy};
  }

  /// Of the bases that are covered without a gap, relative to the row's position.
  int64_t end = 0;
  /// Zero for a carrier of an overlapping allele.
  uint8_t ploidy = UINT8_MAX;
};

/// The end of each sample's FORMAT/LEN blocks, accumulated over the rows of one batch.
class LengthCoverage {
 public:
  /// Returns those of `length_records` that the caller must add before it evaluates `range`.
  std::span<const Evidence> advance_range(const LengthRange& range,
                                          std::span<const Evidence> length_records);
  void add_record(const Evidence& record, const EvidenceCells& cells, size_t sample_count);

  /// By ploidy and then by sample. The ploidy 0 is for blocks with a call that is not reference.
  const std::map<uint8_t, std::vector<int64_t>>& get_ends() const { return ends_; }

 private:
  /// The range of the added records.
  std::optional<LengthRange> range_;
  std::map<uint8_t, std::vector<int64_t>> ends_;
};

/// Sets the call of each sample. `cells` has one element per element of the evidence. The samples
/// are those of `reference_calls` from `first_sample_index` on. `coverage` has the records of
/// `length_range`.
void derive_calls(const Derivation& derivation, std::span<const EvidenceCells> cells,
                  const LengthCoverage& coverage, uint32_t first_sample_index,
                  std::span<DerivedCall> calls);

/// The same for one sample, whose element of `reference_calls` is `assumed_call`.
DerivedCall derive_call(const Derivation& derivation, std::span<const EvidenceCells> cells,
                        const LengthCoverage& coverage, size_t sample_index,
                        DerivedCall assumed_call);

bool has_overlapping_allele(const Evidence& evidence, const EvidenceCells& cells,
                            size_t sample_index);

/// Whether `evidence` contributes to the sample's call under kReferenceBlocks.
bool covers_sample(const Evidence& evidence, const EvidenceCells& cells, size_t sample_index);

}  // namespace fidelis
