#include "tests/unit/executor/simulated_nodes.h"

#include <algorithm>
#include <numeric>

#include "base/byte_io.h"
#include "model/page_format.h"
#include "tests/support/parity.h"

namespace fidelis {
namespace {

EncodedTile encode_random_tile(std::mt19937& random) {
  constexpr uint32_t kSiteCount = SimulatedStripe::kSiteCount;
  CellBlock cells{kSiteCount,
                  SimulatedStripe::kSampleCount,
                  std::vector<uint16_t>(kSiteCount, 2),
                  {{0, std::vector(kSiteCount, FieldShape{ValueType::kInt8, 2})}}};
  cells.allocate_rows();
  for (uint8_t& allele : cells.storage) allele = random() % 4 == 0 ? 4 : 2;
  const auto encoder = TileEncoder::create_encoder({{{"GT"}}, {0}}, cells).take_value();
  return encoder.build_tile({encoder.encode_segment(cells).take_value()}).take_value();
}

SimulatedStripe make_stripe() {
  SimulatedStripe stripe;
  std::mt19937 random(1);
  std::vector<ByteSpan> primaries;
  for (uint32_t index = 0; index < SimulatedStripe::kTileCount; ++index) {
    const EncodedTile tile = encode_random_tile(random);
    const auto other = transpose_chunk(tile.sample_major_chunk, tile.cell_digest).take_value();
    proto::Slot& slot = *stripe.record.add_slots();
    slot.set_kind(proto::SLOT_KIND_TILE);
    set_content(tile.sample_major, *slot.mutable_primary());
    set_content(other.summary, *slot.mutable_secondary());
    stripe.payloads[{index, false}] = tile.sample_major_chunk.load_all().take_value();
    stripe.payloads[{index, true}] = other.bytes.load_all().take_value();
    primaries.emplace_back(stripe.payloads[{index, false}].get_span());
  }
  for (const Buffer& parity : encode_parity(primaries)) {
    stripe.payloads[{get_slot_count(stripe.record), false}] = parity;
    proto::Slot& slot = *stripe.record.add_slots();
    slot.set_kind(proto::SLOT_KIND_PARITY);
    set_content({parity.size(), 0, compute_digest(parity.get_span())}, *slot.mutable_primary());
  }
  return stripe;
}

Buffer serialize_response(const google::protobuf::MessageLite& response) {
  return Buffer::copy_from(view_as_bytes(response.SerializeAsString()));
}

}  // namespace

const SimulatedStripe& SimulatedStripe::get_stripe() {
  static const SimulatedStripe kStripe = make_stripe();
  return kStripe;
}

TaskResult SimulatedStripe::run_task(const proto::TileTask& task, uint32_t slot_index,
                                     bool is_secondary) const {
  const ChunkFragments chunk(payloads.at({slot_index, is_secondary}));
  const uint32_t index_bytes = get_chunk(record, slot_index, is_secondary).index_size_bytes();
  const OpenedIndex index = OpenedIndex::open_index(false, chunk, index_bytes).take_value();
  return run_tile_task(task, index, chunk).take_value();
}

SimulatedNodes::SimulatedNodes(uint64_t seed, uint32_t node_count, uint32_t stripe_count)
    : random(seed), stripes(stripe_count, SimulatedStripe::get_stripe().record) {
  std::vector<uint32_t> node_ids(node_count);
  std::iota(node_ids.begin(), node_ids.end(), 1);
  for (const uint32_t node_id : node_ids) {
    proto::NodeEndpoint& endpoint = *endpoints.Add();
    endpoint.set_node_id(node_id);
    endpoint.set_address(std::to_string(node_id));
    endpoint.set_machine(endpoint.address());
    endpoint.set_is_live(true);
  }
  for (uint32_t stripe_index = 0; proto::Stripe & stripe : stripes) {
    stripe.set_stripe_index(stripe_index++);
    std::ranges::shuffle(node_ids, random);
    auto next_id = node_ids.begin();
    for (const auto& [chunk, payload] : SimulatedStripe::get_stripe().payloads) {
      get_mutable_chunk(stripe, chunk.first, chunk.second).set_node_id(*next_id++);
    }
  }
}

uint32_t SimulatedNodes::find_decode_error(const proto::ChunkId& chunk_id,
                                           const proto::ChunkAccess& access) const {
  if (access.reconstruction() == proto::RECONSTRUCTION_NONE) return 0;
  const proto::Stripe& stripe = stripes[chunk_id.stripe_index()];
  uint32_t source_count = 0;
  ErrorCode code = ErrorCode::kCorruption;
  for (uint32_t index = 0; index < get_slot_count(stripe); ++index) {
    const auto found = faults.find(get_chunk(stripe, index, false).node_id());
    const NodeFault fault = found != faults.end() ? found->second : NodeFault::kNone;
    if (fault == NodeFault::kKilled || fault == NodeFault::kPaused) {
      code = ErrorCode::kUnavailable;
    } else if (fault != NodeFault::kCorrupt && index != chunk_id.slot_index()) {
      ++source_count;
    }
  }
  return source_count >= get_data_slot_count(stripe) ? 0 : static_cast<uint32_t>(code);
}

Reply<Buffer> SimulatedNodes::read_chunks(const proto::ReadChunksRequest& request, NodeFault fault,
                                          Duration node_time) const {
  proto::ReadChunksResponse response;
  response.set_node_microseconds(node_time / 1us);
  Bytes attachment;
  for (const proto::ChunkRead& read : request.reads()) {
    proto::ReadOutcome& outcome = *response.add_outcomes();
    outcome.set_error_code(find_decode_error(read.chunk_id(), read.access()));
    if (outcome.error_code() != 0) continue;
    const ChunkKey key = make_chunk_key(read.chunk_id());
    const Buffer payload =
        SimulatedStripe::get_stripe().payloads.at({key.slot_index, key.is_secondary});
    const Buffer pages = seal_pages(key, 0, payload.get_span());
    for (int run = 0; run < read.first_pages_size(); ++run) {
      append_bytes(attachment, pages.get_span().subspan(read.first_pages(run) * kPageBytes,
                                                        read.page_counts(run) * kPageBytes));
      if (fault == NodeFault::kCorrupt) attachment[attachment.size() - kPageBytes] ^= 1;
    }
  }
  return {serialize_response(response), Buffer::copy_from(attachment)};
}

Reply<Buffer> SimulatedNodes::run_tasks(const proto::RunTasksRequest& request, NodeFault fault,
                                        Duration node_time) const {
  proto::RunTasksResponse response;
  response.set_node_microseconds(node_time / 1us);
  Bytes attachment;
  for (const proto::ChunkTask& task : request.tasks()) {
    proto::TaskOutcome& outcome = *response.add_outcomes();
    outcome.set_is_declined(fault == NodeFault::kShortOfCpu);
    outcome.set_error_code(find_decode_error(task.chunk_id(), task.access()));
    if (outcome.is_declined() || outcome.error_code() != 0) continue;
    const ChunkKey key = make_chunk_key(task.chunk_id());
    const Buffer result =
        SimulatedStripe::get_stripe().run_task(task.task(), key.slot_index, key.is_secondary).bytes;
    outcome.set_size_bytes(result.size());
    outcome.set_checksum(compute_crc32c(result.get_span()));
    if (fault == NodeFault::kCorrupt) result.data()[result.size() / 2] ^= 1;
    append_bytes(attachment, result.get_span());
  }
  return {serialize_response(response), Buffer::copy_from(attachment)};
}

void SimulatedNodes::start_call(const std::string& address,
                                const google::protobuf::MessageLite& request, CallOptions options,
                                ReplyCallback callback) {
  const auto finish_call = [this, pending = std::make_shared<ReplyCallback>(std::move(callback))](
                               TimePoint time, const Result<Reply<Buffer>>& reply) {
    events_.emplace(time, [pending, reply] {
      if (*pending) std::exchange(*pending, {})(reply);
    });
  };
  const NodeFault fault = faults[std::stoul(address)];
  if (fault == NodeFault::kKilled) {
    finish_call(now, Error{ErrorCode::kUnavailable, "connection refused"});
  } else if (fault == NodeFault::kPaused) {
    inactivity_starts_.try_emplace(address, now);
    finish_call(now + RpcClientOptions().inactivity_timeout,
                Error{ErrorCode::kUnavailable, "unresponsive"});
  } else {
    const Duration node_time =
        fault == NodeFault::kSlow ? slow_disk_time : 10ms + Duration(random() % 10'000'000);
    const auto* const task = dynamic_cast<const proto::RunTasksRequest*>(&request);
    const Reply<Buffer> reply =
        task != nullptr
            ? run_tasks(*task, fault, node_time)
            : read_chunks(dynamic_cast<const proto::ReadChunksRequest&>(request), fault, node_time);
    events_.emplace(now + node_time, [this, finish_call, reply] {
      link_free_time_ = std::max(link_free_time_, now) + transfer_time;
      finish_call(link_free_time_, reply);
    });
  }
  finish_call(now + options.timeout, Error{ErrorCode::kTimeout, "timed out"});
  cancellations_.emplace_back(options.stop_token, [this, finish_call] {
    finish_call(now, Error{ErrorCode::kCancelled, "cancelled"});
  });
}

Duration SimulatedNodes::get_inactivity_duration(const std::string& address) {
  const auto found = inactivity_starts_.find(address);
  return found == inactivity_starts_.end() ? Duration::zero() : now - found->second;
}

Result<proto::GetStripesResponse> SimulatedNodes::get_stripes(
    const proto::GetStripesRequest& request) {
  proto::GetStripesResponse response;
  for (const uint32_t index : request.stripe_indexes()) *response.add_stripes() = stripes[index];
  return response;
}

Result<proto::GetGrantsResponse> SimulatedNodes::get_grants(const proto::GetGrantsRequest&) {
  return Error{ErrorCode::kUnsupported, "grants are not simulated"};
}

Result<proto::Empty> SimulatedNodes::check_snapshot(const proto::CheckSnapshotRequest&) {
  return Error{ErrorCode::kUnsupported, "withdrawals are not simulated"};
}

Result<RecoveredChunk> SimulatedNodes::recover_primary(const NodeEndpoints&, const proto::Stripe&,
                                                       uint32_t, const TransferOptions&) {
  return Error{ErrorCode::kUnsupported, "the recovery of whole chunks is not simulated"};
}

void SimulatedNodes::advance_time(Duration duration) {
  now += duration;
  while (!events_.empty() && events_.begin()->first <= now)
    events_.extract(events_.begin()).mapped()();
}

}  // namespace fidelis
