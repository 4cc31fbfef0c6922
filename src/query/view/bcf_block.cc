#include "query/view/bcf_block.h"

#include "formats/vcf/bcf_encoder.h"
#include "query/view/column_batch.h"
#include "query/view/record_builder.h"

namespace fidelis {
namespace {

static_assert(kCopySizeBytes >= kMaxKeyPrefixBytes && kCopySizeBytes <= Buffer::kPaddingBytes);

struct FieldTemplate {
  std::array<uint8_t, kCopySizeBytes> prefix{};
  size_t prefix_size_bytes = 0;
  size_t row_size_bytes = 0;
  /// By row.
  const uint8_t* const* rows = nullptr;
};

/// What the records with one RecordFormat have in common.
struct FormatTemplate {
  std::vector<FieldTemplate> fields;
  size_t size_bytes = 0;
  /// Less than `size_bytes` when some rows are large enough to stay where they are.
  size_t copied_size_bytes = 0;
};

FormatTemplate make_format_template(std::span<const StoredField> fields, size_t sample_count) {
  FormatTemplate result;
  for (const auto& [field, rows] : fields) {
    FieldTemplate& entry = result.fields.emplace_back();
    entry.prefix_size_bytes =
        write_bcf_field_prefix(entry.prefix.data(), field) - entry.prefix.data();
    entry.row_size_bytes = field.shape.get_cell_size() * sample_count;
    entry.rows = rows;
    result.size_bytes += entry.prefix_size_bytes + entry.row_size_bytes;
    result.copied_size_bytes += entry.prefix_size_bytes;
    if (entry.row_size_bytes < OutputBuffer::kMinReferenceBytes)
      result.copied_size_bytes += entry.row_size_bytes;
  }
  return result;
}

/// May overwrite kCopySizeBytes more.
uint8_t* write_fields(const FormatTemplate& format, size_t row_index, uint8_t* output) {
  for (const FieldTemplate& field : format.fields) {
    std::memcpy(output, field.prefix.data(), kCopySizeBytes);
    output =
        copy_padded(field.rows[row_index], field.row_size_bytes, output + field.prefix_size_bytes);
  }
  return output;
}

void append_field_references(const FormatTemplate& format, size_t row_index, OutputBuffer& output) {
  for (const FieldTemplate& field : format.fields) {
    output.append_bytes(ByteSpan(field.prefix).first(field.prefix_size_bytes));
    output.append_reference({field.rows[row_index], field.row_size_bytes});
  }
}

/// Serves one batch whose samples keep their order.
Status append_columns(const ViewPlan& plan, const ColumnBatch& batch, OutputBuffer& output) {
  const SiteBlock& sites = *batch.sites;
  ColumnJoiner joiner;
  for (const ByteColumn* column : {&sites.ids, &sites.alleles, &sites.filters})
    joiner.add_column(*column);
  for (const InfoPart& part : batch.info) joiner.add_column(*part.pairs);
  std::vector<FormatTemplate> formats;
  size_t max_copied_size = 0;
  for (const std::vector<StoredField>& fields : batch.formats) {
    formats.push_back(make_format_template(fields, plan.sample_count));
    max_copied_size = std::max(max_copied_size, formats.back().copied_size_bytes);
  }
  const size_t row_count = batch.get_row_count();
  const size_t sample_count = plan.header.sample_names.size();
  const size_t max_size_bytes = joiner.get_size_bytes() +
                                (row_count * (kBcfFixedSizeBytes + max_copied_size)) +
                                kCopySizeBytes;
  // This covers what append_field_references() copies, so the storage does not move again.
  uint8_t* end = output.reserve_bytes(max_size_bytes);
  for (size_t row = 0; row < row_count; ++row) {
    const FormatTemplate& format = formats[sites.format_indexes[row]];
    const OutputSite site = batch.get_site_numbers(row);
    uint8_t* const start = end;
    end = joiner.write_row(row, start + kBcfFixedSizeBytes);
    const BcfRecordSizes sizes{static_cast<size_t>(end - start), format.size_bytes,
                               format.fields.size(), sample_count};
    if (!fits_bcf_limits(site, sizes)) [[unlikely]]
      return make_bcf_limit_error(plan.header, batch.get_site_numbers(row), sizes);
    write_bcf_fixed_words(start, site, sizes);
    if (format.copied_size_bytes == format.size_bytes) [[likely]] {
      end = write_fields(format, row, end);
      continue;
    }
    output.commit_bytes(end);
    append_field_references(format, row, output);
    end = output.reserve_bytes(0);
  }
  output.commit_bytes(end);
  return {};
}

}  // namespace

Status append_bcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output) {
  if (plan.keeps_stored_cells() && !plan.header.has_absolute_phases()) {
    FIDELIS_TRY(append_columns(plan, FIDELIS_TRY(make_column_batch(plan, block)), output));
  } else {
    FIDELIS_TRY(visit_block_records(plan, block, [&](const OutputRecord& record) {
      return append_bcf_record(plan.header, record, output);
    }));
  }
  if (!output.has_references()) return {};
  for (const BatchRows& batch : block.batches) {
    for (const Buffer& storage : batch.cell_storage) output.retain_buffer(storage);
  }
  return {};
}

}  // namespace fidelis
