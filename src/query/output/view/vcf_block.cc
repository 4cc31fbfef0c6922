#include "query/output/view/vcf_block.h"

#include "formats/vcf/vcf_formatter.h"
#include "query/rows/record_builder.h"

namespace fidelis {

Status append_vcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output,
                        std::vector<int64_t>* span_ends) {
  // In fewer rows, a column's fixed cost outweighs its gain.
  constexpr uint32_t kMinColumnRowCount = 64;
  VcfFormatter formatter(plan.header, output);
  const auto append_record = [&](const OutputRecord& record, bool has_info_text) {
    if (span_ends != nullptr)
      span_ends->push_back(int64_t{record.site.position} + record.site.reference_length);
    return formatter.append_record(record, has_info_text);
  };
  if (plan.site_mode == SiteMode::kMerged || block.row_count < kMinColumnRowCount) {
    return visit_block_records(plan, block, [&](const OutputRecord& record) {
      return append_record(record, /*has_info_text=*/false);
    });
  }
  const ColumnBatch batch = FIDELIS_TRY(make_column_batch(plan, block));
  const InfoTextWriter writer(plan.header);
  std::vector<ByteColumn> texts;
  texts.reserve(batch.info.size());
  ColumnJoiner info;
  for (const auto [key_index, pairs, entry_indexes] : batch.info) {
    std::optional<ByteColumn> text = writer.format_column(*pairs, key_index);
    if (!text) {
      return make_error(ErrorCode::kCorruption, "invalid INFO at or after {}:{}",
                        plan.header.contig_names[batch.contig_index],
                        batch.sites->positions[0] + 1);
    }
    info.add_column(texts.emplace_back(std::move(*text)), entry_indexes);
  }
  return visit_column_records(plan, batch, info, [&](const OutputRecord& record) {
    return append_record(record, /*has_info_text=*/true);
  });
}

}  // namespace fidelis
