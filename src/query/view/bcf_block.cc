#include "query/view/bcf_block.h"

#include "codec/column_joiner.h"
#include "codec/simd/plane.h"
#include "formats/vcf/bcf_encoder.h"
#include "query/view/bcf_fields.h"
#include "query/view/column_batch.h"
#include "query/view/record_builder.h"

namespace fidelis {
namespace {

/// The fixed words of a record from POS to the counts of alleles and INFO pairs.
using SiteWords = std::array<uint32_t, 4>;
constexpr size_t kSiteWordsOffset = 12;
constexpr size_t kPrefetchDistanceBytes = 2048;

/// What the records with one stored FORMAT have in common.
struct FormatTemplate {
  BcfFieldWriter fields;
  std::array<uint8_t, kBcfFixedSizeBytes> fixed_words{};
};

void write_site_words(const ColumnBatch& batch, size_t first_row, std::span<SiteWords> words) {
  const SiteBlock& sites = *batch.sites;
  codec::run_vectorized([words, positions = &sites.positions[first_row],
                         lengths = &sites.reference_lengths[first_row],
                         qualities = &sites.quality_bits[first_row],
                         allele_counts = &sites.allele_counts[first_row],
                         pair_counts = &batch.info_pair_counts[first_row]] {
    codec::visit_lanes<codec::kIntegerLoop>(words.size(), [=](size_t row) {
      words[row][0] = static_cast<uint32_t>(positions[row]);
      words[row][1] = lengths[row];
      words[row][2] = qualities[row];
      words[row][3] = (uint32_t{allele_counts[row]} << 16) | pair_counts[row];
    });
  });
}

/// Checks each row only if a record with the sites of all rows would exceed a limit.
Status check_bcf_limits(const OutputHeader& header, const ColumnBatch& batch,
                        const ColumnJoiner& joiner, std::span<const FormatTemplate> formats) {
  const auto get_sizes = [&](size_t site_size_bytes, const FormatTemplate& format) {
    return BcfRecordSizes{kBcfFixedSizeBytes + site_size_bytes, format.fields.get_size_bytes(),
                          format.fields.get_field_count(), header.sample_names.size()};
  };
  OutputSite site;
  batch.set_site_numbers(batch.get_row_count() - 1, site);
  if (std::ranges::all_of(formats, [&](const FormatTemplate& format) {
        return fits_bcf_limits(site, get_sizes(joiner.get_size_bytes(), format));
      })) {
    return {};
  }
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    batch.set_site_numbers(row, site);
    const BcfRecordSizes sizes =
        get_sizes(joiner.measure_row(row), formats[batch.sites->format_indexes[row]]);
    if (!fits_bcf_limits(site, sizes)) return make_bcf_limit_error(header, site, sizes);
  }
  return {};
}

/// Serves one batch whose samples keep their order.
Status append_columns(const OutputHeader& header, const ColumnBatch& batch, OutputBuffer& output) {
  const size_t row_count = batch.get_row_count();
  if (row_count == 0) return {};
  const SiteBlock& sites = *batch.sites;
  ColumnJoiner joiner;
  for (const ByteColumn* column : {&sites.ids, &sites.alleles, &sites.filters})
    joiner.add_column(*column);
  for (const InfoPart& part : batch.info) joiner.add_column(*part.pairs);
  std::vector<FormatTemplate> formats;
  formats.reserve(batch.formats.size());
  for (size_t index = 0; index < batch.formats.size(); ++index) {
    auto& [fields, fixed_words] = formats.emplace_back(BcfFieldWriter(batch, index));
    write_bcf_fixed_words(fixed_words.data(), {.contig_index = batch.contig_index},
                          {kBcfFixedSizeBytes, fields.get_size_bytes(), fields.get_field_count(),
                           header.sample_names.size()});
  }
  FIDELIS_TRY(check_bcf_limits(header, batch, joiner, formats));
  const uint32_t* const format_indexes = sites.format_indexes.data();
  size_t size_bytes = joiner.get_size_bytes() + (row_count * kBcfFixedSizeBytes);
  for (size_t row = 0; row < row_count; ++row)
    size_bytes += formats[format_indexes[row]].fields.get_copied_size();
  // This covers what append_row() reserves, so the storage does not move again.
  uint8_t* end = output.reserve_bytes(
      size_bytes + std::max(JoinedRows::kMaxOverwriteBytes, BcfFieldWriter::kMaxShortRowBytes));
  uint8_t* const* const cells =
      batch.cells->columns.empty() ? nullptr : batch.cells->columns[0].rows.data();
  std::array<SiteWords, ColumnJoiner::kTileRowCount> site_words;
  for (size_t first_row = 0; first_row < row_count; first_row += site_words.size()) {
    const size_t count = std::min(site_words.size(), row_count - first_row);
    write_site_words(batch, first_row, std::span(site_words).first(count));
    const JoinedRows joined = joiner.join_tile(first_row, count);
    // For the wider copies.
    end = codec::run_vectorized([&, end, joined, first_row, count, cells, format_indexes,
                                 formats = formats.data()]() mutable {
      for (size_t index = 0; index < count; ++index) {
        const size_t row = first_row + index;
        const FormatTemplate& format = formats[format_indexes[row]];
        uint8_t* const start = end;
        // The buffer was last read by another thread.
        __builtin_prefetch(start + kPrefetchDistanceBytes, 1);
        __builtin_prefetch(start + kPrefetchDistanceBytes + 64, 1);
        end = joined.write_row(index, start + kBcfFixedSizeBytes);
        std::memcpy(start, format.fixed_words.data(), kBcfFixedSizeBytes);
        std::memcpy(start + kSiteWordsOffset, &site_words[index], sizeof(SiteWords));
        store_unaligned<uint32_t>(start, end - start - (2 * sizeof(uint32_t)));
        if (format.fields.has_short_rows()) {
          end = format.fields.write_short_row(cells[row], end);
          continue;
        }
        output.commit_bytes(end);
        format.fields.append_row(row, output);
        end = output.reserve_bytes(0);
      }
      return end;
    });
  }
  output.commit_bytes(end);
  return {};
}

}  // namespace

Status append_bcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output) {
  if (plan.keeps_stored_cells() && !plan.header.has_absolute_phases()) {
    FIDELIS_TRY(append_columns(plan.header, FIDELIS_TRY(make_column_batch(plan, block)), output));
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
