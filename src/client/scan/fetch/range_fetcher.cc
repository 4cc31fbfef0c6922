#include "client/scan/fetch/range_fetcher.h"

#include <algorithm>
#include <set>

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
      stats_(stats) {}

RangeFetcher::~RangeFetcher() {
  for (const Call& call : calls_) {
    if (call.cancel) call.cancel();
  }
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
                                                    FragmentsCallback callback) {
  auto read = std::make_shared<RangeRead>();
  read->callback_ = std::move(callback);
  const auto finish_later = [&](Result<std::vector<Fragment>> result) {
    read->health_ = std::make_shared<NodeHealth>();
    read->pending_part_count_ = 1;
    loop_->post_event([weak_read = std::weak_ptr(read), result = std::move(result)] {
      if (const auto locked = weak_read.lock()) finish_part(*locked, result);
    });
    return read;
  };

  std::vector<RequestPart> parts = plan_request_parts(location.chunk, location.kind, ranges);
  if (parts.empty()) return finish_later(std::vector<Fragment>());
  const auto found = nodes_.find(location.node_id);
  if (found == nodes_.end()) {
    return finish_later(
        make_error(ErrorCode::kUnavailable, "no address for node_id={}", location.node_id));
  }

  Node& node = found->second;
  read->health_ = node.health;
  read->pending_part_count_ = parts.size();
  for (RequestPart& part : parts) {
    if (node.queued_request.page_count + part.page_count > kRequestPageCount) queue_call(node);
    if (node.queued_reads.empty()) queued_nodes_.push_back(&node);
    node.queued_request.page_count += part.page_count;
    node.queued_request.parts.push_back(std::move(part));
    node.queued_reads.emplace_back(read);
  }
  return read;
}

void RangeFetcher::flush_requests() {
  for (Node* node : queued_nodes_) {
    if (!node->queued_reads.empty()) queue_call(*node);
  }
  queued_nodes_.clear();
  link_share_.set_active(!calls_.empty());
  while (!unsent_calls_.empty() &&
         pending_bytes_ < link_share_.get_limit_bytes() + stalled_bytes_) {
    const auto call = unsent_calls_.front();
    unsent_calls_.pop_front();
    call->reads.empty() ? static_cast<void>(calls_.erase(call)) : send_call(call);
  }
}

void RangeFetcher::queue_call(Node& node) {
  auto request = std::make_shared<const PageRequest>(std::exchange(node.queued_request, {}));
  unsent_calls_.push_back(calls_.insert(calls_.end(), {&node, std::exchange(node.queued_reads, {}),
                                                       std::move(request), Clock::now()}));
}

void RangeFetcher::send_call(std::list<Call>::iterator call) {
  Node& node = *call->node;
  const std::shared_ptr<const PageRequest> request = call->request;
  node.pending_bytes += call->get_size_bytes();
  pending_bytes_ += call->get_size_bytes();
  proto::ReadChunksRequest message = make_read_message(*request);
  message.set_traffic_class(traffic_class_);
  call->cancel = rpc_client_.start_call<proto::ReadChunksResponse>(
      node.endpoint.address(), message, {.timeout = kRequestTimeout},
      [this, call, request, loop = loop_,
       start_time = Clock::now()](const Result<Reply<proto::ReadChunksResponse>>& reply) {
        const Duration latency = Clock::now() - start_time;
        // Verified here, while the decrypted bytes are still in this core's cache.
        auto results = reply ? extract_parts(*request, *reply) : reply.get_error();
        loop->post_event([this, call, latency, results = std::move(results)]() mutable {
          finish_call(call, latency, std::move(results));
        });
      });
}

void RangeFetcher::finish_call(std::list<Call>::iterator call_iterator, Duration latency,
                               Result<PartResults> results) {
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
    resources_.hedge_policy.record_response(latency, call.get_size_bytes());
  } else if (results.get_error().is_retryable()) {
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
    if (const auto read = call.reads[i].lock()) finish_part(*read, result);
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

void RangeFetcher::finish_part(RangeRead& read, const Result<std::vector<Fragment>>& fragments) {
  if (!read.callback_) return;
  if (!fragments) return std::exchange(read.callback_, {})(fragments.get_error());
  for (const Fragment& fragment : *fragments) {
    read.fragments_.add_fragment(fragment.offset, fragment.bytes);
  }
  if (--read.pending_part_count_ == 0)
    std::exchange(read.callback_, {})(std::move(read.fragments_));
}

void RangeFetcher::check_requests(Duration silence_limit) {
  detect_silent_nodes(silence_limit);
  for (Call& call : calls_) {
    if (!call.reads.empty() &&
        std::ranges::all_of(call.reads, &std::weak_ptr<RangeRead>::expired)) {
      call.reads.clear();
      if (call.cancel) call.cancel();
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
  for (const auto& [node_id, node] : nodes_) {
    if (node.health->is_suspect()) stalled_bytes_ += node.pending_bytes;
    const bool is_silent = node.pending_bytes > 0 && rpc_client_.get_silence_duration(
                                                         node.endpoint.address()) >= silence_limit;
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
