#include "query/output/calls/carrier_chunks.h"

#include <algorithm>

#include "executor/sparse_read.h"
#include "matrix/call_mask.h"

namespace fidelis {
namespace {

/// The rows that are being counted, and those being planned, are in few site groups.
constexpr size_t kKeptSiteGroupCount = 4;
/// For a smaller share of a chunk's samples, their sample-major units have fewer bytes.
constexpr uint64_t kMinSelectionDivisor = 16;

uint32_t get_site_group_index(const CountedSite& site) { return site.key >> 32; }
uint32_t get_site_index(const CountedSite& site) { return static_cast<uint32_t>(site.key); }

/// Removes and returns the leading sites of one site group.
std::span<const CountedSite> take_site_group(std::span<const CountedSite>& sites) {
  const auto end =
      std::ranges::upper_bound(sites, get_site_group_index(sites[0]), {}, get_site_group_index);
  const std::span<const CountedSite> taken(sites.begin(), end);
  sites = sites.subspan(taken.size());
  return taken;
}

bool has_memory_for_pages(const CountScan& scan) {
  constexpr uint64_t kDecodedPageBytes = 512 << 10;
  uint64_t chunk_count = 0;
  for (const ScanBatch& batch : scan.get_snapshot().batches) {
    size_t max_count = 0;
    for (const proto::LocatedSparseSlot& located : batch.sparse_slots)
      max_count =
          std::max(max_count, list_sparse_chunks(batch, located.slot().site_group_index()).size());
    chunk_count += max_count;
  }
  return chunk_count * kDecodedPageBytes <= scan.get_request().memory_limit_bytes / 8;
}

/// Tasks refuse text that is no number also in the cells of other samples than the carriers.
bool has_text_mask_field(const proto::Manifest& manifest, const CallFields& fields) {
  return std::ranges::any_of(kMaskRules, [&](const MaskRule& rule) {
    return rule.has_matching_field(fields, [&](FieldId field_id) {
      const std::string& type = manifest.format_keys(field_id).type();
      return type != "Integer" && type != "Float";
    });
  });
}

/// Returns no tile unless enough samples of the chunk are selected, and some of each tile.
std::span<const TileSamples> find_chunk_tiles(std::span<const TileSamples> tiles,
                                              const proto::SparseSlot& slot) {
  const auto find_tile = [&](uint32_t offset) {
    return std::ranges::lower_bound(tiles, slot.first_sample_group_index() + offset, {},
                                    &TileSamples::sample_group_index);
  };
  tiles = {find_tile(0), find_tile(slot.sample_group_count())};
  uint64_t sample_count = 0;
  uint64_t selected_count = 0;
  for (const TileSamples& tile : tiles) {
    sample_count += tile.tile_sample_count;
    selected_count += tile.sample_indexes.size();
  }
  const bool is_useful = tiles.size() == slot.sample_group_count() &&
                         selected_count * kMinSelectionDivisor >= sample_count;
  return is_useful ? tiles : std::span<const TileSamples>();
}

/// Sets `chunk.section` only if the index describes the expected tiles, and has a carrier section.
void open_chunk(const Result<SparseData>& data, const proto::Manifest& manifest,
                CarrierChunk& chunk) {
  if (!data) return;
  const proto::SparseSlot& slot = chunk.located->slot();
  SparseGeometry geometry{
      slot.site_group_index(),
      manifest.site_groups(static_cast<int>(slot.site_group_index())).site_count(),
      slot.first_sample_group_index()};
  for (const TileSamples& tile : chunk.tiles)
    geometry.tile_sample_counts.push_back(tile.tile_sample_count);
  const SparseSection* const section =
      data->index->find_section(SparseSectionKind::kCarriers, kCarrierSectionVersion);
  if (section == nullptr || data->index->get_geometry() != geometry) return;
  Result<CarrierHeader> header = CarrierHeader::parse_header(*section, geometry);
  if (header) chunk = {chunk.located, chunk.tiles, data->index, section, header.take_value()};
}

void add_page_estimates(const CarrierChunk& chunk, size_t extent_index,
                        std::span<const CountedSite> sites, std::span<uint32_t> estimates) {
  const uint32_t sample_count = chunk.header.schema.sample_count;
  const uint32_t page_capacity =
      kCarrierPageBlockCounts[extent_index] * std::max(kBlockCarrierCount, sample_count);
  const auto find_rank = [&](uint32_t site_index) -> size_t {
    return std::ranges::lower_bound(sites, site_index, {}, get_site_index) - sites.begin();
  };
  for (const SparsePage& page : chunk.section->extents[extent_index].find_pages(
           get_site_index(sites.front()), get_site_index(sites.back()) + 1)) {
    const std::span page_estimates = estimates.first(find_rank(page.get_end_site_index()))
                                         .subspan(find_rank(page.first_site_index));
    for (uint32_t& estimate : page_estimates)
      estimate += std::min<uint32_t>(sample_count, (page_capacity / page_estimates.size()) + 1);
  }
}

}  // namespace

CallBatch::CallBatch(const CountScan& scan, const CallSchema& schema, size_t index)
    : batch_index(index),
      call_fields(scan.get_plan().batches[index].schema.fields),
      fetched_fields(schema.batches[index]),
      tiles(list_tile_samples(scan.get_snapshot().batches[index])) {
  std::ranges::set_union(fetched_fields.field_ids, call_fields.list_field_ids(),
                         std::back_inserter(field_ids));
}

CarrierChunks::CarrierChunks(TaskExecutor& executor, const CountScan& scan,
                             std::span<const CallBatch> batches)
    : executor_(executor),
      scan_(scan),
      batches_(batches),
      admits_decoded_pages_(has_memory_for_pages(scan)),
      site_groups_(batches.size()) {}

std::shared_ptr<CarrierChunks::SiteGroup> CarrierChunks::open_site_group(
    size_t batch_index, uint32_t site_group_index) {
  const MutexLock lock(mutex_);
  std::deque<std::shared_ptr<SiteGroup>>& groups = site_groups_[batch_index];
  for (const std::shared_ptr<SiteGroup>& group : groups) {
    if (group->site_group_index == site_group_index) return group;
  }
  if (groups.size() == kKeptSiteGroupCount) groups.pop_front();
  SiteGroup& group = *groups.emplace_back(std::make_shared<SiteGroup>(site_group_index));
  const ScanBatch& batch = scan_.get_snapshot().batches[batch_index];
  const CallBatch& call_batch = batches_[batch_index];
  if (!call_batch.tiles || has_text_mask_field(*batch.manifest, call_batch.call_fields))
    return groups.back();
  for (const proto::LocatedSparseSlot& located : list_sparse_chunks(batch, site_group_index)) {
    const std::span<const TileSamples> tiles = find_chunk_tiles(*call_batch.tiles, located.slot());
    if (tiles.empty()) continue;
    group.chunks.push_back({&located, tiles});
    group.index_reads.push_back(executor_.read_sparse_chunk(
        batch_index, located, [](const SparseIndex&) { return std::vector<ByteRange>(); }));
  }
  return groups.back();
}

CarrierChunkList CarrierChunks::list_chunks(size_t batch_index, uint32_t site_group_index) {
  const std::shared_ptr<SiteGroup> group = open_site_group(batch_index, site_group_index);
  std::call_once(group->opened, [&] {
    const proto::Manifest& manifest = *scan_.get_snapshot().batches[batch_index].manifest;
    std::vector<CarrierChunk> candidates = std::exchange(group->chunks, {});
    for (size_t index = 0; index < candidates.size(); ++index) {
      open_chunk(group->index_reads[index].get(), manifest, candidates[index]);
      if (candidates[index].section != nullptr) group->chunks.push_back(candidates[index]);
    }
  });
  return {group, &group->chunks};
}

CarrierEstimates CarrierChunks::estimate_carriers(std::span<const BatchQuery> queries) {
  for (size_t batch_index = 0; batch_index < queries.size(); ++batch_index) {
    std::span<const CountedSite> sites = queries[batch_index].sites;
    for (size_t count = 0; count < kKeptSiteGroupCount && !sites.empty(); ++count)
      prefetch_indexes(batch_index, get_site_group_index(take_site_group(sites)[0]));
  }
  CarrierEstimates estimates(queries.size());
  if (!admits_decoded_pages_ || scan_.needs_exact_counts()) return estimates;
  for (size_t batch_index = 0; batch_index < queries.size(); ++batch_index) {
    std::span<const CountedSite> remaining = queries[batch_index].sites;
    std::vector<uint32_t> counts(remaining.size());
    bool is_complete = true;
    while (is_complete && !remaining.empty()) {
      const std::span group_counts = std::span(counts).last(remaining.size());
      is_complete = add_estimates(batch_index, take_site_group(remaining), group_counts);
    }
    if (is_complete) estimates[batch_index] = std::move(counts);
  }
  return estimates;
}

bool CarrierChunks::add_estimates(size_t batch_index, std::span<const CountedSite> sites,
                                  std::span<uint32_t> estimates) {
  const CarrierChunkList chunks = list_chunks(batch_index, get_site_group_index(sites[0]));
  size_t tile_count = 0;
  for (const CarrierChunk& chunk : *chunks) {
    if (!chunk.header.has_common_carriers) return false;
    tile_count += chunk.tiles.size();
    for (size_t extent_index = 0; extent_index < kCarrierExtentCount; ++extent_index)
      add_page_estimates(chunk, extent_index, sites, estimates);
  }
  return tile_count > 0 && tile_count == batches_[batch_index].tiles->size();
}

}  // namespace fidelis
