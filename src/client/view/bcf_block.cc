#include "client/view/bcf_block.h"

#include "client/view/allele_counts.h"
#include "client/view/computed_info.h"
#include "client/view/record_builder.h"
#include "vcf/bcf_encoder.h"

namespace fidelis {
namespace {

/// A copy of this constant size is one load and one store.
constexpr size_t kWordBytes = 16;
static_assert(kWordBytes >= kMaxKeyPrefixBytes && kWordBytes <= Buffer::kPaddingBytes);

/// Copies the values of a ByteColumn, and may overwrite kWordBytes after each.
class ValueCopier {
 public:
  explicit ValueCopier(const ByteColumn& column)
      : offsets_(column.offsets.data()), bytes_(column.bytes) {}

  ByteSpan get_value(size_t site_index) const {
    return {bytes_.data() + offsets_[site_index], bytes_.data() + offsets_[site_index + 1]};
  }
  uint8_t* copy_value(ByteSpan value, uint8_t* output) const {
    const bool is_word_readable =
        bytes_.data() + bytes_.size() - value.data() >= ptrdiff_t{kWordBytes};
    if (value.size() > kWordBytes || !is_word_readable) return copy_bytes(value, output);
    std::memcpy(output, value.data(), kWordBytes);
    return output + value.size();
  }

 private:
  const uint32_t* offsets_;
  ByteSpan bytes_;
};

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

FormatTemplate make_format_template(const RecordFormat& format, const BatchMapping& batch,
                                    const CellBlock& cells) {
  FormatTemplate result;
  for (const RecordField& field : format) {
    const FieldMapping& mapping = batch.fields[field.field_id];
    if (mapping.column_index == kNoColumn) continue;
    FieldTemplate& entry = result.fields.emplace_back();
    entry.prefix_size_bytes =
        write_bcf_field_prefix(entry.prefix.data(), {mapping.key_index, field.shape}) -
        entry.prefix.data();
    entry.row_size_bytes = field.shape.get_cell_size() * cells.sample_count;
    entry.rows = cells.columns[mapping.column_index].rows.data();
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

/// Writes the records of a scan of one batch, whose samples keep their order, straight from the
/// columns. With one sample, building an OutputRecord per row costs more than decoding the row.
class StoredRowWriter {
 public:
  StoredRowWriter(const ViewPlan& plan, const RowBlock& block, int32_t contig_index)
      : plan_(plan),
        sites_(*block.batches[0].sites),
        cells_(block.batches[0].cells),
        info_(plan.options.get_info_column(sites_)),
        contig_index_(contig_index),
        allele_counts_(
            std::max<size_t>(kUsualAlleleCount, std::ranges::max(sites_.allele_counts))) {
    for (const RecordFormat& format : sites_.formats) {
      formats_.push_back(make_format_template(format, plan.batches[0], cells_));
    }
    const uint32_t column_index = plan.batches[0].genotype_column_index;
    if (column_index != kNoColumn && (plan.counts_alleles || plan.options.is_non_reference_only)) {
      counted_genotypes_ = &cells_.columns[column_index];
    }
  }

  Status append_records(OutputBuffer& output) {
    const ValueCopier ids(sites_.ids);
    const ValueCopier alleles(sites_.alleles);
    const ValueCopier filters(sites_.filters);
    const ValueCopier pairs(info_.pairs);
    for (size_t index = 0, site_count = sites_.get_site_count(); index < site_count; ++index) {
      const std::span<const uint32_t> allele_counts = count_alleles(index);
      if (plan_.options.is_non_reference_only && !has_alternate_call(allele_counts)) continue;
      const FormatTemplate& format = formats_[sites_.format_indexes[index]];
      OutputSite site{.contig_index = contig_index_,
                      .position = sites_.positions[index],
                      .reference_length = sites_.reference_lengths[index],
                      .quality_bits = sites_.quality_bits[index],
                      .allele_count = sites_.allele_counts[index],
                      .info_pair_count = info_.pair_counts[index],
                      .id = ids.get_value(index),
                      .alleles = alleles.get_value(index),
                      .filters = filters.get_value(index),
                      .info = pairs.get_value(index)};
      uint8_t* const start =
          output.reserve_bytes(get_max_site_size(site) + format.copied_size_bytes + kWordBytes);
      uint8_t* end = ids.copy_value(site.id, start + kBcfFixedSizeBytes);
      end = alleles.copy_value(site.alleles, end);
      end = filters.copy_value(site.filters, end);
      if (plan_.site_mode == SiteMode::kSubset) {
        site.info_pair_count = write_subset_info(end, plan_.info_actions, site.info, allele_counts);
      } else {
        end = pairs.copy_value(site.info, end);
      }
      const BcfRecordSizes sizes{static_cast<size_t>(end - start), format.size_bytes,
                                 format.fields.size(), plan_.header.sample_names.size()};
      if (!fits_bcf_limits(site, sizes)) return make_bcf_limit_error(plan_.header, site, sizes);
      write_bcf_fixed_words(start, site, sizes);
      output.commit_bytes(format.copied_size_bytes > 0 ? write_fields(format, index, end) : end);
      if (format.copied_size_bytes == 0) append_field_references(format, index, output);
    }
    return {};
  }

 private:
  static constexpr size_t kUsualAlleleCount = 4;

  static size_t get_max_site_size(const OutputSite& site) {
    return kBcfFixedSizeBytes + site.id.size() + site.alleles.size() + site.filters.size() +
           get_max_subset_info_size(site.info.size(), site.info_pair_count, site.allele_count);
  }

  /// As count_row_alleles().
  std::span<const uint32_t> count_alleles(size_t site_index) {
    if (counted_genotypes_ == nullptr) return {};
    const FieldCells cells{counted_genotypes_->shapes[site_index],
                           counted_genotypes_->rows[site_index]};
    const TypedValue codes = cells.get_cells(cells_.sample_count);
    if (!codes.is_integer()) return {};
    const std::span counts(allele_counts_.data(), sites_.allele_counts[site_index]);
    std::fill_n(counts.data(), kUsualAlleleCount, 0);
    if (counts.size() > kUsualAlleleCount) std::ranges::fill(counts, 0);
    add_calls(codes, counts);
    return counts;
  }

  const ViewPlan& plan_;
  const SiteBlock& sites_;
  const CellBlock& cells_;
  const InfoColumn& info_;
  const int32_t contig_index_;
  /// By SiteBlock::formats.
  std::vector<FormatTemplate> formats_;
  /// Null when no count is needed.
  const FieldColumn* counted_genotypes_ = nullptr;
  std::vector<uint32_t> allele_counts_;
};

}  // namespace

Status append_bcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output) {
  if (plan.batches.size() == 1 && plan.sample_order.empty()) {
    const int32_t contig_index = FIDELIS_TRY(plan.map_contig_index(block.contig_index));
    FIDELIS_TRY(StoredRowWriter(plan, block, contig_index).append_records(output));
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
