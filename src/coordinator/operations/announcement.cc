#include "coordinator/operations/announcement.h"

#include <future>
#include <vector>

#include "proto/stripe.pb.h"

namespace fidelis {

void send_announcement(RpcClient& rpc_client, std::span<const std::string> addresses,
                       const google::protobuf::MessageLite& request, Duration silent_timeout,
                       Duration busy_timeout) {
  constexpr Duration kPollInterval = 100ms;
  std::vector<std::future<Result<Reply<proto::Empty>>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(
        rpc_client.submit_call<proto::Empty>(address, request, {.timeout = busy_timeout}));
  }
  TimePoint check_time = Clock::now() + silent_timeout;
  for (size_t index = 0; index < calls.size(); ++index) {
    while (calls[index].wait_until(check_time) == std::future_status::timeout &&
           rpc_client.get_inactivity_duration(addresses[index]) < silent_timeout / 2) {
      check_time = Clock::now() + kPollInterval;
    }
  }
}

}  // namespace fidelis
