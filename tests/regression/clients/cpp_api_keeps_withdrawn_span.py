"""WDR7: until the erasure, the C++ API returns the blocks that only a withdrawn sample extends.

The remaining blocks must have consecutive sequence numbers. The control waits for the erasure.
"""

from common import compile_program, define_key, run_reproducer, write_vcf

from harness import run_program

# Prints the sequence number and the spans of each block.
SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status print_spans() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      const RegionSet::RangesByContig ranges{{"chr1", {{150, 160}}}, {"chr2", {{150, 160}}}};
      auto scan = FIDELIS_TRY(ScanClient(session).open_scan({.regions = RegionSet(ranges)}));
      return scan->consume_blocks([&](RowBlock block) {
        std::cout << block.sequence_number << ' ';
        for (auto length : block.batches[0].sites->reference_lengths) std::cout << length << ' ';
        return Status();
      });
    }

    int main() { return print_spans() ? 0 : 1; }
"""


def check_promise(cluster, directory, is_control):
    records = [
        "chr1 100 . A <*> . . . GT:LEN 0/0:900 0/0:20",
        "chr2 100 . A <*> . . . GT:LEN 0/0:900 0/0:70",
    ]
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, keys))
    if not is_control:
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if is_control:
        cluster.wait_for_chunks()
    program_path = compile_program(directory, SOURCE_TEXT)
    numbers = run_program(program_path, env=cluster.environment).stdout.split()
    return numbers != ["0", "70"], f"the sequence numbers and spans are {numbers}"


if __name__ == "__main__":
    run_reproducer(check_promise)
