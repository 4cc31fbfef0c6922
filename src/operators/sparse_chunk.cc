#include "operators/sparse_chunk.h"

#include <algorithm>
#include <utility>

#include "codec/chunk/tile_source.h"
#include "operators/carrier_section_builder.h"
#include "operators/counts_section.h"
#include "operators/genotype_section.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

struct SectionBuilder {
  SparseSectionKind kind;
  /// Returns null to omit the section. The arguments outlive the encoder.
  Result<std::unique_ptr<SparseSectionEncoder>> (*create_encoder)(const SparsePartInput& input,
                                                                  const ByteStorage& storage);
  /// `parts` are adjacent and not empty, but may lack the section.
  Result<OptionalSection> (*merge_sections)(std::span<const SparseSource> parts,
                                            const ByteStorage& storage);
};

std::vector<SectionBuilder> select_builders(std::span<const SparseSectionKind> sections) {
  std::vector<SectionBuilder> builders = {
      {SparseSectionKind::kCarriers, create_carrier_encoder, merge_carrier_sections},
      {SparseSectionKind::kCounts, create_counts_encoder, merge_counts_sections},
      {SparseSectionKind::kGenotypes, create_genotype_encoder, merge_genotype_sections},
  };
  std::erase_if(builders, [&](const SectionBuilder& builder) {
    return std::ranges::find(sections, builder.kind) == sections.end();
  });
  return builders;
}

Status check_tile(const SparsePartInput& input, const codec::ChunkHeader& header) {
  if (!header.has_all_fields) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a sparse part needs all fields, but the position-major chunk omits some");
  }
  const auto& starts = input.manifest.sample_group_starts();
  const auto& site_groups = input.manifest.site_groups();
  const auto sample_group = static_cast<int>(input.sample_group_index);
  if (std::cmp_less(input.sample_group_index, starts.size() - 1) &&
      std::cmp_less(input.site_group_index, site_groups.size()) &&
      starts[sample_group + 1] - starts[sample_group] == header.sample_count &&
      site_groups[static_cast<int>(input.site_group_index)].site_count() == header.site_count) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the manifest has no tile with site_group_index={} sample_group_index={} "
                    "site_count={} sample_count={}",
                    input.site_group_index, input.sample_group_index, header.site_count,
                    header.sample_count);
}

Result<SparseGeometry> join_geometries(std::span<const SparseSource> parts) {
  if (parts.empty()) return make_error(ErrorCode::kInvalidArgument, "no sparse part to merge");
  SparseGeometry joined = parts[0].index->get_geometry();
  for (const SparseSource& part : parts.subspan(1)) {
    const SparseGeometry& next = part.index->get_geometry();
    if (next.site_group_index != joined.site_group_index || next.site_count != joined.site_count ||
        next.first_sample_group_index !=
            joined.first_sample_group_index + joined.tile_sample_counts.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "sparse part is not adjacent to the previous one: site_group_index={} "
                        "site_count={} first_sample_group_index={}",
                        next.site_group_index, next.site_count, next.first_sample_group_index);
    }
    std::ranges::copy(next.tile_sample_counts, std::back_inserter(joined.tile_sample_counts));
  }
  return joined;
}

}  // namespace

Result<EncodedChunk> encode_sparse_part(const SparsePartInput& input,
                                        std::span<const SparseSectionKind> sections,
                                        const ByteStorage& storage) {
  const auto tile = FIDELIS_TRY(codec::TileSource::open_chunk(input.tile));
  const codec::ChunkHeader& header = tile.get_header();
  FIDELIS_TRY(check_tile(input, header));
  std::vector<std::unique_ptr<SparseSectionEncoder>> encoders;
  for (const SectionBuilder& builder : select_builders(sections)) {
    auto encoder = FIDELIS_TRY(builder.create_encoder(input, storage));
    if (encoder) encoders.push_back(std::move(encoder));
  }
  for (uint32_t index = 0; index < tile.get_segment_count() && !encoders.empty(); ++index) {
    const CellBlock cells = FIDELIS_TRY(tile.decode_segment(index));
    for (const auto& encoder : encoders)
      FIDELIS_TRY(encoder->add_segment(index * kSegmentSiteCount, cells));
  }
  std::vector<SparseSectionWriter> writers;
  for (const auto& encoder : encoders) {
    OptionalSection section = FIDELIS_TRY(encoder->finish_section());
    if (section) writers.push_back(std::move(*section));
  }
  return build_sparse_chunk(
      {input.site_group_index, header.site_count, input.sample_group_index, {header.sample_count}},
      std::move(writers), storage);
}

Result<EncodedChunk> merge_sparse_chunks(std::span<const ByteSource> parts,
                                         std::span<const SparseSectionKind> sections,
                                         const ByteStorage& storage) {
  std::vector<SparseSource> sources;
  for (const ByteSource& part : parts)
    sources.push_back(FIDELIS_TRY(SparseSource::open_chunk(part)));
  const SparseGeometry geometry = FIDELIS_TRY(join_geometries(sources));
  std::vector<SparseSectionWriter> writers;
  for (const SectionBuilder& builder : select_builders(sections)) {
    OptionalSection section = FIDELIS_TRY(builder.merge_sections(sources, storage));
    if (section) writers.push_back(std::move(*section));
  }
  return build_sparse_chunk(geometry, std::move(writers), storage);
}

}  // namespace fidelis
