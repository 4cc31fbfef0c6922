#pragma once

#include <span>
#include <vector>

#include "codec/packed_genotypes.h"
#include "matrix/derivation.h"

/// Splits and derives calls a word of samples at a time.
namespace fidelis {

/// What a computed PackedRow may point into, besides its inputs.
struct PackedRowStorage {
  std::vector<GenotypeWord> words;
  std::vector<uint8_t> word_sample_counts;
  std::vector<ListedCode> listed_codes;
};

/// Returns the calls of `row`, in which those of its `mask_failures` are missing.
PackedRow mask_packed_calls(const PackedRow& row, PackedRowStorage& storage);

/// Returns the calls of `row` in a split row. `allele_map` is from make_split_allele_map().
PackedRow split_packed_calls(const PackedRow& row, std::span<const uint32_t> allele_map,
                             PackedRowStorage& storage);

/// As EvidenceCells, for a record without FORMAT/LEN.
struct PackedEvidence {
  PackedRow genotypes;
  PackedRow unmasked_genotypes;
};

struct PackedDerivation {
  PackedRow calls;
  SiteTally tally;
};

/// As derive_calls() for all `sample_count` samples of a batch without FORMAT/LEN.
PackedDerivation derive_packed_calls(const Derivation& derivation,
                                     std::span<const PackedEvidence> evidence,
                                     uint32_t sample_count, PackedRowStorage& storage);

}  // namespace fidelis
