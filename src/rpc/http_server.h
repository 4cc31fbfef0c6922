#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/result.h"

namespace fidelis {

struct HttpResource {
  std::string content_type;
  /// Runs on the server's thread.
  std::function<std::string()> build_body;
};

/// Answers GET requests over plain HTTP on one thread, for metrics and the status page.
class HttpServer {
 public:
  /// `address` is "host:port". `resources` are keyed by path. On a loopback address, a request
  /// whose Host is not loopback is refused, so that a web page cannot read it by DNS rebinding.
  static Result<std::unique_ptr<HttpServer>> start_server(
      const std::string& address, std::map<std::string, HttpResource> resources);
  ~HttpServer();

  uint16_t get_port() const;

 private:
  struct State;
  explicit HttpServer(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace fidelis
