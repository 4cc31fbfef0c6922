#include "operators/genotype_counts.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

/// Adds the calls of one site to a GenotypeCounts.
class SiteCounter {
 public:
  SiteCounter(GenotypeCounts& counts, uint32_t site_index, uint32_t first_sample_index)
      : site_(counts.sites[site_index]),
        alleles_(std::span(counts.alleles)
                     .first(counts.allele_offsets[site_index + 1])
                     .subspan(counts.allele_offsets[site_index])),
        carriers_(counts.carriers.empty()
                      ? nullptr
                      : counts.carriers.data() + counts.allele_offsets[site_index]),
        first_sample_index_(first_sample_index) {}

  uint32_t get_allele_count() const { return alleles_.size() + 1; }

  void add_row(const PackedRow& row) {
    const WordTally tally = tally_words(row.words);
    site_.add_tally({tally.diploid_count + tally.haploid_count, tally.count_alleles()});
    if (!alleles_.empty()) {
      alleles_[0].add_tally({tally.count_alternates(), tally.heterozygous_count,
                             tally.homozygous_count, tally.hemizygous_count});
    }
    for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();) {
      const std::span<const ListedCode> cell = take_listed_cell(codes);
      add_cell(
          cell, trim_listed_cell(cell).size(),
          [](ListedCode value) { return decode_allele(value.code); }, 1);
    }
    if (carriers_ == nullptr) return;
    for (uint32_t index = 0; index < alleles_.size(); ++index)
      append_carriers(row, index + 1, first_sample_index_, carriers_[index]);
  }

  /// Adds `call_count` copies of `cell`. `read_allele` returns the allele index of its elements.
  void add_cell(const auto& cell, size_t ploidy, const auto& read_allele, uint32_t call_count) {
    const auto get_allele = [&](const auto& value) {
      const int32_t allele = read_allele(value);
      return allele <= std::ssize(alleles_) ? allele : -1;
    };
    const auto called_count = static_cast<uint32_t>(
        std::ranges::count_if(cell, [](int32_t allele) { return allele >= 0; }, get_allele));
    const auto count_calls_if = [=](bool condition) { return condition ? call_count : 0; };
    site_.add_tally({count_calls_if(called_count != 0), call_count * called_count,
                     count_calls_if(called_count != 0 && called_count < ploidy)});
    for (auto value = cell.begin(); value != cell.end(); ++value) {
      const int32_t allele = get_allele(*value);
      if (allele <= 0 || std::ranges::find(cell, allele, get_allele) != value) continue;
      const auto copy_count = static_cast<uint32_t>(std::ranges::count(cell, allele, get_allele));
      alleles_[allele - 1].add_tally(
          {.copy_count = call_count * copy_count,
           .heterozygous_count = count_calls_if(copy_count < called_count),
           .homozygous_count = count_calls_if(copy_count == called_count && called_count > 1),
           .hemizygous_count = count_calls_if(called_count == 1)});
    }
  }

 private:
  SiteTally& site_;
  const std::span<AlleleTally> alleles_;
  /// Null unless carriers are listed.
  std::vector<uint32_t>* const carriers_;
  const uint32_t first_sample_index_;
};

}  // namespace

GenotypeCounts::GenotypeCounts(std::span<const uint16_t> allele_counts, bool lists_carriers)
    : sites(allele_counts.size()) {
  allele_offsets.reserve(allele_counts.size() + 1);
  allele_offsets.push_back(0);
  for (const uint16_t allele_count : allele_counts) {
    allele_offsets.push_back(allele_offsets.back() + std::max<uint32_t>(allele_count, 1) - 1);
  }
  alleles.resize(allele_offsets.back());
  if (lists_carriers) carriers.resize(alleles.size());
}

void GenotypeCounts::add_genotypes(uint32_t site_index, const FieldCells& genotypes,
                                   uint32_t sample_count, uint32_t first_sample_index) {
  thread_local GenotypePacker packer;
  SiteCounter counter(*this, site_index, first_sample_index);
  counter.add_row(
      packer.pack_row(genotypes.get_cells(sample_count), sample_count, counter.get_allele_count()));
}

void GenotypeCounts::add_genotypes(uint32_t site_index, const PackedRow& row) {
  SiteCounter(*this, site_index, 0).add_row(row);
}

void GenotypeCounts::add_equal_calls(uint32_t site_index, std::span<const int32_t> allele_indexes,
                                     uint32_t call_count) {
  SiteCounter(*this, site_index, 0)
      .add_cell(allele_indexes, allele_indexes.size(), std::identity(), call_count);
}

void GenotypeCounts::select_sites(std::span<const size_t> site_indexes) {
  GenotypeCounts source = std::exchange(*this, GenotypeCounts({}, false));
  for (const size_t site : site_indexes) {
    sites.push_back(source.sites[site]);
    for (size_t allele = source.allele_offsets[site]; allele < source.allele_offsets[site + 1];
         ++allele) {
      alleles.push_back(source.alleles[allele]);
      if (!source.carriers.empty()) carriers.push_back(std::move(source.carriers[allele]));
    }
    allele_offsets.push_back(alleles.size());
  }
}

void append_carriers(const PackedRow& row, uint32_t allele_index, uint32_t first_sample_index,
                     std::vector<uint32_t>& carriers) {
  const ptrdiff_t first_index = std::ssize(carriers);
  uint32_t word_start = first_sample_index;
  for (size_t index = 0; allele_index == 1 && index < row.words.size(); ++index) {
    const GenotypeWord& word = row.words[index];
    for (uint64_t bits = word.first_alternates | word.last_alternates; bits != 0; bits &= bits - 1)
      carriers.push_back(word_start + std::countr_zero(bits));
    word_start += row.word_sample_counts[index];
  }
  if (row.listed_codes.empty()) return;
  const ptrdiff_t first_listed_index = std::ssize(carriers);
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();) {
    const std::span<const ListedCode> cell = take_listed_cell(codes);
    const auto is_copy = [=](const ListedCode& value) {
      return std::cmp_equal(decode_allele(value.code), allele_index);
    };
    if (std::ranges::any_of(cell, is_copy))
      carriers.push_back(first_sample_index + cell[0].sample_index);
  }
  if (first_listed_index != first_index && first_listed_index != std::ssize(carriers))
    std::sort(carriers.begin() + first_index, carriers.end());
}

}  // namespace fidelis
