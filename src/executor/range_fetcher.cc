#include "executor/range_fetcher.h"

#include <algorithm>
#include <set>

#include "proto/tile_task.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

/// A saturated disk may queue a request for long; a dead peer is detected by its inactivity.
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

struct TaskReply {
  TaskOutcome outcome;
  uint64_t size_bytes = 0;
};

TaskOutcome extract_task_result(const Reply<proto::RunTaskResponse>& reply) {
  const proto::RunTaskResponse& response = reply.message;
  if (response.error_code() != 0) {
    return Error{static_cast<ErrorCode>(response.error_code()), response.error_message()};
  }
  if (response.is_declined()) return std::nullopt;
  if (const uint32_t actual = compute_crc32c(reply.attachment.get_span());
      actual != response.checksum()) {
    return make_error(ErrorCode::kCorruption,
                      "checksum mismatch in a task's result: expected={:#010x} actual={:#010x}",
                      response.checksum(), actual);
  }
  return TaskResult{reply.attachment, response.useful_bytes()};
}

Error make_unknown_node_error(uint32_t node_id) {
  return make_error(ErrorCode::kUnavailable, "no address for node_id={}", node_id);
}

}  // namespace

RangeFetcher::RangeFetcher(ScanResources& resources, std::shared_ptr<EventLoop> loop,
                           proto::TrafficClass traffic_class, ScanStats& stats)
    : resources_(resources),
      transport_(*resources.transport),
      loop_(std::move(loop)),
      traffic_class_(traffic_class),
      scan_id_(resources.next_scan_id++),
      stats_(stats),
      link_share_(resources.link, [this] { loop_->wake_thread(); }) {}

RangeFetcher::~RangeFetcher() {
  // A call has no cancel function if an allocation failed while it was sent.
  for (const Call& call : calls_) {
    if (call.cancel) call.cancel();
  }
}

void RangeFetcher::update_nodes(const NodeEndpoints& endpoints) {
  transport_.update_nodes(endpoints);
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
  node.health->probe_node(transport_, resources_.get_time, node.endpoint.address());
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
  if (found == nodes_.end()) return finish_later(make_unknown_node_error(location.node_id));
  for (RequestPart& part : parts) {
    part.amplification = order.amplification;
    queue_part(found->second, std::move(part), read, order.output_fraction);
  }
  return read;
}

template <typename Response, typename Request, typename Verify, typename Deliver>
CancelFunction RangeFetcher::send_message(CallIterator call, Request message, Verify verify,
                                          Deliver deliver) {
  message.set_traffic_class(traffic_class_);
  message.set_scan_id(scan_id_);
  const bool is_small = traffic_class_ == proto::TRAFFIC_CLASS_SCAN && !call->reads_tile_pages &&
                        call->size_bytes <= Transport::kMaxSmallCallBytes;
  return (transport_.*(is_small ? &Transport::start_small_call : &Transport::start_call))(
      call->node->endpoint.address(), message, {.timeout = kRequestTimeout},
      [this, call, verify, deliver, loop = loop_, get_time = resources_.get_time,
       start_time = call->start_time](Result<Reply<Buffer>> raw_reply) {
        const auto reply = RpcClient::parse_reply<Response>(std::move(raw_reply));
        const Duration latency = get_time() - start_time;
        const Duration node_time = std::chrono::microseconds(
            reply ? std::min<uint64_t>(reply->message.node_microseconds(), latency / 1us) : 0);
        // Verified here, while the decrypted bytes are still in this core's cache.
        auto result = reply ? verify(*reply) : reply.get_error();
        loop->post_event(
            [this, call, deliver, latency, node_time, result = std::move(result)]() mutable {
              const Call finished =
                  finish_call(call, latency, node_time, result ? Status() : result.get_error());
              if (!finished.reads.empty()) deliver(finished, std::move(result));
            });
      });
}

std::shared_ptr<TaskRead> RangeFetcher::start_task(const ChunkLocation& location,
                                                   uint32_t index_size_bytes,
                                                   std::shared_ptr<const proto::TileTask> task,
                                                   uint64_t size_bytes,
                                                   std::function<void(TaskOutcome)> callback,
                                                   const ReadOrder& order) {
  auto read = std::make_shared<TaskRead>(resources_.node_health.get_health(location.node_id));
  read->callback = std::move(callback);
  const auto finish_read = [weak_read = std::weak_ptr(read)](TaskOutcome outcome) {
    if (const auto locked = weak_read.lock()) locked->callback(std::move(outcome));
  };
  const auto found = nodes_.find(location.node_id);
  if (found == nodes_.end()) {
    loop_->post_event(std::bind_front(finish_read, make_unknown_node_error(location.node_id)));
    return read;
  }
  const auto verify = [](const Reply<proto::RunTaskResponse>& reply) -> Result<TaskReply> {
    return TaskReply{extract_task_result(reply),
                     reply.message.ByteSizeLong() + reply.attachment.size()};
  };
  const auto deliver = [this, location, finish_read](const Call& call, Result<TaskReply> reply) {
    TaskOutcome outcome = reply ? std::move(reply->outcome) : reply.get_error();
    if (!outcome) return finish_read(record_error(*call.node, location.chunk, outcome.get_error()));
    record_bytes(*call.node, location.kind, reply->size_bytes);
    stats_.task_result_bytes += reply->size_bytes;
    ++(outcome->has_value() ? stats_.node_task_count : stats_.declined_task_count);
    finish_read(std::move(outcome));
  };
  auto send_request = [=, this, task = std::move(task),
                       amplification = order.amplification](CallIterator call) {
    proto::RunTaskRequest message;
    *message.mutable_chunk_id() = make_chunk_id(location.chunk);
    location.access.fill_message(*message.mutable_access());
    message.set_index_size_bytes(index_size_bytes);
    *message.mutable_task() = *task;
    message.set_amplification(amplification);
    return send_message<proto::RunTaskResponse>(call, std::move(message), verify, deliver);
  };
  unsent_calls_.emplace(order.output_fraction,
                        Call{&found->second, {read}, size_bytes, std::move(send_request)});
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
  while (true) {
    while (!unsent_calls_.empty() && !unsent_calls_.begin()->second.has_waiting_read()) {
      unsent_calls_.erase(unsent_calls_.begin());
    }
    link_share_.update_state(pending_bytes_ - std::min(stalled_bytes_, pending_bytes_),
                             !unsent_calls_.empty());
    if (unsent_calls_.empty()) return;
    const Duration longest_wait =
        calls_.empty() ? Duration::zero() : resources_.get_time() - calls_.front().start_time;
    if (!link_share_.admit_request(unsent_calls_.begin()->second.size_bytes, longest_wait)) return;
    send_call(std::move(unsent_calls_.extract(unsent_calls_.begin()).mapped()));
  }
}

void RangeFetcher::queue_call(Node& node) {
  struct PagesReply {
    PartResults parts;
    uint64_t request_cost_bytes;
  };
  const auto request = std::make_shared<const PageRequest>(std::exchange(node.queued_request, {}));
  const auto verify =
      [request](const Reply<proto::ReadChunksResponse>& reply) -> Result<PagesReply> {
    return PagesReply{FIDELIS_TRY(extract_parts(*request, reply)),
                      reply.message.request_cost_bytes()};
  };
  const auto deliver = [this, request](const Call& call, Result<PagesReply> reply) {
    if (!reply) return deliver_pages(call, *request, reply.get_error());
    resources_.read_sizer.record_request_cost(reply->request_cost_bytes);
    deliver_pages(call, *request, std::move(reply->parts));
  };
  auto send_request = [=, this](CallIterator call) {
    return send_message<proto::ReadChunksResponse>(call, make_read_message(*request), verify,
                                                   deliver);
  };
  const bool reads_tile_pages = std::ranges::any_of(
      request->parts, [](const RequestPart& part) { return part.kind != ChunkKind::kSite; });
  unsent_calls_.emplace(
      node.queued_output_fraction,
      Call{&node, std::exchange(node.queued_reads, {}), request->page_count * kPageBytes,
           std::move(send_request), reads_tile_pages});
}

void RangeFetcher::send_call(Call unsent_call) {
  const auto call = calls_.insert(calls_.end(), std::move(unsent_call));
  call->start_time = resources_.get_time();
  for (const std::weak_ptr<NodeRead>& weak_read : call->reads) {
    if (const auto read = weak_read.lock()) read->record_send(call->start_time);
  }
  call->node->pending_bytes += call->size_bytes;
  pending_bytes_ += call->size_bytes;
  call->cancel = std::exchange(call->send_request, {})(call);
}

RangeFetcher::Call RangeFetcher::finish_call(CallIterator call_iterator, Duration latency,
                                             Duration node_time, const Status& status) {
  Call call = std::move(*call_iterator);
  calls_.erase(call_iterator);
  Node& node = *call.node;
  node.pending_bytes -= call.size_bytes;
  pending_bytes_ -= call.size_bytes;
  if (call.reads.empty()) return call;
  NodeReadStats& node_stats = stats_.nodes[node.endpoint.node_id()];
  node_stats.machine = node.endpoint.machine();
  ++node_stats.request_count;
  node_stats.request_seconds += convert_to_seconds(latency);
  if (status) {
    node.health->record_response();
    resources_.hedge_policy.record_response({latency, call.longest_inactivity}, call.size_bytes);
    link_share_.record_response(call.size_bytes, latency - node_time, call.start_time + latency);
    return call;
  }
  ++node_stats.failed_request_count;
  if (status.has_code(ErrorCode::kCancelled) || may_be_server_fault(status.get_error())) {
    node.health->record_failure();
  }
  return call;
}

void RangeFetcher::deliver_pages(const Call& call, const PageRequest& request,
                                 Result<PartResults> results) {
  for (size_t i = 0; i < call.reads.size(); ++i) {
    const RequestPart& part = request.parts[i];
    auto result = results ? std::move((*results)[i]) : results.get_error();
    if (result) {
      record_bytes(*call.node, part.kind, part.page_count * kPageBytes);
    } else {
      result = record_error(*call.node, part.chunk, result.get_error());
    }
    if (const auto read = call.reads[i].lock()) static_cast<RangeRead&>(*read).finish_part(result);
  }
}

void RangeFetcher::record_bytes(const Node& node, ChunkKind kind, uint64_t size_bytes) {
  stats_.nodes[node.endpoint.node_id()].bytes_read += size_bytes;
  get_kind_bytes(stats_.bytes_read, kind) += size_bytes;
}

Error RangeFetcher::record_error(const Node& node, const ChunkKey& chunk, Error error) {
  // This scan did not cancel the call, so the node is shutting down.
  if (error.code == ErrorCode::kCancelled) error.code = ErrorCode::kUnavailable;
  if (error.code == ErrorCode::kCorruption) {
    ++stats_.corrupt_read_count;
    transport_.report_corruption(node.endpoint.address(), chunk);
  }
  return error.add_context(
      fmt::format("node_id={} machine={}", node.endpoint.node_id(), node.endpoint.machine()));
}

void RangeFetcher::check_requests(Duration inactivity_timeout) {
  detect_silent_nodes(inactivity_timeout);
  for (Call& call : calls_) {
    call.longest_inactivity = std::max(call.longest_inactivity, call.node->inactivity);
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

void RangeFetcher::detect_silent_nodes(Duration inactivity_timeout) {
  std::vector<NodeHealth*> silent_nodes;
  std::set<std::string_view> failed_machines;
  stalled_bytes_ = 0;
  for (auto& [node_id, node] : nodes_) {
    if (node.health->is_suspect()) stalled_bytes_ += node.pending_bytes;
    node.inactivity = node.pending_bytes > 0
                          ? transport_.get_inactivity_duration(node.endpoint.address())
                          : Duration::zero();
    const bool is_silent = node.inactivity >= inactivity_timeout;
    if (is_silent) silent_nodes.push_back(node.health.get());
    if (is_silent || (node.was_avoided && node.health->is_suspect())) {
      failed_machines.insert(node.endpoint.machine());
    }
  }
  // More failed machines than a stripe tolerates point to an overloaded client or network, which
  // parity reads would only load further. The RPC's own inactivity timeout then decides.
  if (failed_machines.size() > kParitySlotCount) return;
  for (NodeHealth* health : silent_nodes) health->record_failure();
}

}  // namespace fidelis
