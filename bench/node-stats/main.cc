// Prints the traffic counters of every node that answers, one JSON line per node.
#include <google/protobuf/util/json_util.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/files.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"
#include "proto/node.pb.h"

namespace fidelis::bench {
namespace {

/// Returns the nodes that have answered.
Result<proto::ListNodesResponse> print_node_stats(Session& session,
                                                  const proto::ListNodesResponse& listing,
                                                  const proto::GetNodeStatsRequest& request) {
  proto::ListNodesResponse live_nodes;
  std::vector<std::future<Result<Reply<proto::GetNodeStatsResponse>>>> replies;
  for (const proto::NodeEndpoint& node : listing.nodes()) {
    replies.push_back(
        session.get_rpc_client().submit_call<proto::GetNodeStatsResponse>(node.address(), request));
  }
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  for (int index = 0; index < listing.nodes_size(); ++index) {
    const auto reply = replies[index].get();
    if (!reply && reply.get_error().is_retryable()) continue;
    if (!reply) return reply.get_error();
    std::string text;
    FIDELIS_CHECK(google::protobuf::util::MessageToJsonString(reply->message, &text, options).ok());
    fmt::print("{{\"node_id\":{},\"stats\":{}}}\n", listing.nodes(index).node_id(), text);
    *live_nodes.add_nodes() = listing.nodes(index);
  }
  return live_nodes;
}

/// The later samples use the first one's connections, so all nodes answer at nearly the same time.
Status print_samples(const std::string& config_path, const proto::GetNodeStatsRequest& request,
                     const std::vector<double>& repeat_unix_seconds) {
  const auto session =
      FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file(config_path)), 4));
  auto listing =
      FIDELIS_TRY(session->call_coordinator<proto::ListNodesResponse>(proto::ListNodesRequest()));
  listing = FIDELIS_TRY(print_node_stats(*session, listing, request));
  for (const double seconds : repeat_unix_seconds) {
    std::this_thread::sleep_until(std::chrono::system_clock::time_point() +
                                  convert_from_seconds(seconds));
    fmt::print("\n");
    listing = FIDELIS_TRY(print_node_stats(*session, listing, {}));
  }
  return {};
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  fidelis::raise_descriptor_limit();
  std::string config_path;
  fidelis::proto::GetNodeStatsRequest request;
  std::vector<double> repeat_unix_seconds;
  CLI::App application("Prints the traffic counters of every node");
  application.add_option("--config", config_path, "client.toml; default $FIDELIS_CONFIG");
  application.add_flag_callback(
      "--drop-caches", [&] { request.set_drops_cache(true); }, "Empty the nodes' RAM caches");
  application.add_option("--repeat-at", repeat_unix_seconds,
                         "Unix times of further samples, each after an empty line");
  CLI11_PARSE(application, argument_count, arguments);

  const fidelis::Status status =
      fidelis::bench::print_samples(config_path, request, repeat_unix_seconds);
  if (!status) fmt::print(stderr, "fidelis-node-stats: {}\n", status.get_error().message);
  return status ? 0 : 1;
}
