#include "codec/site_block.h"

namespace fidelis {
namespace {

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

}  // namespace fidelis
