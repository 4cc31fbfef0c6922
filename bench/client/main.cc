// One client process of the main benchmark. It runs the trace in the JSON file of its argument
// (main_benchmark/clients.py), and prints one JSON line per query. It uses only the installed API
// and the CLI, so the same source measures other versions.
#include <sys/resource.h>

#include <atomic>
#include <fstream>
#include <iostream>
#include <thread>

#include "bench/client/queries.h"

namespace fidelis::bench {
namespace {

using Seconds = std::chrono::duration<double>;

double get_unix_time() {
  return Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void sleep_until(double unix_time) {
  std::this_thread::sleep_for(Seconds(unix_time - get_unix_time()));
}

class TraceRunner {
 public:
  TraceRunner(const nlohmann::json& trace, double start_time, double end_time)
      : trace_(trace), queries_(trace["queries"]), start_time_(start_time), end_time_(end_time) {}

  /// A user keeps its connections and manifests between queries, but no index or site page.
  Status add_users() {
    const auto pool = std::make_shared<ThreadPool>(trace_["thread_count"].get<unsigned>());
    for (const nlohmann::json& path : trace_["config_paths"]) {
      const auto config = FIDELIS_TRY(SessionConfig::load_file(path.get<std::string>()));
      users_.emplace_back(
          FIDELIS_TRY(Session::create_session(config)),
          ScanClientOptions{.thread_pool = pool, .index_cache_bytes = 0, .site_cache_bytes = 0});
    }
    return {};
  }

  /// Starts each query at its time, however many are running.
  void run_open_loop() {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < queries_.size(); ++index) {
      const double arrival_time = start_time_ + trace_["arrival_seconds"][index].get<double>();
      sleep_until(arrival_time);
      threads.emplace_back([=, this] { run_query(index, index % users_.size(), arrival_time); });
    }
  }

  /// Repeats the queries until the end time, or runs each once if that is 0.
  void run_closed_loop() {
    sleep_until(start_time_);
    std::atomic<size_t> next_index = 0;
    std::vector<std::jthread> threads(trace_["concurrency"].get<size_t>());
    for (size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
      threads[thread_index] = std::jthread([&, thread_index] {
        for (size_t index = next_index++;
             end_time_ == 0 ? index < queries_.size() : get_unix_time() < end_time_;
             index = next_index++) {
          run_query(index, thread_index % users_.size(), get_unix_time());
        }
      });
    }
  }

 private:
  void run_query(size_t index, size_t user_index, double arrival_time) {
    const nlohmann::json& query = queries_[index % queries_.size()];
    nlohmann::json record = {{"query_index", index % queries_.size()},
                             {"arrival_time", arrival_time}};
    const std::filesystem::path directory = trace_["output_directory"].get<std::string>();
    const Result<uint64_t> checksum =
        query.contains("command")
            ? run_command_query(trace_["program"], trace_["config_paths"][user_index], query,
                                directory / std::to_string(index))
            : run_scan_query(users_[user_index], query, record);
    record["seconds"] = get_unix_time() - arrival_time;
    record["checksum"] = checksum ? *checksum : 0;
    record["error"] = checksum ? "" : checksum.get_error().message;
    std::puts(record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).c_str());
  }

  const nlohmann::json& trace_;
  const nlohmann::json& queries_;
  const double start_time_;
  const double end_time_;
  std::vector<ScanClient> users_;
};

Status run_trace(const nlohmann::json& trace, double start_time, double end_time) {
  // Each user has a socket for every node.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  TraceRunner runner(trace, start_time, end_time);
  FIDELIS_TRY(runner.add_users());
  trace["concurrency"] == 0 ? runner.run_open_loop() : runner.run_closed_loop();
  return {};
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: fidelis-client TRACE.json START_UNIX_TIME END_UNIX_TIME\n";
    return 2;
  }
  const auto status = fidelis::bench::run_trace(nlohmann::json::parse(std::ifstream(arguments[1])),
                                                std::stod(arguments[2]), std::stod(arguments[3]));
  if (!status) std::cerr << "fidelis-client: " << status.get_error().message << '\n';
  return status ? 0 : 1;
}
