#include "executor/range_fetcher.h"

#include <algorithm>
#include <set>

#include "base/rack_label.h"
#include "cluster/failover_mode.h"
#include "executor/tuning.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

uint64_t& get_kind_bytes(ChunkKindBytes& bytes, ChunkKind kind) {
  switch (kind) {
    case ChunkKind::kSampleMajor:
      return bytes.sample_major;
    case ChunkKind::kPositionMajor:
      return bytes.position_major;
    case ChunkKind::kSite:
      return bytes.site;
    case ChunkKind::kSparse:
      return bytes.sparse;
    case ChunkKind::kParity:
      break;
  }
  return bytes.parity;
}

double get_disk_rate(const proto::NodeLoad& load) {
  return load.disk_bytes_per_second() > 0 ? load.disk_bytes_per_second()
                                          : tuning::kDefaultDiskBytesPerSecond;
}

Error make_unknown_node_error(uint32_t node_id) {
  return make_error(ErrorCode::kUnavailable, "no address for node_id={}", node_id);
}

/// Collects machines that seem to have failed.
class FailedMachines {
 public:
  /// `endpoint` must outlive this object.
  void add_node(const proto::NodeEndpoint& endpoint) {
    if (machines_.insert(endpoint.machine()).second)
      ++machine_counts_[normalize_rack_label(endpoint.rack())];
  }
  size_t get_machine_count() const { return machines_.size(); }
  /// Whether they are at most 3 besides one rack. More point to an overloaded observer or network.
  bool is_plausible() const {
    size_t max_count = 0;
    for (const auto& [rack, count] : machine_counts_) {
      if (!rack.empty()) max_count = std::max(max_count, count);
    }
    return machines_.size() - max_count <= kParitySlotCount;
  }

 private:
  std::set<std::string_view> machines_;
  /// By rack.
  std::map<std::string, size_t> machine_counts_;
};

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
  for (const Call& call : calls_) call.stop_source.request_stop();
}

void RangeFetcher::update_nodes(const NodeEndpoints& endpoints) {
  transport_.update_nodes(endpoints, /*slot_count=*/0);
  std::set<std::string_view> machines;
  FailedMachines failed_machines;
  for (const proto::NodeEndpoint& endpoint : endpoints) {
    machines.insert(endpoint.machine());
    if (!endpoint.is_live()) failed_machines.add_node(endpoint);
  }
  // A coordinator that has just started or is overloaded misses the heartbeats of many machines.
  const bool trusts_hints =
      failed_machines.is_plausible() || failed_machines.get_machine_count() <= machines.size() / 4;
  const TimePoint now = resources_.get_time();
  for (const proto::NodeEndpoint& endpoint : endpoints) {
    Node& node = nodes_[endpoint.node_id()];
    node.endpoint = endpoint;
    if (!node.health) node.health = resources_.node_health.get_health(endpoint.node_id());
    if (trusts_hints && !is_failover_disabled()) node.health->record_hint(endpoint.is_live(), now);
    node.health->set_disk_slowdown(endpoint.load().disk_slowdown());
  }
  std::vector<const proto::NodeLoad*> loads;
  loads.reserve(nodes_.size());
  for (const auto& [node_id, node] : nodes_) loads.push_back(&node.endpoint.load());
  disk_speeds_ = DiskSpeeds(loads);
}

void RangeFetcher::report_corruption(const ChunkLocation& location) {
  const auto found = nodes_.find(location.node_id);
  if (found == nodes_.end()) return;
  transport_.report_corruption(found->second.endpoint.address(), location.chunk, location.access);
}

std::string RangeFetcher::get_machine(uint32_t node_id) const {
  const auto found = nodes_.find(node_id);
  return found != nodes_.end() ? found->second.endpoint.machine() : "";
}

bool RangeFetcher::check_slow_disk(Node& node) {
  node.endpoint.mutable_load()->set_disk_slowdown(node.health->get_disk_slowdown());
  if (!disk_speeds_.is_slow(node.endpoint.load())) return false;
  node.health->probe_node(transport_, resources_.get_time, node.endpoint.address());
  return true;
}

SourceLoad RangeFetcher::get_source_load(uint32_t node_id) {
  const auto found = nodes_.find(node_id);
  const bool is_known = found != nodes_.end();
  const bool is_slow = is_known && check_slow_disk(found->second);
  const proto::NodeLoad& median_load = disk_speeds_.get_median_load();
  const proto::NodeLoad& load = is_known ? found->second.endpoint.load() : median_load;
  // The slowdowns of healthy disks differ only by noise.
  const double slowdown = std::max(1.0F, (is_slow ? load : median_load).disk_slowdown());
  return {load.active_user_count(), get_disk_rate(load) / slowdown,
          is_known ? static_cast<double>(found->second.backlog_bytes) : 0,
          load.disk_seek_seconds() * get_disk_rate(load), is_slow};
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

  const uint64_t max_page_count = resources_.read_sizer.get_request_page_count();
  std::vector<RequestPart> parts =
      read->plan_parts(ranges, max_page_count, std::move(order.predecessor), order.trim);
  if (read->is_complete()) return finish_later(std::vector<Fragment>());
  if (found == nodes_.end()) return finish_later(make_unknown_node_error(location.node_id));
  Node& node = found->second;
  const bool is_delegated = location.access.reconstruction == proto::RECONSTRUCTION_LOCAL_PARITY;
  for (RequestPart& part : parts) {
    part.amplification = order.amplification;
    if (node.page_request.page_count + part.page_count > max_page_count ||
        node.open_reads.is_delegated != is_delegated) {
      close_page_request(node);
    }
    node.open_reads.is_delegated = is_delegated;
    add_part(node, node.open_reads, read, part.page_count * kPageBytes, order);
    node.page_request.page_count += part.page_count;
    node.page_request.parts.push_back(std::move(part));
  }
  return read;
}

template <typename Response, typename Request, typename Verify, typename Deliver>
void RangeFetcher::send_message(CallIterator call, Request message, Verify verify,
                                Deliver deliver) {
  message.set_traffic_class(traffic_class_);
  // A disk serves the requests of one scan ID in order, so in a decoder node, which has no
  // session and serves all users, short ones get an ID of their own.
  constexpr uint64_t kMaxShortCallBytes = 128 << 10;
  const bool is_short_decode = !resources_.session && call->size_bytes <= kMaxShortCallBytes;
  message.set_scan_id(is_short_decode ? ~scan_id_ : scan_id_);
  const bool is_small = traffic_class_ == proto::TRAFFIC_CLASS_SCAN && !call->reads_tile_pages &&
                        call->size_bytes <= Transport::kMaxSmallCallBytes;
  (transport_.*(is_small ? &Transport::start_small_call : &Transport::start_call))(
      call->node->endpoint.address(), message,
      {.timeout = tuning::kRequestTimeout,
       .stop_token = call->stop_source.get_token(),
       .waits_for_slow_server = true},
      [this, call, verify, deliver, loop = loop_, get_time = resources_.get_time,
       start_time = call->start_time](Result<Reply<Buffer>> raw_reply) {
        const auto reply = RpcClient::parse_reply<Response>(std::move(raw_reply));
        const Duration latency = get_time() - start_time;
        const Duration node_time = std::chrono::microseconds(
            reply ? std::min<uint64_t>(reply->message.node_microseconds(), latency / 1us) : 0);
        // Verified here, while the decrypted bytes are still in this core's cache.
        auto result = reply ? verify(*reply) : reply.get_error();
        loop->post_event([this, call, deliver, latency, node_time, result = std::move(result),
                          load = reply ? reply->message.load() : proto::NodeLoad()]() mutable {
          if (result) {
            *call->node->endpoint.mutable_load() = load;
            call->node->health->set_disk_slowdown(load.disk_slowdown());
          }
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
  const auto found = nodes_.find(location.node_id);
  if (found == nodes_.end()) {
    loop_->post_event([weak_read = std::weak_ptr(read), node_id = location.node_id] {
      if (const auto locked = weak_read.lock()) locked->callback(make_unknown_node_error(node_id));
    });
    return read;
  }
  Node& node = found->second;
  if (node.task_parts.size() == kMaxRequestTaskCount ||
      node.open_tasks.size_bytes + size_bytes > tuning::kMaxTaskResponseBytes) {
    close_task_request(node);
  }
  add_part(node, node.open_tasks, read, size_bytes, order);
  node.task_parts.push_back({location, index_size_bytes, std::move(task), order.amplification});
  return read;
}

void RangeFetcher::add_part(Node& node, OpenRequest& request, std::weak_ptr<NodeRead> read,
                            uint64_t size_bytes, const ReadOrder& order) {
  if (request.reads.empty()) {
    queued_nodes_.push_back(&node);
    request.output_fraction = order.output_fraction;
  }
  request.output_fraction = std::min(request.output_fraction, order.output_fraction);
  request.reads.push_back(std::move(read));
  request.size_bytes += size_bytes;
  const uint64_t input_bytes = std::max(size_bytes, order.input_bytes);
  request.input_bytes += input_bytes;
  node.backlog_bytes += input_bytes;
  unsent_bytes_ += size_bytes;
}

void RangeFetcher::close_requests() {
  for (Node* node : queued_nodes_) {
    close_page_request(*node);
    close_task_request(*node);
  }
  queued_nodes_.clear();
}

void RangeFetcher::flush_requests() {
  close_requests();
  while (true) {
    while (!unsent_calls_.empty() && !unsent_calls_.begin()->second.has_waiting_read()) {
      const Call call = std::move(unsent_calls_.extract(unsent_calls_.begin()).mapped());
      call.node->backlog_bytes -= call.input_bytes;
      unsent_bytes_ -= call.size_bytes;
    }
    link_share_.update_state(
        pending_bytes_ - std::min(stalled_bytes_ + delegated_bytes_, pending_bytes_),
        unsent_bytes_);
    if (unsent_calls_.empty()) return;
    const Duration longest_wait =
        calls_.empty() ? Duration::zero() : resources_.get_time() - calls_.front().start_time;
    if (!link_share_.admit_request(unsent_calls_.begin()->second.size_bytes, longest_wait)) return;
    send_call(std::move(unsent_calls_.extract(unsent_calls_.begin()).mapped()));
  }
}

void RangeFetcher::close_page_request(Node& node) {
  if (node.open_reads.reads.empty()) return;
  struct PagesReply {
    PartResults parts;
    uint64_t request_cost_bytes;
  };
  const auto request = std::make_shared<const PageRequest>(std::exchange(node.page_request, {}));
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
  Call& queued = queue_call(node, node.open_reads, [=, this](CallIterator call) {
    send_message<proto::ReadChunksResponse>(call, make_read_message(*request), verify, deliver);
  });
  queued.reads_tile_pages = std::ranges::any_of(
      request->parts, [](const RequestPart& part) { return part.kind != ChunkKind::kSite; });
}

void RangeFetcher::close_task_request(Node& node) {
  if (node.open_tasks.reads.empty()) return;
  const auto parts =
      std::make_shared<const std::vector<TaskPart>>(std::exchange(node.task_parts, {}));
  const auto verify = [count = parts->size()](const Reply<proto::RunTasksResponse>& reply) {
    return extract_task_replies(count, reply);
  };
  const auto deliver = [this, parts](const Call& call, Result<std::vector<TaskReply>> replies) {
    deliver_tasks(call, *parts, std::move(replies));
  };
  queue_call(node, node.open_tasks, [=, this](CallIterator call) {
    send_message<proto::RunTasksResponse>(call, make_tasks_message(*parts), verify, deliver);
  });
}

RangeFetcher::Call& RangeFetcher::queue_call(Node& node, OpenRequest& request,
                                             std::function<void(CallIterator)> send_request) {
  OpenRequest closed = std::exchange(request, {});
  return unsent_calls_
      .emplace(closed.output_fraction,
               Call{&node, std::move(closed.reads), closed.size_bytes, closed.input_bytes,
                    std::move(send_request), closed.is_delegated})
      ->second;
}

void RangeFetcher::send_call(Call unsent_call) {
  const auto call = calls_.insert(calls_.end(), std::move(unsent_call));
  call->start_time = resources_.get_time();
  for (const std::weak_ptr<NodeRead>& weak_read : call->reads) {
    if (const auto read = weak_read.lock()) read->record_send(call->start_time);
  }
  call->node->pending_bytes += call->size_bytes;
  pending_bytes_ += call->size_bytes;
  if (call->is_delegated) delegated_bytes_ += call->size_bytes;
  unsent_bytes_ -= call->size_bytes;
  std::exchange(call->send_request, {})(call);
}

RangeFetcher::Call RangeFetcher::finish_call(CallIterator call_iterator, Duration latency,
                                             Duration node_time, const Status& status) {
  Call call = std::move(*call_iterator);
  calls_.erase(call_iterator);
  Node& node = *call.node;
  node.backlog_bytes -= call.input_bytes;
  node.pending_bytes -= call.size_bytes;
  pending_bytes_ -= call.size_bytes;
  if (call.is_delegated) delegated_bytes_ -= call.size_bytes;
  if (call.reads.empty()) return call;
  NodeReadStats& node_stats = stats_.nodes[node.endpoint.node_id()];
  node_stats.machine = node.endpoint.machine();
  ++node_stats.request_count;
  node_stats.request_seconds += convert_to_seconds(latency);
  if (status) {
    node.health->record_response(call.start_time + latency);
    // A few slow disks would otherwise decide the typical latency, and so prevent their own hedges.
    if (!disk_speeds_.is_slow(node.endpoint.load()))
      resources_.hedge_policy.record_response({latency, call.longest_inactivity}, call.size_bytes);
    link_share_.record_response(call.size_bytes, latency - node_time, node_time,
                                call.start_time + latency);
    return call;
  }
  ++node_stats.failed_request_count;
  if (status.has_code(ErrorCode::kCancelled) || may_be_server_fault(status.get_error())) {
    node.health->record_failure(call.start_time + latency);
  }
  return call;
}

void RangeFetcher::deliver_pages(const Call& call, const PageRequest& request,
                                 Result<PartResults> results) {
  for (size_t i = 0; i < call.reads.size(); ++i) {
    const RequestPart& part = request.parts[i];
    auto result = results ? std::move((*results)[i]) : results.get_error();
    if (result) {
      record_bytes(*call.node, part.kind, part.get_wire_size());
    } else {
      result = record_error(*call.node, part.chunk, part.access, result.get_error());
    }
    if (const auto read = call.reads[i].lock()) static_cast<RangeRead&>(*read).finish_part(result);
  }
}

void RangeFetcher::deliver_tasks(const Call& call, std::span<const TaskPart> parts,
                                 Result<std::vector<TaskReply>> replies) {
  for (size_t i = 0; i < parts.size(); ++i) {
    const ChunkLocation& location = parts[i].location;
    TaskOutcome outcome = replies ? std::move((*replies)[i].outcome) : replies.get_error();
    if (outcome) {
      record_bytes(*call.node, location.kind, (*replies)[i].size_bytes);
      stats_.task_result_bytes += (*replies)[i].size_bytes;
      ++(outcome->has_value() ? stats_.node_task_count : stats_.declined_task_count);
    } else {
      outcome = record_error(*call.node, location.chunk, location.access, outcome.get_error());
    }
    if (const auto read = call.reads[i].lock()) {
      static_cast<TaskRead&>(*read).callback(std::move(outcome));
    }
  }
}

void RangeFetcher::record_bytes(const Node& node, ChunkKind kind, uint64_t size_bytes) {
  stats_.nodes[node.endpoint.node_id()].bytes_read += size_bytes;
  get_kind_bytes(stats_.bytes_read, kind) += size_bytes;
}

Error RangeFetcher::record_error(const Node& node, const ChunkKey& chunk, const ChunkAccess& access,
                                 Error error) {
  // This scan did not cancel the call, so the node is shutting down.
  if (error.code == ErrorCode::kCancelled) error.code = ErrorCode::kUnavailable;
  if (error.code == ErrorCode::kCorruption) {
    ++stats_.corrupt_read_count;
    transport_.report_corruption(node.endpoint.address(), chunk, access);
  }
  return error.add_context(
      fmt::format("node_id={} machine={}", node.endpoint.node_id(), node.endpoint.machine()));
}

void RangeFetcher::check_requests(Duration inactivity_timeout) {
  detect_unresponsive_nodes(inactivity_timeout);
  for (Call& call : calls_) {
    call.longest_inactivity = std::max(call.longest_inactivity, call.node->inactivity);
    if (!call.reads.empty() && !call.has_waiting_read()) {
      call.reads.clear();
      call.stop_source.request_stop();
    }
  }
}

void RangeFetcher::probe_late_nodes(TimePoint start_time) {
  for (const Call& call : calls_) {
    if (call.start_time >= start_time) return;
    call.node->health->probe_node(transport_, resources_.get_time, call.node->endpoint.address());
  }
}

Duration RangeFetcher::get_common_request_age(TimePoint now) const {
  FailedMachines machines;
  for (const Call& call : calls_) {
    machines.add_node(call.node->endpoint);
    if (!machines.is_plausible()) return now - call.start_time;
  }
  return {};
}

void RangeFetcher::detect_unresponsive_nodes(Duration inactivity_timeout) {
  std::vector<Node*> unresponsive_nodes;
  FailedMachines failed_machines;
  stalled_bytes_ = 0;
  for (auto& [node_id, node] : nodes_) {
    if (node.pending_bytes > 0 && (node.health->is_suspect() || check_slow_disk(node)))
      stalled_bytes_ += node.pending_bytes;
    node.inactivity = node.pending_bytes > 0
                          ? transport_.get_inactivity_duration(node.endpoint.address())
                          : Duration::zero();
    const bool is_unresponsive = node.inactivity >= inactivity_timeout;
    if (is_unresponsive) unresponsive_nodes.push_back(&node);
    if (is_unresponsive || (node.was_avoided && node.health->is_suspect())) {
      failed_machines.add_node(node.endpoint);
    }
  }
  // Parity reads would load an overloaded client or network further. The RPC's own inactivity
  // timeout then decides.
  if (!failed_machines.is_plausible() || is_failover_disabled()) return;
  for (Node* node : unresponsive_nodes) {
    if (!node->health->is_suspect()) stalled_bytes_ += node->pending_bytes;
    node->health->record_failure(resources_.get_time());
  }
}

}  // namespace fidelis
