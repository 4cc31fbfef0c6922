#include "query/output/view/bcf_block.h"

#include <ranges>

#include "codec/column_joiner.h"
#include "codec/simd/plane.h"
#include "formats/vcf/bcf_encoder.h"
#include "query/output/view/bcf_fields.h"
#include "query/rows/column_batch.h"
#include "query/rows/record_builder.h"

namespace fidelis {
namespace {

/// The fixed words of a record from POS to the counts of alleles and INFO pairs.
using SiteWords = std::array<uint32_t, 4>;
constexpr size_t kSiteWordsOffset = 12;
/// Up to this size, every record reserves the longest fixed words and cells of any format.
constexpr size_t kMaxUnmeasuredGapBytes = 128;
static_assert(kBcfFixedSizeBytes >= ColumnJoiner::kMinGapBytes &&
              kBcfFixedSizeBytes >= BcfFieldWriter::kMaxOverwriteBytes);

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

/// The joiner writes the variable site columns straight into the records, and leaves gaps for the
/// rest. Whatever a record's writes overwrite lies in the fixed words of the next.
void write_records(const ColumnBatch& batch, ColumnJoiner& joiner,
                   std::span<const FormatTemplate> formats, OutputBuffer& output) {
  const size_t row_count = batch.get_row_count();
  const std::span<const uint32_t> format_indexes = batch.sites->format_indexes;
  std::vector<uint32_t> gap_sizes;
  gap_sizes.reserve(formats.size());
  for (const FormatTemplate& format : formats)
    gap_sizes.push_back(format.fields.get_copied_size() + kBcfFixedSizeBytes);
  size_t size_bytes = joiner.get_size_bytes() + kBcfFixedSizeBytes;
  if (const size_t max_gap_bytes = std::ranges::max(gap_sizes);
      max_gap_bytes <= kMaxUnmeasuredGapBytes) {
    size_bytes += row_count * max_gap_bytes;
  } else {
    for (const uint32_t format : format_indexes) size_bytes += gap_sizes[format];
  }
  // This covers what append_row() reserves, so the storage does not move again.
  uint8_t* end = output.reserve_bytes(size_bytes);
  const uint8_t* const* const slots = batch.has_site_slots ? batch.fields[0].rows : nullptr;
  std::array<SiteWords, ColumnJoiner::kTileRowCount> site_words;
  std::array<uint32_t, ColumnJoiner::kTileRowCount> gap_sums;
  for (size_t first_row = 0; first_row < row_count; first_row += site_words.size()) {
    const size_t count = std::min(site_words.size(), row_count - first_row);
    const uint32_t* const tile_formats = &format_indexes[first_row];
    uint32_t gap_sum = kBcfFixedSizeBytes;
#pragma clang loop unroll_count(4)
    for (size_t index = 0; index < count; ++index)
      gap_sums[index] = std::exchange(gap_sum, gap_sum + gap_sizes[tile_formats[index]]);
    write_site_words(batch, first_row, std::span(site_words).first(count));
    const JoinedRows joined = joiner.write_tile(first_row, std::span(gap_sums).first(count), end);
    // For the wider copies.
    end = codec::run_vectorized([&output, &site_words, tile = end, joined, first_row, count, slots,
                                 tile_formats, formats = formats.data()] {
      // The buffer was last read by another thread, so this requests the next tile's part of it.
      const size_t tile_bytes = joined.ends[count - 1];
      uint8_t* row_end = tile;
      for (size_t index = 0; index < count; ++index) {
        const FormatTemplate& format = formats[tile_formats[index]];
        uint8_t* const start = row_end;
        __builtin_prefetch(start + tile_bytes, 1);
        __builtin_prefetch(start + tile_bytes + 64, 1);
        __builtin_prefetch(start + tile_bytes + 128, 1);
        row_end = tile + joined.ends[index];
        std::memcpy(start, format.fixed_words.data(), kBcfFixedSizeBytes);
        std::memcpy(start + kSiteWordsOffset, &site_words[index], sizeof(SiteWords));
        store_unaligned<uint32_t>(start, row_end - start - (2 * sizeof(uint32_t)));
        if (format.fields.has_short_rows()) [[likely]] {
          row_end = format.fields.write_short_row(slots[first_row + index], row_end);
          continue;
        }
        output.commit_bytes(row_end);
        format.fields.append_row(first_row + index, output);
        row_end = output.reserve_bytes(0);
      }
      return row_end;
    });
  }
  output.commit_bytes(end);
}

bool has_haploid_genotypes(const OutputHeader& header, const ColumnBatch& batch) {
  return std::ranges::any_of(batch.formats | std::views::join, [&](const StoredField& stored) {
    return is_haploid_genotype_field(header, stored.field);
  });
}

/// Serves one batch whose samples keep their order.
Status append_columns(const OutputHeader& header, const ColumnBatch& batch, OutputBuffer& output) {
  const size_t row_count = batch.get_row_count();
  if (row_count == 0) return {};
  const SiteBlock& sites = *batch.sites;
  ColumnJoiner joiner;
  for (const ByteColumn* column : {&sites.ids, &sites.alleles, &sites.filters})
    joiner.add_column(*column);
  for (const InfoPart& part : batch.info) joiner.add_column(*part.pairs, part.entry_indexes);
  std::vector<FormatTemplate> formats;
  formats.reserve(batch.formats.size());
  for (size_t index = 0; index < batch.formats.size(); ++index) {
    auto& [fields, fixed_words] = formats.emplace_back(BcfFieldWriter(batch, index));
    write_bcf_fixed_words(fixed_words.data(), {.contig_index = batch.contig_index},
                          {kBcfFixedSizeBytes, fields.get_size_bytes(), fields.get_field_count(),
                           header.sample_names.size()});
  }
  FIDELIS_TRY(check_bcf_limits(header, batch, joiner, formats));
  write_records(batch, joiner, formats, output);
  return {};
}

}  // namespace

Status append_bcf_block(const ViewPlan& plan, const RowBlock& block, OutputBuffer& output) {
  std::optional<ColumnBatch> columns;
  if (plan.keeps_stored_cells() && !plan.header.has_absolute_phases())
    columns = FIDELIS_TRY(make_column_batch(plan, block));
  if (columns && !has_haploid_genotypes(plan.header, *columns)) {
    FIDELIS_TRY(append_columns(plan.header, *columns, output));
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
