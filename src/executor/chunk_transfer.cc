#include "executor/chunk_transfer.h"

#include <algorithm>
#include <deque>

#include "base/digest.h"
#include "executor/tuning.h"

namespace fidelis {
namespace {

/// Long, because background classes wait behind scans; a dead peer fails much earlier.
constexpr Duration kPartTimeout = 120s;

template <typename Response>
using PendingReply = std::future<Result<Reply<Response>>>;

proto::NodeLoad get_load(const proto::NodeLoad& response) { return response; }
proto::NodeLoad get_load(const proto::ReadChunksResponse& response) { return response.load(); }

/// Splits `pages` into parts and keeps a window of calls pending. `start_part` returns the call's
/// future; `finish_part` gets the replies in order.
template <typename StartPart, typename FinishPart>
Status transfer_parts(PageRange pages, const TransferOptions& options, StartPart start_part,
                      FinishPart finish_part) {
  std::deque<std::pair<PageRange, decltype(start_part(pages).take_value())>> pending_parts;
  PartWindow window(options.get_scheduled_class(), options.max_pending_part_count);
  uint64_t next_page = pages.first_page;
  while (next_page < pages.get_end_page() || !pending_parts.empty()) {
    if (options.stop_token.stop_requested()) {
      return make_error(ErrorCode::kCancelled, "transfer cancelled");
    }
    while (next_page < pages.get_end_page() && pending_parts.size() < window.get_part_count()) {
      const PageRange part{next_page,
                           std::min(window.get_page_count(), pages.get_end_page() - next_page)};
      pending_parts.emplace_back(part, FIDELIS_TRY(start_part(part)));
      next_page = part.get_end_page();
    }
    auto& [part, future] = pending_parts.front();
    const auto reply = FIDELIS_TRY(future.get());
    window.record_load(get_load(reply.message));
    FIDELIS_TRY(finish_part(part, reply));
    pending_parts.pop_front();
  }
  return {};
}

Status check_read_outcome(const proto::ReadChunksResponse& response) {
  if (response.outcomes_size() != 1) {
    return make_error(ErrorCode::kCorruption, "invalid response: outcome_count={} expected=1",
                      response.outcomes_size());
  }
  const proto::ReadOutcome& outcome = response.outcomes(0);
  if (outcome.error_code() == 0) return {};
  return Error{static_cast<ErrorCode>(outcome.error_code()), outcome.error_message()};
}

}  // namespace

Result<std::string> find_node_address(const NodeEndpoints& nodes, uint32_t node_id) {
  const auto node = std::ranges::find(nodes, node_id, &proto::NodeEndpoint::node_id);
  if (node == nodes.end()) {
    return make_error(ErrorCode::kUnavailable, "no address for node_id={}", node_id);
  }
  return node->address();
}

Status write_chunk(RpcClient& rpc_client, const std::string& address, const proto::Stripe& stripe,
                   uint32_t slot_index, bool is_secondary, const ByteSource& payload,
                   const TransferOptions& options) {
  const ChunkKey chunk = make_chunk_key(stripe, slot_index, is_secondary);
  proto::WriteChunkRequest request;
  *request.mutable_chunk_id() = make_chunk_id(chunk);
  request.set_node_id(get_chunk(stripe, slot_index, is_secondary).node_id());
  request.set_generation(get_chunk(stripe, slot_index, is_secondary).generation());
  request.set_traffic_class(options.traffic_class);
  if (options.access.grant) request.set_grant(*options.access.grant);
  const PageRange pages{0, get_page_count(payload.get_size())};
  const auto start_part = [&](PageRange part) -> Result<PendingReply<proto::NodeLoad>> {
    ByteRange range = part.get_payload_range();
    range.size = std::min(range.size, payload.get_size() - range.offset);
    const Buffer part_payload = FIDELIS_TRY(payload.load_range(range));
    request.set_first_page(part.first_page);
    if (part.get_end_page() == pages.get_end_page()) *request.mutable_final_stripe() = stripe;
    return rpc_client.submit_call<proto::NodeLoad>(
        address, request,
        {.timeout = kPartTimeout,
         .attachment = {seal_pages(chunk, part.first_page, part_payload)}});
  };
  if (pages.page_count == 0) FIDELIS_TRY(FIDELIS_TRY(start_part(pages)).get());
  return transfer_parts(pages, options, start_part,
                        [](PageRange, const auto&) { return Status(); });
}

Status read_chunk_range(RpcClient& rpc_client, const std::string& address, const ChunkKey& chunk,
                        ByteRange payload_range, const TransferOptions& options,
                        const ByteSink& write) {
  if (payload_range.size == 0) return {};
  const Duration timeout =
      options.traffic_class == proto::TRAFFIC_CLASS_SCAN ? tuning::kRequestTimeout : kPartTimeout;
  const auto start_part = [&](PageRange part) -> Result<PendingReply<proto::ReadChunksResponse>> {
    proto::ReadChunksRequest request;
    request.set_traffic_class(options.traffic_class);
    request.set_is_demanded(options.is_demanded);
    proto::ChunkRead& read = *request.add_reads();
    *read.mutable_chunk_id() = make_chunk_id(chunk);
    options.access.fill_message(*read.mutable_access());
    read.add_first_pages(part.first_page);
    read.add_page_counts(static_cast<uint32_t>(part.page_count));
    return rpc_client.submit_call<proto::ReadChunksResponse>(address, request,
                                                             {.timeout = timeout});
  };
  Bytes payload;
  const auto finish_part = [&](PageRange part, const auto& reply) -> Status {
    FIDELIS_TRY(check_read_outcome(reply.message));
    const ByteRange range = part.get_payload_range();
    payload.resize(range.size);
    const Status status =
        extract_payload(chunk, part.first_page, reply.attachment.get_span(), payload);
    if (!status) report_corruption(rpc_client, address, chunk, options.access);
    FIDELIS_TRY(status);
    const uint64_t start = std::max(range.offset, payload_range.offset);
    const uint64_t end = std::min(range.get_end(), payload_range.get_end());
    return write(ByteSpan(payload).subspan(start - range.offset, end - start));
  };
  return transfer_parts(get_page_range(payload_range), options, start_part, finish_part);
}

Result<ByteSource> read_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                              const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary,
                              const TransferOptions& options) {
  return read_chunk(rpc_client, nodes, make_chunk_key(stripe, slot_index, is_secondary),
                    get_chunk(stripe, slot_index, is_secondary), options);
}

Result<ByteSource> read_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                              const ChunkKey& chunk, const proto::Chunk& record,
                              const TransferOptions& options) {
  if (record.node_id() == 0) {
    return make_error(ErrorCode::kUnavailable, "no location: {}", format_chunk_key(chunk));
  }
  const std::string address = FIDELIS_TRY(find_node_address(nodes, record.node_id()));
  DigestBuilder digest;
  ByteSource payload = FIDELIS_TRY(options.storage(record.size_bytes(), [&](const ByteSink& write) {
    return read_chunk_range(rpc_client, address, chunk, {0, record.size_bytes()}, options,
                            [&](ByteSpan part) {
                              digest.add_bytes(part);
                              return write(part);
                            });
  }));
  if (digest.get_digest() != Digest::parse_bytes(record.digest())) {
    report_corruption(rpc_client, address, chunk, options.access);
    return make_error(ErrorCode::kCorruption, "digest mismatch: {} node_id={}",
                      format_chunk_key(chunk), record.node_id());
  }
  return payload;
}

void report_corruption(RpcClient& rpc_client, const std::string& address, const ChunkKey& chunk,
                       const ChunkAccess& access) {
  proto::ReportCorruptionRequest request;
  *request.mutable_chunk_id() = make_chunk_id(chunk);
  if (access.grant) request.set_grant(*access.grant);
  // A lost report only delays the repair until the next read or scrub.
  rpc_client.start_call<proto::Empty>(address, request, {}, [](const auto&) {});
}

}  // namespace fidelis
