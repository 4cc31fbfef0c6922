#include "query/count/node_counter.h"

#include <algorithm>

#include "base/compression.h"
#include "model/stripe_record.h"
#include "operators/count_request.h"
#include "operators/derivation_counter.h"

namespace fidelis {
namespace {

constexpr Duration kCountTimeout = 60s;
/// A live node sends keepalives far more often, even while it computes.
constexpr Duration kMaxSilence = 1s;
constexpr Duration kSilenceCheckInterval = 100ms;
constexpr size_t kMaxDecompressedBytes = size_t{1} << 30;
/// The sample-major chunk is cheaper when at most 1 in this many of the tile's samples is selected.
constexpr uint32_t kSampleMajorSelectivity = 16;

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
  const CountTask* task = nullptr;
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
    tiles.fields = make_record_schema(*batch.manifest).fields;
    tiles.field_ids = tiles.fields.list_field_ids();
    tiles.is_position_major = std::ranges::all_of(tiles.field_ids, [&](FieldId field_id) {
      return batch.manifest->format_keys(field_id).is_position_major();
    });
    for (const proto::LocatedSlot& located : batch.slots) {
      const proto::Slot& slot = located.slot();
      if (slot.kind() != proto::SLOT_KIND_TILE) continue;
      tiles.slots[{slot.site_group_index(), slot.sample_group_index()}] = &located;
    }
  }
}

Result<std::vector<BatchCounts>> NodeCounter::count_batches(std::span<const BatchQuery> queries) {
  std::vector<BatchCounts> counts;
  std::vector<CountTasks> tasks(queries.size());
  std::vector<TileCall> calls;
  for (size_t batch_index = 0; batch_index < queries.size(); ++batch_index) {
    const BatchQuery& query = queries[batch_index];
    std::vector<uint16_t> allele_counts(query.sites.size());
    std::ranges::transform(query.sites, allele_counts.begin(), &CountedSite::allele_count);
    counts.push_back({GenotypeCounts(allele_counts, lists_carriers_),
                      std::vector<SiteTally>(query.derivations.size())});
    if (!batches_[batch_index].fields.has_genotypes()) continue;
    tasks[batch_index] = divide_query(query, snapshot_.contigs);
    for (const CountTask& task : tasks[batch_index].tile_tasks) {
      FIDELIS_TRY(add_tile_calls(batch_index, task, calls));
    }
  }
  for (size_t batch_index = 0; batch_index < queries.size(); ++batch_index) {
    FIDELIS_TRY(
        count_spanning_task(batch_index, tasks[batch_index].spanning_task, counts[batch_index]));
  }
  for (TileCall& call : calls) FIDELIS_TRY(finish_call(call, counts[call.batch_index]));
  return counts;
}

CountStats NodeCounter::get_stats() const {
  const std::lock_guard lock(mutex_);
  return stats_;
}

Status NodeCounter::add_tile_calls(size_t batch_index, const CountTask& task,
                                   std::vector<TileCall>& calls) {
  const ScanBatch& batch = snapshot_.batches[batch_index];
  const BatchTiles& tiles = batches_[batch_index];
  const auto& group_starts = batch.manifest->sample_group_starts();
  const SiteSegment& segment = task.segments[0];
  proto::CountTileRequest request = make_site_request(segment.site_indexes);
  encode_call_fields(tiles.fields, request);
  const auto reference_calls = encode_derivations(task.derivations, request);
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
        .task = &task,
        .slot = slot->second,
        .rectangle = {segment.first_output_index,
                      static_cast<uint32_t>(segment.site_indexes.size()),
                      static_cast<uint32_t>(first - batch.sample_indexes.begin()), sample_count},
        .request = request,
        .remaining_chunks = {prefers_primary, !prefers_primary}});
    if (!tiles.is_position_major) call.remaining_chunks = {false};
    encode_ploidies(reference_calls, call.rectangle.first_sample_index, sample_count, call.request);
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

Status NodeCounter::finish_call(TileCall& call, BatchCounts& counts) {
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
    FIDELIS_TRY(add_tile_counts(encoded, call.rectangle, counts.sites));
    call.task->add_tallies(
        FIDELIS_TRY(read_derived_counts(encoded, call.rectangle, call.task->derivations.size())),
        counts);
    return {};
  }
  return count_by_scan(
      {call.batch_index, call.rectangle.first_sample_index, call.rectangle.sample_count},
      *call.task, /*is_tile_task=*/true, counts);
}

Result<std::unique_ptr<Scan>> NodeCounter::open_segment_scan(const SampleRange& samples,
                                                             const SiteSegment& segment) {
  // A new plan would omit withdrawn samples, and so shift the indexes of the carriers.
  const ScanBatch& batch = snapshot_.batches[samples.batch_index];
  const auto first_sample = batch.sample_indexes.begin() + samples.first_sample_index;
  ScanBatch tile_batch{.manifest = batch.manifest,
                       .sample_indexes = {first_sample, first_sample + samples.sample_count},
                       .field_ids = batches_[samples.batch_index].field_ids,
                       .only_site_group_index = segment.site_group_index};
  std::ranges::copy_if(batch.slots, std::back_inserter(tile_batch.slots), [&](const auto& located) {
    return located.slot().site_group_index() == segment.site_group_index;
  });
  ScanRequest request = make_segment_request(segment);
  // A pinned scan only tests whether its request has a name.
  if (request_.names_samples()) request.sample_names = {request_.sample_names.front()};
  return scan_client_.open_pinned_scan(std::move(request), {.revision = snapshot_.revision,
                                                            .batches = {std::move(tile_batch)},
                                                            .contigs = snapshot_.contigs,
                                                            .nodes = snapshot_.nodes});
}

Status NodeCounter::count_by_scan(const SampleRange& samples, const CountTask& task,
                                  bool is_tile_task, BatchCounts& counts) {
  const CallFields& fields = batches_[samples.batch_index].fields;
  DerivationCounter derivation_counter(task.derivations, fields);
  for (const SiteSegment& segment : task.segments) {
    const auto add_site = [&](uint32_t index, const CellBlock& cells, uint32_t cell_site_index) {
      derivation_counter.add_site(
          make_site_key(segment.site_group_index, segment.site_indexes[index]), cells,
          cell_site_index);
      if (!is_tile_task) return;
      counts.sites.add_genotypes(segment.first_output_index + index, cells, cell_site_index, fields,
                                 samples.first_sample_index);
    };
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_segment_scan(samples, segment));
    const Status status = visit_segment_sites(*scan, segment, add_site);
    // The samples count as missing at the sites that the scan did not reach.
    const bool skips_sites = scan->get_stats().has_withdrawn_batch &&
                             request_.tolerates_batch_withdrawal(batches_.size());
    if (!skips_sites) FIDELIS_TRY(status);
    const std::lock_guard lock(mutex_);
    if (is_tile_task) ++stats_.fallback_tile_count;
    (is_tile_task ? stats_.fallback_bytes : stats_.boundary_bytes) +=
        scan->get_stats().bytes_read.get_total();
    stats_.has_withdrawn_samples |= skips_sites || scan->get_stats().has_withdrawn_samples;
  }
  std::vector<SiteTally> tallies(task.derivations.size());
  derivation_counter.add_tallies(samples.first_sample_index, samples.sample_count, tallies);
  task.add_tallies(tallies, counts);
  return {};
}

Status NodeCounter::count_spanning_task(size_t batch_index, const CountTask& task,
                                        BatchCounts& counts) {
  uint64_t site_count = 0;
  for (const SiteSegment& segment : task.segments) site_count += segment.site_indexes.size();
  if (site_count == 0) return {};
  const auto step =
      static_cast<uint32_t>(std::max<uint64_t>(1, kMaxEvidenceCellCount / site_count));
  const auto sample_count =
      static_cast<uint32_t>(snapshot_.batches[batch_index].sample_indexes.size());
  for (uint32_t first = 0; first < sample_count; first += step) {
    FIDELIS_TRY(count_by_scan({batch_index, first, std::min(step, sample_count - first)}, task,
                              /*is_tile_task=*/false, counts));
  }
  return {};
}

}  // namespace fidelis
