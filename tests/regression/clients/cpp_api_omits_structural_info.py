"""API9, ANS1: kSiteStructuralInfo selects "the INFO keys END, SVLEN and SVTYPE".

In a scan of several batches, of which one defines INFO/CHR2, find_info() returns nothing for
SVTYPE and SVLEN. The control leaves the definition of CHR2 out.
"""

from common import compile_program, define_key, run_reproducer, write_vcf

from harness import run_program

# Prints the INFO keys that the first batch's sites have.
SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status print_keys() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      auto scan = FIDELIS_TRY(ScanClient(session).open_scan({.site_columns = kSiteStructuralInfo}));
      const auto key_names = scan->get_snapshot().batches[0].list_key_names();
      return scan->consume_blocks([&](RowBlock block) {
        for (size_t index = 0; index < key_names.size(); ++index) {
          if (block.batches[0].sites->find_info(0, index)) std::cout << key_names[index] << ' ';
        }
        return Status();
      });
    }

    int main() { return print_keys() ? 0 : 1; }
"""


def check_promise(cluster, directory, is_control):
    types = {"END": "Integer", "SVLEN": "Integer", "SVTYPE": "String"}
    keys = [define_key("INFO", name, 1, type_name) for name, type_name in types.items()]
    if not is_control:
        keys.append(define_key("INFO", "CHR2", 1, "String"))
    records = ["chr1 300 . A <DEL> . . END=400;SVLEN=-100;SVTYPE=DEL GT 0/1"]
    for name in ("a", "b"):
        cluster.ingest_batch(name, write_vcf(directory / f"{name}.vcf", [name], records, keys))
    program_path = compile_program(directory, SOURCE_TEXT)
    names = run_program(program_path, env=cluster.environment).stdout.split()
    return names != list(types), f"find_info() found {names}, expected {list(types)}"


if __name__ == "__main__":
    run_reproducer(check_promise)
