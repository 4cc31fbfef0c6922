#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "base/time.h"

namespace fidelis {

using HostAddresses = std::vector<boost::asio::ip::address>;

/// Blocks in getaddrinfo(3). Errors: kUnavailable.
Result<HostAddresses> resolve_host_name(const std::string& host);

/// Resolves each host name on a thread of its own, so that a slow lookup delays no other name.
/// Asio's resolver runs all of an event loop's lookups in turn. Thread-safe.
class HostResolver {
 public:
  using ResolveFunction = std::function<Result<HostAddresses>(const std::string&)>;

  struct Lookup {
    /// Returns nothing while the lookup is pending. A slow one yields `previous_addresses`.
    std::optional<Result<HostAddresses>> poll_result() const;

    std::shared_future<Result<HostAddresses>> result;
    /// Of the name's latest successful lookup, even if its caller had given up; or empty.
    HostAddresses previous_addresses;
    TimePoint start_time;
  };

  /// A call of `resolve` may outlive the resolver.
  explicit HostResolver(ResolveFunction resolve = resolve_host_name)
      : resolve_(std::move(resolve)) {}

  /// Returns the pending lookup of `host`, or else a new one.
  /// Errors: kResourceExhausted when no thread can be started.
  Result<Lookup> start_lookup(const std::string& host);

 private:
  const ResolveFunction resolve_;
  Mutex mutex_;
  std::map<std::string, Lookup> latest_lookups_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
