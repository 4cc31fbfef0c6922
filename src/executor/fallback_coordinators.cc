#include "executor/fallback_coordinators.h"

#include <fmt/format.h>

#include "base/files.h"
#include "base/log.h"
#include "base/text.h"
#include "proto/membership.pb.h"
#include "rpc/host_port.h"
#include "rpc/rpc_client.h"

namespace fidelis {
namespace {

constexpr Duration kRequestTimeout = 2s;

std::string format_header(const std::vector<std::string>& configured_addresses) {
  return fmt::format("# For {}\n", fmt::join(configured_addresses, ","));
}

}  // namespace

FallbackCoordinators::FallbackCoordinators(std::filesystem::path path,
                                           std::vector<std::string> configured_addresses)
    : path_(std::move(path)), configured_addresses_(std::move(configured_addresses)) {
  if (path_.empty()) return;
  const Result<std::string> text = read_file(path_);
  const std::string header = format_header(configured_addresses_);
  if (!text || !text->starts_with(header)) return;
  for (const auto line : split_text(std::string_view(*text).substr(header.size()), '\n')) {
    if (parse_host_port(line)) saved_addresses_.emplace_back(line);
  }
}

void FallbackCoordinators::update_file(RpcClient& client, const std::string& address) const {
  if (path_.empty() || *has_answer_) return;
  proto::GetMembershipRequest request;
  for (const auto* addresses : {&configured_addresses_, &saved_addresses_})
    request.mutable_known_addresses()->Add(addresses->begin(), addresses->end());
  client.start_call<proto::GetMembershipResponse>(
      address, request, {.timeout = kRequestTimeout},
      [path = path_, header = format_header(configured_addresses_),
       has_answer = has_answer_](auto reply) {
        if (!reply || has_answer->exchange(true)) return;
        const auto& addresses = reply->message.fallback_addresses();
        if (addresses.empty()) return;
        const Status status = write_file_atomically(
            path, fmt::format("{}{}\n", header, fmt::join(addresses, "\n")), 0644);
        if (status) return;
        log_warning(
            "the configured coordinators are all in one rack; add [\"{}\"] to "
            "standby_coordinators, since they cannot be saved: {}",
            fmt::join(addresses, "\", \""), status.get_error().message);
      });
}

}  // namespace fidelis
