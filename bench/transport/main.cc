// Measures the RPC transport over loopback: bulk rate, call latency and the cost of a connection.
#include <benchmark/benchmark.h>

#include <deque>

#include "base/random.h"
#include "proto/node.pb.h"
#include "rpc/certificate_authority.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis::bench {
namespace {

/// Answers each call with an attachment of a fixed size.
class BulkServer {
 public:
  explicit BulkServer(size_t size_bytes) {
    CertificateAuthority::open_directory(directory_ / "ca")
        ->issue_certificate({.name = "server", .role = Role::kServer}, files_)
        .take_value();
    server_ = RpcServer::create_server({"127.0.0.1:0", files_}).take_value();
    server_->add_async_method<proto::ReadChunksRequest>(
        Access::kAnyRole,
        [bytes = Buffer::copy_from(Bytes(size_bytes))](const auto& request, auto call) {
          call->send_response(request, {bytes});
        });
    server_->start_serving();
  }
  ~BulkServer() { std::filesystem::remove_all(directory_); }

  std::unique_ptr<RpcClient> create_client() const {
    return RpcClient::create_client({files_}).take_value();
  }
  std::string get_address() const { return fmt::format("127.0.0.1:{}", server_->get_port()); }

 private:
  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("transport-{:x}", generate_random_id());
  const TlsFiles files_{directory_ / "ca.crt", directory_ / "tls.crt", directory_ / "tls.key"};
  std::unique_ptr<RpcServer> server_;
};

void measure_calls(benchmark::State& state) {
  const BulkServer server(state.range(0));
  const auto client = server.create_client();
  std::deque<std::future<Result<Reply<proto::Empty>>>> replies;
  while (state.KeepRunning()) {
    while (std::ssize(replies) < state.range(1)) {
      replies.push_back(
          client->submit_call<proto::Empty>(server.get_address(), proto::ReadChunksRequest()));
    }
    replies.front().get().take_value();
    replies.pop_front();
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(measure_calls)
    ->ArgNames({"bytes", "window"})
    ->Args({0, 1})
    ->Args({16 << 10, 16})
    ->Args({1 << 20, 4})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

void measure_new_client(benchmark::State& state) {
  const BulkServer server(0);
  while (state.KeepRunning()) {
    server.create_client()
        ->call_method<proto::Empty>(server.get_address(), proto::ReadChunksRequest())
        .take_value();
  }
}
BENCHMARK(measure_new_client)->MeasureProcessCPUTime()->UseRealTime();

}  // namespace
}  // namespace fidelis::bench

BENCHMARK_MAIN();
