#include "query/view/bcf_block.h"

#include "formats/vcf/bcf_encoder.h"
#include "query/view/record_builder.h"
#include "query/view/stored_rows.h"

namespace fidelis {
namespace {

/// A copy of this constant size is one load and one store.
constexpr size_t kWordBytes = 16;
static_assert(kWordBytes >= kMaxKeyPrefixBytes && kWordBytes <= Buffer::kPaddingBytes);

/// Copies a `value` of a column that ends at `column_end`. May overwrite kWordBytes.
uint8_t* copy_value(ByteSpan value, const uint8_t* column_end, uint8_t* output) {
  if (value.size() > kWordBytes || column_end - value.data() < ptrdiff_t{kWordBytes}) [[unlikely]] {
    return copy_bytes(value, output);
  }
  std::memcpy(output, value.data(), kWordBytes);
  return output + value.size();
}

struct FieldTemplate {
  std::array<uint8_t, kWordBytes> prefix{};
  size_t prefix_size_bytes = 0;
  size_t row_size_bytes = 0;
  /// By site.
  const uint8_t* const* rows = nullptr;
};

/// What the records with one RecordFormat have in common.
struct FormatTemplate {
  std::vector<FieldTemplate> fields;
  size_t size_bytes = 0;
  /// The bytes that write_fields() needs; 0 when the rows are large enough to stay where they are.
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
  }
  if (result.size_bytes < OutputBuffer::kMinReferenceBytes)
    result.copied_size_bytes = result.size_bytes;
  return result;
}

/// May overwrite kWordBytes more.
uint8_t* write_fields(const FormatTemplate& format, size_t site_index, uint8_t* output) {
  for (const FieldTemplate& field : format.fields) {
    const size_t row_size_bytes = field.row_size_bytes;
    const uint8_t* const row = field.rows[site_index];
    uint8_t* const cells = output + field.prefix_size_bytes;
    std::memcpy(output, field.prefix.data(), kWordBytes);
    if (row_size_bytes <= kWordBytes) {
      std::memcpy(cells, row, kWordBytes);
    } else {
      std::memcpy(cells, row, row_size_bytes);
    }
    output = cells + row_size_bytes;
  }
  return output;
}

void append_field_references(const FormatTemplate& format, size_t site_index,
                             OutputBuffer& output) {
  for (const FieldTemplate& field : format.fields) {
    output.append_bytes(ByteSpan(field.prefix).first(field.prefix_size_bytes));
    output.append_reference({field.rows[site_index], field.row_size_bytes});
  }
}

size_t get_max_site_size(const OutputSite& site) {
  return kBcfFixedSizeBytes + site.id.size() + site.alleles.size() + site.filters.size() +
         get_max_subset_info_size(site);
}

/// Serves one batch whose samples keep their order, without an OutputRecord per row.
Status append_stored_rows(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output) {
  StoredRows rows(plan, block);
  std::vector<FormatTemplate> formats;
  for (const auto& fields : rows.get_formats())
    formats.push_back(make_format_template(fields, plan.sample_count));
  const SiteBlock& sites = *block.batches[0].sites;
  const uint8_t* const ids_end = std::to_address(sites.ids.bytes.end());
  const uint8_t* const alleles_end = std::to_address(sites.alleles.bytes.end());
  const uint8_t* const filters_end = std::to_address(sites.filters.bytes.end());
  const std::span<const InfoAction> info_actions = plan.info_actions;
  const size_t sample_count = plan.header.sample_names.size();
  return rows.visit_rows([&](const StoredRow& row) -> Status {
    const FormatTemplate& format = formats[row.format_index];
    OutputSite site = row.site;
    uint8_t* const start =
        output.reserve_bytes(get_max_site_size(site) + format.copied_size_bytes + kWordBytes);
    uint8_t* end = copy_value(site.id, ids_end, start + kBcfFixedSizeBytes);
    end = copy_value(site.alleles, alleles_end, end);
    end = copy_value(site.filters, filters_end, end);
    if (rows.recomputes_info()) {
      site.info_pair_count = write_subset_info(end, info_actions, site.info, row.allele_counts);
    } else {
      end = copy_bytes(site.info, end);
    }
    const BcfRecordSizes sizes{static_cast<size_t>(end - start), format.size_bytes,
                               format.fields.size(), sample_count};
    if (!fits_bcf_limits(site, sizes)) return make_bcf_limit_error(plan.header, site, sizes);
    write_bcf_fixed_words(start, site, sizes);
    output.commit_bytes(format.copied_size_bytes > 0 ? write_fields(format, row.site_index, end)
                                                     : end);
    if (format.copied_size_bytes == 0) append_field_references(format, row.site_index, output);
    return {};
  });
}

}  // namespace

Status append_bcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output) {
  if (plan.keeps_stored_cells() && !plan.header.has_absolute_phases()) {
    FIDELIS_TRY(plan.check_contig_index(block.contig_index));
    FIDELIS_TRY(append_stored_rows(plan, block, output));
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
