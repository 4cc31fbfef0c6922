"""`fidelis count` beside `bcftools +fill-tags`, and its bytes beside those of the scan."""

import json
import statistics
from pathlib import Path

from ingest_runs import (
    BenchmarkStore,
    make_parser,
    measure_node_seconds,
    measure_process,
    open_store,
)

from harness import Cohort, run_program

REPEAT_COUNT = 3
GENE_REGION = "chr17:43000001-43200000"


def make_bcftools_command(path: Path, selection: list[str], output_path: Path) -> list[object]:
    tags = "AC,AN,AC_Het,AC_Hom"
    return ["bcftools", "+fill-tags", "-Ou", "-o", output_path, *selection, path, "--", "-t", tags]


def check_counts(store: BenchmarkStore, path: Path, selection: list[str]) -> None:
    """Compares each allele's AC and AN, in any order, with those that the generator recorded."""
    expected: list[tuple[str, str]] = []
    query = run_program("bcftools", "query", "-f", "%AC %AN\n", *selection, path).stdout
    for counts, number in map(str.split, query.splitlines()):
        expected += [(count, number) for count in counts.split(",")]
    rows = store.cluster.run_command("count", "-H", *selection).stdout.splitlines()
    if sorted(tuple(row.split("\t")[4:6]) for row in rows) != sorted(expected):
        raise RuntimeError(f"count {selection} differs from {path}")


def measure_selection(store: BenchmarkStore, path: Path, selection: list[str]) -> None:
    check_counts(store, path, selection)
    stats_path = store.directory / "stats.json"
    speed_ratios = []
    for _ in range(REPEAT_COUNT):
        peer = measure_process(make_bcftools_command(path, selection, Path("/dev/null")))
        node_cpu_seconds = -measure_node_seconds(store.cluster)
        count = store.measure_command("count", "--stats", stats_path, *selection)
        cpu_seconds = count.cpu_seconds + node_cpu_seconds + measure_node_seconds(store.cluster)
        speed_ratios.append(peer.seconds / count.seconds)
        print(
            f"  count {count.seconds:.3f} s ({cpu_seconds:.2f} CPU s with the nodes); "
            f"bcftools {peer.seconds:.2f} s ({peer.cpu_seconds:.2f} CPU s)"
        )
    count_bytes = json.loads(stats_path.read_text())["total_bytes"]
    print(f"  median speed ratio {statistics.median(speed_ratios):.0f}; {count_bytes} bytes")
    for label, fields in (("all fields", []), ("GT only", ["--fields=GT"])):
        store.measure_command("view", "-Ou", "--stats", stats_path, *fields, *selection)
        scan_bytes = json.loads(stats_path.read_text())["bytes_read"]["total"]
        print(f"  {count_bytes / scan_bytes:.2%} of the bytes of a scan of {label}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--samples", type=int, nargs="+", default=[1000, 20000])
    arguments = parser.parse_args()
    with open_store(arguments) as store:
        for sample_count in arguments.samples:
            cohort = Cohort(sample_count, int(arguments.cells // sample_count), seed=arguments.seed)
            path = cohort.write_batch(store.directory)
            with store.hold_batch(path):
                store.cluster.wait_for_chunks()
                for selection in ([], ["-r", GENE_REGION]):
                    print(f"{sample_count} samples, {cohort.site_count} sites {selection}")
                    measure_selection(store, path, selection)


if __name__ == "__main__":
    main()
