// Decodes arbitrary bytes as a tile chunk. The index checksum is repaired first, so that mutations
// reach the parsers behind it.
#include <numeric>

#include "codec/chunk/chunk_reader.h"
#include "codec/simd/dispatch.h"

namespace fidelis::codec {
namespace {

/// A few bytes can validly describe gigabytes of equal cells.
constexpr uint64_t kMaxDecodedSizeBytes = uint64_t{32} << 20;

bool is_small_tile(const ChunkHeader& header) {
  uint64_t cell_size = 0;
  // A numeric value takes 2 bytes in its plane, and a dictionary up to 255 entries of 4-byte codes.
  for (const ChunkField& field : header.fields) cell_size += field.max_cell_size * 2 + 32;
  const uint64_t cell_count = uint64_t{header.site_count} * std::max(header.sample_count, 512U);
  return cell_count <= kMaxDecodedSizeBytes / cell_size;
}

void decode_chunk(const Buffer& chunk) {
  const size_t index_size = ChunkIndex::get_index_size(ByteSource(chunk));
  if (index_size == 0) return;
  ChunkIndex::seal_index(chunk.get_span().first(index_size));
  Result<ChunkIndex> index = ChunkIndex::load_index(ByteSource(chunk));
  if (!index.is_ok() || !is_small_tile(index->get_header())) return;
  const ChunkReader reader(index.take_value());
  std::vector<uint32_t> indexes(std::max(reader.get_site_count(), reader.get_sample_count()));
  std::iota(indexes.begin(), indexes.end(), 0);
  std::vector<FieldId> field_ids;
  for (const ChunkField& field : reader.get_header().fields) field_ids.push_back(field.id);
  for (const uint32_t sample_count : {reader.get_sample_count(), 1U}) {
    const TileSelection selection{std::span(indexes).first(reader.get_site_count()),
                                  std::span(indexes).first(sample_count), field_ids};
    FIDELIS_CHECK(reader.plan_ranges(selection).is_ok());
    const Result<CellBlock> cells = reader.decode_block(selection, ChunkFragments(chunk));
    FIDELIS_CHECK(cells.is_ok() || cells.has_code(ErrorCode::kCorruption));
  }
}

}  // namespace
}  // namespace fidelis::codec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fidelis::codec::limit_simd_level(static_cast<fidelis::codec::SimdLevel>(size % 3));
  fidelis::codec::decode_chunk(fidelis::Buffer::copy_from({data, size}));
  return 0;
}
