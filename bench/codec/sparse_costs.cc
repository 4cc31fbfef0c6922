#include "bench/codec/sparse_costs.h"

#include <fmt/format.h>

#include "bench/codec/thread_time.h"
#include "codec/chunk/chunk_index.h"
#include "codec/sparse/carrier_section.h"
#include "operators/sparse_chunk.h"
#include "proto/manifest.pb.h"

namespace fidelis::bench {
namespace {

struct SparseCosts {
  Status add_chunk(const EncodedChunk& chunk, std::span<const FieldId> field_ids) {
    const Buffer bytes = FIDELIS_TRY(chunk.bytes.load_all());
    const auto index = FIDELIS_TRY(SparseIndex::open_index(bytes));
    index_bytes += chunk.summary.index_size_bytes;
    chunk_bytes += chunk.summary.size_bytes;
    const SparseSection* const section =
        index->find_section(SparseSectionKind::kCarriers, kCarrierSectionVersion);
    if (section == nullptr) return {};
    for (size_t extent = 0; extent < kCarrierExtentCount; ++extent) {
      for (const SparsePage& page : section->extents[extent].pages)
        carrier_bytes[extent] += page.range.size;
    }
    const double start_time = get_thread_seconds();
    const auto header = FIDELIS_TRY(CarrierHeader::parse_header(*section, index->get_geometry()));
    const ChunkFragments fragments(bytes);
    CarrierReader reader(header, *section, field_ids,
                         [&](const SparsePage& page) { return open_sparse_page(page, fragments); });
    for (uint32_t site = 0; site < index->get_geometry().site_count; ++site) {
      const SiteCarriers* const carriers = FIDELIS_TRY(reader.find_carriers(site));
      if (carriers != nullptr) carrier_count += carriers->sample_indexes.size();
    }
    decode_seconds += get_thread_seconds() - start_time;
    return {};
  }

  uint64_t index_bytes = 0;
  uint64_t chunk_bytes = 0;
  std::array<uint64_t, kCarrierExtentCount> carrier_bytes{};
  uint64_t carrier_count = 0;
  double part_seconds = 0;
  double counts_seconds = 0;
  double merge_seconds = 0;
  double decode_seconds = 0;
};

Result<proto::Manifest> describe_tiles(const TileSchema& schema,
                                       std::span<const ByteSource> tiles) {
  proto::Manifest manifest;
  for (const FieldSpec& field : schema.fields) manifest.add_format_keys()->set_name(field.name);
  proto::SiteGroup& site_group = *manifest.add_site_groups();
  manifest.add_sample_group_starts(0);
  for (uint32_t sample_count = 0; const ByteSource& tile : tiles) {
    const auto index = FIDELIS_TRY(codec::ChunkIndex::load_index(tile));
    sample_count += index.get_header().sample_count;
    manifest.add_sample_group_starts(sample_count);
    site_group.set_site_count(index.get_header().site_count);
  }
  return manifest;
}

}  // namespace

Status print_sparse_costs(const TileSchema& schema, std::span<const ByteSource> tiles,
                          size_t tiles_per_chunk) {
  // So that no section is omitted for its size.
  constexpr uint64_t kLargeTileBytes = uint64_t{1} << 40;
  const proto::Manifest manifest = FIDELIS_TRY(describe_tiles(schema, tiles));
  SparseCosts costs;
  uint64_t tile_bytes = 0;
  std::vector<ByteSource> parts;
  for (uint32_t index = 0; index < tiles.size(); ++index) {
    tile_bytes += tiles[index].get_size();
    const SparsePartInput input{tiles[index], kLargeTileBytes, {}, manifest, 0, index};
    const double counts_time = get_thread_seconds();
    FIDELIS_TRY(encode_sparse_part(input, kCountsChunkSections));
    const double start_time = get_thread_seconds();
    costs.counts_seconds += start_time - counts_time;
    parts.push_back(FIDELIS_TRY(encode_sparse_part(input, kSparseChunkSections)).bytes);
    const double merge_time = get_thread_seconds();
    costs.part_seconds += merge_time - start_time;
    if (parts.size() < tiles_per_chunk && index + 1 < tiles.size()) continue;
    const EncodedChunk chunk = FIDELIS_TRY(merge_sparse_chunks(parts, kSparseChunkSections));
    costs.merge_seconds += get_thread_seconds() - merge_time;
    parts.clear();
    FIDELIS_TRY(costs.add_chunk(chunk, schema.field_ids));
  }
  const auto get_percent = [&](uint64_t size_bytes) {
    return 100 * static_cast<double>(size_bytes) / static_cast<double>(tile_bytes);
  };
  const auto [rare_bytes, common_bytes] = costs.carrier_bytes;
  fmt::print(
      "sparse chunks with every section, % of sample-major: {:.2f}; index {:.2f}, rare carriers "
      "{:.2f}, common carriers {:.2f}\n",
      get_percent(costs.chunk_bytes), get_percent(costs.index_bytes), get_percent(rare_bytes),
      get_percent(common_bytes));
  const double cell_count =
      1.0 * manifest.site_groups(0).site_count() * *manifest.sample_group_starts().rbegin();
  const auto carrier_count = static_cast<double>(std::max<uint64_t>(costs.carrier_count, 1));
  fmt::print(
      "ns per cell: counts {:.2f}, parts {:.2f}, merge {:.2f}; {:.2f}% carriers, each {:.2f} bytes "
      "and {:.1f} ns "
      "to decode\n",
      1e9 * costs.counts_seconds / cell_count, 1e9 * costs.part_seconds / cell_count,
      1e9 * costs.merge_seconds / cell_count, 100 * carrier_count / cell_count,
      static_cast<double>(rare_bytes + common_bytes) / carrier_count,
      1e9 * costs.decode_seconds / carrier_count);
  return {};
}

}  // namespace fidelis::bench
