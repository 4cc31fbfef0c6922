#include "rpc/access_reports.h"

#include <algorithm>
#include <vector>

namespace fidelis {

AccessReports fetch_access_reports(RpcClient& rpc_client, std::span<const std::string> addresses,
                                   const std::string& machine, const std::string& user_key) {
  constexpr Duration kReportTimeout = 1s;
  std::vector<std::future<Result<Reply<proto::GetAccessReportResponse>>>> calls;
  calls.reserve(addresses.size());
  proto::GetAccessReportRequest request;
  request.set_machine(machine);
  request.set_user_key(user_key);
  for (const std::string& address : addresses) {
    calls.push_back(rpc_client.submit_call<proto::GetAccessReportResponse>(
        address, request, {.timeout = kReportTimeout}));
  }
  AccessReports reports;
  std::vector<int64_t> times;
  std::set<std::string> merged_lists;
  for (size_t index = 0; index < calls.size(); ++index) {
    const auto reply = calls[index].get();
    if (!reply) continue;
    reports.reporter_addresses.insert(addresses[index]);
    if (merged_lists.insert(reply->message.revocations().SerializeAsString()).second) {
      reports.revocations.MergeFrom(reply->message.revocations());
    }
    reports.root_fingerprints.insert(reply->message.root_fingerprint());
    const auto& replacements = reply->message.replacement_fingerprints();
    reports.replacement_fingerprints.insert(replacements.begin(), replacements.end());
    reports.machine_keys.MergeFrom(reply->message.machine_keys());
    reports.ended_user_count += reply->message.has_user_ended();
    times.push_back(reply->message.unix_seconds());
  }
  reports.has_majority = 2 * times.size() > addresses.size();
  std::ranges::sort(times);
  if (!times.empty()) reports.unix_seconds = times[(times.size() - 1) / 2];
  return reports;
}

}  // namespace fidelis
