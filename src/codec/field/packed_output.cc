#include "codec/field/packed_output.h"

#include "codec/field/row_output.h"

namespace fidelis::codec {
namespace {

/// Returns the cells of a word that have an allele from `first_allele` on.
uint64_t find_later_alleles(const SiteBits& bits, uint32_t first_allele, size_t word) {
  uint64_t cells = 0;
  for (uint32_t allele = first_allele; allele <= bits.alternate_count; ++allele) {
    cells |= bits.get_allele_words(allele, 0)[word] |
             (bits.get_allele_words(allele, 1)[word] & ~bits.flag_words[kHaploidFlag][word]);
  }
  return cells & ~bits.flag_words[kMissingFlag][word];
}

/// Returns the two BCF bytes of a regular cell that is not missing.
std::array<uint8_t, 2> build_cell(const SiteBits& bits, uint32_t sample) {
  const auto get_bit = [=](const uint64_t* words) { return words[sample / 64] >> sample % 64 & 1; };
  std::array<uint8_t, 2> codes{get_allele_code(0), get_allele_code(0)};
  for (uint32_t allele = 1; allele <= bits.alternate_count; ++allele) {
    for (size_t plane = 0; plane < 2; ++plane) {
      if (get_bit(bits.get_allele_words(allele, plane)) != 0)
        codes[plane] = get_allele_code(allele);
    }
  }
  codes[0] |= get_bit(bits.flag_words[kFirstPhaseFlag]);
  codes[1] |= get_bit(bits.flag_words[kSecondPhaseFlag]);
  if (get_bit(bits.flag_words[kHaploidFlag]) != 0) codes[1] = kEndOfVectorByte;
  return codes;
}

/// Moves the cells that GenotypeWord cannot hold from `words` to the list of `destination`.
void list_other_cells(const Grid& grid, const FieldPlanes& field, const SiteBits& bits, size_t row,
                      uint32_t first_listed_allele, uint32_t site_index,
                      const PackedDestination& destination) {
  GenotypeWord* const words = destination.words + site_index * destination.row_stride;
  for (uint32_t first = 0; first < grid.sample_count; first += 64) {
    const size_t word = first / 64;
    const uint64_t irregular = bits.flag_words[kIrregularFlag][word];
    uint64_t listed = (irregular | find_later_alleles(bits, first_listed_allele, word)) &
                      get_valid_lanes(first, grid.sample_count);
    if (listed == 0) continue;
    auto& [first_alternates, last_alternates, diploid, flags] = words[word];
    for (uint64_t* plane : {&first_alternates, &last_alternates, &diploid, &flags})
      *plane &= ~listed;
    for (; listed != 0; listed &= listed - 1) {
      const uint32_t sample = first + std::countr_zero(listed);
      const auto codes = (irregular & listed & -listed) != 0
                             ? std::bit_cast<std::array<uint8_t, 2>>(
                                   field.genotypes.irregular_words[row * grid.pitch + sample])
                             : build_cell(bits, sample);
      const TypedValue cell{{ValueType::kInt8, 2}, codes};
      if (std::max(cell.get_integer(0), cell.get_integer(1)) < get_allele_code(0)) continue;
      for (int32_t index = 0; index < field.numeric_counts[row]; ++index) {
        // Filled in place: a copy of a struct that was just written member by member stalls.
        ListedCode& code = destination.listed_codes->emplace_back();
        code.site_index = site_index;
        code.sample_index = destination.first_sample_index + sample;
        code.code = cell.get_integer(index);
      }
    }
  }
}

/// Treats every cell as regular, and every allele but ALT 1 as REF.
[[gnu::always_inline]] inline GenotypeWord build_word(const SiteBits& bits, size_t word,
                                                      uint64_t samples) {
  const uint64_t called = ~bits.flag_words[kMissingFlag][word] & samples;
  const uint64_t haploid = bits.flag_words[kHaploidFlag][word] & called;
  const uint64_t diploid = called ^ haploid;
  const uint64_t first = bits.get_allele_words(1, 0)[word] & called;
  return {first, (bits.get_allele_words(1, 1)[word] & diploid) | (first & haploid), diploid,
          (bits.flag_words[kSecondPhaseFlag][word] & diploid) | haploid};
}

/// Writes arbitrary words for the rows that are not numeric.
void store_words(const Grid& grid, const GenotypeBits& genotypes, std::span<const uint32_t> rows,
                 GenotypeWord* first_words, size_t row_stride) {
  run_vectorized([=, locator = SiteLocator(genotypes), sample_count = grid.sample_count] {
    const size_t word_count = count_genotype_words(sample_count);
    const uint64_t last_samples = get_valid_lanes((word_count - 1) * 64, sample_count);
    GenotypeWord* words = first_words;
    for (const uint32_t row : rows) {
      prefetch_output(words + 6 * kPrefetchRowCount * row_stride, word_count * sizeof(*words));
      const SiteBits bits = locator.locate_site(row);
      visit_lanes<4>(word_count, [=](size_t word) {
        words[word] = build_word(bits, word, word + 1 == word_count ? last_samples : UINT64_MAX);
      });
      words += row_stride;
    }
  });
}

}  // namespace

void store_packed_genotypes(const Grid& grid, const FieldPlanes& field,
                            const int32_t* allele_counts, std::span<const uint32_t> rows,
                            uint32_t first_site_index, const PackedDestination& destination) {
  if (field.has_genotype_bits()) {
    store_words(grid, field.genotypes, rows,
                destination.words + first_site_index * destination.row_stride,
                destination.row_stride);
  }
  for (size_t index = 0; destination.allele_counts != nullptr && index < rows.size(); ++index)
    destination.allele_counts[first_site_index + index] = allele_counts[rows[index]];
  const bool has_irregular_cells = field.genotypes.has_flag(kIrregularFlag);
  // Without branches, because few rows need more, and they are unpredictable.
  const Plane<uint32_t> other_indexes(rows.size() + 1);
  uint32_t* other_end = other_indexes.data();
  const int32_t* const numeric_counts = field.numeric_counts.data();
  for (uint32_t index = 0; index < rows.size(); ++index) {
    *other_end = index;
    const bool is_opaque = numeric_counts[rows[index]] == 0;
    const bool is_biallelic = allele_counts[rows[index]] == 2;
    other_end += is_opaque || !is_biallelic || has_irregular_cells ? 1 : 0;
  }
  for (const uint32_t index : std::span(other_indexes.data(), other_end)) {
    const size_t row = rows[index];
    if (field.numeric_counts[row] == 0) {
      const FieldShape shape = field.get_shape(row);
      const size_t size_bytes = shape.get_cell_size() * grid.sample_count;
      pack_genotypes(
          size_bytes == 0 ? TypedValue() : TypedValue{shape, {field.cells[row], size_bytes}},
          grid.sample_count, allele_counts[row], first_site_index + index, destination);
    } else {
      list_other_cells(grid, field, SiteLocator(field.genotypes).locate_site(row), row,
                       allele_counts[row] > 1 ? 2 : 1, first_site_index + index, destination);
    }
  }
}

}  // namespace fidelis::codec
