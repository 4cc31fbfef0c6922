#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "codec/site_block.h"
#include "matrix/allele.h"
#include "matrix/record_schema.h"

namespace fidelis {

/// A batch's record, with its alleles and structural INFO. Where the schema has allele keys,
/// comparing it with another batch's record needs all of INFO.
struct Record {
  const SiteBlock& sites;
  uint32_t site_index;
  const RecordSchema& schema;

  int64_t get_position() const { return sites.positions[site_index]; }
  int64_t get_end() const { return sites.get_end(site_index); }
  /// The end of the ALT alleles, which the blocks of other samples do not extend.
  int64_t get_variant_end() const;
  /// Whether it has an END that describes its ALT alleles.
  bool has_variant_end() const;
  /// The end of the bases of REF, which END and SVLEN do not extend.
  int64_t get_reference_end() const;

  /// Returns REF in its stored letter case.
  std::string_view get_reference() const;
  /// Returns the first base of REF in upper case, or N without one.
  char get_first_base() const;
  /// Whether an ALT allele is other than ".", <*>, <NON_REF> and <X>.
  bool has_specified_allele() const;
  /// Whether it has GT or LGT.
  bool has_genotypes() const;
  /// Whether it has FORMAT/LEN.
  bool has_block_length() const;
  /// Whether ALT is "." or lists <*> or <NON_REF>, so that the FORMAT/LEN of any call is a block.
  bool has_block_alleles() const;
  /// Whether it has END or FORMAT/LEN, and only unspecified ALT alleles. With ALT=. and SVTYPE or
  /// SVLEN, END is that of a structural variant whose allele was trimmed.
  bool is_reference_block() const;
  /// Whether it shows that its batch describes coverage by blocks. `locus_key_indexes` are the
  /// dictionary indexes of kLocusKeyNames, whose INFO pairs `sites` must have.
  bool is_coverage_block(std::span<const int32_t> locus_key_indexes) const;
  /// Whether it has the form in which repeat callers spell a locus: END is the end of a REF of
  /// several bases, and the batch defines one of kLocusKeyNames.
  bool is_spelled_locus() const;

  /// Sets `alleles` to one element per ALT allele, the unspecified ones included.
  void normalize_alleles(std::vector<NormalizedAllele>& alleles) const;
  /// The same from the alleles column alone, so that only the sequences are exact.
  void normalize_sequences(std::vector<NormalizedAllele>& alleles) const;

  /// Records at one position are one stored row when their keys are equal: they have the same
  /// get_variant_end() and the same alleles in the same order, whatever the letter case and the
  /// sign of SVLEN.
  std::string make_row_key() const;
  /// Whether the keys are equal because the columns that determine them are.
  bool has_identical_key_columns(const Record& other) const;
  /// As a comparison of the keys, but faster for identical records.
  bool has_same_row_key(const Record& other) const;
};

/// As Record::has_specified_allele().
bool has_specified_allele(const SiteBlock& sites, uint32_t site_index);

/// A block has the records that start in this many first bases of an allele, or before it. The
/// limit bounds what a scan holds in memory for a structural variant. A SpanReader reads the
/// others.
inline constexpr int64_t kMaxContextLength = 200;

inline int64_t get_context_end(int64_t position, int64_t end) {
  return std::min(end, position + kMaxContextLength);
}

/// Returns a bound of get_context_end() for the record and for each of its normalized alleles.
int64_t get_context_end(const SiteBlock& sites, uint32_t site_index);

/// The indels that end in this many bases before a complex allele may be left-aligned parts of it,
/// and those before an indel may be other spellings of it, alone or with a SNP.
inline constexpr int64_t kPrecedingContextLength = 200;

/// As get_context_end(), but also beyond the records into which an indel of this one may shift.
/// Only a batch that lacks the indel needs those.
int64_t get_shift_context_end(const SiteBlock& sites, uint32_t site_index);

/// Returns the context's end of the last of `site_count` sites from `first_index` on into which an
/// earlier indel may shift, or the least integer without one.
int64_t find_shift_target_end(const SiteBlock& sites, uint32_t first_index, uint32_t site_count);

/// Whether an ALT allele is a sequence of another length than REF.
bool has_indel(const SiteBlock& sites, uint32_t site_index);

/// Only the records that end after the result decide the absent cells of the record's rows.
int64_t get_context_start(const SiteBlock& sites, uint32_t site_index);

/// The record decides no absent cell of a row that starts at the result or later.
int64_t get_evidence_end(const SiteBlock& sites, uint32_t site_index);

}  // namespace fidelis
