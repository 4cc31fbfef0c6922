#pragma once

#include <span>
#include <vector>

#include "codec/typed_value.h"

/// GT as 4 bits per cell. The bits hold the haploid and diploid calls of REF and ALT 1, which are
/// nearly all. Any other cell with an allele is missing in the bits, and is listed beside them.
/// The form omits the ploidy of missing calls and the phase of a first allele.
namespace fidelis {

/// Up to 64 consecutive samples. The bits after the last are those of missing calls.
struct GenotypeWord {
  static constexpr uint32_t kSampleCount = 64;

  /// The calls whose first allele, and whose last allele, is ALT 1.
  uint64_t first_alternates = 0;
  uint64_t last_alternates = 0;
  uint64_t diploid = 0;
  /// The phased calls among `diploid`, and the haploid ones among the others.
  uint64_t flags = 0;

  uint64_t get_called() const { return diploid | flags; }
  uint64_t get_haploid() const { return ~diploid & flags; }
  bool operator==(const GenotypeWord&) const = default;
};

constexpr size_t count_genotype_words(size_t sample_count) {
  return (sample_count + GenotypeWord::kSampleCount - 1) / GenotypeWord::kSampleCount;
}

/// Returns the mask of the first `sample_count` samples of a word, from 1 to 64.
constexpr uint64_t get_sample_mask(size_t sample_count) {
  return UINT64_MAX >> (GenotypeWord::kSampleCount - sample_count);
}

/// One value of a listed cell. The values of a cell are consecutive.
struct ListedCode {
  uint32_t site_index = 0;
  uint32_t sample_index = 0;
  /// As from TypedValue::get_integer().
  int32_t code = 0;

  bool operator==(const ListedCode&) const = default;
};

/// Removes and returns the first cell of the non-empty `codes`, which are of one site.
inline std::span<const ListedCode> take_listed_cell(std::span<const ListedCode>& codes) {
  size_t count = 1;
  while (count < codes.size() && codes[count].sample_index == codes[0].sample_index) ++count;
  const std::span<const ListedCode> cell = codes.first(count);
  codes = codes.subspan(count);
  return cell;
}

/// The calls of one record.
struct PackedRow {
  /// Empty when the record has no integer GT.
  std::span<const GenotypeWord> words;
  /// Per word, its number of samples. Each tile starts a new word.
  std::span<const uint8_t> word_sample_counts;
  /// Ascending by sample.
  std::span<const ListedCode> listed_codes;
  /// In a scan with a mask, per word, the calls that fail it. The other members are unmasked.
  std::span<const uint64_t> mask_failures = {};
};

/// Appends the elements of PackedRow::word_sample_counts for a run of `sample_count` samples.
void append_word_sample_counts(size_t sample_count, std::vector<uint8_t>& counts);

/// Where the calls of consecutive samples are written.
struct PackedDestination {
  /// Those of site i start at `words[i * row_stride]`.
  GenotypeWord* words = nullptr;
  size_t row_stride = 0;
  /// Is appended to, with samples numbered from `first_sample_index`.
  std::vector<ListedCode>* listed_codes = nullptr;
  uint32_t first_sample_index = 0;
  /// If not null, element i gets the number of alleles of site i.
  uint16_t* allele_counts = nullptr;
  /// With a mask, parallel to `words` and initially zero.
  uint64_t* mask_failures = nullptr;

  void set_mask_failure(size_t site_index, size_t sample_index) const {
    mask_failures[(site_index * row_stride) + (sample_index / GenotypeWord::kSampleCount)] |=
        uint64_t{1} << (sample_index % GenotypeWord::kSampleCount);
  }
};

/// Writes the `sample_count` GT `cells` of a record with `allele_count` alleles to site
/// `site_index` of `destination`. Cells that are not integers are missing.
void pack_genotypes(const TypedValue& cells, uint32_t sample_count, uint32_t allele_count,
                    uint32_t site_index, const PackedDestination& destination);

/// The same for `site_count` sites of the first column of `cells`, from `first_site_index` on.
void pack_genotypes(const CellBlock& cells, uint32_t first_site_index, uint32_t site_count,
                    const PackedDestination& destination);

/// Packs one record at a time into its own storage. Not thread-safe.
class GenotypePacker {
 public:
  /// As pack_genotypes(). The result is valid until the next call.
  PackedRow pack_row(const TypedValue& cells, uint32_t sample_count, uint32_t allele_count);

 private:
  uint32_t sample_count_ = 0;
  std::vector<GenotypeWord> words_;
  std::vector<uint8_t> word_sample_counts_;
  std::vector<ListedCode> listed_codes_;
};

/// Sums over the calls in the bits of some words.
struct WordTally {
  uint32_t diploid_count = 0;
  uint32_t haploid_count = 0;
  /// The carriers of ALT 1.
  uint32_t heterozygous_count = 0;
  uint32_t homozygous_count = 0;
  uint32_t hemizygous_count = 0;

  uint32_t count_alleles() const { return (2 * diploid_count) + haploid_count; }
  uint32_t count_alternates() const {
    return heterozygous_count + (2 * homozygous_count) + hemizygous_count;
  }
};

WordTally tally_words(std::span<const GenotypeWord> words);

}  // namespace fidelis
