#include "etcd/etcd_admin.h"

#include "etcd/gateway_json.h"

namespace fidelis {
namespace {

using Json = nlohmann::json;
using gateway::get_field;
using gateway::get_integer;

constexpr Duration kRequestTimeout = 2s;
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

}  // namespace

Result<Json> EtcdAdmin::post_request(const std::string& address, std::string_view path,
                                     const Json& request) {
  EtcdClient& client = clients_.try_emplace(address, address, tls_).first->second;
  return client.post_request(path, request, kRequestTimeout);
}

Result<MemberStatus> EtcdAdmin::get_status(const std::string& address) {
  const Json status = FIDELIS_TRY(post_request(address, "/v3/maintenance/status", Json::object()));
  return MemberStatus{get_header_integer(status, "member_id"),
                      get_integer<uint64_t>(status, "leader"),
                      get_integer<uint64_t>(status, "dbSize"), get_field(status, "errors").dump(),
                      status.value("isLearner", false)};
}

Result<Barrier> EtcdAdmin::commit_barrier(const std::string& address) {
  // Deletes the key "barrier", which never exists.
  const Json response =
      FIDELIS_TRY(post_request(address, "/v3/kv/deleterange", {{"key", "YmFycmllcg=="}}));
  return Barrier{get_header_integer(response, "cluster_id"),
                 get_header_integer(response, "raft_term")};
}

Result<std::vector<ListedMember>> EtcdAdmin::list_members(const std::string& address) {
  const Json list = FIDELIS_TRY(post_request(address, "/v3/cluster/member/list", Json::object()));
  std::vector<ListedMember> members;
  for (const Json& member : list.value("members", Json::array())) {
    members.push_back({get_integer<uint64_t>(member, "ID"), get_peer_address(member),
                       member.value("isLearner", false)});
  }
  return members;
}

Status EtcdAdmin::move_leader(const std::string& address, uint64_t member_id) {
  return discard_response(post_request(address, "/v3/maintenance/transfer-leadership",
                                       {{"targetID", std::to_string(member_id)}}));
}

Status EtcdAdmin::add_learner(const std::string& address, const std::string& peer_address) {
  const Json urls = Json::array({std::string(kUrlScheme) + peer_address});
  return discard_response(
      post_request(address, "/v3/cluster/member/add", {{"peerURLs", urls}, {"isLearner", true}}));
}

Status EtcdAdmin::promote_learner(const std::string& address, uint64_t member_id) {
  return discard_response(
      post_request(address, "/v3/cluster/member/promote", {{"ID", std::to_string(member_id)}}));
}

Status EtcdAdmin::remove_member(const std::string& address, uint64_t member_id) {
  return discard_response(
      post_request(address, "/v3/cluster/member/remove", {{"ID", std::to_string(member_id)}}));
}

}  // namespace fidelis
