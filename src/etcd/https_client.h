#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "base/running_clock.h"
#include "base/time.h"
#include "rpc/identity.h"

namespace fidelis {

/// Posts requests to one server over HTTP/1.1 and mutual TLS, on the calling thread. The server's
/// certificate must come from the CA; its host name is not compared. Thread-safe.
/// Errors: kUnavailable, kTimeout.
class HttpsClient {
 public:
  HttpsClient(std::string address, TlsFiles tls);
  ~HttpsClient();

  /// Returns the response body, whatever the HTTP status. `should_stop` is called several times a
  /// second until the response arrives, and may block. If it returns true, the request times out.
  Result<std::string> post_request(std::string_view path, std::string body, Duration timeout,
                                   const std::function<bool()>& should_stop = {});

  /// Passes each line of a streamed response to `consume_line`, and returns its first error.
  /// Succeeds only when `should_stop` returns true. `timeout` covers sending the request.
  Status stream_lines(std::string_view path, std::string body, Duration timeout,
                      const std::function<Status(std::string_view)>& consume_line,
                      const std::function<bool()>& should_stop);

 private:
  class Connection;

  Result<std::unique_ptr<Connection>> open_connection(TimePoint deadline) const;
  Result<std::unique_ptr<Connection>> take_connection(TimePoint deadline);

  const std::string address_;
  const TlsFiles tls_;
  /// A request that times out has an unknown outcome, so a stall of this process does not count.
  RunningClock clock_;
  Mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
