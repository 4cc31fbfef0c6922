#include "executor/range_fetcher.h"

#include <algorithm>
#include <set>

#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

/// A saturated disk may queue a request for long; a dead peer is detected by its silence.
constexpr Duration kRequestTimeout = 120s;

uint64_t& get_kind_bytes(ChunkKindBytes& bytes, ChunkKind kind) {
  switch (kind) {
    case ChunkKind::kSampleMajor:
      return bytes.sample_major;
    case ChunkKind::kPositionMajor:
      return bytes.position_major;
    case ChunkKind::kSite:
      return bytes.site;
    case ChunkKind::kParity:
      break;
  }
  return bytes.parity;
}

}  // namespace

RangeFetcher::RangeFetcher(ScanResources& resources, std::shared_ptr<EventLoop> loop,
                           proto::TrafficClass traffic_class, ScanStats& stats)
    : resources_(resources),
      rpc_client_(resources.session->get_rpc_client()),
      loop_(std::move(loop)),
      traffic_class_(traffic_class),
      scan_id_(resources.next_scan_id++),
      stats_(stats) {}

RangeFetcher::~RangeFetcher() {
  for (const Call& call : calls_) call.cancel();
}

void RangeFetcher::update_nodes(const NodeEndpoints& endpoints) {
  std::set<std::string_view> machines;
  std::set<std::string_view> failed_machines;
  for (const proto::NodeEndpoint& endpoint : endpoints) {
    machines.insert(endpoint.machine());
    if (!endpoint.is_live()) failed_machines.insert(endpoint.machine());
  }
  // A coordinator that has just started or is overloaded misses the heartbeats of many machines.
  const bool trusts_hints =
      failed_machines.size() <= std::max<size_t>(kParitySlotCount, machines.size() / 4);
  for (const proto::NodeEndpoint& endpoint : endpoints) {
    Node& node = nodes_[endpoint.node_id()];
    node.endpoint = endpoint;
    if (!node.health) node.health = resources_.node_health.get_health(endpoint.node_id());
    if (trusts_hints) node.health->record_hint(endpoint.is_live());
  }
}

bool RangeFetcher::is_node_healthy(uint32_t node_id) {
  const auto found = nodes_.find(node_id);
  if (found == nodes_.end()) return false;
  Node& node = found->second;
  if (!node.health->is_suspect()) return true;
  node.was_avoided = true;
  node.health->probe_node(rpc_client_, node.endpoint.address());
  return false;
}

std::shared_ptr<RangeRead> RangeFetcher::start_read(const ChunkLocation& location,
                                                    std::span<const ByteRange> ranges,
                                                    FragmentsCallback callback, ReadOrder order) {
  const auto found = nodes_.find(location.node_id);
  auto read = std::make_shared<RangeRead>(
      location, found != nodes_.end() ? found->second.health : std::make_shared<NodeHealth>(),
      std::move(callback));
  const auto finish_later = [&](Result<std::vector<Fragment>> result) {
    loop_->post_event(
        std::bind_front(bind_weakly(*read, &RangeRead::finish_part), std::move(result)));
    return read;
  };

  std::vector<RequestPart> parts = read->plan_parts(
      ranges, resources_.read_sizer.get_request_page_count(), std::move(order.predecessor));
  if (read->is_complete()) return finish_later(std::vector<Fragment>());
  if (found == nodes_.end()) {
    return finish_later(
        make_error(ErrorCode::kUnavailable, "no address for node_id={}", location.node_id));
  }
  for (RequestPart& part : parts) {
    part.amplification = order.amplification;
    queue_part(found->second, std::move(part), read, order.output_fraction);
  }
  return read;
}

void RangeFetcher::queue_part(Node& node, RequestPart part, const std::shared_ptr<RangeRead>& read,
                              double output_fraction) {
  if (node.queued_request.page_count + part.page_count >
      resources_.read_sizer.get_request_page_count()) {
    queue_call(node);
  }
  if (node.queued_reads.empty()) {
    queued_nodes_.push_back(&node);
    node.queued_output_fraction = output_fraction;
  }
  node.queued_output_fraction = std::min(node.queued_output_fraction, output_fraction);
  node.queued_request.page_count += part.page_count;
  node.queued_request.parts.push_back(std::move(part));
  node.queued_reads.emplace_back(read);
}

void RangeFetcher::close_requests() {
  for (Node* node : queued_nodes_) {
    if (!node->queued_reads.empty()) queue_call(*node);
  }
  queued_nodes_.clear();
}

void RangeFetcher::flush_requests() {
  close_requests();
  link_share_.set_active(!calls_.empty() || !unsent_calls_.empty());
  if (unsent_calls_.empty()) return;
  const uint64_t limit_bytes = link_share_.get_limit_bytes(
      calls_.empty() ? Duration::zero() : Clock::now() - calls_.front().start_time);
  while (!unsent_calls_.empty() && pending_bytes_ < limit_bytes + stalled_bytes_) {
    Call call = std::move(unsent_calls_.extract(unsent_calls_.begin()).mapped());
    if (call.has_waiting_read()) send_call(std::move(call));
  }
}

void RangeFetcher::queue_call(Node& node) {
  auto request = std::make_shared<const PageRequest>(std::exchange(node.queued_request, {}));
  unsent_calls_.emplace(node.queued_output_fraction,
                        Call{&node, std::exchange(node.queued_reads, {}), std::move(request)});
}

void RangeFetcher::send_call(Call unsent_call) {
  const auto call = calls_.insert(calls_.end(), std::move(unsent_call));
  call->start_time = Clock::now();
  for (const std::weak_ptr<RangeRead>& weak_read : call->reads) {
    if (const auto read = weak_read.lock()) read->record_send(call->start_time);
  }
  Node& node = *call->node;
  const std::shared_ptr<const PageRequest> request = call->request;
  node.pending_bytes += call->get_size_bytes();
  pending_bytes_ += call->get_size_bytes();
  proto::ReadChunksRequest message = make_read_message(*request);
  message.set_traffic_class(traffic_class_);
  message.set_scan_id(scan_id_);
  call->cancel = rpc_client_.start_call<proto::ReadChunksResponse>(
      node.endpoint.address(), message, {.timeout = kRequestTimeout},
      [this, call, request, loop = loop_,
       start_time = call->start_time](const Result<Reply<proto::ReadChunksResponse>>& reply) {
        const Duration latency = Clock::now() - start_time;
        // Verified here, while the decrypted bytes are still in this core's cache.
        auto results = reply ? extract_parts(*request, *reply) : reply.get_error();
        const uint64_t cost_bytes = reply ? reply->message.request_cost_bytes() : 0;
        loop->post_event([this, call, latency, cost_bytes, results = std::move(results)]() mutable {
          finish_call(call, latency, cost_bytes, std::move(results));
        });
      });
}

void RangeFetcher::finish_call(std::list<Call>::iterator call_iterator, Duration latency,
                               uint64_t request_cost_bytes, Result<PartResults> results) {
  const Call call = std::move(*call_iterator);
  calls_.erase(call_iterator);
  Node& node = *call.node;
  node.pending_bytes -= call.get_size_bytes();
  pending_bytes_ -= call.get_size_bytes();
  if (call.reads.empty()) return;
  // This scan did not cancel the call, so the node is shutting down.
  if (results.has_code(ErrorCode::kCancelled)) {
    results = Error{ErrorCode::kUnavailable, results.get_error().message};
  }
  record_stats(call, latency, results);
  if (results) {
    node.health->record_response();
    resources_.hedge_policy.record_response({latency, call.longest_silence}, call.get_size_bytes());
    resources_.read_sizer.record_request_cost(request_cost_bytes);
    link_share_.record_response(call.get_size_bytes());
  } else if (may_be_server_fault(results.get_error())) {
    node.health->record_failure();
  }

  for (size_t i = 0; i < call.reads.size(); ++i) {
    auto result = results ? std::move((*results)[i]) : results.get_error();
    if (result.has_code(ErrorCode::kCorruption)) {
      ++stats_.corrupt_read_count;
      report_corruption(rpc_client_, node.endpoint.address(), call.request->parts[i].chunk);
    }
    if (!result) {
      result = result.get_error().add_context(
          fmt::format("node_id={} machine={}", node.endpoint.node_id(), node.endpoint.machine()));
    }
    if (const auto read = call.reads[i].lock()) read->finish_part(result);
  }
}

void RangeFetcher::record_stats(const Call& call, Duration latency,
                                const Result<PartResults>& results) {
  NodeReadStats& node_stats = stats_.nodes[call.node->endpoint.node_id()];
  node_stats.machine = call.node->endpoint.machine();
  ++node_stats.request_count;
  node_stats.request_seconds += convert_to_seconds(latency);
  if (!results) {
    ++node_stats.failed_request_count;
    return;
  }
  for (size_t i = 0; i < results->size(); ++i) {
    if (!(*results)[i]) continue;
    const RequestPart& part = call.request->parts[i];
    node_stats.bytes_read += part.page_count * kPageBytes;
    get_kind_bytes(stats_.bytes_read, part.kind) += part.page_count * kPageBytes;
  }
}

void RangeFetcher::check_requests(Duration silence_limit) {
  detect_silent_nodes(silence_limit);
  for (Call& call : calls_) {
    call.longest_silence = std::max(call.longest_silence, call.node->silence);
    if (!call.reads.empty() && !call.has_waiting_read()) {
      call.reads.clear();
      call.cancel();
    }
  }
}

bool RangeFetcher::has_many_late_machines(TimePoint start_time) const {
  std::set<std::string_view> machines;
  for (const Call& call : calls_) {
    if (call.start_time >= start_time) break;
    machines.insert(call.node->endpoint.machine());
    if (machines.size() > kParitySlotCount) return true;
  }
  return false;
}

void RangeFetcher::detect_silent_nodes(Duration silence_limit) {
  std::vector<NodeHealth*> silent_nodes;
  std::set<std::string_view> failed_machines;
  stalled_bytes_ = 0;
  for (auto& [node_id, node] : nodes_) {
    if (node.health->is_suspect()) stalled_bytes_ += node.pending_bytes;
    node.silence = node.pending_bytes > 0
                       ? rpc_client_.get_silence_duration(node.endpoint.address())
                       : Duration::zero();
    const bool is_silent = node.silence >= silence_limit;
    if (is_silent) silent_nodes.push_back(node.health.get());
    if (is_silent || (node.was_avoided && node.health->is_suspect())) {
      failed_machines.insert(node.endpoint.machine());
    }
  }
  // More failed machines than a stripe tolerates point to an overloaded client or network, which
  // parity reads would only load further. The RPC's own silence timeout then decides.
  if (failed_machines.size() > kParitySlotCount) return;
  for (NodeHealth* health : silent_nodes) health->record_failure();
}

}  // namespace fidelis
