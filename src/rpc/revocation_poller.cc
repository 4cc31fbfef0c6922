#include "rpc/revocation_poller.h"

#include "proto/access.pb.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kPollTimeout = 2s;

}  // namespace

void RevocationPoller::poll_server(RpcClient& client, const std::string& address) {
  if (Clock::now() < next_poll_time_->load()) return;
  client.start_call<proto::ListRevokedServersResponse>(
      address, proto::ListRevokedServersRequest(), {.timeout = kPollTimeout},
      [next_time = next_poll_time_](auto reply) {
        if (!reply) return;
        const auto& fingerprints = reply->message.key_fingerprints();
        if (!fingerprints.empty()) {
          std::set<std::pair<std::string, std::string>> machines;
          for (const std::string& root : reply->message.root_fingerprints()) {
            for (const std::string& name : reply->message.machines()) machines.emplace(root, name);
          }
          const auto& replacements = reply->message.replacement_fingerprints();
          add_server_trust({.revoked_fingerprints = {fingerprints.begin(), fingerprints.end()},
                            .replacement_fingerprints = {replacements.begin(), replacements.end()},
                            .revoked_machines_by_root = std::move(machines)});
        }
        *next_time = Clock::now() + kPollInterval;
      });
}

}  // namespace fidelis
