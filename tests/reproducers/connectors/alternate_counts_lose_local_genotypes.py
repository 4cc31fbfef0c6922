"""CPP3, MAT20: `returns_alternate_counts` counts a record with LGT by LGT, or refuses its batch.

The batch defines both GT and LGT. Its record with only LGT gives -9 for every sample, without an
error, while `view` and `count` have the carriers. In the control the batch defines only LGT, and
the scan is refused.
"""

import subprocess

from common import BIN_DIRECTORY, IS_CONTROL, run_reproducer
from connectors_helpers import write_records

SOURCE = r"""
#include <fidelis/fidelis.h>
#include <iostream>
using namespace fidelis;

Status print_counts(const char* config_path) {
  auto session = FIDELIS_TRY(
      Session::create_session(FIDELIS_TRY(SessionConfig::load_file(config_path)), 1));
  ScanClient client(session);
  auto scan = FIDELIS_TRY(client.open_scan({.regions = RegionSet("chr1", {199, 200}),
                                            .field_names = std::vector<std::string>{"GT"},
                                            .returns_alternate_counts = true}));
  return scan->consume_blocks([](RowBlock block) {
    const CellBlock& cells = block.batches[0].cells;
    for (uint32_t index = 0; index < cells.sample_count; ++index)
      std::cout << int{static_cast<int8_t>(cells.columns[0].rows[0][index])} << ' ';
    return Status();
  });
}

int main(int, char** arguments) {
  const Status status = print_counts(arguments[1]);
  if (!status) std::cerr << status.get_error().message;
  return status ? 0 : 1;
}
"""
HEADER_LINES = [
    '##FORMAT=<ID=LGT,Number=1,Type=String,Description="Local genotype">',
    '##FORMAT=<ID=LAA,Number=.,Type=Integer,Description="Local ALT alleles">',
]


def check_promise(cluster, directory):
    records = ["chr1 200 . A G,T . . . LGT:LAA 0/0:. 0/1:2 1/1:1"]
    path = write_records(directory / "batch.vcf", ["S1", "S2", "S3"], records, "4.2", HEADER_LINES)
    if IS_CONTROL:
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if "<ID=GT," not in line))
    cluster.run_command("ingest", "--batch", "batch", path)
    genotypes = cluster.run_command("view", "-H", "--fields", "GT").stdout.split()[9:]
    (directory / "program.cc").write_text(SOURCE)
    library = BIN_DIRECTORY.parent / "libfidelis.so"
    command = ["c++", "-std=c++20", "-Iinclude", directory / "program.cc", library]
    subprocess.run(
        [*command, f"-Wl,-rpath,{library.parent}", "-o", directory / "program"], check=True
    )
    result = subprocess.run(
        [directory / "program", cluster.directory / "client.toml"], capture_output=True, text=True
    )
    if result.returncode == 1 and "LGT" in result.stderr:
        return False, f"refused: {result.stderr}"
    result.check_returncode()
    actual = result.stdout.split()
    return actual != ["0", "1", "2"], f"view has {genotypes}, and the alternate counts are {actual}"


run_reproducer(check_promise)
