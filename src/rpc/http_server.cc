#include "rpc/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "base/text.h"
#include "base/time.h"
#include "rpc/host_port.h"

namespace fidelis {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxRequestBytes = 16 << 10;
constexpr size_t kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;

std::string format_response(std::string_view status, std::string_view body,
                            std::string_view content_type = "text/plain") {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'\r\n\r\n{}",
      status, content_type, body.size(), body);
}

bool has_loopback_host(const std::vector<std::string_view>& lines) {
  for (const std::string_view line : lines) {
    if (strcasecmp(std::string(line.substr(0, 5)).c_str(), "host:") != 0) continue;
    const std::string_view value = trim_whitespace(line.substr(5));
    const auto address = parse_host_port(value);
    const std::string host = address ? address->host : std::string(value);
    error_code error;
    return host == "localhost" || asio::ip::make_address(host, error).is_loopback();
  }
  return true;
}

}  // namespace

struct HttpServer::State {
  struct Connection {
    Connection(tcp::socket accepted_socket, size_t& count)
        : socket(std::move(accepted_socket)),
          timer(socket.get_executor(), kConnectionTimeout),
          connection_count(++count) {}
    ~Connection() { --connection_count; }

    tcp::socket socket;
    asio::steady_timer timer;
    std::string buffer;
    size_t& connection_count;
  };

  std::string answer_request(std::string_view request) const {
    const auto lines = split_text(request, '\n');
    const auto words = split_text(lines.front(), ' ');
    if (words.size() != 3) return format_response("400 Bad Request", "invalid request line\n");
    if (words[0] != "GET") return format_response("405 Method Not Allowed", "use GET\n");
    if (endpoint.address().is_loopback() && !has_loopback_host(lines)) {
      return format_response("403 Forbidden", "Host must be a loopback address\n");
    }
    const auto resource = resources.find(std::string(split_text(words[1], '?').front()));
    if (resource == resources.end()) return format_response("404 Not Found", "unknown path\n");
    return format_response("200 OK", resource->second.build_body(), resource->second.content_type);
  }

  void serve_connection(const std::shared_ptr<Connection>& connection) const {
    connection->timer.async_wait([weak_connection = std::weak_ptr(connection)](error_code) {
      if (const auto expired_connection = weak_connection.lock())
        expired_connection->socket.close();
    });
    asio::async_read_until(connection->socket,
                           asio::dynamic_buffer(connection->buffer, kMaxRequestBytes), "\r\n\r\n",
                           [this, connection](error_code error, size_t) {
                             if (error) return;
                             connection->buffer = answer_request(connection->buffer);
                             asio::async_write(connection->socket, asio::buffer(connection->buffer),
                                               [connection](error_code, size_t) {});
                           });
  }

  void accept_connection() {
    acceptor.async_accept([this](error_code error, tcp::socket socket) {
      // An error such as EMFILE repeats at once.
      if (error) std::this_thread::sleep_for(100ms);
      if (!error && connection_count < kMaxConnectionCount) {
        serve_connection(std::make_shared<Connection>(std::move(socket), connection_count));
      }
      accept_connection();
    });
  }

  std::map<std::string, HttpResource> resources;
  size_t connection_count = 0;
  asio::io_context context{1};
  tcp::acceptor acceptor{context};
  tcp::endpoint endpoint;
  std::thread thread;
};

Result<std::unique_ptr<HttpServer>> HttpServer::start_server(
    const std::string& address, std::map<std::string, HttpResource> resources) {
  const HostPort parts = FIDELIS_TRY(parse_host_port(address));
  auto state = std::make_unique<State>();
  state->resources = std::move(resources);
  try {
    tcp::resolver resolver(state->context);
    const auto endpoints = resolver.resolve(parts.host, std::to_string(parts.port));
    state->acceptor = tcp::acceptor(state->context, endpoints.begin()->endpoint());
    state->endpoint = state->acceptor.local_endpoint();
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot listen for HTTP: address={}: {}", address,
                      error.code().message());
  }
  state->accept_connection();
  state->thread = std::thread([&context = state->context] { context.run(); });
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(state)));
}

HttpServer::HttpServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

HttpServer::~HttpServer() {
  state_->context.stop();
  state_->thread.join();
}

uint16_t HttpServer::get_port() const { return state_->endpoint.port(); }

}  // namespace fidelis
