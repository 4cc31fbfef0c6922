// Times one query through the C++ library, for bench/query_interfaces.py. Each line on stdin runs
// it once and prints the seconds, so that the caller can alternate with other interfaces.
#include <CLI/CLI.hpp>
#include <iostream>

#include "query/output/arrays/array_scan.h"
#include "query/selection/selection.h"

namespace fidelis {
namespace {

struct Arguments {
  Selection selection;
  ViewOptions view{.includes_info = false};
  unsigned thread_count = get_cpu_count();
};

Status run_query(const View& view, ThreadPool& pool, const std::string& mode) {
  if (mode == "blocks") return view.scan->consume_blocks([](const RowBlock&) { return Status(); });
  if (mode == "scan") return scan_arrays(view, [](const ArraySet&) { return Status(); });
  FIDELIS_TRY(read_arrays(view, pool));
  return {};
}

Status run_queries(const std::shared_ptr<Session>& session, const Arguments& arguments) {
  const auto pool = std::make_shared<ThreadPool>(arguments.thread_count);
  ScanClient client(session, {.thread_pool = pool});
  for (std::string mode; std::getline(std::cin, mode);) {
    const TimePoint start = Clock::now();
    ScanRequest request = FIDELIS_TRY(resolve_selection(*session, arguments.selection));
    FIDELIS_TRY(
        run_query(FIDELIS_TRY(open_view(client, std::move(request), arguments.view)), *pool, mode));
    std::cout << get_elapsed_seconds(start) << std::endl;
  }
  return {};
}

Status run_benchmark(const Arguments& arguments) {
  const std::shared_ptr<Session> session = FIDELIS_TRY(Session::create_session(
      FIDELIS_TRY(SessionConfig::load_file("")), choose_io_thread_count(arguments.thread_count)));
  return run_queries(session, arguments);
}

}  // namespace
}  // namespace fidelis

int main(int argument_count, char** values) {
  fidelis::Arguments arguments;
  CLI::App application("Times a query once per line of stdin: blocks, scan or read");
  application.add_option("--regions", arguments.selection.regions);
  application.add_option("--samples", arguments.selection.sample_names)->delimiter(',');
  application.add_option("--fields", arguments.view.field_names)->delimiter(',');
  application.add_flag("--info", arguments.view.includes_info);
  application.add_option("--threads", arguments.thread_count);
  CLI11_PARSE(application, argument_count, values);
  const fidelis::Status status = fidelis::run_benchmark(arguments);
  if (!status) std::cerr << status.get_error().message << '\n';
  return status ? 0 : 1;
}
