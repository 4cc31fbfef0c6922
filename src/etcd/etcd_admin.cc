#include "etcd/etcd_admin.h"

#include <charconv>
#include <ranges>

#include "etcd/gateway_json.h"
#include "etcd/https_client.h"

namespace fidelis {
namespace {

using Json = nlohmann::json;
using gateway::get_field;
using gateway::get_integer;

constexpr Duration kRequestTimeout = 2s;
/// Short, because a probe delays the supervisor's next report.
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kProposalTimeout = 250ms;
/// "barrier" in base64. That key never exists.
constexpr std::string_view kBarrierKey = "YmFycmllcg==";
constexpr std::string_view kUrlScheme = "https://";

uint64_t get_header_integer(const Json& response, std::string_view name) {
  return get_integer<uint64_t>(get_field(response, "header"), name);
}

std::string get_peer_address(const Json& member) {
  const Json& urls = get_field(member, "peerURLs");
  if (!urls.is_array() || urls.empty() || !urls.front().is_string()) return "";
  return urls.front().get<std::string>().erase(0, kUrlScheme.size());
}

Status discard_response(const Result<Json>& response) {
  return response ? Status() : response.get_error();
}

/// `text` has Prometheus's text format.
MemberMetrics parse_metrics(std::string_view text) {
  constexpr std::string_view kReceivedPrefix = "etcd_network_peer_received_bytes_total{From=\"";
  MemberMetrics metrics;
  for (const auto range : std::views::split(text, '\n')) {
    const std::string_view line(range.begin(), range.end());
    const auto parse_value = [&](double& value) {
      const std::string_view number = line.substr(line.rfind(' ') + 1);
      std::from_chars(number.begin(), number.end(), value);
    };
    if (line.starts_with("etcd_disk_wal_fsync_duration_seconds_count ")) {
      parse_value(metrics.fsync_count);
    } else if (line.starts_with("etcd_disk_wal_fsync_duration_seconds_sum ")) {
      parse_value(metrics.fsync_seconds);
    } else if (line.starts_with(kReceivedPrefix)) {
      uint64_t member_id = 0;
      std::from_chars(line.begin() + kReceivedPrefix.size(), line.end(), member_id, 16);
      parse_value(metrics.received_bytes[member_id]);
    }
  }
  return metrics;
}

class GatewayAdmin final : public EtcdAdmin {
 public:
  explicit GatewayAdmin(TlsFiles tls) : tls_(std::move(tls)) {}

  Result<MemberStatus> get_status(const std::string& address) override;
  Result<Barrier> commit_barrier(const std::string& address) override;
  bool propose_barrier(const std::string& address) override;
  Result<MemberMetrics> read_metrics(const std::string& address) override;
  Result<std::vector<ListedMember>> list_members(const std::string& address) override;
  Status move_leader(const std::string& address, uint64_t member_id) override;
  Status add_learner(const std::string& address, const std::string& peer_address) override;
  Status promote_learner(const std::string& address, uint64_t member_id) override;
  Status remove_member(const std::string& address, uint64_t member_id) override;

 private:
  Result<nlohmann::json> post_request(const std::string& address, std::string_view path,
                                      const nlohmann::json& request);
  Result<std::string> post_probe(const std::string& address, std::string_view path,
                                 std::string body, Duration timeout);

  const TlsFiles tls_;
  std::map<std::string, EtcdClient> clients_;
  std::map<std::string, HttpsClient> probe_clients_;
};

Result<std::string> GatewayAdmin::post_probe(const std::string& address, std::string_view path,
                                             std::string body, Duration timeout) {
  HttpsClient& client = probe_clients_.try_emplace(address, address, tls_).first->second;
  return client.post_request(path, std::move(body), timeout);
}

Result<Json> GatewayAdmin::post_request(const std::string& address, std::string_view path,
                                        const Json& request) {
  EtcdClient& client = clients_.try_emplace(address, address, tls_).first->second;
  return client.post_request(path, request, kRequestTimeout);
}

Result<MemberStatus> GatewayAdmin::get_status(const std::string& address) {
  const Json status = FIDELIS_TRY(post_request(address, "/v3/maintenance/status", Json::object()));
  return MemberStatus{
      get_header_integer(status, "member_id"),   get_integer<uint64_t>(status, "leader"),
      get_integer<uint64_t>(status, "dbSize"),   get_field(status, "errors").dump(),
      status.value("isLearner", false),          get_integer<uint64_t>(status, "raftTerm"),
      get_integer<uint64_t>(status, "raftIndex")};
}

Result<Barrier> GatewayAdmin::commit_barrier(const std::string& address) {
  const Json response =
      FIDELIS_TRY(post_request(address, "/v3/kv/deleterange", {{"key", kBarrierKey}}));
  return Barrier{get_header_integer(response, "cluster_id"),
                 get_header_integer(response, "raft_term")};
}

bool GatewayAdmin::propose_barrier(const std::string& address) {
  const std::string body = Json{{"key", kBarrierKey}}.dump();
  return static_cast<bool>(post_probe(address, "/v3/kv/deleterange", body, kProposalTimeout));
}

Result<MemberMetrics> GatewayAdmin::read_metrics(const std::string& address) {
  return parse_metrics(FIDELIS_TRY(post_probe(address, "/metrics", "", kProbeTimeout)));
}

Result<std::vector<ListedMember>> GatewayAdmin::list_members(const std::string& address) {
  const Json list = FIDELIS_TRY(post_request(address, "/v3/cluster/member/list", Json::object()));
  std::vector<ListedMember> members;
  for (const Json& member : list.value("members", Json::array())) {
    members.push_back({get_integer<uint64_t>(member, "ID"), get_peer_address(member),
                       member.value("isLearner", false)});
  }
  return members;
}

Status GatewayAdmin::move_leader(const std::string& address, uint64_t member_id) {
  return discard_response(post_request(address, "/v3/maintenance/transfer-leadership",
                                       {{"targetID", std::to_string(member_id)}}));
}

Status GatewayAdmin::add_learner(const std::string& address, const std::string& peer_address) {
  const Json urls = Json::array({std::string(kUrlScheme) + peer_address});
  return discard_response(
      post_request(address, "/v3/cluster/member/add", {{"peerURLs", urls}, {"isLearner", true}}));
}

Status GatewayAdmin::promote_learner(const std::string& address, uint64_t member_id) {
  return discard_response(
      post_request(address, "/v3/cluster/member/promote", {{"ID", std::to_string(member_id)}}));
}

Status GatewayAdmin::remove_member(const std::string& address, uint64_t member_id) {
  return discard_response(
      post_request(address, "/v3/cluster/member/remove", {{"ID", std::to_string(member_id)}}));
}

}  // namespace

std::unique_ptr<EtcdAdmin> make_etcd_admin(TlsFiles tls) {
  return std::make_unique<GatewayAdmin>(std::move(tls));
}

}  // namespace fidelis
