"""The contig lists of many batches stay within a query's memory limit (M34)."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_program
from harness.compilation import compile_program
from harness.vcf_text import write_vcf

BATCH_COUNT = 30
CONTIG_NAMES = ["chr1", *(f"chrUn_JTFH01{index:06}v1_decoy" for index in range(20_000))]


@pytest.mark.parametrize("has_equal_lists", [True, False])
def test_lookup_in_batches_with_many_contigs_fits_limit(directory, cluster, has_equal_lists):
    """Equal lists are held once. Different ones raise the least limit."""

    def ingest_batch(index):
        path = write_vcf(
            directory / f"{index}.vcf",
            [f"S{index}"],
            ["chr1 100 . A C . . . GT 0/1"],
            [f"##source=run{index}"],
            CONTIG_NAMES if has_equal_lists else [*CONTIG_NAMES, f"extra{index}"],
        )
        cluster.ingest_batch(f"b{index}", "--threads=1", path)

    def run_lookup(limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "view", "-H", "-rchr1:100"),
            *("--threads=2", f"--memory-limit={limit_mib}M"),
            env=cluster.environment,
            check=False,
        )

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(ingest_batch, range(BATCH_COUNT)))
    limit_mib = 80
    result = run_lookup(limit_mib)
    if not has_equal_lists:
        match = re.search(r"batch_count=\d+; use at least --memory-limit (\d+)M", result.stderr)
        assert match, result.stderr
        limit_mib = int(match[1])
        result = run_lookup(limit_mib)
    assert result.returncode == 0, result.stderr
    assert result.stdout.split()[9:] == ["0/1"] * BATCH_COUNT
    peak_mib = int(result.stderr.split()[-1]) >> 10
    print(f"{peak_mib=} at {limit_mib=}")
    assert peak_mib <= 1.25 * limit_mib


HEADER_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status print_batch_count(size_t limit_bytes) {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      auto scan = FIDELIS_TRY(ScanClient(session).open_scan({.memory_limit_bytes = limit_bytes}));
      std::cout << scan->get_snapshot().batches.size();
      return {};
    }

    int main(int, char** arguments) {
      const Status status = print_batch_count(std::stoul(arguments[1]) << 20);
      if (!status) std::cout << status.get_error().message;
    }
"""


def test_least_limit_of_cpp_scan_includes_headers(directory, cluster):
    """Each batch's header has 4 MB of contig lines, which `get_snapshot()` does not share."""
    contig_names = ["chr1", *(f"{'u' * 200}{index}" for index in range(18_000))]
    for index in range(10):
        records = ["chr1 100 . A C . . . GT 0/1"]
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, [], contig_names)
        cluster.ingest_batch(f"b{index}", "--threads=1", path)
    program_path = compile_program(directory, HEADER_SOURCE_TEXT)
    refusal = run_program(program_path, 64, env=cluster.environment).stdout
    match = re.search(r"at least --memory-limit (\d+)M", refusal)
    assert match, refusal
    assert run_program(program_path, match[1], env=cluster.environment).stdout == "10"
