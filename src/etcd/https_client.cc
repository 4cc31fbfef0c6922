#include "etcd/https_client.h"

#include <poll.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <limits>

namespace fidelis {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kMaxIdleConnectionCount = 64;
constexpr size_t kReadBufferBytes = 64 << 10;
constexpr Duration kStopCheckInterval = 250ms;

/// The files are read for each connection, so that a renewed certificate is used.
Result<asio::ssl::context> load_tls_context(const TlsFiles& tls) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  context.set_verify_mode(asio::ssl::verify_peer);
  try {
    context.load_verify_file(tls.ca_file);
    context.use_certificate_chain_file(tls.certificate_file);
    context.use_private_key_file(tls.key_file, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot load ca_file={} certificate_file={}: {}",
                      tls.ca_file.string(), tls.certificate_file.string(), error.what());
  }
  return context;
}

}  // namespace

/// Each operation runs the connection's own io_context until it completes or is interrupted. A
/// connection is unusable after an error. Deadlines are times of `clock`.
class HttpsClient::Connection {
 public:
  using ResponseParser = http::response_parser<http::string_body>;

  Connection(std::string address, asio::ssl::context tls_context, const RunningClock& clock)
      : address_(std::move(address)),
        clock_(clock),
        tls_context_(std::move(tls_context)),
        stream_(io_context_, tls_context_) {
    buffer_.reserve(kReadBufferBytes);
  }

  Status connect_server(TimePoint deadline) {
    const size_t colon = address_.rfind(':');
    std::string host = address_.substr(0, colon);
    if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
    error_code error;
    const auto endpoints =
        asio::ip::tcp::resolver(io_context_).resolve(host, address_.substr(colon + 1), error);
    if (error) return describe_error(error);
    FIDELIS_TRY(run_operation(deadline, [&](auto handler) {
      asio::async_connect(stream_.next_layer(), endpoints, handler);
    }));
    if (stream_.next_layer().set_option(asio::ip::tcp::no_delay(true), error))
      return describe_error(error);
    return run_operation(deadline, [&](auto handler) {
      stream_.async_handshake(asio::ssl::stream_base::client, handler);
    });
  }

  Status send_request(std::string_view path, std::string body, TimePoint deadline) {
    http::request<http::string_body> request(http::verb::post, path, 11, std::move(body));
    request.set(http::field::host, address_);
    request.set(http::field::content_type, "application/json");
    request.prepare_payload();
    return run_operation(deadline,
                         [&](auto handler) { http::async_write(stream_, request, handler); });
  }

  Status read_response(ResponseParser& parser, TimePoint deadline,
                       const std::function<bool()>& should_stop) {
    return run_operation(
        deadline, [&](auto handler) { http::async_read(stream_, buffer_, parser, handler); },
        should_stop);
  }

  Status read_response_part(ResponseParser& parser, const std::function<bool()>& should_stop) {
    return run_operation(
        TimePoint::max(),
        [&](auto handler) { http::async_read_some(stream_, buffer_, parser, handler); },
        should_stop);
  }

  /// An idle connection is readable only when the server has closed it.
  bool is_closed_by_server() {
    pollfd descriptor{.fd = stream_.next_layer().native_handle(), .events = POLLIN};
    return poll(&descriptor, 1, 0) != 0;
  }

 private:
  template <typename Start>
  Status run_operation(TimePoint deadline, Start start_operation,
                       const std::function<bool()>& should_stop = {}) {
    std::optional<error_code> outcome;
    start_operation([&outcome](error_code error, auto&&...) { outcome = error; });
    io_context_.restart();
    do {
      io_context_.run_for(std::min(deadline - clock_.get_time(), kStopCheckInterval));
      if (outcome) return *outcome ? Status(describe_error(*outcome)) : Status();
    } while (clock_.get_time() < deadline && !(should_stop && should_stop()));
    // The operation may have completed while `should_stop` blocked.
    io_context_.poll();
    if (outcome && !*outcome) return {};
    // Closing cancels the operation, whose handler must run before `outcome` is destroyed.
    error_code close_error;
    close_error = stream_.next_layer().close(close_error);
    io_context_.run();
    return make_error(ErrorCode::kTimeout, "address={} did not answer in time", address_);
  }

  Error describe_error(error_code error) const {
    return make_error(ErrorCode::kUnavailable, "address={}: {}", address_, error.message());
  }

  const std::string address_;
  const RunningClock& clock_;
  asio::io_context io_context_{1};
  asio::ssl::context tls_context_;
  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  boost::beast::flat_buffer buffer_;
};

HttpsClient::HttpsClient(std::string address, TlsFiles tls)
    : address_(std::move(address)), tls_(std::move(tls)) {}

HttpsClient::~HttpsClient() = default;

Result<std::string> HttpsClient::post_request(std::string_view path, std::string body,
                                              Duration timeout,
                                              const std::function<bool()>& should_stop) {
  const TimePoint deadline = clock_.get_time() + timeout;
  std::unique_ptr<Connection> connection = FIDELIS_TRY(take_connection(deadline));
  FIDELIS_TRY(connection->send_request(path, std::move(body), deadline));
  Connection::ResponseParser parser;
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  FIDELIS_TRY(connection->read_response(parser, deadline, should_stop));
  const MutexLock lock(mutex_);
  if (parser.keep_alive() && idle_connections_.size() < kMaxIdleConnectionCount) {
    idle_connections_.push_back(std::move(connection));
  }
  return std::move(parser.get().body());
}

Status HttpsClient::stream_lines(std::string_view path, std::string body, Duration timeout,
                                 const std::function<Status(std::string_view)>& consume_line,
                                 const std::function<bool()>& should_stop) {
  const TimePoint deadline = clock_.get_time() + timeout;
  const std::unique_ptr<Connection> connection = FIDELIS_TRY(open_connection(deadline));
  FIDELIS_TRY(connection->send_request(path, std::move(body), deadline));
  Connection::ResponseParser parser;
  parser.body_limit(std::numeric_limits<uint64_t>::max());
  std::string& pending = parser.get().body();
  while (!parser.is_done()) {
    size_t search_offset = pending.size();
    const Status status = connection->read_response_part(parser, should_stop);
    if (should_stop()) return {};
    FIDELIS_TRY(status);
    size_t line_start = 0;
    for (size_t end = 0; (end = pending.find('\n', search_offset)) != std::string::npos;) {
      FIDELIS_TRY(consume_line(std::string_view(pending).substr(line_start, end - line_start)));
      line_start = search_offset = end + 1;
    }
    pending.erase(0, line_start);
  }
  return make_error(ErrorCode::kUnavailable, "address={} ended the stream: {}", address_, pending);
}

Result<std::unique_ptr<HttpsClient::Connection>> HttpsClient::open_connection(
    TimePoint deadline) const {
  auto connection =
      std::make_unique<Connection>(address_, FIDELIS_TRY(load_tls_context(tls_)), clock_);
  FIDELIS_TRY(connection->connect_server(deadline));
  return connection;
}

Result<std::unique_ptr<HttpsClient::Connection>> HttpsClient::take_connection(TimePoint deadline) {
  {
    const MutexLock lock(mutex_);
    while (!idle_connections_.empty()) {
      std::unique_ptr<Connection> connection = std::move(idle_connections_.back());
      idle_connections_.pop_back();
      if (!connection->is_closed_by_server()) return connection;
    }
  }
  return open_connection(deadline);
}

}  // namespace fidelis
