"""API10, API11: a ScanClient opens scans "from any thread", and a lookup does not wait for a scan.

A lookup on a helper thread never returns while every worker's `process` callback waits for one.
The control makes the lookups on the callbacks' own threads.
"""

import subprocess

from common import compile_program, run_reproducer

from harness import get_program_path, run_program

TIMEOUT_SECONDS = 45
SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <future>
    #include <iostream>
    using namespace fidelis;

    Status run_lookups(bool is_control) {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(2)});
      auto scan = FIDELIS_TRY(client.open_scan({}));
      const auto run_lookup = [&]() -> Status {
        auto lookup = FIDELIS_TRY(client.open_scan({.field_names = std::vector<std::string>()}));
        return lookup->consume_blocks([](RowBlock) { return Status(); });
      };
      return scan->run_scan<int>(
          [&](RowBlock&) -> Result<int> {
            const auto policy = is_control ? std::launch::deferred : std::launch::async;
            FIDELIS_TRY(std::async(policy, run_lookup).get());
            return 0;
          },
          [&](int) { return Status(); });
    }

    int main(int argument_count, char**) {
      const Status status = run_lookups(argument_count > 1);
      std::cout << (status ? "the scan finished" : status.get_error().message);
    }
"""


def check_promise(cluster, directory, is_control):
    path = directory / "a.bcf"
    generator = get_program_path("fidelis-generate")
    run_program(generator, "--samples=500", "--sites=10000", "--threads=2", "-l1", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2")
    command = [compile_program(directory, SOURCE_TEXT), *(["control"] if is_control else [])]
    try:
        return False, run_program(*command, env=cluster.environment, timeout=TIMEOUT_SECONDS).stdout
    except subprocess.TimeoutExpired:
        return True, f"the scan had not ended after {TIMEOUT_SECONDS} s"


if __name__ == "__main__":
    run_reproducer(check_promise)
