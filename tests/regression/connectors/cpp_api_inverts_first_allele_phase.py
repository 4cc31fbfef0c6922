"""For a VCF 4.4 batch, the C++ API returns the BCF codes of `0|1` for `/0|1`, and the reverse.

The expected codes are those of `view -Ou`. The control has `0/1` and `|0/1`.
"""

from common import compile_program, run_reproducer, write_vcf

from harness import run_program

SOURCE = """
#include <fidelis/fidelis.h>
#include <iostream>
using namespace fidelis;

Status print_codes() {
  auto session = FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
  ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(2)});
  auto scan = FIDELIS_TRY(client.open_scan({}));
  return scan->consume_blocks([](RowBlock block) {
    for (int code : std::span(block.batches[0].cells.columns[0].rows[0], 4)) {
      std::cout << code << ' ';
    }
    return Status();
  });
}

int main() { return print_codes() ? 0 : 1; }
"""


def check_promise(cluster, directory, is_control):
    record = "chr1 100 . A G . . . GT " + ("0/1 |0/1" if is_control else "0|1 /0|1")
    path = write_vcf(directory / "a.vcf", ["a", "b"], [record])
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.4"))
    cluster.ingest_batch("a", path)
    expected = list(cluster.run_command("view", "-Ou", text=False).stdout[-4:])
    output = run_program(compile_program(directory, SOURCE), env=cluster.environment).stdout
    codes = [int(code) for code in output.split()]
    return codes != expected, f"the API returns the codes {codes}, and BCF has {expected}"


run_reproducer(check_promise)
