#include "operators/genotype_section.h"

#include <algorithm>

#include "codec/sparse/genotype_page.h"
#include "matrix/call_mask.h"
#include "matrix/genotype_code.h"
#include "operators/section_merge.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

/// The section may take this fraction of the tile's sample-major chunk, and its failures that one.
constexpr uint64_t kSectionSizeDivisor = 10;
constexpr uint64_t kFailureSizeDivisor = 32;
/// Each chunk of a tile takes at least one page of a disk, so no tile counts as smaller than this.
constexpr uint64_t kMinTileBytes = kSectionSizeDivisor * 4096;

CellBlock slice_column(const CellBlock& cells, const FieldColumn& column, uint32_t first_site_index,
                       uint32_t site_count) {
  const auto slice_values = [&](const auto& values) {
    return std::vector(values.begin() + first_site_index,
                       values.begin() + first_site_index + site_count);
  };
  return {site_count,
          cells.sample_count,
          slice_values(cells.allele_counts),
          {{column.field_id, slice_values(column.shapes), slice_values(column.rows)}}};
}

class GenotypeEncoder : public SparseSectionEncoder {
 public:
  GenotypeEncoder(const SparsePartInput& input, FieldId genotype_id, const ByteStorage& storage)
      : tile_size_bytes_(std::max(input.sample_major_size_bytes, kMinTileBytes)),
        tile_site_count_(
            input.manifest.site_groups(static_cast<int>(input.site_group_index)).site_count()),
        fields_{.genotype = genotype_id},
        writer_(std::in_place, SparseSectionKind::kGenotypes, kGenotypeSectionVersion, 1, storage) {
    for (const MaskRule& rule : kMaskRules) {
      for (const auto& [name, member] : rule.fields)
        fields_.*member = find_field_id(input.manifest, name);
    }
  }

  Status add_segment(uint32_t first_site_index, const CellBlock& cells) override {
    const auto column = std::ranges::find(cells.columns, fields_.genotype, &FieldColumn::field_id);
    if (column == cells.columns.end() || cells.columns.size() == 1) writer_.reset();
    for (uint32_t first = 0; first < cells.site_count && writer_; first += kGenotypePageSiteCount) {
      const uint32_t site_count = std::min(kGenotypePageSiteCount, cells.site_count - first);
      const Bytes record = FIDELIS_TRY(encode_genotype_record(
          slice_column(cells, *column, first, site_count), flag_failures(cells, first, site_count),
          tile_size_bytes_ / kFailureSizeDivisor * kGenotypePageSiteCount /
              std::max(tile_site_count_, kGenotypePageSiteCount)));
      FIDELIS_TRY(writer_->add_page(0, first_site_index + first, site_count, record));
      if (writer_->count_bytes() > tile_size_bytes_ / kSectionSizeDivisor) writer_.reset();
    }
    return {};
  }

  Result<OptionalSection> finish_section() override { return std::move(writer_); }

 private:
  /// Returns nothing for a malformed value, which the tiles report to the queries that use it.
  Bytes flag_failures(const CellBlock& cells, uint32_t first_site_index, uint32_t site_count) {
    Bytes flags(size_t{site_count} * cells.sample_count);
    for (uint32_t offset = 0; offset < site_count; ++offset) {
      const uint32_t site = first_site_index + offset;
      const FieldCells genotypes = find_field_cells(cells, site, fields_.genotype);
      if (!genotypes.has_integers()) continue;
      arena_.release_bytes();
      for (const auto& [mask, flag] :
           {std::pair(CallMask{.min_quality = kListedMinQuality}, kQualityFailure),
            std::pair(CallMask{.min_depth = kListedMinDepth}, kDepthFailure)}) {
        fields_.mask = mask;
        const Result<ByteSpan> failures = flag_masked_samples(cells, site, fields_, arena_);
        if (!failures) return {};
        const std::string_view text = view_as_text(*failures);
        for (size_t sample = text.find('\1'); sample < text.size();
             sample = text.find('\1', sample + 1)) {
          if (has_called_allele(genotypes.get_cell(sample)))
            flags[(size_t{offset} * cells.sample_count) + sample] |= flag;
        }
      }
    }
    return flags;
  }

  static bool has_called_allele(const TypedValue& cell) {
    for (size_t index = 0; index < cell.shape.value_count; ++index) {
      if (decode_allele(cell.get_integer(index)) >= 0) return true;
    }
    return false;
  }

  const uint64_t tile_size_bytes_;
  const uint32_t tile_site_count_;
  CallFields fields_;
  /// Absent once the section is omitted.
  OptionalSection writer_;
  ScratchArena arena_;
};

Result<Bytes> join_records(std::span<const ByteSpan> pages) {
  Bytes joined;
  for (const ByteSpan page : pages) append_bytes(joined, page);
  return joined;
}

}  // namespace

std::optional<uint8_t> find_failure_flags(const CallMask& mask) {
  if (mask.min_quality.value_or(kListedMinQuality) != kListedMinQuality ||
      mask.min_depth.value_or(kListedMinDepth) != kListedMinDepth) {
    return std::nullopt;
  }
  return (mask.min_quality ? kQualityFailure : 0) | (mask.min_depth ? kDepthFailure : 0);
}

Result<std::unique_ptr<SparseSectionEncoder>> create_genotype_encoder(const SparsePartInput& input,
                                                                      const ByteStorage& storage) {
  std::unique_ptr<SparseSectionEncoder> encoder;
  if (const std::optional<FieldId> field_id = find_field_id(input.manifest, kGenotypeFieldName))
    encoder = std::make_unique<GenotypeEncoder>(input, *field_id, storage);
  return encoder;
}

Result<OptionalSection> merge_genotype_sections(std::span<const SparseSource> parts,
                                                const ByteStorage& storage) {
  return merge_aligned_sections(parts, SparseSectionKind::kGenotypes, kGenotypeSectionVersion,
                                join_records, storage);
}

}  // namespace fidelis
