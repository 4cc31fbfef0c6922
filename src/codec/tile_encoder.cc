#include "codec/tile_encoder.h"

#include "base/thread_pool.h"
#include "codec/chunk/cell_digest.h"
#include "codec/chunk/chunk_writer.h"
#include "codec/chunk/tile_source.h"
#include "codec/simd/scratch_memory.h"

// An intermediate block is the digest of its input cells, followed by a position-major chunk of its
// own with quickly fitted models.
namespace fidelis {
namespace {

using namespace codec;

constexpr uint32_t kMinFitSiteCount = 16;
constexpr size_t kDigestSize = sizeof(Digest::bytes);

/// Returns the header of the chunk of `layout` for the tile that `tile` describes.
ChunkHeader derive_header(const ChunkHeader& tile, Layout layout) {
  ChunkHeader header = tile;
  header.layout = layout;
  if (layout == Layout::kPositionMajor) {
    header.has_all_fields = std::erase_if(header.fields, [](const ChunkField& field) {
                              return !field.is_position_major;
                            }) == 0;
  }
  header.complete_geometry();
  return header;
}

/// Fits the models of each header to evenly spaced runs of sites: all of a short tile, and a
/// bounded number of cells of a long one.
Status fit_models(const TileSource& source, std::initializer_list<ChunkHeader*> headers) {
  constexpr uint64_t kMinRunCount = 4;
  constexpr uint64_t kMaxRunCount = 16;
  const uint32_t site_count = source.get_header().site_count;
  const uint32_t run_site_count = choose_block_site_count(source.get_header().sample_count);
  const uint64_t candidate_count = (site_count + run_site_count - 1) / run_site_count;
  const uint64_t run_count =
      std::min(candidate_count, std::clamp(candidate_count / 32, kMinRunCount, kMaxRunCount));
  std::vector<ModelFitter> fitters;
  for (ChunkHeader* header : headers) fitters.emplace_back(*header);
  for (uint64_t run = 0; run < run_count; ++run) {
    const uint32_t first_site = (2 * run + 1) * candidate_count / (2 * run_count) * run_site_count;
    FIDELIS_TRY(source.visit_sites(first_site, std::min(run_site_count, site_count - first_site),
                                   [&](const CellBlock& cells) {
                                     for (ModelFitter& fitter : fitters)
                                       fitter.add_cells(cells, cells.site_count);
                                   }));
  }
  for (ModelFitter& fitter : fitters) fitter.fit_models(FitEffort::kThorough);
  return {};
}

/// The sites that are decoded at once: a multiple of the units of both layouts.
uint32_t get_step_site_count(const ChunkHeader& header) {
  return derive_header(header, Layout::kSampleMajor).unit_site_count;
}

Status check_digest(const Digest& expected, const Digest& actual, ErrorCode code,
                    std::string_view subject) {
  if (expected == actual) return {};
  return make_error(code, "cell digest mismatch in {}: expected={} actual={}", subject,
                    expected.format_hex(), actual.format_hex());
}

/// Enough to occupy the threads that are idle while the last tiles of a batch are built.
size_t choose_run_count(const ChunkHeader& tile, const ThreadPool* thread_pool) {
  constexpr size_t kMaxRunCount = 16;
  if (thread_pool == nullptr) return 1;
  return std::clamp<size_t>(tile.site_count / get_step_site_count(tile), 1, kMaxRunCount);
}

/// Cuts the tile into choose_run_count() runs of whole steps, and calls `visit` with each step of a
/// run in order. Runs are concurrent.
Status visit_runs(const TileSource& source, ThreadPool* thread_pool,
                  const std::function<void(size_t run, const CellBlock&)>& visit) {
  const uint32_t site_count = source.get_header().site_count;
  const uint32_t step_site_count = get_step_site_count(source.get_header());
  const size_t step_count = (site_count + step_site_count - 1) / step_site_count;
  const size_t run_count = choose_run_count(source.get_header(), thread_pool);
  const auto visit_run = [&](size_t run) -> Status {
    const ScratchScope scratch_scope;
    for (size_t step = run * step_count / run_count; step < (run + 1) * step_count / run_count;
         ++step) {
      const auto first_site = static_cast<uint32_t>(step * step_site_count);
      FIDELIS_TRY(source.visit_sites(first_site, std::min(step_site_count, site_count - first_site),
                                     [&](const CellBlock& cells) { visit(run, cells); }));
    }
    return {};
  };
  return thread_pool == nullptr ? visit_run(0) : thread_pool->run_parallel(run_count, visit_run);
}

Digest join_digests(std::span<const CellDigest> digests) {
  CellDigest joined;
  for (const CellDigest& digest : digests) joined.add_digest(digest);
  return joined.get_digest();
}

Status verify_chunk(const Buffer& chunk, const Digest& expected, ErrorCode code,
                    std::string_view subject, ThreadPool* thread_pool = nullptr) {
  TileSource source;
  FIDELIS_TRY(source.add_chunk(chunk));
  std::vector<CellDigest> digests(choose_run_count(source.get_header(), thread_pool));
  FIDELIS_TRY(visit_runs(source, thread_pool, [&](size_t run, const CellBlock& cells) {
    digests[run].add_cells(cells);
  }));
  return check_digest(expected, join_digests(digests), code, subject);
}

/// Encodes both layouts, and verifies the sample-major one against `cell_digest`, or without that
/// against the cells of `source`.
Result<EncodedTile> encode_tile(const TileSource& source, const ChunkHeader& tile,
                                const std::optional<Digest>& cell_digest,
                                ThreadPool* thread_pool = nullptr) {
  const ScratchScope scratch_scope;
  ChunkHeader header = derive_header(tile, Layout::kSampleMajor);
  ChunkHeader position_header = derive_header(tile, Layout::kPositionMajor);
  FIDELIS_TRY(fit_models(source, {&header, &position_header}));
  const size_t run_count = choose_run_count(source.get_header(), thread_pool);
  std::vector<ChunkWriter> position_writers(run_count, ChunkWriter(position_header));
  std::vector<ChunkWriter> sample_writers(run_count, ChunkWriter(header));
  std::vector<CellDigest> source_digests(run_count);
  FIDELIS_TRY(visit_runs(source, thread_pool, [&](size_t run, const CellBlock& cells) {
    position_writers[run].add_cells(cells);
    sample_writers[run].add_cells(cells);
    if (!cell_digest) source_digests[run].add_cells(cells);
  }));
  EncodedTile result{.position_major = FIDELIS_TRY(
                         ChunkWriter::join_writers(std::move(position_writers)).summarize_chunk()),
                     .cell_digest = cell_digest.value_or(join_digests(source_digests))};
  const EncodedChunk chunk =
      FIDELIS_TRY(ChunkWriter::join_writers(std::move(sample_writers)).finish_chunk());
  result.sample_major_chunk = chunk.bytes;
  result.sample_major = {chunk.bytes.size(), chunk.index_size_bytes,
                         compute_digest(chunk.bytes.get_span())};
  FIDELIS_TRY(verify_chunk(chunk.bytes, result.cell_digest, ErrorCode::kCorruption,
                           "the encoded tile", thread_pool));
  return result;
}

/// Returns the field of `column`, or nothing if no site has it.
Result<std::optional<ChunkField>> describe_column(const TileSchema& schema,
                                                  const FieldColumn& column) {
  if (column.field_id >= std::min<size_t>(schema.fields.size(), kPlaceholderFieldId)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field_id={} is not in the schema: field_count={}", column.field_id,
                      schema.fields.size());
  }
  const std::string& name = schema.fields[column.field_id].name;
  ChunkField field{column.field_id, get_field_role(name)};
  bool is_present = false;
  for (const FieldShape& shape : column.shapes) {
    const auto type = static_cast<unsigned>(shape.type);
    if (type == 4 || type == 6 || type > 7 || shape.get_cell_size() > kMaxCellSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unsupported shape of FORMAT field {}: type={} value_count={}", name, type,
                        shape.value_count);
    }
    field.max_cell_size = std::max<uint32_t>(field.max_cell_size, shape.get_cell_size());
    is_present |= shape != FieldShape();
  }
  return is_present ? std::optional(field) : std::nullopt;
}

/// Returns a view of some samples of `cells`.
CellBlock slice_samples(const CellBlock& cells, uint32_t first_sample, uint32_t sample_count) {
  CellBlock slice{cells.site_count, sample_count, cells.allele_counts, cells.columns};
  for (FieldColumn& column : slice.columns) {
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      column.rows[site] += column.shapes[site].get_cell_size() * first_sample;
    }
  }
  return slice;
}

}  // namespace

uint32_t choose_block_site_count(uint32_t samples_per_tile) {
  return std::clamp(std::bit_floor((1U << 16) / std::max(samples_per_tile, 1U)), 32U, 1024U);
}

Result<Buffer> encode_tile_block(const TileSchema& schema, const CellBlock& cells,
                                 uint32_t first_sample, uint32_t sample_count) {
  if (sample_count == 0 || sample_count > kMaxTileSampleCount ||
      uint64_t{first_sample} + sample_count > cells.sample_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid tile samples: first_sample={} sample_count={} block_sample_count={} "
                      "max_sample_count={}",
                      first_sample, sample_count, cells.sample_count, kMaxTileSampleCount);
  }
  const ScratchScope scratch_scope;
  ChunkHeader header{Layout::kPositionMajor, cells.site_count, sample_count};
  for (const FieldColumn& column : cells.columns) {
    if (auto field = FIDELIS_TRY(describe_column(schema, column)))
      header.fields.push_back(std::move(*field));
  }
  std::ranges::sort(header.fields, {},
                    [](const ChunkField& field) { return std::pair(field.role, field.id); });
  header.complete_geometry();

  const CellBlock slice = slice_samples(cells, first_sample, sample_count);
  ModelFitter fitter(header);
  fitter.add_cells(slice,
                   std::min(cells.site_count, std::max(cells.site_count / 8, kMinFitSiteCount)));
  fitter.fit_models(FitEffort::kFast);
  ChunkWriter writer(std::move(header));
  writer.add_cells(slice);
  const Buffer chunk = FIDELIS_TRY(writer.finish_chunk()).bytes;
  CellDigest digest;
  digest.add_cells(slice);
  Buffer block = Buffer::allocate(kDigestSize + chunk.size());
  std::ranges::copy(chunk, std::ranges::copy(digest.get_digest().bytes, block.data()).out);
  return block;
}

Result<EncodedTile> build_tile(const TileSchema& schema, std::span<const Buffer> blocks,
                               ThreadPool* thread_pool) {
  if (blocks.empty())
    return make_error(ErrorCode::kInvalidArgument, "a tile needs a block: block_count=0");
  TileSource source;
  CellDigest digest;
  for (const Buffer& block : blocks) {
    if (block.size() < kDigestSize) {
      return make_error(ErrorCode::kCorruption, "truncated tile block: size_bytes={}",
                        block.size());
    }
    const uint32_t first_site = source.get_header().site_count;
    FIDELIS_TRY(source.add_chunk(block.get_slice(kDigestSize, block.size() - kDigestSize)));
    digest.add_digest({Digest::parse_bytes(view_as_text(block.get_span().first(kDigestSize))),
                       source.get_header().site_count - first_site});
  }
  ChunkHeader tile = source.get_header();
  for (ChunkField& field : tile.fields) {
    if (field.id >= schema.fields.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "field_id={} is not in the schema: field_count={}", field.id,
                        schema.fields.size());
    }
    field.is_position_major = schema.fields[field.id].is_position_major;
  }
  return encode_tile(source, tile, digest.get_digest(), thread_pool);
}

Result<Buffer> transpose_chunk(const Buffer& chunk, const Digest& cell_digest) {
  TileSource source;
  FIDELIS_TRY(source.add_chunk(chunk));
  const ChunkHeader& header = source.get_header();
  if (!header.has_all_fields) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the position-major chunk omits a field: field_count={}",
                      header.fields.size());
  }
  const ScratchScope scratch_scope;
  ChunkHeader other = derive_header(
      header, header.is_sample_major() ? Layout::kPositionMajor : Layout::kSampleMajor);
  FIDELIS_TRY(fit_models(source, {&other}));
  ChunkWriter writer(other);
  CellDigest source_digest;
  CellDigest kept_digest;
  FIDELIS_TRY(source.visit_all_sites(get_step_site_count(header), [&](const CellBlock& cells) {
    writer.add_cells(cells);
    source_digest.add_cells(cells);
    if (other.has_all_fields) return;
    CellBlock kept = cells;
    std::erase_if(kept.columns, [&](const FieldColumn& column) {
      return std::ranges::count(other.fields, column.field_id, &ChunkField::id) == 0;
    });
    kept_digest.add_cells(kept);
  }));
  FIDELIS_TRY(check_digest(cell_digest, source_digest.get_digest(), ErrorCode::kCorruption,
                           "the source chunk"));
  Buffer result = FIDELIS_TRY(writer.finish_chunk()).bytes;
  FIDELIS_TRY(verify_chunk(result, other.has_all_fields ? cell_digest : kept_digest.get_digest(),
                           ErrorCode::kInternal, "the transposed chunk"));
  return result;
}

Result<EncodedTile> erase_samples(const Buffer& sample_major_chunk, const Digest& cell_digest,
                                  std::span<const uint32_t> sample_indexes) {
  FIDELIS_TRY(
      verify_chunk(sample_major_chunk, cell_digest, ErrorCode::kCorruption, "the source chunk"));
  TileSource source;
  FIDELIS_TRY(source.add_chunk(sample_major_chunk));
  for (const uint32_t sample : sample_indexes) {
    if (sample < source.get_header().sample_count) continue;
    return make_error(ErrorCode::kInvalidArgument, "sample_index={} is not below sample_count={}",
                      sample, source.get_header().sample_count);
  }
  source.erase_samples(sample_indexes);
  return encode_tile(source, source.get_header(), std::nullopt);
}

}  // namespace fidelis
