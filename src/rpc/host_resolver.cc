#include "rpc/host_resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/fork_guard.h"

namespace fidelis {
namespace {

/// Shorter than the inactivity after which a scan avoids a node.
constexpr Duration kSlowLookupDuration = 150ms;

bool is_finished(const HostResolver::Lookup& lookup) {
  return lookup.result.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace

Result<HostAddresses> resolve_host_name(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  HostAddresses addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "", error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (addresses.empty()) return Error{ErrorCode::kUnavailable, error.message()};
  return addresses;
}

std::optional<Result<HostAddresses>> HostResolver::Lookup::poll_result() const {
  if (is_finished(*this)) return result.get();
  if (previous_addresses.empty() || Clock::now() < start_time + kSlowLookupDuration) {
    return std::nullopt;
  }
  return previous_addresses;
}

Result<HostResolver::Lookup> HostResolver::start_lookup(const std::string& host) {
  const MutexLock lock(mutex_);
  Lookup& lookup = latest_lookups_[host];
  if (lookup.result.valid()) {
    if (!is_finished(lookup)) return lookup;
    if (const auto& addresses = lookup.result.get()) lookup.previous_addresses = *addresses;
  }
  std::packaged_task<Result<HostAddresses>()> task(std::bind_front(resolve_, host));
  auto result = task.get_future();
  try {
    // getaddrinfo() cannot be cancelled, and must not delay the exit of a command.
    const ForkGuard guard;
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kResourceExhausted, "cannot start a thread to resolve host={}: {}",
                      host, error.what());
  }
  lookup.result = std::move(result);
  lookup.start_time = Clock::now();
  return lookup;
}

}  // namespace fidelis
