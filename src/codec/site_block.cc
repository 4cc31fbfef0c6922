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
  output.append_values(source, first, count);
}

template <typename Column>
Column gather_column(const Column& source, std::span<const uint32_t> indexes) {
  if constexpr (requires { source.gather_values(indexes); }) {
    return source.gather_values(indexes);
  } else {
    return gather_values(source, indexes);
  }
}

/// Calls `visit_column` with a pointer to each member that has an element per site, except
/// format_indexes.
void visit_columns(const auto& visit_column) {
  const auto visit_all = [&](auto... columns) { (visit_column(columns), ...); };
  visit_all(&SiteBlock::positions, &SiteBlock::reference_lengths, &SiteBlock::allele_counts,
            &SiteBlock::alleles, &SiteBlock::ids, &SiteBlock::quality_bits, &SiteBlock::filters,
            &SiteBlock::sv_lengths, &SiteBlock::structural_info, &SiteBlock::info);
}

template <typename... Vectors>
size_t sum_capacities(const Vectors&... vectors) {
  return (... + (vectors.capacity() * sizeof(typename Vectors::value_type)));
}

}  // namespace

size_t SiteBlock::get_memory_size() const {
  size_t size_bytes = sizeof(SiteBlock) + structural_info.get_memory_size() +
                      info.get_memory_size() +
                      sum_capacities(positions, reference_lengths, allele_counts, format_indexes,
                                     formats, quality_bits);
  for (const ByteColumn* column : {&alleles, &ids, &filters, &sv_lengths})
    size_bytes += column->get_memory_size();
  for (const RecordFormat& format : formats) size_bytes += sum_capacities(format);
  return size_bytes;
}

uint32_t SiteBlock::add_format(const RecordFormat& format) {
  const auto index = static_cast<uint32_t>(std::ranges::find(formats, format) - formats.begin());
  if (index == formats.size()) formats.push_back(format);
  return index;
}

void SiteBlock::append_sites(const SiteBlock& source, uint32_t first_site, uint32_t site_count,
                             bool keeps_info_keys) {
  contig_index = source.contig_index;
  visit_columns([&]<typename Column>(Column SiteBlock::* column) {
    if constexpr (std::is_same_v<Column, InfoColumn>) {
      (this->*column).append_values(source.*column, first_site, site_count, keeps_info_keys);
    } else {
      append_range(this->*column, source.*column, first_site, site_count);
    }
  });

  constexpr uint32_t kUnmapped = UINT32_MAX;
  std::vector<uint32_t> mapped_indexes(source.formats.size(), kUnmapped);
  append_range(format_indexes, source.format_indexes, first_site, site_count);
  for (uint32_t& index : std::span(format_indexes).last(site_count)) {
    if (mapped_indexes[index] == kUnmapped)
      mapped_indexes[index] = add_format(source.formats[index]);
    index = mapped_indexes[index];
  }
}

SiteBlock SiteBlock::gather_sites(std::span<const uint32_t> site_indexes) const {
  SiteBlock result{.contig_index = contig_index,
                   .format_indexes = gather_values(format_indexes, site_indexes),
                   .formats = formats};
  visit_columns([&](auto column) { result.*column = gather_column(this->*column, site_indexes); });
  return result;
}

}  // namespace fidelis
