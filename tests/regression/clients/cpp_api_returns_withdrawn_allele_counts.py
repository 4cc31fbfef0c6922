"""WDR6: after a withdrawal, a batch returns AC, AN and AF recomputed from the remaining samples.

The installed C++ API returns the stored counts until the erasure, so a reader's program subtracts
the remaining samples and obtains the withdrawn sample's genotypes. Maintenance is paused only to
hold the interval before the erasure open. The control waits for the erasure.
"""

import random

from common import compile_program, define_key, run_reproducer, write_vcf

from harness import run_program

# Prints, for each site, INFO/AC minus the ALT alleles of the returned samples.
SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <algorithm>
    #include <iostream>
    using namespace fidelis;

    Status print_differences() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session);
      auto scan = FIDELIS_TRY(client.open_scan(
          {.field_names = std::vector<std::string>{"GT"}, .returns_alternate_counts = true}));
      const auto key_names = scan->get_snapshot().batches[0].list_key_names();
      const int32_t key_index = std::ranges::find(key_names, "AC") - key_names.begin();
      return scan->consume_blocks([&](RowBlock block) {
        const BatchRows& rows = block.batches[0];
        for (const uint32_t site_index : rows.site_indexes) {
          const auto value = rows.sites->find_info(site_index, key_index);
          if (!value || value->data.empty()) continue;
          int count = value->data[0];
          for (uint32_t index = 0; index < rows.cells.sample_count; ++index)
            count -= rows.cells.columns[0].rows[site_index][index];
          std::cout << count;
        }
        return Status();
      });
    }

    int main() {
      const Status status = print_differences();
      if (!status) std::cerr << status.get_error().message;
      return status ? 0 : 1;
    }
"""


def check_promise(cluster, directory, is_control):
    program_path = compile_program(directory, SOURCE_TEXT)
    rng = random.Random(1)
    rows = [rng.choices(range(3), k=4) for _ in range(30)]
    records = [
        f"chr1 {100 + index} . A G . . AC={sum(row)};AN=8 GT "
        + " ".join(("0/0", "0/1", "1/1")[count] for count in row)
        for index, row in enumerate(rows)
    ]
    keys = [define_key("INFO", "AC", "A", "Integer"), define_key("INFO", "AN", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["S0", "S1", "S2", "S3"], records, keys)
    cluster.ingest_batch("a", path, wait=True)
    cluster.run_command(
        "user", "add", "ada", "--role=reader", "--output-directory", directory / "ada"
    )
    if not is_control:
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "S0", "--yes")
    if is_control:
        cluster.wait_for_chunks()
    output = run_program(program_path, env={"FIDELIS_CONFIG": directory / "ada/client.toml"})
    genotypes = "".join(str(row[0]) for row in rows)
    return (
        bool(output.stdout.strip("0")),
        f"AC minus the remaining samples is {output.stdout}; the withdrawn sample has {genotypes}",
    )


if __name__ == "__main__":
    run_reproducer(check_promise)
