#include "node/count_service.h"

#include <numeric>

#include "base/compression.h"
#include "codec/tile_reader.h"
#include "node/read_service.h"
#include "operators/count_request.h"
#include "operators/derivation_counter.h"
#include "operators/tile_counts.h"

namespace fidelis {
namespace {

constexpr uint32_t kMaxIndexBytes = 256 << 20;
/// Keeps the decoded genotypes in the CPU's cache.
constexpr uint32_t kSliceCellCount = 1U << 17;

Result<std::vector<uint32_t>> expand_site_runs(const proto::CountTileRequest& request) {
  const uint64_t site_count =
      std::accumulate(request.site_counts().begin(), request.site_counts().end(), uint64_t{0});
  if (request.first_site_indexes_size() != request.site_counts_size() ||
      site_count > kMaxCountedSiteCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid site runs: first_site_indexes_size={} site_counts_size={} "
                      "site_count={} limit={}",
                      request.first_site_indexes_size(), request.site_counts_size(), site_count,
                      kMaxCountedSiteCount);
  }
  std::vector<uint32_t> site_indexes(site_count);
  auto next = site_indexes.begin();
  for (int run = 0; run < request.site_counts_size(); next += request.site_counts(run++)) {
    std::iota(next, next + request.site_counts(run), request.first_site_indexes(run));
  }
  return site_indexes;
}

Result<std::shared_ptr<const TileReader>> open_tile(const NodeContext& context, const ChunkKey& key,
                                                    uint32_t index_size_bytes,
                                                    const ServerCall& call) {
  if (index_size_bytes == 0 || index_size_bytes > kMaxIndexBytes) {
    return make_error(ErrorCode::kInvalidArgument, "index_size_bytes={} must be from 1 to {}",
                      index_size_bytes, kMaxIndexBytes);
  }
  const ByteRange range{0, index_size_bytes};
  const ChunkFragments fragments = FIDELIS_TRY(read_local_ranges(context, key, {&range, 1}, call));
  return TileReader::open_index(Buffer::copy_from({fragments.find_range(range), range.size}));
}

/// Decodes `selection` in slices of whole codec units.
Result<proto::TileCounts> count_selection(const TileReader& reader, TileSelection selection,
                                          const ChunkFragments& fragments,
                                          const proto::CountTileRequest& request) {
  const auto sample_count = static_cast<uint32_t>(selection.sample_indexes.size());
  const uint64_t unit_site_count = std::max(1U, reader.get_unit_site_count());
  const uint64_t slice_site_count =
      unit_site_count * (1 + (kSliceCellCount / (unit_site_count * std::max(1U, sample_count))));
  const CallFields fields = decode_call_fields(request);
  const std::vector<Derivation> derivations =
      FIDELIS_TRY(decode_derivations(request, sample_count));
  DerivationCounter derivation_counter(derivations, fields);
  if (derivation_counter.get_site_count() * sample_count > kMaxEvidenceCellCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the evidence has site_count={} and sample_count={}; the limit is {} cells",
                      derivation_counter.get_site_count(), sample_count, kMaxEvidenceCellCount);
  }
  proto::TileCounts encoded;
  for (std::span<const uint32_t> remaining = selection.site_indexes; !remaining.empty();) {
    const uint64_t end_site = (remaining.front() / slice_site_count + 1) * slice_site_count;
    selection.site_indexes = {remaining.begin(), std::ranges::lower_bound(remaining, end_site)};
    remaining = remaining.subspan(selection.site_indexes.size());
    const CellBlock cells = FIDELIS_TRY(reader.decode_block(selection, fragments));
    GenotypeCounts counts(cells.allele_counts, request.lists_carriers());
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      counts.add_genotypes(site, cells, site, fields, 0);
      derivation_counter.add_site(selection.site_indexes[site], cells, site);
    }
    append_tile_counts(counts, sample_count, encoded);
  }
  std::vector<SiteTally> tallies(derivations.size());
  derivation_counter.add_tallies(0, sample_count, tallies);
  append_derived_counts(tallies, sample_count, encoded);
  return encoded;
}

Result<proto::CountTileResponse> count_tile(const NodeContext& context,
                                            const proto::CountTileRequest& request,
                                            const ServerCall& call) {
  const std::vector<uint32_t> site_indexes = FIDELIS_TRY(expand_site_runs(request));
  const ChunkKey key = make_chunk_key(request.chunk_id());
  const auto reader = FIDELIS_TRY(open_tile(context, key, request.index_size_bytes(), call));
  std::vector<uint32_t> sample_indexes(request.sample_indexes().begin(),
                                       request.sample_indexes().end());
  if (sample_indexes.empty()) {
    sample_indexes.resize(reader->get_sample_count());
    std::iota(sample_indexes.begin(), sample_indexes.end(), 0);
  }
  const std::vector<FieldId> field_ids = decode_call_fields(request).list_field_ids();
  const TileSelection selection{site_indexes, sample_indexes, field_ids};
  // Ranges that share a page are read once.
  const std::vector<ByteRange> ranges =
      coalesce_ranges(FIDELIS_TRY(reader->plan_ranges(selection)), 2 * kPageBytes);
  const ChunkFragments fragments = FIDELIS_TRY(read_local_ranges(context, key, ranges, call));
  const std::string counts =
      FIDELIS_TRY(count_selection(*reader, selection, fragments, request)).SerializeAsString();
  proto::CountTileResponse response;
  response.set_compressed_counts(
      std::string(view_as_text(compress_zstd(view_as_bytes(counts), 1))));
  return response;
}

}  // namespace

void add_count_methods(const NodeContext& context) {
  context.server.add_method<proto::CountTileRequest>(Access::kAnyRole, context.compute_pool,
                                                     std::bind_front(count_tile, context));
}

}  // namespace fidelis
