#include "node/inventory_service.h"

#include <sys/resource.h>

#include "base/process_limits.h"
#include "model/sparse_slot.h"
#include "node/claim_endorsement.h"
#include "node/node_identity.h"
#include "node/reconstruction_service.h"
#include "storage/disk_probe.h"
#include "storage/user_counters.h"

namespace fidelis {
namespace {

/// Bounds a value in the catalog.
constexpr int kMaxUnmarkedChunkCount = 4096;

void restore_damage(const NodeContext& context, const proto::GetInventoryRequest& request) {
  if (request.known_incarnation_id() == context.incarnation_id) return;
  auto entries = request.corrupt_chunks();
  if (const proto::UnmarkedDamage& damage = request.unmarked_damage();
      damage.incarnation_id() != context.incarnation_id) {
    entries.MergeFrom(damage.chunks());
    if (damage.is_truncated()) {
      for (const auto& chunk : context.store.list_chunks()) context.scrubber.restore_damage(chunk);
    }
  }
  for (const proto::InventoryEntry& entry : entries) {
    const auto chunk = context.store.find_chunk(make_chunk_key(entry.chunk_id()));
    if (chunk && (*chunk)->generation == entry.generation())
      context.scrubber.restore_damage(*chunk);
  }
}

void add_unmarked_damage(const NodeContext& context, proto::GetInventoryResponse& response) {
  if (context.store.get_summary().corrupt_chunk_count == 0) return;
  for (const StoredChunkPointer& chunk : context.store.list_chunks()) {
    if (chunk->health == ChunkHealth::kIntact || chunk->durable_health != ChunkHealth::kIntact) {
      continue;
    }
    proto::UnmarkedDamage& damage = *response.mutable_unmarked_damage();
    damage.set_incarnation_id(context.incarnation_id);
    if (damage.chunks_size() == kMaxUnmarkedChunkCount) return damage.set_is_truncated(true);
    proto::InventoryEntry& entry = *damage.add_chunks();
    *entry.mutable_chunk_id() = make_chunk_id(chunk->key);
    entry.set_generation(chunk->generation);
  }
}

Result<proto::GetInventoryResponse> get_inventory(const NodeContext& context,
                                                  const proto::GetInventoryRequest& request,
                                                  const ServerCall&) {
  // The inventory is in RAM, but its chunks count only while the disk answers.
  if (context.scrubber.check_reads()) context.disk_probe.wait_for_response();
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  context.reconstruction.apply_erasure(request.erasure_revision());
  if (request.has_is_drained()) context.store.set_drained(request.is_drained());
  FIDELIS_TRY(context.disk_probe.check_disk());
  FIDELIS_TRY(context.scrubber.refresh_inventory());
  restore_damage(context, request);
  if (request.attempt_id() != 0) context.store.retain_attempt(request.attempt_id());
  // The version is read before the list, so a change in between is sent again by the next call.
  const uint64_t version = context.store.get_summary().inventory_version;
  proto::GetInventoryResponse response;
  response.set_incarnation_id(context.incarnation_id);
  response.set_inventory_version(version);
  response.set_is_unchanged(request.known_incarnation_id() == context.incarnation_id &&
                            request.known_inventory_version() == version);
  response.set_refuses_deletions(context.store.refuses_deletions());
  response.set_refuses_writes(context.store.refuses_writes());
  add_unmarked_damage(context, response);
  if (request.attempt_id() == 0) {
    for (const RecordContent& content : context.records.list_contents())
      *response.add_record_contents() = content.make_message();
  }
  if (response.is_unchanged()) return response;
  const auto add_entry = [&](const ChunkKey& key, uint64_t generation, bool is_corrupt) {
    if (request.attempt_id() != 0 && key.attempt_id != request.attempt_id()) return;
    proto::InventoryEntry& entry = *response.add_chunks();
    *entry.mutable_chunk_id() = make_chunk_id(key);
    entry.set_generation(generation);
    entry.set_is_corrupt(is_corrupt);
  };
  std::set<ChunkKey> partial_chunks = context.store.list_partial_chunks();
  for (const StoredChunkPointer& chunk : context.store.list_chunks()) {
    add_entry(chunk->key, chunk->generation, chunk->health != ChunkHealth::kIntact);
    partial_chunks.erase(chunk->key);
  }
  for (const ChunkKey& key : partial_chunks) add_entry(key, 0, true);
  return response;
}

Result<proto::GetDescriptorsResponse> get_descriptors(const NodeContext& context,
                                                      const proto::GetDescriptorsRequest& request,
                                                      const ServerCall&) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  proto::GetDescriptorsResponse response;
  for (const StoredChunkPointer& chunk : context.store.list_chunks()) {
    if (chunk->key.attempt_id != request.attempt_id()) continue;
    // A recovered catalog has no sparse slots, so these chunks are deleted and built again.
    if (is_sparse_slot_index(chunk->key.slot_index)) continue;
    const uint32_t index = chunk->key.stripe_index;
    if (index < request.first_stripe_index()) continue;
    if (request.end_stripe_index() != 0 && index >= request.end_stripe_index()) {
      const uint32_t next_index = response.next_stripe_index();
      if (next_index == 0 || index < next_index) response.set_next_stripe_index(index);
      continue;
    }
    if (auto descriptor = context.store.read_descriptor(*chunk)) {
      *response.add_descriptors() = descriptor.take_value();
    } else {
      context.scrubber.schedule_verification(chunk);
    }
  }
  return response;
}

Result<proto::ScrubNodeResponse> scrub_node(const NodeContext& context,
                                            const proto::ScrubNodeRequest& request,
                                            const ServerCall& call) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  FIDELIS_TRY(context.scrubber.check_reads());
  FIDELIS_TRY(context.records.remove_corrupt_records());
  proto::ScrubNodeResponse response;
  for (const StoredChunkPointer& chunk : context.store.list_chunks()) {
    FIDELIS_TRY(context.scrubber.check_reads());
    const bool is_intact =
        FIDELIS_TRY(context.scrubber.verify_chunk(*chunk, call.get_stop_token()));
    response.set_chunk_count(response.chunk_count() + 1);
    response.set_size_bytes(response.size_bytes() + chunk->file_size_bytes);
    if (!is_intact) response.set_corrupt_chunk_count(response.corrupt_chunk_count() + 1);
  }
  return response;
}

Result<proto::Empty> put_record(const NodeContext& context, const proto::PutRecordRequest& request,
                                const ServerCall& call) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  Status status = context.records.put_record(request.name(), call.get_attachment().get_span(),
                                             request.epoch_number());
  if (status.has_code(ErrorCode::kConflict)) return status.get_error();
  FIDELIS_TRY(context.store.record_write_status(std::move(status)));
  return proto::Empty();
}

/// All endorsers may have missed the caller's revocation. The limit grows with the time, so that no
/// series of claims can use up the numbers that a recovery needs.
Status check_epoch_limit(uint32_t epoch_number) {
  const std::time_t unix_seconds = std::time(nullptr);
  if (std::cmp_less_equal(epoch_number, unix_seconds)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "epoch_number={} exceeds unix_seconds={}, the limit while the node reaches no "
                    "majority of the voters",
                    epoch_number, unix_seconds);
}

Result<proto::Empty> claim_epoch(const NodeContext& context,
                                 const proto::ClaimEpochRequest& request, const ServerCall& call) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  if (!context.grants.has_server_lease()) {
    FIDELIS_TRY(check_endorsements(context, request, call.get_peer()));
    FIDELIS_TRY(check_epoch_limit(request.epoch_number()));
  }
  FIDELIS_TRY(context.records.claim_epoch(request.epoch_number()));
  return proto::Empty();
}

proto::GetFenceResponse describe_fence(const NodeContext& context) {
  const EpochFence fence = context.records.get_fence();
  proto::GetFenceResponse response;
  response.set_epoch_number(fence.epoch_number);
  response.set_is_open(fence.is_open);
  response.set_claim_nonce(get_claim_nonce());
  response.set_node_id(context.node_id);
  return response;
}

Result<proto::ListRecordsResponse> list_records(const NodeContext& context,
                                                const proto::ListRecordsRequest& request,
                                                const ServerCall&) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  proto::ListRecordsResponse response;
  *response.mutable_fence() = describe_fence(context);
  for (const std::string& name : FIDELIS_TRY(context.records.list_records())) {
    response.add_names(name);
  }
  return response;
}

void send_record(const NodeContext& context, const proto::GetRecordRequest& request,
                 const std::shared_ptr<ServerCall>& call) {
  // list_recovery_replicas() tests the link.
  if (request.name().empty()) return call->send_response(proto::Empty(), {call->get_attachment()});
  context.control_pool.submit_task([&records = context.records, name = request.name(), call] {
    const Result<Buffer> content = records.get_record(name);
    content ? call->send_response(proto::Empty(), {*content})
            : call->send_error(content.get_error());
  });
}

uint64_t get_count(const Metric& counter) { return static_cast<uint64_t>(counter.get_value()); }

double convert_timeval(const timeval& time) {
  return convert_to_seconds(std::chrono::seconds(time.tv_sec) +
                            std::chrono::microseconds(time.tv_usec));
}

Result<proto::GetNodeStatsResponse> get_node_stats(const NodeContext& context,
                                                   const proto::GetNodeStatsRequest& request,
                                                   const ServerCall&) {
  if (request.drops_cache()) {
    context.store.get_reader().clear_cache();
    context.indexes.clear_entries();
    context.reconstruction.clear_cache();
  }
  proto::GetNodeStatsResponse response;
  for (int index = 0; index < proto::TrafficClass_ARRAYSIZE; ++index) {
    const TrafficCounters& counters = get_traffic_counters(static_cast<proto::TrafficClass>(index));
    proto::TrafficStats& stats = *response.add_traffic();
    stats.set_disk_bytes_read(get_count(counters.disk_bytes_read));
    stats.set_disk_bytes_written(get_count(counters.disk_bytes_written));
    stats.set_disk_request_count(get_count(counters.disk_request_count));
    stats.set_bytes_sent(get_count(counters.bytes_sent));
    stats.set_read_request_count(get_count(counters.read_request_count));
  }
  response.set_cache_hit_bytes(get_count(context.store.get_reader().get_hit_bytes()));
  const ChunkStoreSummary summary = context.store.get_summary();
  response.set_chunk_count(summary.chunk_count);
  response.set_used_bytes(summary.used_bytes);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  response.set_cpu_seconds(convert_timeval(usage.ru_utime) + convert_timeval(usage.ru_stime));
  response.set_peak_memory_bytes(read_peak_resident_bytes());
  for (proto::UserStats& user : list_user_stats()) *response.add_users() = std::move(user);
  response.set_incarnation_id(context.incarnation_id);
  response.set_monotonic_seconds(convert_to_seconds(Clock::now().time_since_epoch()));
  *response.mutable_load() = measure_load(context.load_meter, context.store);
  return response;
}

}  // namespace

void add_inventory_methods(const NodeContext& context) {
  RpcServer& server = context.server;
  ThreadPool& pool = context.control_pool;
  server.add_method<proto::GetInventoryRequest>(Access::kServerOnly, pool,
                                                std::bind_front(get_inventory, context));
  server.add_method<proto::GetNodeStatsRequest>(Access::kAdminOrServer, pool,
                                                std::bind_front(get_node_stats, context));
  server.add_method<proto::GetDescriptorsRequest>(Access::kServerOnly, pool,
                                                  std::bind_front(get_descriptors, context));
  server.add_method<proto::ScrubNodeRequest>(Access::kServerOnly, context.verify_pool,
                                             std::bind_front(scrub_node, context));
  server.add_method<proto::PutRecordRequest>(Access::kServerOnly, pool,
                                             std::bind_front(put_record, context));
  server.add_method<proto::EndorseClaimRequest>(Access::kServerOnly, pool,
                                                std::bind_front(endorse_claim, context));
  server.add_method<proto::ClaimEpochRequest>(Access::kServerOnly, pool,
                                              std::bind_front(claim_epoch, context));
  server.add_async_method<proto::GetFenceRequest>(
      Access::kServerOnly, [context](const auto&, const auto& call) {
        proto::GetFenceResponse response = describe_fence(context);
        response.set_record_set(context.records.get_record_set());
        call->send_response(response);
      });
  server.add_method<proto::ListRecordsRequest>(Access::kServerOnly, pool,
                                               std::bind_front(list_records, context));
  server.add_async_method<proto::GetRecordRequest>(Access::kServerOnly,
                                                   std::bind_front(send_record, context));
}

}  // namespace fidelis
