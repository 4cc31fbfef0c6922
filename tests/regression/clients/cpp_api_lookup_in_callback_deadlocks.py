"""API10, API11: a ScanClient opens scans "from any thread", and a lookup does not wait for a scan.

A lookup inside the `process` callback of another scan of the same client never returns once every
worker thread is in such a callback. The control makes the lookups in the `consume` callback.
"""

import subprocess

from common import compile_program, run_reproducer

from harness import get_program_path, run_program

TIMEOUT_SECONDS = 45
SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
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
            if (!is_control) FIDELIS_TRY(run_lookup());
            return 0;
          },
          [&](int) { return is_control ? run_lookup() : Status(); });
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
