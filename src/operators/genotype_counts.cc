#include "operators/genotype_counts.h"

#include <algorithm>
#include <bit>

#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

/// Finds the carriers of a site, and their zygosity.
class SampleClassifier {
 public:
  SampleClassifier(GenotypeCounts& counts, uint32_t site_index, uint32_t first_sample_index)
      : counts_(counts),
        first_allele_(counts.allele_offsets[site_index]),
        alternate_count_(
            static_cast<int32_t>(counts.allele_offsets[site_index + 1] - first_allele_)),
        first_sample_index_(first_sample_index) {}

  /// Returns the number of called samples.
  uint32_t add_samples(const FieldCells& genotypes, uint32_t sample_count) {
    const auto [type, ploidy] = genotypes.shape;
    if (type == ValueType::kInt8 && ploidy == 2) {
      add_diploid_int8_cells(genotypes.data, sample_count);
    } else if (type == ValueType::kInt8) {
      add_cells<int8_t>(genotypes.data, ploidy, sample_count);
    } else if (type == ValueType::kInt16) {
      add_cells<int16_t>(genotypes.data, ploidy, sample_count);
    } else {
      add_cells<int32_t>(genotypes.data, ploidy, sample_count);
    }
    return called_sample_count_;
  }

 private:
  template <typename Code>
  void add_cells(const uint8_t* codes, uint32_t ploidy, uint32_t sample_count) {
    for (uint32_t sample = 0; sample < sample_count; ++sample) {
      add_cell<Code>(codes + (size_t{sample} * ploidy * sizeof(Code)), ploidy, sample);
    }
  }

  /// Nearly all calls are 0/0, so this tests 4 of them at once and visits only the others.
  void add_diploid_int8_cells(const uint8_t* codes, uint32_t sample_count) {
    constexpr uint64_t kWithoutPhases = 0xfefefefefefefefe;
    constexpr uint64_t kAllReference = 0x0202020202020202;
    uint32_t visited_count = 0;
    uint32_t sample = 0;
    for (; sample + 4 <= sample_count; sample += 4) {
      uint64_t differences =
          (load_unaligned<uint64_t>(codes + (2 * size_t{sample})) & kWithoutPhases) ^ kAllReference;
      for (; differences != 0; ++visited_count) {
        const uint32_t lane = std::countr_zero(differences) / 16;
        differences &= ~(uint64_t{0xffff} << (16 * lane));
        add_cell<int8_t>(codes + (2 * size_t{sample + lane}), 2, sample + lane);
      }
    }
    called_sample_count_ += sample - visited_count;
    for (; sample < sample_count; ++sample)
      add_cell<int8_t>(codes + (2 * size_t{sample}), 2, sample);
  }

  template <typename Code>
  [[gnu::always_inline]] void add_cell(const uint8_t* codes, uint32_t ploidy, uint32_t sample) {
    const auto get_allele = [&](uint32_t index) {
      const int32_t allele = decode_allele(load_unaligned<Code>(codes + (index * sizeof(Code))));
      return allele <= alternate_count_ ? allele : -1;
    };
    uint32_t called_count = 0;
    for (uint32_t index = 0; index < ploidy; ++index) called_count += get_allele(index) >= 0;
    called_sample_count_ += called_count != 0;
    for (uint32_t index = 0; index < ploidy; ++index) {
      const int32_t allele = get_allele(index);
      if (allele <= 0) continue;
      uint32_t copy_count = 0;
      bool is_first_copy = true;
      for (uint32_t other = 0; other < ploidy; ++other) {
        copy_count += get_allele(other) == allele;
        is_first_copy &= other >= index || get_allele(other) != allele;
      }
      if (is_first_copy) add_carrier(first_allele_ + allele - 1, copy_count, called_count, sample);
    }
  }

  void add_carrier(size_t allele_offset, uint32_t copy_count, uint32_t called_count,
                   uint32_t sample) {
    counts_.alleles[allele_offset].add_tally(
        {.heterozygous_count = copy_count < called_count,
         .homozygous_count = copy_count == called_count && called_count > 1,
         .hemizygous_count = called_count == 1});
    if (!counts_.carriers.empty()) {
      counts_.carriers[allele_offset].push_back(first_sample_index_ + sample);
    }
  }

  GenotypeCounts& counts_;
  const uint32_t first_allele_;
  const int32_t alternate_count_;
  const uint32_t first_sample_index_;
  uint32_t called_sample_count_ = 0;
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

void GenotypeCounts::add_genotypes(uint32_t site_index, const CellBlock& cells,
                                   uint32_t cell_site_index, const CallFields& fields,
                                   uint32_t first_sample_index) {
  ScratchArena arena;
  add_genotypes(site_index, read_genotypes(cells, cell_site_index, fields, arena),
                cells.sample_count, first_sample_index);
}

void GenotypeCounts::add_genotypes(uint32_t site_index, const FieldCells& genotypes,
                                   uint32_t sample_count, uint32_t first_sample_index) {
  if (!genotypes.has_integers()) return;
  const uint32_t first_allele = allele_offsets[site_index];
  std::vector<uint32_t> copy_counts(1 + allele_offsets[site_index + 1] - first_allele);
  add_calls(genotypes.get_cells(sample_count), copy_counts);
  for (size_t index = 0; index < copy_counts.size(); ++index) {
    sites[site_index].called_allele_count += copy_counts[index];
    if (index > 0) alleles[first_allele + index - 1].copy_count += copy_counts[index];
  }
  sites[site_index].called_sample_count +=
      SampleClassifier(*this, site_index, first_sample_index).add_samples(genotypes, sample_count);
}

}  // namespace fidelis
