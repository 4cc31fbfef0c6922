#include "matrix/allele_count_table.h"

#include <array>

#include "matrix/allele_counts.h"
#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

/// This many int8 codes and the allele count make a 64-bit key. Its padding is a missing call.
constexpr size_t kMaxKeyCodeCount = 6;
constexpr size_t kCacheIndexBits = 8;
constexpr uint64_t kHashFactor = 0x9e3779b97f4a7c15;

struct CachedEntry {
  /// No key has all bits set, because -1 is not a GT code.
  uint64_t key = ~uint64_t{0};
  uint32_t entry_index = 0;
};

[[gnu::noinline]] uint32_t add_entry(AlleleCountTable& table, const FieldCells& genotypes,
                                     size_t sample_count, size_t allele_count) {
  const TypedValue codes = genotypes.get_cells(sample_count);
  if (codes.is_integer()) {
    table.counts.resize(table.counts.size() + allele_count);
    add_calls(codes, std::span(table.counts).last(allele_count));
  }
  table.offsets.push_back(table.counts.size());
  return table.get_entry_count() - 1;
}

/// Returns how far a word of `sample_count` cells of `shape` is shifted to make a key; 0 if they do
/// not fit one.
uint32_t find_key_shift(FieldShape shape, size_t sample_count) {
  const size_t code_count = shape.value_count * sample_count;
  return shape.type == ValueType::kInt8 && code_count - 1 < kMaxKeyCodeCount ? 64 - (8 * code_count)
                                                                             : 0;
}

/// `find_codes(site)` returns the address of a site's GT and its find_key_shift(), and
/// `get_cells(site)` its cells.
AlleleCountTable count_stored_alleles(size_t sample_count, std::span<const uint16_t> allele_counts,
                                      auto find_codes, auto get_cells) {
  AlleleCountTable table{std::vector<uint32_t>(allele_counts.size())};
  std::array<CachedEntry, size_t{1} << kCacheIndexBits> cache;
  uint32_t* const entry_indexes = table.entry_indexes.data();
  for (size_t site = 0; site < allele_counts.size(); ++site) {
    const auto [codes, shift] = find_codes(site);
    if (shift == 0) [[unlikely]] {
      entry_indexes[site] = add_entry(table, get_cells(site), sample_count, allele_counts[site]);
      continue;
    }
    const uint64_t key = (load_unaligned<uint64_t>(codes) << shift) | allele_counts[site];
    CachedEntry& cached = cache[(key * kHashFactor) >> (64 - kCacheIndexBits)];
    if (cached.key != key) [[unlikely]]
      cached = {key, add_entry(table, get_cells(site), sample_count, allele_counts[site])};
    entry_indexes[site] = cached.entry_index;
  }
  return table;
}

bool has_uncalled_sample(const FieldCells& genotypes, size_t sample_count) {
  for (size_t sample = 0; genotypes.has_integers() && sample < sample_count; ++sample) {
    bool is_called = false;
    for (size_t index = 0; index < genotypes.shape.value_count; ++index)
      is_called |= decode_allele(genotypes.get_cell(sample).get_integer(index)) >= 0;
    if (!is_called) return true;
  }
  return false;
}

}  // namespace

Result<AlleleCountTable> count_site_alleles(const CellBlock& cells, const CallFields& fields) {
  const size_t sample_count = cells.sample_count;
  const auto column = std::ranges::find(cells.columns, fields.genotype, &FieldColumn::field_id);
  if (column == cells.columns.end() || fields.computes_genotypes() || fields.block_length) {
    AlleleCountTable table{std::vector<uint32_t>(cells.site_count)};
    ScratchArena arena;
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      arena.release_bytes();
      const FieldCells genotypes = FIDELIS_TRY(read_genotypes(cells, site, fields, arena));
      table.entry_indexes[site] =
          add_entry(table, genotypes, sample_count, cells.allele_counts[site]);
      if (fields.block_length)
        table.may_omit_samples.push_back(has_uncalled_sample(genotypes, sample_count));
    }
    return table;
  }
  const FieldShape* const shapes = column->shapes.data();
  uint8_t* const* const rows = column->rows.data();
  return count_stored_alleles(
      sample_count, cells.allele_counts,
      [=](size_t site) {
        return std::pair(rows[site], find_key_shift(shapes[site], sample_count));
      },
      [=](size_t site) { return FieldCells{shapes[site], rows[site]}; });
}

AlleleCountTable count_site_alleles(const FormatColumn& genotypes, size_t sample_count,
                                    std::span<const uint16_t> allele_counts) {
  std::vector<std::pair<size_t, size_t>> offsets_and_shifts;
  offsets_and_shifts.reserve(genotypes.layouts.size());
  for (const auto& [shape, offset] : genotypes.layouts)
    offsets_and_shifts.emplace_back(offset, find_key_shift(shape, sample_count));
  return count_stored_alleles(
      sample_count, allele_counts,
      [formats = offsets_and_shifts.data(), format_indexes = genotypes.format_indexes.data(),
       rows = genotypes.rows](size_t site) {
        const auto [offset, shift] = formats[format_indexes[site]];
        return std::pair(rows[site] + offset, shift);
      },
      [&](size_t site) { return genotypes.get_cells(site); });
}

AlleleCountTable count_site_alleles(std::span<const PackedRow> rows,
                                    std::span<const uint16_t> allele_counts) {
  AlleleCountTable table;
  for (uint32_t site = 0; site < rows.size(); ++site) {
    if (!rows[site].words.empty()) {
      table.counts.resize(table.counts.size() + allele_counts[site]);
      add_calls(rows[site], std::span(table.counts).last(allele_counts[site]));
    }
    table.offsets.push_back(table.counts.size());
    table.entry_indexes.push_back(site);
  }
  return table;
}

std::vector<uint32_t> find_carrier_sites(const AlleleCountTable& table,
                                         std::span<const uint16_t> allele_counts) {
  Bytes has_carrier(table.get_entry_count());
  for (size_t index = 0; index < has_carrier.size(); ++index) {
    const std::span<const uint32_t> counts = table.get_entry(index);
    // An entry without genotypes leaves the decision to the site's allele count.
    has_carrier[index] =
        may_have_carrier(counts.empty() ? 2 : counts.size(), counts, !counts.empty());
  }
  std::vector<uint32_t> sites(allele_counts.size());
  size_t count = 0;
  for (uint32_t site = 0; site < allele_counts.size(); ++site) {
    sites[count] = site;
    count += has_carrier[table.entry_indexes[site]] & (allele_counts[site] > 1);
  }
  sites.resize(count);
  return sites;
}

}  // namespace fidelis
