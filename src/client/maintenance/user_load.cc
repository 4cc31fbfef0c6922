#include "client/maintenance/user_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "proto/coordinator.pb.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr Duration kStatsTimeout = 10s;

using StatsByAddress = std::map<std::string, proto::GetNodeStatsResponse>;

/// Replaces the values of `nodes`, and removes the nodes that are unavailable.
Result<StatsByAddress> refresh_node_stats(Session& session, StatsByAddress nodes) {
  std::map<std::string, std::future<Result<Reply<proto::GetNodeStatsResponse>>>> replies;
  for (const auto& [address, stats] : nodes) {
    replies[address] = session.get_rpc_client().submit_call<proto::GetNodeStatsResponse>(
        address, proto::GetNodeStatsRequest(), {.timeout = kStatsTimeout});
  }
  for (auto& [address, future] : replies) {
    auto reply = future.get();
    if (reply) {
      nodes[address] = std::move(reply->message);
      continue;
    }
    nodes.erase(address);
    if (nodes.empty() || reply.has_code(ErrorCode::kPermissionDenied)) return reply.get_error();
  }
  return nodes;
}

void add_node_load(const proto::GetNodeStatsResponse& before,
                   const proto::GetNodeStatsResponse& after,
                   std::map<std::string, UserLoad>& loads) {
  std::map<std::string, proto::UserStats> earlier_users;
  for (const proto::UserStats& user : before.users()) earlier_users[user.user_name()] = user;
  const double seconds = after.monotonic_seconds() - before.monotonic_seconds();
  for (const proto::UserStats& user : after.users()) {
    const proto::UserStats& earlier = earlier_users[user.user_name()];
    const auto compute_rate = [&](auto get_total) {
      return static_cast<double>((user.*get_total)() - (earlier.*get_total)()) / seconds;
    };
    UserLoad& load = loads[user.user_name()];
    load.user_name = user.user_name();
    load.busy_disk_count += compute_rate(&proto::UserStats::disk_seconds);
    load.disk_bytes_per_second += compute_rate(&proto::UserStats::disk_bytes);
    load.busy_thread_count += compute_rate(&proto::UserStats::task_seconds);
    load.sent_bytes_per_second += compute_rate(&proto::UserStats::sent_bytes);
    load.requests_per_second += compute_rate(&proto::UserStats::request_count);
    load.pending_request_count += user.pending_request_count();
  }
}

}  // namespace

Result<ClusterLoad> measure_cluster_load(Session& session, Duration interval) {
  const auto listing =
      FIDELIS_TRY(session.call_coordinator<proto::ListNodesResponse>(proto::ListNodesRequest()));
  StatsByAddress before;
  for (const proto::NodeEndpoint& node : listing.nodes()) before.try_emplace(node.address());
  before = FIDELIS_TRY(refresh_node_stats(session, before));
  std::this_thread::sleep_for(interval);
  const StatsByAddress after = FIDELIS_TRY(refresh_node_stats(session, before));

  ClusterLoad result{.interval = interval, .node_count = static_cast<size_t>(listing.nodes_size())};
  std::map<std::string, UserLoad> loads;
  for (const auto& [address, stats] : after) {
    if (stats.incarnation_id() != before[address].incarnation_id()) continue;
    add_node_load(before[address], stats, loads);
    ++result.measured_node_count;
  }
  for (const auto& [user_name, load] : loads) {
    if (load.disk_bytes_per_second + load.busy_thread_count + load.requests_per_second > 0 ||
        load.pending_request_count > 0) {
      result.users.push_back(load);
    }
  }
  std::ranges::sort(result.users, std::greater(), [](const UserLoad& load) {
    return std::pair(load.busy_disk_count + load.busy_thread_count, load.sent_bytes_per_second);
  });
  return result;
}

std::string format_load_text(const ClusterLoad& load) {
  size_t name_width = 4;
  for (const UserLoad& user : load.users) name_width = std::max(name_width, user.user_name.size());
  std::string text = fmt::format(
      "{} of {} nodes, over {:g} s\n"
      "{:{}}    DISKS  DISK_MB/S  THREADS  SENT_MB/S  REQUESTS/S  PENDING\n",
      load.measured_node_count, load.node_count, convert_to_seconds(load.interval), "USER",
      name_width);
  for (const UserLoad& user : load.users) {
    text += fmt::format("{:{}} {:8.2f} {:10.1f} {:8.2f} {:10.1f} {:11.0f} {:8}\n", user.user_name,
                        name_width, user.busy_disk_count, user.disk_bytes_per_second / 1e6,
                        user.busy_thread_count, user.sent_bytes_per_second / 1e6,
                        user.requests_per_second, user.pending_request_count);
  }
  return text;
}

std::string format_load_json(const ClusterLoad& load) {
  nlohmann::ordered_json json = {{"interval_seconds", convert_to_seconds(load.interval)},
                                 {"node_count", load.node_count},
                                 {"measured_node_count", load.measured_node_count},
                                 {"users", nlohmann::ordered_json::array()}};
  for (const UserLoad& user : load.users) {
    json["users"].push_back({{"user_name", user.user_name},
                             {"busy_disk_count", user.busy_disk_count},
                             {"disk_bytes_per_second", user.disk_bytes_per_second},
                             {"busy_thread_count", user.busy_thread_count},
                             {"sent_bytes_per_second", user.sent_bytes_per_second},
                             {"requests_per_second", user.requests_per_second},
                             {"pending_request_count", user.pending_request_count}});
  }
  return json.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + "\n";
}

}  // namespace fidelis
