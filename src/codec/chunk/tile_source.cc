#include "codec/chunk/tile_source.h"

#include <numeric>

namespace fidelis::codec {
namespace {

std::vector<uint32_t> list_indexes(uint32_t first, uint32_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), first);
  return indexes;
}

}  // namespace

Result<TileSource> TileSource::open_chunk(ByteSource chunk) {
  ChunkIndex index = FIDELIS_TRY(ChunkIndex::load_index(chunk));
  return TileSource(std::move(chunk), std::move(index));
}

TileSource::TileSource(ByteSource chunk, ChunkIndex index)
    : chunk_(std::move(chunk)), reader_(std::move(index)) {
  select_fields(get_header().fields);
}

void TileSource::select_fields(std::span<const ChunkField> fields) {
  field_ids_.clear();
  for (const ChunkField& field : fields) {
    if (field.id != kPlaceholderFieldId) field_ids_.push_back(field.id);
  }
  std::ranges::sort(field_ids_);
}

void TileSource::erase_samples(std::span<const uint32_t> sample_indexes) {
  erased_samples_.assign(sample_indexes.begin(), sample_indexes.end());
}

Result<CellBlock> TileSource::decode_segment(uint32_t segment_index) const {
  const uint32_t first_site = segment_index * kSegmentSiteCount;
  const std::vector<uint32_t> sites =
      list_indexes(first_site, std::min(kSegmentSiteCount, get_header().site_count - first_site));
  const std::vector<uint32_t> samples = list_indexes(0, get_header().sample_count);
  const TileSelection selection{sites, samples, field_ids_};
  ChunkFragments fragments;
  for (const ByteRange range : FIDELIS_TRY(reader_.plan_ranges(selection)))
    fragments.add_fragment(range.offset, FIDELIS_TRY(chunk_.load_range(range)));
  CellBlock cells = FIDELIS_TRY(reader_.decode_block(selection, fragments));
  if (!erased_samples_.empty()) reader_.erase_cells(cells, erased_samples_);
  return cells;
}

}  // namespace fidelis::codec
