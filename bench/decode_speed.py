"""Dense gene: cells per second per core, server CPU included, beside the peers, with warm caches.

Programs write uncompressed BCF to /dev/null, and their start-up counts. The readers `bgzf`, `pgen`
and plink2 write compressed BCF, PGEN and a .bed file.
Libraries decode in a running process. Ours decodes every site column too, and returns the GT of a
region as ALT counts, as pgenlib does. For GT only, each peer reads a file that has no other field,
and so does the store with --profile=gt. The peer of a genome scan is a BCF of that sample alone.
The peers read only the first batch. Before the timed runs, the CLI's answers for that batch are
compared with the peers', and the library's for all batches with the generator's.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import multiprocessing
import os
import resource
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from concurrent_ingest import WAIT_TIMEOUT, ingest_batches
from ingest_runs import compute_record_digest, measure_node_seconds, measure_process
from loaded_store import LoadedStore, make_cohort, make_parser, open_loaded_store
from peer_readers import (
    GENOTYPE_ONLY_PEERS,
    PEERS,
    Query,
    Reader,
    get_bcftools_command,
    has_equal_pgen_calls,
    write_bcf,
)
from scenarios.report import Figures, Report

from harness import Cluster

SCAN_DEFAULTS = {
    "region": {"samples": 20_000, "sites": 8000, "queries": 2},
    "genome": {"samples": 64, "sites": 3_000_000, "queries": 1},
}
# A library repeats the queries until it has decoded about this many cells, so that the figure is
# that of a running process.
MIN_LIBRARY_CELL_COUNTS = {"region/all": 2e8, "region/gt": 2e9, "genome/all": 1e7, "genome/gt": 1e7}
LIBRARY_PEERS = ("pgenlib",)
OWN_READERS = ("view", "bgzf", "pgen", "library", "python")
# A hypervisor may take free pages back after 2 s. Without a pause, a reader would get cheap pages
# or costly ones depending on its predecessor.
PAUSE_SECONDS = 3
SIMD_LEVELS = ("avx512", "avx2")


@dataclasses.dataclass(frozen=True)
class Cost:
    """Of the cells of one or more passes over the queries."""

    cell_count: float
    seconds: float
    cpu_seconds: float
    serial_seconds: float = 0
    output_bytes: float = 0
    # Of passes that the other members leave out, but whose node time counts.
    warm_up_cell_count: float = 0
    # Among `cpu_seconds`.
    node_seconds: float = 0

    def get_rate(self) -> float:
        """Returns cells per core-second."""
        return self.cell_count / self.cpu_seconds


Measurement = Callable[[], Cost]


def get_cpu_seconds() -> float:
    """Returns the CPU time of this process and of the programs that it has run."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def measure_reader(reader: Reader, queries: list[Query], cell_count: float) -> Cost:
    start_time, start_seconds = time.monotonic(), get_cpu_seconds()
    for query in queries:
        reader(query)
    return Cost(cell_count, time.monotonic() - start_time, get_cpu_seconds() - start_seconds)


def measure_with_nodes(cluster: Cluster, measure: Measurement, simd_level: str) -> Cost:
    start_seconds = measure_node_seconds(cluster)
    with (
        mock.patch.dict(os.environ, FIDELIS_SIMD=simd_level),
        mock.patch.dict(cluster.environment, FIDELIS_SIMD=simd_level),
    ):
        cost = measure()
    share = cost.cell_count / (cost.cell_count + cost.warm_up_cell_count)
    node_seconds = share * (measure_node_seconds(cluster) - start_seconds)
    return dataclasses.replace(
        cost, cpu_seconds=cost.cpu_seconds + node_seconds, node_seconds=node_seconds
    )


def scan_with_python(
    config_path: Path, queries: list[Query], fields: list[str] | None, thread_count: int
) -> tuple[Cost, int]:
    """Returns the cost of a second pass, and the ALT alleles that the first has counted."""
    import fidelis  # noqa: PLC0415 - the process reads FIDELIS_SIMD once.

    with fidelis.connect(config_path, thread_count=thread_count) as client:

        def scan_query(query: Query, counts_alleles: bool = False) -> int:
            blocks = client.scan(query.region or None, query.sample_name or None, fields)
            return sum(counts_alleles and int((b["call_genotype"] > 0).sum()) for b in blocks)

        allele_count = sum(scan_query(query, counts_alleles=True) for query in queries)
        return measure_reader(scan_query, queries, 0), allele_count


class Comparison:
    """One query class on one store."""

    def __init__(self, store: LoadedStore, query_class: str, arguments: argparse.Namespace) -> None:
        self.store = store
        self.query_class = query_class
        self.thread_count: int = arguments.threads
        self.has_all_fields = query_class.endswith("/all")
        self.directory = store.cluster.directory.parent
        records = store.run_load(*self.get_load_options(arguments.queries)).records
        names = store.cohort.get_sample_names()
        self.queries = [
            Query(region=record.regions[0])
            if record.regions
            else Query(sample_name=names[record.sample_indexes[0]])
            for record in records
        ]
        self.cell_count = sum(record.cell_count for record in records)
        self.peer_cell_count = self.measure_view(store.cluster, "-Ou", "--batch=batch-0").cell_count

    def get_load_options(self, query_count: int) -> list[str]:
        query_class = self.query_class.replace("region/gt", "region/counts")
        options = [f"--classes={query_class}", f"--queries={query_count}", "--sweep"]
        return [*options, "--seconds=1e6", "--site-cache=0", "--all-site-columns"]

    def count_library_passes(self, cell_count: float) -> int:
        return max(1, round(MIN_LIBRARY_CELL_COUNTS[self.query_class] / cell_count))

    def get_view_command(self, cluster: Cluster, query: Query, *options: str) -> list[object]:
        selection = ["-r", query.region] if query.region else ["-s", query.sample_name]
        selection += [] if self.has_all_fields else ["--fields=GT"]
        execution = [f"--config={cluster.config_path}", f"--threads={self.thread_count}"]
        return [cluster.program_path, "view", *execution, *selection, *options]

    def check_view(self, bcf_path: Path, readers: list[str]) -> None:
        """Also writes the PGEN and the compressed BCF of the first query, and reads them back."""
        cluster, query = self.store.cluster, self.queries[0]
        get_command = functools.partial(self.get_view_command, cluster)
        commands = [get_command(query, "-Ou", "--batch=batch-0") for query in self.queries]
        peer_commands = [get_bcftools_command(bcf_path, query) for query in self.queries]
        if "bgzf" in readers:
            path = self.directory / "own.bcf"
            measure_process(get_command(query, "--batch=batch-0", f"--output={path}"))
            commands.append(["bcftools", "view", "-Ou", path])
            peer_commands.append(peer_commands[0])
        compute_digest = functools.partial(compute_record_digest, environment=os.environ)
        with ThreadPoolExecutor() as executor:
            own_digests = executor.map(compute_digest, commands)
            if list(executor.map(compute_digest, peer_commands)) != list(own_digests):
                raise RuntimeError(f"fidelis view differs from bcftools in one of {self.queries}")
        if "pgen" in readers:
            path = self.directory / "own.pgen"
            measure_process(get_command(query, "--batch=batch-0", f"--output={path}"))
            if not has_equal_pgen_calls(path, bcf_path, query):
                raise RuntimeError(f"the PGEN of {query} differs from that of plink2")

    def measure_view(self, cluster: Cluster, *options: str) -> Cost:
        stats_path = self.directory / "stats.json"
        costs = []
        for query in self.queries:
            command = self.get_view_command(cluster, query, *options, f"--stats={stats_path}")
            usage = measure_process(command)
            stats = json.loads(stats_path.read_text())
            serial_seconds = stats.get("serial_seconds", 0)
            costs.append((stats["cell_count"], usage.seconds, usage.cpu_seconds, serial_seconds))
        return Cost(*map(sum, zip(*costs, strict=True)))

    def measure_export(self, cluster: Cluster, file_name: str) -> Cost:
        """The size is that of the last query."""
        path = self.directory / file_name
        cost = self.measure_view(cluster, f"--output={path}")
        size_bytes = path.stat().st_size
        path.unlink()
        return dataclasses.replace(cost, output_bytes=size_bytes)

    def measure_library(self) -> Cost:
        query_count = len(self.queries) * self.count_library_passes(self.cell_count)
        options = [*self.get_load_options(query_count), f"--threads={self.thread_count}"]
        result = self.store.run_load(*options, "--no-check")
        cell_count = sum(record.cell_count for record in result.records)
        seconds = result.get_seconds()
        return Cost(cell_count, seconds, result.client_core_count * seconds)

    @functools.cached_property
    def allele_count(self) -> int:
        """The ALT alleles of the queries, as the nodes count them."""
        total = 0
        for query in self.queries:
            selection = ["-r", query.region] if query.region else ["-s", query.sample_name]
            table = self.store.cluster.run_command("count", "-H", *selection, timeout=None).stdout
            total += sum(int(line.split("\t")[4]) for line in table.splitlines())
        return total

    def measure_python(self) -> Cost:
        fields = None if self.has_all_fields else ["GT"]
        arguments = (self.store.cluster.config_path, self.queries, fields, self.thread_count)
        with (
            # The idle threads of OpenBLAS spin.
            mock.patch.dict(os.environ, OPENBLAS_NUM_THREADS="1"),
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor,
        ):
            cost, allele_count = executor.submit(scan_with_python, *arguments).result()
        if allele_count != self.allele_count:
            raise RuntimeError(f"Python has {allele_count=}, expected {self.allele_count}")
        return dataclasses.replace(
            cost, cell_count=self.cell_count, warm_up_cell_count=self.cell_count
        )

    def open_peers(self, bcf_path: Path, names: list[str]) -> dict[str, Measurement]:
        """bcftools is always among them."""
        is_region = self.query_class.startswith("region")
        measurements: dict[str, Measurement] = {}
        for name, open_reader in PEERS.items():
            is_applicable = is_region and not (self.has_all_fields and name in GENOTYPE_ONLY_PEERS)
            if name == "bcftools" or (is_applicable and name in names):
                cell_count = self.peer_cell_count
                pass_count = self.count_library_passes(cell_count) if name in LIBRARY_PEERS else 1
                measurements[name] = functools.partial(
                    measure_reader,
                    open_reader(bcf_path, self.queries),
                    self.queries * pass_count,
                    cell_count * pass_count,
                )
        return measurements

    def open_readers(self, names: list[str], release: Cluster | None) -> dict[str, Measurement]:
        def list_programs(cluster: Cluster) -> dict[str, Measurement]:
            return {
                "view": functools.partial(self.measure_view, cluster, "-Ou"),
                "bgzf": functools.partial(self.measure_export, cluster, "own.bcf"),
            }

        cluster = self.store.cluster
        readers: dict[str, Measurement] = {
            **list_programs(cluster),
            "pgen": functools.partial(self.measure_export, cluster, "own.pgen"),
            "library": self.measure_library,
            "python": self.measure_python,
        }
        if "python" in names:
            # Here, so that no measurement has the nodes' time for it.
            print(f"{self.query_class}: {self.allele_count} ALT alleles")
        measurements: dict[str, Measurement] = {
            f"{name}/{level}": functools.partial(measure_with_nodes, cluster, readers[name], level)
            for name in names
            for level in SIMD_LEVELS
        }
        if release:
            measurements |= {
                f"{name}/release": functools.partial(measure_with_nodes, release, run, "avx512")
                for name, run in list_programs(release).items()
                if name in names
            }
        return measurements

    def report_rates(
        self, readers: dict[str, Measurement], peers: dict[str, Measurement], report: Report
    ) -> None:
        """Each figure has a value per repeat, and a ratio compares runs of the same repeat."""
        costs: dict[str, list[Cost]] = {name: [] for name in readers | peers}
        for _ in range(report.arguments.repeats):
            for name, measure in (readers | peers).items():
                time.sleep(PAUSE_SECONDS)
                costs[name].append(measure())
        for name, runs in costs.items():
            figures: Figures = {
                "million_cells_per_core_second": [cost.get_rate() / 1e6 for cost in runs],
                "seconds": [cost.seconds * self.cell_count / cost.cell_count for cost in runs],
            }
            release_name = f"{name.partition('/')[0]}/release"
            references = {peer: peer for peer in peers} | {"release": release_name}
            for label, reference in references.items():
                if name in readers and reference != name and reference in costs:
                    pairs = zip(runs, costs[reference], strict=True)
                    figures[f"to_{label}"] = [a.get_rate() / b.get_rate() for a, b in pairs]
            if runs[0].node_seconds:
                figures["node_fraction"] = [cost.node_seconds / cost.cpu_seconds for cost in runs]
            if runs[0].serial_seconds:
                figures["serial_nanoseconds_per_cell"] = [
                    1e9 * cost.serial_seconds / cost.cell_count for cost in runs
                ]
            figures = {key: [round(value, 3) for value in row] for key, row in figures.items()}
            if runs[0].output_bytes:
                figures["output_bytes"] = runs[0].output_bytes
                if name != release_name and release_name in costs:
                    release_bytes = costs[release_name][0].output_bytes
                    figures["size_to_release"] = runs[0].output_bytes / release_bytes
            report.add_figures(f"{self.query_class}/{name}", figures)
        report.add_figures(self.query_class, {"cell_count": self.cell_count})


def parse_arguments() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--scan", choices=SCAN_DEFAULTS, default="region", help="sets the size too")
    parser.add_argument("--fields", nargs="+", choices=["all", "gt"], default=["all", "gt"])
    parser.add_argument("--readers", nargs="+", choices=OWN_READERS, default=list(OWN_READERS))
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--release", type=Path, help="the directory of programs to compare with")
    parser.add_argument("--queries", type=int, help="genes or samples per run")
    parser.add_argument("--threads", type=int, default=1, help="worker threads of each scan")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each reader")
    parser.add_argument("--output", type=Path, default=Path(os.devnull), help="JSON file")
    parser.set_defaults(machines=8, users=1, disk_rate=0, batches=1)
    parser.set_defaults(**SCAN_DEFAULTS[parser.parse_args().scan])
    arguments = parser.parse_args()
    if arguments.scan == "genome" and arguments.batches > 1:
        parser.error(f"--scan=genome needs --batches=1, not {arguments.batches}")
    return arguments


def complete_store(store: LoadedStore, arguments: argparse.Namespace) -> None:
    """Ingests the missing batches."""
    cluster = store.cluster
    ingest_batches(store, range(int(cluster.get_status()["batch_count"]), arguments.batches), [])
    store.batch_count = arguments.batches
    cluster.wait_for_chunks(WAIT_TIMEOUT)


def main() -> None:
    arguments = parse_arguments()
    report = Report(arguments, arguments.output)
    first_batch = argparse.Namespace(**vars(arguments) | {"batches": 1})
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(open_loaded_store(first_batch, for_peers=True))
        complete_store(store, arguments)
        release = None
        if arguments.release:
            release = Cluster(
                store.cluster.directory.with_name("release"),
                arguments.machines,
                node_options=store.cluster.node_options,
                program_directory=arguments.release,
            )
            stack.enter_context(release)
            complete_store(LoadedStore(release, make_cohort(arguments), arguments), arguments)
        for fields in ["gt"] if arguments.profile == "gt" else arguments.fields:
            bcf_path = store.get_peer_path(0)
            if fields != arguments.profile:
                removal = ("annotate", "-x", "^FORMAT/GT", bcf_path)
                bcf_path = write_bcf(*removal, path=bcf_path.with_name("gt.bcf"))
            comparison = Comparison(store, f"{arguments.scan}/{fields}", arguments)
            has_pgen = fields == "gt" and arguments.scan == "region"
            names = [name for name in arguments.readers if name != "pgen" or has_pgen]
            peers = comparison.open_peers(bcf_path, arguments.peers)
            comparison.check_view(bcf_path, names)
            comparison.report_rates(comparison.open_readers(names, release), peers, report)


if __name__ == "__main__":
    main()
