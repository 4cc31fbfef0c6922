#include "query/view/stored_rows.h"

namespace fidelis {

StoredRows::StoredRows(const ViewPlan& plan, const RowBlock& block)
    : sites_(*block.batches[0].sites),
      addresses_(get_addresses(sites_, plan.options.get_info_column(sites_))),
      contig_index_(plan.contig_indexes[block.contig_index]),
      sample_count_(plan.sample_count),
      is_non_reference_only_(plan.options.is_non_reference_only),
      recomputes_info_(plan.site_mode == SiteMode::kSubset) {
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
  if (batch.genotype_column_index != kNoColumn && (plan.counts_alleles || is_non_reference_only_)) {
    counted_genotypes_ = &columns[batch.genotype_column_index];
    allele_counts_.resize(kUsualAlleleCount + std::ranges::max(sites_.allele_counts));
  }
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
