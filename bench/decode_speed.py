"""T3: cells per second per core, server CPU included, beside the peers, with warm caches.

Programs write uncompressed BCF to /dev/null (plink2 writes a .bed file), and their start-up counts.
Libraries decode in a running process. Ours decodes every site column too, and returns the GT of a
region as ALT counts, as pgenlib does. For GT only, each peer reads a file that has no other field,
and so does the store with --profile=gt. The peer of a genome scan is a BCF of that sample alone.
Before the timed runs, the CLI's answers are compared with bcftools', and the library's with the
generator's.
"""

import argparse
import functools
import json
import os
import resource
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from ingest_runs import compute_record_digest
from loaded_store import LoadedStore, make_parser, open_loaded_store
from peer_readers import (
    GENOTYPE_ONLY_PEERS,
    PEERS,
    Query,
    Reader,
    get_bcftools_command,
    run_silently,
    write_bcf,
)

from harness import get_program_path, run_program

SCAN_DEFAULTS = {
    "region": {"samples": 20_000, "sites": 8000, "queries": 2},
    "genome": {"samples": 64, "sites": 3_000_000, "queries": 1},
}
# A library repeats the queries until it has decoded about this many cells, so that the figure is
# that of a running process.
MIN_LIBRARY_CELL_COUNTS = {"region/all": 2e8, "region/gt": 2e9, "genome/all": 1e7, "genome/gt": 1e7}
LIBRARY_PEERS = ("pgenlib",)

# Returns the CPU seconds of one pass over the queries.
Measurement = Callable[[], float]


def get_cpu_seconds() -> float:
    """Returns the CPU time of this process and of the programs that it has run."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


class Comparison:
    """One query class on one store."""

    def __init__(self, store: LoadedStore, query_class: str, query_count: int) -> None:
        self.store = store
        self.query_class = query_class
        self.has_all_fields = query_class.endswith("/all")
        records = store.run_load(*self.get_load_options(query_count)).records
        names = store.cohort.get_sample_names()
        self.queries = [
            Query(region=record.regions[0])
            if record.regions
            else Query(sample_name=names[record.sample_indexes[0]])
            for record in records
        ]
        self.cell_count = sum(record.cell_count for record in records)
        self.pass_count = max(1, round(MIN_LIBRARY_CELL_COUNTS[query_class] / self.cell_count))

    def get_load_options(self, query_count: int) -> list[str]:
        query_class = self.query_class.replace("region/gt", "region/counts")
        options = [f"--classes={query_class}", f"--queries={query_count}", "--sweep"]
        return [*options, "--seconds=1e6", "--site-cache=0", "--all-site-columns"]

    def get_view_command(self, query: Query) -> list[object]:
        selection = ["-r", query.region] if query.region else ["-s", query.sample_name]
        options = [f"--config={self.store.cluster.config_path}", "--threads=1", "-Ou"]
        fields = [] if self.has_all_fields else ["--fields=GT"]
        return [get_program_path(), "view", *options, *selection, *fields]

    def check_view(self, bcf_path: Path) -> None:
        compute_digest = functools.partial(compute_record_digest, environment=os.environ)
        with ThreadPoolExecutor() as executor:
            own_digests = executor.map(compute_digest, map(self.get_view_command, self.queries))
            commands = [get_bcftools_command(bcf_path, query) for query in self.queries]
            if list(executor.map(compute_digest, commands)) != list(own_digests):
                raise RuntimeError(f"fidelis view differs from bcftools in one of {self.queries}")

    def read_node_cpu_seconds(self) -> float:
        config_option = f"--config={self.store.cluster.config_path}"
        lines = run_program(get_program_path("fidelis-node-stats"), config_option).stdout
        return sum(float(json.loads(line)["stats"]["cpu_seconds"]) for line in lines.splitlines())

    def measure_reader(self, reader: Reader, pass_count: int = 1) -> float:
        start_seconds = get_cpu_seconds()
        for query in self.queries * pass_count:
            reader(query)
        return (get_cpu_seconds() - start_seconds) / pass_count

    def measure_view(self) -> float:
        return self.measure_reader(lambda query: run_silently(*self.get_view_command(query)))

    def measure_library(self) -> float:
        options = self.get_load_options(len(self.queries) * self.pass_count)
        result = self.store.run_load(*options, "--threads=1", "--no-check")
        pass_count = sum(record.cell_count for record in result.records) / self.cell_count
        return result.client_core_count * result.get_seconds() / pass_count

    def measure_with_nodes(self, measure: Measurement, pass_count: int, simd_level: str) -> float:
        node_seconds = self.read_node_cpu_seconds()
        with mock.patch.dict(os.environ, FIDELIS_SIMD=simd_level):
            seconds = measure()
        return seconds + (self.read_node_cpu_seconds() - node_seconds) / pass_count

    def open_peers(self, bcf_path: Path, names: list[str]) -> dict[str, Measurement]:
        """bcftools is always among them."""
        is_region = self.query_class.startswith("region")
        measurements: dict[str, Measurement] = {}
        for name, open_reader in PEERS.items():
            is_applicable = is_region and not (self.has_all_fields and name in GENOTYPE_ONLY_PEERS)
            if name == "bcftools" or (is_applicable and name in names):
                reader = open_reader(bcf_path, self.queries)
                pass_count = self.pass_count if name in LIBRARY_PEERS else 1
                measurements[name] = functools.partial(self.measure_reader, reader, pass_count)
        return measurements

    def print_rates(self, peers: dict[str, Measurement], repeat_count: int) -> None:
        own_readers = [
            ("view", self.measure_view, 1),
            ("library", self.measure_library, self.pass_count),
        ]
        measurements: dict[str, Measurement] = {
            f"{name}, {level}": functools.partial(self.measure_with_nodes, measure, count, level)
            for name, measure, count in own_readers
            for level in ("avx512", "avx2")
        }
        measurements |= peers
        million_cells = self.cell_count / 1e6
        rates: dict[str, list[float]] = {name: [] for name in measurements}
        for _ in range(repeat_count):
            for name, measure in measurements.items():
                rates[name].append(million_cells / measure())
        best_peer_rate = max(statistics.median(rates[name]) for name in peers)
        print(f"{self.query_class}: {million_cells:.1f} M cells; M cells/s/core, and / best peer")
        for name, values in rates.items():
            median = statistics.median(values)
            spread = f"({min(values):.1f} to {max(values):.1f})"
            print(f"  {name:16}{median:8.1f} {spread:19}{median / best_peer_rate:5.2f}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--scan", choices=SCAN_DEFAULTS, default="region", help="sets the size too")
    parser.add_argument("--fields", nargs="+", choices=["all", "gt"], default=["all", "gt"])
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--queries", type=int, help="genes or samples per run")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each reader")
    parser.set_defaults(machines=8, users=1, disk_rate=0, batches=1)
    parser.set_defaults(**SCAN_DEFAULTS[parser.parse_args().scan])
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with open_loaded_store(arguments, for_peers=True) as store:
        for fields in ["gt"] if arguments.profile == "gt" else arguments.fields:
            bcf_path = store.get_peer_path(0)
            if fields != arguments.profile:
                removal = ("annotate", "-x", "^FORMAT/GT", bcf_path)
                bcf_path = write_bcf(*removal, path=bcf_path.with_name("gt.bcf"))
            comparison = Comparison(store, f"{arguments.scan}/{fields}", arguments.queries)
            peers = comparison.open_peers(bcf_path, arguments.peers)
            comparison.check_view(bcf_path)
            comparison.print_rates(peers, arguments.repeats)


if __name__ == "__main__":
    main()
