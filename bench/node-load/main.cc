// Reads random 1 MiB ranges of one node's chunks as fast as it serves them, without decoding, and
// prints the bytes per second. It needs a server's certificate.
#include <CLI/CLI.hpp>
#include <deque>
#include <random>

#include "base/random.h"
#include "base/thread_pool.h"
#include "model/page_format.h"
#include "proto/node.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis::bench {
namespace {

constexpr uint32_t kReadPageCount = (1 << 20) / kPageBytes;

struct Options {
  TlsFiles tls;
  std::string address;
  unsigned connection_count = 8;
  size_t window = 4;
  double seconds = 10;
};

/// Returns a request for each whole range of the node's chunks.
Result<std::vector<proto::ReadChunksRequest>> list_requests(const Options& options) {
  const auto client = FIDELIS_TRY(RpcClient::create_client({options.tls}));
  const auto inventory = FIDELIS_TRY(client->call_method<proto::GetInventoryResponse>(
      options.address, proto::GetInventoryRequest()));
  std::vector<proto::ReadChunksRequest> requests;
  for (const proto::InventoryEntry& entry : inventory.chunks()) {
    for (uint64_t first_page = 0;; first_page += kReadPageCount) {
      proto::ReadChunksRequest request;
      proto::ChunkRead& read = *request.add_reads();
      *read.mutable_chunk_id() = entry.chunk_id();
      read.add_first_pages(first_page);
      read.add_page_counts(kReadPageCount);
      const auto response =
          FIDELIS_TRY(client->call_method<proto::ReadChunksResponse>(options.address, request));
      if (response.outcomes(0).error_code() != 0) break;
      requests.push_back(std::move(request));
    }
  }
  if (requests.empty()) return Error{ErrorCode::kNotFound, "the node has no chunk of 1 MiB"};
  return requests;
}

Result<uint64_t> count_read_bytes(const Options& options,
                                  std::span<const proto::ReadChunksRequest> requests,
                                  TimePoint end_time) {
  const auto client = FIDELIS_TRY(RpcClient::create_client({options.tls}));
  std::mt19937_64 generator(generate_random_id());
  std::deque<std::future<Result<Reply<proto::ReadChunksResponse>>>> replies;
  uint64_t size_bytes = 0;
  for (; Clock::now() < end_time; replies.pop_front()) {
    while (replies.size() < options.window) {
      replies.push_back(client->submit_call<proto::ReadChunksResponse>(
          options.address, requests[generator() % requests.size()]));
    }
    size_bytes += FIDELIS_TRY(replies.front().get()).attachment.size();
  }
  return size_bytes;
}

Status print_read_rate(const Options& options) {
  const auto requests = FIDELIS_TRY(list_requests(options));
  const TimePoint start_time = Clock::now();
  std::atomic<uint64_t> size_bytes = 0;
  ThreadPool pool(options.connection_count);
  FIDELIS_TRY(pool.run_parallel(options.connection_count, [&](size_t) -> Status {
    size_bytes += FIDELIS_TRY(
        count_read_bytes(options, requests, start_time + convert_from_seconds(options.seconds)));
    return {};
  }));
  fmt::print("{:.0f}\n", static_cast<double>(size_bytes) / get_elapsed_seconds(start_time));
  return {};
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  fidelis::bench::Options options;
  CLI::App application("Prints the bytes per second that one node serves");
  application.add_option("--address", options.address, "HOST:PORT of the node")->required();
  application.add_option("--ca-file", options.tls.ca_file)->required();
  application.add_option("--certificate-file", options.tls.certificate_file)->required();
  application.add_option("--key-file", options.tls.key_file)->required();
  application.add_option("--connections", options.connection_count, "One thread each");
  application.add_option("--window", options.window, "Pending reads per connection");
  application.add_option("--seconds", options.seconds);
  CLI11_PARSE(application, argument_count, arguments);

  const fidelis::Status status = fidelis::bench::print_read_rate(options);
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
