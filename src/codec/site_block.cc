#include "codec/site_block.h"

#include <algorithm>

namespace fidelis {
namespace {

template <typename T>
void append_range(std::vector<T>& output, const std::vector<T>& source, size_t first,
                  size_t count) {
  if (source.empty()) return;
  output.insert(output.end(), source.begin() + first, source.begin() + first + count);
}

void append_range(ByteColumn& output, const ByteColumn& source, size_t first, size_t count) {
  if (source.offsets.size() <= 1) return;
  const uint32_t start = source.offsets[first];
  const uint32_t shift = output.offsets.back() - start;
  append_range(output.bytes, source.bytes, start, source.offsets[first + count] - start);
  append_range(output.offsets, source.offsets, first + 1, count);
  for (uint32_t& offset : std::span(output.offsets).last(count)) offset += shift;
}

void append_range(InfoColumn& output, const InfoColumn& source, size_t first, size_t count) {
  append_range(output.pair_counts, source.pair_counts, first, count);
  append_range(output.pairs, source.pairs, first, count);
}

template <typename... Vectors>
size_t sum_capacities(const Vectors&... vectors) {
  return (... + (vectors.capacity() * sizeof(typename Vectors::value_type)));
}

}  // namespace

size_t SiteBlock::get_memory_size() const {
  size_t size_bytes =
      sizeof(SiteBlock) + sum_capacities(positions, reference_lengths, allele_counts,
                                         format_indexes, formats, quality_bits,
                                         structural_info.pair_counts, info.pair_counts);
  for (const ByteColumn* column :
       {&alleles, &ids, &filters, &sv_lengths, &structural_info.pairs, &info.pairs}) {
    size_bytes += sum_capacities(column->offsets, column->bytes);
  }
  for (const RecordFormat& format : formats) size_bytes += sum_capacities(format);
  return size_bytes;
}

uint32_t SiteBlock::add_format(const RecordFormat& format) {
  const auto index = static_cast<uint32_t>(std::ranges::find(formats, format) - formats.begin());
  if (index == formats.size()) formats.push_back(format);
  return index;
}

void SiteBlock::append_sites(const SiteBlock& source, uint32_t first_site, uint32_t site_count) {
  contig_index = source.contig_index;
  const auto append_columns = [&](auto... columns) {
    (append_range(this->*columns, source.*columns, first_site, site_count), ...);
  };
  append_columns(&SiteBlock::positions, &SiteBlock::reference_lengths, &SiteBlock::allele_counts,
                 &SiteBlock::alleles, &SiteBlock::ids, &SiteBlock::quality_bits,
                 &SiteBlock::filters, &SiteBlock::sv_lengths, &SiteBlock::structural_info,
                 &SiteBlock::info);

  constexpr uint32_t kUnmapped = UINT32_MAX;
  std::vector<uint32_t> mapped_indexes(source.formats.size(), kUnmapped);
  append_range(format_indexes, source.format_indexes, first_site, site_count);
  for (uint32_t& index : std::span(format_indexes).last(site_count)) {
    if (mapped_indexes[index] == kUnmapped)
      mapped_indexes[index] = add_format(source.formats[index]);
    index = mapped_indexes[index];
  }
}

}  // namespace fidelis
