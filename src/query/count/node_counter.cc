#include "query/count/node_counter.h"

#include <algorithm>

#include "base/compression.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

constexpr Duration kCountTimeout = 60s;
/// A live node sends keepalives far more often, even while it computes.
constexpr Duration kMaxSilence = 1s;
constexpr Duration kSilenceCheckInterval = 100ms;
constexpr size_t kMaxDecompressedBytes = size_t{1} << 30;
/// The sample-major chunk is cheaper when at most 1 in this many of the tile's samples is selected.
constexpr uint32_t kSampleMajorSelectivity = 16;

/// Splits the batch's sites in `blocks` into segments, and appends their allele counts.
std::vector<SiteSegment> list_segments(const ScanSnapshot& snapshot,
                                       std::span<const RowBlock> blocks, size_t batch_index,
                                       std::vector<uint16_t>& allele_counts) {
  std::vector<SiteSegment> segments;
  for (const RowBlock& block : blocks) {
    const BatchRows& rows = block.batches[batch_index];
    uint32_t block_site = 0;
    for (const SiteRun& run : rows.site_runs) {
      PositionRange* range = nullptr;
      for (uint32_t site = run.first_site_index; site < run.first_site_index + run.site_count;
           ++site, ++block_site) {
        if (segments.empty() || segments.back().site_group_index != run.site_group_index ||
            segments.back().site_indexes.back() >= site ||
            segments.back().site_indexes.size() == kMaxCountedSiteCount) {
          segments.push_back({.site_group_index = run.site_group_index,
                              .first_output_index = static_cast<uint32_t>(allele_counts.size())});
          range = nullptr;
        }
        const int64_t position = rows.sites->positions[block_site];
        if (range == nullptr) {
          range =
              &segments.back().regions[snapshot.contigs[block.contig_index].name()].emplace_back(
                  PositionRange{.start = position});
        }
        range->end = position + 1;
        segments.back().site_indexes.push_back(site);
        allele_counts.push_back(rows.sites->allele_counts[block_site]);
      }
    }
  }
  return segments;
}

proto::CountTileRequest make_site_request(std::span<const uint32_t> site_indexes) {
  proto::CountTileRequest request;
  for (size_t first = 0, end = 0; first < site_indexes.size(); first = end) {
    while (end < site_indexes.size() && site_indexes[end] - site_indexes[first] == end - first)
      ++end;
    request.add_first_site_indexes(site_indexes[first]);
    request.add_site_counts(end - first);
  }
  return request;
}

}  // namespace

struct NodeCounter::TileCall {
  size_t batch_index = 0;
  const SiteSegment* segment = nullptr;
  const proto::LocatedSlot* slot = nullptr;
  CountedRectangle rectangle;
  proto::CountTileRequest request;
  /// The chunks yet to try, as `is_secondary`; the last one is next.
  std::vector<bool> remaining_chunks;
  uint32_t node_id = 0;
  /// Invalid once no chunk is left.
  std::future<Result<Reply<proto::CountTileResponse>>> reply;
};

NodeCounter::NodeCounter(RpcClient& rpc_client, ScanClient& scan_client, const ScanRequest& request,
                         const ScanSnapshot& snapshot, bool lists_carriers)
    : rpc_client_(rpc_client),
      scan_client_(scan_client),
      request_(request),
      snapshot_(snapshot),
      lists_carriers_(lists_carriers) {
  for (const proto::NodeEndpoint& node : snapshot.nodes) {
    if (node.is_live()) node_addresses_[node.node_id()] = node.address();
  }
  for (const ScanBatch& batch : snapshot.batches) {
    BatchTiles& tiles = batches_.emplace_back();
    const auto& keys = batch.manifest->format_keys();
    const auto key = std::ranges::find(keys, kGenotypeFieldName, &proto::KeyDefinition::name);
    if (key != keys.end()) tiles.genotype_field_id = key - keys.begin();
    for (const proto::LocatedSlot& located : batch.slots) {
      const proto::Slot& slot = located.slot();
      if (slot.kind() == proto::SLOT_KIND_SITE)
        tiles.site_slots[slot.site_group_index()] = &located;
      if (slot.kind() != proto::SLOT_KIND_TILE) continue;
      tiles.slots[{slot.site_group_index(), slot.sample_group_index()}] = &located;
    }
  }
}

Result<std::vector<GenotypeCounts>> NodeCounter::count_blocks(std::span<const RowBlock> blocks) {
  std::vector<GenotypeCounts> counts;
  std::vector<std::vector<SiteSegment>> segments(batches_.size());
  std::vector<TileCall> calls;
  for (size_t batch_index = 0; batch_index < batches_.size(); ++batch_index) {
    std::vector<uint16_t> allele_counts;
    segments[batch_index] = list_segments(snapshot_, blocks, batch_index, allele_counts);
    counts.emplace_back(allele_counts, lists_carriers_);
    if (!batches_[batch_index].genotype_field_id) continue;
    for (const SiteSegment& segment : segments[batch_index]) {
      FIDELIS_TRY(add_tile_calls(batch_index, segment, calls));
    }
  }
  for (TileCall& call : calls) FIDELIS_TRY(finish_call(call, counts[call.batch_index]));
  return counts;
}

CountStats NodeCounter::get_stats() const {
  const std::lock_guard lock(mutex_);
  return stats_;
}

Status NodeCounter::add_tile_calls(size_t batch_index, const SiteSegment& segment,
                                   std::vector<TileCall>& calls) {
  const ScanBatch& batch = snapshot_.batches[batch_index];
  const BatchTiles& tiles = batches_[batch_index];
  const auto& group_starts = batch.manifest->sample_group_starts();
  proto::CountTileRequest request = make_site_request(segment.site_indexes);
  request.set_genotype_field_id(*tiles.genotype_field_id);
  request.set_lists_carriers(lists_carriers_);
  for (auto first = batch.sample_indexes.begin(); first != batch.sample_indexes.end();) {
    const auto group_end = std::ranges::upper_bound(group_starts, *first);
    const uint32_t group_start = *(group_end - 1);
    const auto end = std::lower_bound(first, batch.sample_indexes.end(), *group_end);
    const auto slot =
        tiles.slots.find({segment.site_group_index, group_end - 1 - group_starts.begin()});
    if (slot == tiles.slots.end()) {
      return make_error(
          ErrorCode::kCorruption,
          "the scan plan lacks a tile: batch=\"{}\" site_group_index={} sample_index={}",
          batch.manifest->batch_name(), segment.site_group_index, *first);
    }
    const auto sample_count = static_cast<uint32_t>(end - first);
    const bool prefers_primary = sample_count * kSampleMajorSelectivity <= *group_end - group_start;
    TileCall& call = calls.emplace_back(TileCall{
        .batch_index = batch_index,
        .segment = &segment,
        .slot = slot->second,
        .rectangle = {segment.first_output_index,
                      static_cast<uint32_t>(segment.site_indexes.size()),
                      static_cast<uint32_t>(first - batch.sample_indexes.begin()), sample_count},
        .request = request,
        .remaining_chunks = {prefers_primary, !prefers_primary}});
    if (!batch.manifest->format_keys(*tiles.genotype_field_id).is_position_major()) {
      call.remaining_chunks = {false};
    }
    if (sample_count != *group_end - group_start) {
      for (; first != end; ++first) call.request.add_sample_indexes(*first - group_start);
    }
    start_next_attempt(call);
    first = end;
  }
  return {};
}

void NodeCounter::start_next_attempt(TileCall& call) {
  while (!call.remaining_chunks.empty()) {
    const bool is_secondary = call.remaining_chunks.back();
    call.remaining_chunks.pop_back();
    const proto::Chunk& chunk = get_chunk(call.slot->slot(), is_secondary);
    const auto address = node_addresses_.find(chunk.node_id());
    {
      const std::lock_guard lock(mutex_);
      if (address == node_addresses_.end() || failed_node_ids_.contains(chunk.node_id())) continue;
      ++stats_.tile_request_count;
    }
    *call.request.mutable_chunk_id() = make_chunk_id(
        {snapshot_.batches[call.batch_index].manifest->attempt_id(), call.slot->stripe_index(),
         call.slot->slot_index(), is_secondary, chunk.version()});
    call.request.set_index_size_bytes(chunk.index_size_bytes());
    call.node_id = chunk.node_id();
    call.reply = rpc_client_.submit_call<proto::CountTileResponse>(address->second, call.request,
                                                                   {.timeout = kCountTimeout});
    return;
  }
}

Result<proto::CountTileResponse> NodeCounter::wait_for_response(TileCall& call) {
  auto reply = std::move(call.reply);
  while (rpc_client_.get_silence_duration(node_addresses_.at(call.node_id)) < kMaxSilence) {
    if (reply.wait_for(kSilenceCheckInterval) == std::future_status::ready) {
      return FIDELIS_TRY(reply.get()).message;
    }
  }
  return make_error(ErrorCode::kUnavailable, "node is silent: node_id={}", call.node_id);
}

Status NodeCounter::finish_call(TileCall& call, GenotypeCounts& counts) {
  for (; call.reply.valid(); start_next_attempt(call)) {
    const Result<proto::CountTileResponse> response = wait_for_response(call);
    std::unique_lock lock(mutex_);
    if (!response) {
      if (response.get_error().is_retryable()) failed_node_ids_.insert(call.node_id);
      continue;
    }
    stats_.count_bytes += response->compressed_counts().size();
    lock.unlock();
    const Buffer serialized = FIDELIS_TRY(
        decompress_zstd(view_as_bytes(response->compressed_counts()), kMaxDecompressedBytes));
    proto::TileCounts encoded;
    if (!encoded.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()))) continue;
    return add_tile_counts(encoded, call.rectangle, counts);
  }
  return count_by_scan(call, counts);
}

Result<std::unique_ptr<Scan>> NodeCounter::open_tile_scan(const TileCall& call) {
  // A new plan would omit withdrawn samples, and so shift the indexes of the carriers.
  const ScanBatch& batch = snapshot_.batches[call.batch_index];
  const BatchTiles& tiles = batches_[call.batch_index];
  const uint32_t site_group_index = call.segment->site_group_index;
  const auto samples = std::span(batch.sample_indexes)
                           .subspan(call.rectangle.first_sample_index, call.rectangle.sample_count);
  ScanBatch tile_batch{.manifest = batch.manifest,
                       .sample_indexes = {samples.begin(), samples.end()},
                       .field_ids = {*tiles.genotype_field_id},
                       .slots = {*tiles.site_slots.at(site_group_index), *call.slot},
                       .only_site_group_index = site_group_index};
  ScanRequest request = make_segment_request(*call.segment);
  // A pinned scan only tests whether its request has a name.
  if (request_.names_samples()) request.sample_names = {request_.sample_names.front()};
  return scan_client_.open_pinned_scan(std::move(request), {.revision = snapshot_.revision,
                                                            .batches = {std::move(tile_batch)},
                                                            .contigs = snapshot_.contigs,
                                                            .nodes = snapshot_.nodes});
}

Status NodeCounter::count_by_scan(const TileCall& call, GenotypeCounts& counts) {
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_tile_scan(call));
  const Status status =
      add_scanned_genotypes(*scan, *call.segment, call.rectangle.first_sample_index, counts);
  // The tile's samples count as missing at the sites that the scan did not reach.
  const bool skips_tile =
      scan->get_stats().has_withdrawn_batch && request_.tolerates_batch_withdrawal(batches_.size());
  if (!skips_tile) FIDELIS_TRY(status);
  const std::lock_guard lock(mutex_);
  ++stats_.fallback_tile_count;
  stats_.fallback_bytes += scan->get_stats().bytes_read.get_total();
  stats_.has_withdrawn_samples |= skips_tile || scan->get_stats().has_withdrawn_samples;
  return {};
}

}  // namespace fidelis
