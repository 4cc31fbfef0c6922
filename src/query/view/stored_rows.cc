#include "query/view/stored_rows.h"

#include <algorithm>

namespace fidelis {

StoredRows::StoredRows(const ViewPlan& plan, const RowBlock& block)
    : sites_(*block.batches[0].sites),
      cells_(block.batches[0].cells),
      rules_(plan.matrix->batches[0]),
      addresses_(get_addresses(sites_, plan.options.get_info_column(sites_))),
      contig_index_(plan.contig_indexes[block.contig_index]),
      first_site_index_(
          std::ranges::lower_bound(sites_.positions, plan.matrix->get_shard_start(block)) -
          sites_.positions.begin()),
      sample_count_(plan.sample_count),
      is_non_reference_only_(plan.options.is_non_reference_only),
      recomputes_info_(plan.site_mode == SiteMode::kSubset),
      counts_alleles_(plan.counts_alleles || is_non_reference_only_) {
  const BatchMapping& batch = plan.batches[0];
  const std::vector<FieldColumn>& columns = block.batches[0].cells.columns;
  for (const RecordFormat& format : sites_.formats) {
    std::vector<StoredField>& fields = formats_.emplace_back();
    for (const RecordField& field : format) {
      const FieldMapping& mapping = batch.fields[field.field_id];
      if (mapping.column_index == kNoColumn) continue;
      fields.push_back(
          {{mapping.key_index, field.shape}, columns[mapping.column_index].rows.data()});
    }
  }
  if (!counts_alleles_) return;
  for (const FieldColumn& column : columns) {
    if (column.field_id == rules_.schema.fields.genotype) genotypes_ = &column;
  }
  allele_counts_.resize(kUsualAlleleCount + std::ranges::max(sites_.allele_counts));
}

FieldCells StoredRows::convert_local_genotypes(uint32_t site_index) {
  arena_.release_bytes();
  return read_genotypes(cells_, site_index, rules_.schema.fields, arena_);
}

StoredRows::ColumnAddresses StoredRows::get_addresses(const SiteBlock& sites,
                                                      const InfoColumn& info) {
  const auto get_byte_addresses = [](const ByteColumn& column) {
    return ByteColumnAddresses{column.offsets.data(), column.bytes.data()};
  };
  return {.positions = sites.positions.data(),
          .reference_lengths = sites.reference_lengths.data(),
          .quality_bits = sites.quality_bits.data(),
          .format_indexes = sites.format_indexes.data(),
          .allele_counts = sites.allele_counts.data(),
          .pair_counts = info.pair_counts.data(),
          .ids = get_byte_addresses(sites.ids),
          .alleles = get_byte_addresses(sites.alleles),
          .filters = get_byte_addresses(sites.filters),
          .info = get_byte_addresses(info.pairs)};
}

}  // namespace fidelis
