#include "coordinator/membership/etcd_admin.h"

#include <nlohmann/json.hpp>

namespace fidelis {
namespace {

using Json = nlohmann::json;

constexpr Duration kRequestTimeout = 2s;
constexpr std::string_view kUrlScheme = "https://";

std::string get_text(const Json& object, const char* pointer) {
  const Json::json_pointer path(pointer);
  return object.contains(path) && object.at(path).is_string() ? object.at(path).get<std::string>()
                                                              : "";
}

uint64_t get_unsigned(const Json& object, const char* pointer) {
  return std::strtoull(get_text(object, pointer).c_str(), nullptr, 10);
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
  return MemberStatus{get_unsigned(status, "/header/member_id"), get_unsigned(status, "/leader")};
}

Result<Barrier> EtcdAdmin::commit_barrier(const std::string& address) {
  // Deletes the key "barrier", which never exists.
  const Json response =
      FIDELIS_TRY(post_request(address, "/v3/kv/deleterange", {{"key", "YmFycmllcg=="}}));
  return Barrier{get_unsigned(response, "/header/cluster_id"),
                 get_unsigned(response, "/header/raft_term")};
}

Result<std::vector<ListedMember>> EtcdAdmin::list_members(const std::string& address) {
  const Json list = FIDELIS_TRY(post_request(address, "/v3/cluster/member/list", Json::object()));
  std::vector<ListedMember> members;
  for (const Json& member : list.value("members", Json::array())) {
    std::string url = get_text(member, "/peerURLs/0");
    members.push_back({get_unsigned(member, "/ID"), url.erase(0, kUrlScheme.size()),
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
