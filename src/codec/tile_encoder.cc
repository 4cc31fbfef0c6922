#include "codec/tile_encoder.h"

#include <numeric>

#include "codec/chunk/chunk_transcoder.h"
#include "codec/chunk/model_choice.h"
#include "codec/chunk/segment_encoder.h"

namespace fidelis {
namespace {

using namespace codec;

/// Less is within the noise of a probe, and not worth twice the time.
constexpr double kMinRefitGain = 0.05;

Status check_digest(const Digest& expected, const Digest& actual, ErrorCode code,
                    std::string_view subject) {
  if (expected == actual) return {};
  return make_error(code, "cell digest mismatch in {}: expected={} actual={}", subject,
                    expected.format_hex(), actual.format_hex());
}

Status check_column(const ChunkHeader& header, const FieldColumn& column) {
  const bool is_listed = std::ranges::count(header.fields, column.field_id, &ChunkField::id) != 0;
  for (const FieldShape& shape : column.shapes) {
    const auto type = static_cast<unsigned>(shape.type);
    if (type == 4 || type == 6 || type > 7 || shape.get_cell_size() > kMaxCellSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unsupported shape of a FORMAT field: field_id={} type={} value_count={}",
                        column.field_id, type, shape.value_count);
    }
    if (!is_listed && shape != FieldShape()) {
      return make_error(ErrorCode::kInvalidArgument, "field_id={} is not a field of the tile",
                        column.field_id);
    }
  }
  return {};
}

Status check_segment(const ChunkHeader& header, const CellBlock& cells) {
  if (cells.site_count == 0 || cells.site_count > kSegmentSiteCount ||
      cells.sample_count != header.sample_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid segment: site_count={} max_site_count={} sample_count={} "
                      "tile_sample_count={}",
                      cells.site_count, kSegmentSiteCount, cells.sample_count, header.sample_count);
  }
  for (const FieldColumn& column : cells.columns) FIDELIS_TRY(check_column(header, column));
  return {};
}

/// Returns the header, without models, of a tile that begins with `cells`. No choice of the
/// encoder tells a tile of one whole segment from a longer one.
Result<ChunkHeader> describe_tile(const TileSchema& schema, const CellBlock& cells, Layout layout) {
  if (cells.sample_count == 0 || cells.sample_count > kMaxTileSampleCount) {
    return make_error(ErrorCode::kInvalidArgument, "sample_count={} is not in the range 1 to {}",
                      cells.sample_count, kMaxTileSampleCount);
  }
  ChunkHeader header{layout, cells.site_count, cells.sample_count};
  header.fit_site_count = cells.site_count;
  for (const FieldId field_id : schema.field_ids) {
    if (field_id >= std::min<size_t>(schema.fields.size(), kPlaceholderFieldId)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "field_id={} is not in the schema: field_count={}", field_id,
                        schema.fields.size());
    }
    const FieldSpec& field = schema.fields[field_id];
    header.fields.push_back({field_id, get_field_role(field.name), field.is_position_major});
  }
  std::ranges::sort(header.fields, {},
                    [](const ChunkField& field) { return std::pair(field.role, field.id); });
  header.complete_geometry();
  FIDELIS_TRY(check_segment(header, cells));
  return header;
}

/// Returns the tile after verifying it against the cells that its segments were encoded from.
Result<EncodedTile> finish_tile(ChunkWriter writer, const ByteStorage& storage,
                                ThreadPool* thread_pool, const SegmentVisitor& visit = {}) {
  const bool has_all_fields =
      std::ranges::all_of(writer.get_header().fields, &ChunkField::is_position_major);
  const uint64_t position_field_bytes = has_all_fields ? 0 : writer.get_position_field_bytes();
  const Digest cell_digest = writer.get_cell_digest();
  const auto [chunk, summary] = FIDELIS_TRY(std::move(writer).finish_chunk(storage));
  FIDELIS_TRY(check_digest(cell_digest, FIDELIS_TRY(compute_cell_digest(chunk, thread_pool, visit)),
                           ErrorCode::kCorruption, "the encoded tile"));
  return EncodedTile{
      chunk, summary,
      has_all_fields ? summary.size_bytes : position_field_bytes + summary.index_size_bytes,
      cell_digest};
}

/// Encodes a sample-major `source` again, with models that are fitted to all of its sites.
Result<EncodedTile> refit_tile(const TileSource& source, const ByteStorage& storage,
                               ThreadPool* thread_pool) {
  ChunkHeader header = derive_header(source.get_header(), Layout::kSampleMajor);
  header.fit_site_count = header.site_count;
  return finish_tile(
      FIDELIS_TRY(transcode_segments(source, std::move(header), storage, thread_pool)), storage,
      thread_pool);
}

}  // namespace

Result<TileEncoder> TileEncoder::create_encoder(const TileSchema& schema,
                                                const CellBlock& first_segment) {
  ChunkHeader header = FIDELIS_TRY(describe_tile(schema, first_segment, Layout::kSampleMajor));
  FIDELIS_TRY(fit_chunk_models([&](uint32_t) { return first_segment; }, header));
  return TileEncoder(std::make_shared<const ChunkHeader>(std::move(header)));
}

Result<ByteSource> TileEncoder::encode_segment(const CellBlock& cells,
                                               const ByteStorage& storage) const {
  FIDELIS_TRY(check_segment(*header_, cells));
  return store_copy(storage, codec::encode_segment(*header_, cells));
}

Result<EncodedTile> TileEncoder::build_tile(std::vector<ByteSource> segments,
                                            const ByteStorage& storage,
                                            ThreadPool* thread_pool) const {
  if (segments.empty())
    return make_error(ErrorCode::kInvalidArgument, "a tile needs a segment: segment_count=0");
  ChunkWriter writer(*header_);
  std::vector<uint64_t> segment_sizes;
  for (ByteSource& segment : segments) {
    segment_sizes.push_back(segment.get_size());
    FIDELIS_TRY(writer.add_segment(std::move(segment)));
  }
  const std::vector<uint32_t> probed_segments = choose_probed_segments(segment_sizes);
  std::vector<double> gains(segments.size());
  EncodedTile tile = FIDELIS_TRY(finish_tile(
      std::move(writer), storage, thread_pool, [&](uint32_t index, const CellBlock& cells) {
        if (std::ranges::binary_search(probed_segments, index))
          gains[index] = measure_refit_gain(*header_, cells);
      }));
  if (std::accumulate(gains.begin(), gains.end(), 0.0) <=
      kMinRefitGain * static_cast<double>(probed_segments.size())) {
    return tile;
  }
  EncodedTile refitted = FIDELIS_TRY(refit_tile(
      FIDELIS_TRY(TileSource::open_chunk(tile.sample_major_chunk)), storage, thread_pool));
  FIDELIS_TRY(check_digest(tile.cell_digest, refitted.cell_digest, ErrorCode::kCorruption,
                           "the refitted tile"));
  return refitted.sample_major.size_bytes < tile.sample_major.size_bytes ? refitted : tile;
}

uint32_t choose_block_site_count(uint32_t samples_per_tile) {
  return std::clamp(std::bit_floor((1U << 16) / std::max(samples_per_tile, 1U)), 32U, 1024U);
}

Result<uint64_t> estimate_encoded_size(const TileSchema& schema, const CellBlock& cells) {
  return measure_stream_size(FIDELIS_TRY(describe_tile(schema, cells, Layout::kPositionMajor)),
                             cells);
}

Result<EncodedChunk> transpose_chunk(const ByteSource& chunk, const Digest& cell_digest,
                                     const ByteStorage& storage, uint8_t position_major_format) {
  TileSource source = FIDELIS_TRY(TileSource::open_chunk(chunk));
  const ChunkHeader& header = source.get_header();
  if (!header.has_all_fields) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the position-major chunk omits a field: field_count={}",
                      header.fields.size());
  }
  ChunkHeader other = derive_header(
      header, header.is_sample_major() ? Layout::kPositionMajor : Layout::kSampleMajor);
  other.format_version = other.is_sample_major() ? 1 : position_major_format;
  source.select_fields(other.fields);
  ChunkWriter writer = FIDELIS_TRY(transcode_segments(source, other, storage));
  const Digest kept_digest = writer.get_cell_digest();
  FIDELIS_TRY(check_digest(
      cell_digest, other.has_all_fields ? kept_digest : FIDELIS_TRY(compute_cell_digest(chunk)),
      ErrorCode::kCorruption, "the source chunk"));
  EncodedChunk result = FIDELIS_TRY(std::move(writer).finish_chunk(storage));
  FIDELIS_TRY(check_digest(kept_digest, FIDELIS_TRY(compute_cell_digest(result.bytes)),
                           ErrorCode::kInternal, "the transposed chunk"));
  return result;
}

Result<EncodedTile> erase_samples(const ByteSource& sample_major_chunk, const Digest& cell_digest,
                                  std::span<const uint32_t> sample_indexes) {
  FIDELIS_TRY(check_digest(cell_digest, FIDELIS_TRY(compute_cell_digest(sample_major_chunk)),
                           ErrorCode::kCorruption, "the source chunk"));
  TileSource source = FIDELIS_TRY(TileSource::open_chunk(sample_major_chunk));
  for (const uint32_t sample : sample_indexes) {
    if (sample < source.get_header().sample_count) continue;
    return make_error(ErrorCode::kInvalidArgument, "sample_index={} is not below sample_count={}",
                      sample, source.get_header().sample_count);
  }
  source.erase_samples(sample_indexes);
  return refit_tile(source, store_in_memory, nullptr);
}

}  // namespace fidelis
