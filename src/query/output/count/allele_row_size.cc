#include "query/output/count/allele_row_size.h"

#include "query/output/count/allele_count.h"

namespace fidelis {

uint64_t measure_row(const AlleleRow& row) {
  // An AlleleSource, two copies of a CarrierRecord, and the tallies.
  constexpr uint64_t kSourceBytes = 160;
  return (2 * (sizeof(AlleleCount) + row.allele.reference.size() + row.allele.alternate.size())) +
         ((row.sources.size() + row.repeated_sources.size()) * kSourceBytes);
}

uint64_t measure_sites(const RowBlock& block) {
  uint64_t size_bytes = 0;
  for (const BatchRows& rows : block.batches)
    size_bytes +=
        sizeof(rows) + rows.sites->get_memory_size() + std::span(rows.site_indexes).size_bytes();
  return size_bytes;
}

}  // namespace fidelis
