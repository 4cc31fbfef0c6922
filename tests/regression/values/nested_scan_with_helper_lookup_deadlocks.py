"""API10, API11: a ScanClient opens scans "from any thread", and a lookup does not wait for a scan.

A `process` callback runs a second scan, whose `process` waits for a lookup on a helper thread. A
worker that runs the second callback itself counts as blocked twice, so its pool never counts as
stalled. The control makes the lookups on the callbacks' own threads.
"""

import subprocess

from common import compile_program, run_reproducer

from harness import get_program_path, run_program

TIMEOUT_SECONDS = 30
SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <atomic>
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
      const auto wait_for_lookup = [&](RowBlock&) -> Result<int> {
        const auto policy = is_control ? std::launch::deferred : std::launch::async;
        std::this_thread::sleep_for(std::chrono::milliseconds(200));
        FIDELIS_TRY(std::async(policy, run_lookup).get());
        return 0;
      };
      const auto discard_result = [](int) { return Status(); };
      std::atomic<int> block_count = 0;
      return scan->run_scan<int>(
          [&](RowBlock&) -> Result<int> {
            const int block_index = block_count++;
            if (block_index >= 2) return 0;
            // The first inner scan then occupies the nested pool.
            std::this_thread::sleep_for(std::chrono::milliseconds(500 * block_index));
            auto inner_scan = FIDELIS_TRY(client.open_scan({}));
            FIDELIS_TRY(inner_scan->run_scan<int>(wait_for_lookup, discard_result));
            return 0;
          },
          discard_result);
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
