"""One gene of 500,000 samples at its full length, healthy and with 3 machines down.

The batches are streamed from fidelis-generate into a local cluster. The default store has 20
billion cells and takes 86 GB, which --second-directory divides between two file systems. BCF and
`calls` go to /dev/null. In each state of the cluster, these answers are checked:
- Every cell of an untimed library scan, against the generator.
- The AC of every allele in `count` and in the PGEN, against the INFO that the generator wrote.
- The cell count of each `view`, and the call count of each `calls`.
- The first rows of `view -Ou`, `view -Ob` and `calls`, against bcftools on the generator's records.
"""

import argparse
import collections
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from concurrent_ingest import WAIT_TIMEOUT
from ingest_runs import measure_node_seconds, measure_process
from loaded_store import LoadedStore, make_cohort, make_parser
from scenarios.command_line import GENE_COMMANDS, MAX_RARE_FREQUENCY, digest_gene_output
from scenarios.reference_gene import ReferenceGene
from scenarios.report import Figures, Report

from harness import Cluster, get_program_path, run_program

CONTIG, GENE_START, GENE_END = "chr17", 43_000_001, 43_200_000
CHECKED_SITE_COUNT = 24
INGEST_COUNT = 5
DOWN_MACHINE_COUNT = 3
# The commands, without their region and output.
COMMANDS = {
    **GENE_COMMANDS,
    "view-1g": ("view", "-Ou", "--memory-limit=1G"),
    "bgzf": ("view", "-Ob"),
    "pgen": ("view", "--fields=GT"),
    "count": ("count", "-H", "--unlisted=missing"),
}
READERS = (*COMMANDS, "library")

AlleleCounts = collections.Counter[int]


def ingest_streamed_batch(store: LoadedStore, batch_index: int) -> None:
    threads = f"--threads={max(2, len(os.sched_getaffinity(0)) // INGEST_COUNT + 1)}"
    command = [*store.cohort.get_generate_command(batch_index), "-Ou", threads]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = [
            f"--batch=batch-{batch_index}",
            threads,
            "--memory-limit=4G",
            "--commit-at-eof",
            "-",
        ]
        store.cluster.run_command("ingest", *options, stdin=generator.stdout, timeout=None)
    if generator.returncode != 0:
        raise RuntimeError(f"exit code {generator.returncode} from {command}")


def move_machines(cluster: Cluster, directory: Path, machine_count: int) -> None:
    """Moves the disks of the last machines of an empty cluster, which have no etcd."""
    cluster.stop_cluster()
    for machine in cluster.get_machine_names()[::-1][:machine_count]:
        path = cluster.get_machine_directory(machine)
        path.symlink_to(shutil.move(path, directory / machine))
    cluster.start_cluster()


@contextlib.contextmanager
def open_streamed_store(arguments: argparse.Namespace) -> Iterator[LoadedStore]:
    with contextlib.ExitStack() as stack:

        def make_directory(parent: Path | None) -> Path:
            return Path(stack.enter_context(tempfile.TemporaryDirectory("", "fidelis-", parent)))

        second_directory = make_directory(arguments.second_directory)
        directory = arguments.store or make_directory(arguments.directory)
        cluster = stack.enter_context(Cluster(directory / "cluster", arguments.machines))
        if arguments.second_directory:
            move_machines(cluster, second_directory, arguments.second_machines)
        store = LoadedStore(cluster, make_cohort(arguments), arguments)
        batch_indexes = range(int(cluster.get_status()["batch_count"]), arguments.batches)
        with ThreadPoolExecutor(INGEST_COUNT) as executor:
            list(executor.map(lambda index: ingest_streamed_batch(store, index), batch_indexes))
        cluster.wait_for_chunks(WAIT_TIMEOUT)
        store.add_users(1)
        yield store


def read_input_counts(store: LoadedStore) -> tuple[AlleleCounts, int]:
    """Returns the ALT alleles by position, and the cells. INFO is stored as it was ingested."""
    counts: AlleleCounts = collections.Counter()
    site_count = 0
    for index in range(store.batch_count):
        for line in store.cluster.view_records("-G", "-H", f"--batch=batch-{index}"):
            columns = line.split("\t")
            values = dict(pair.partition("=")[::2] for pair in columns[7].split(";"))
            counts[int(columns[1])] += sum(map(int, values["AC"].split(",")))
            site_count += 1
    return counts, site_count * store.cohort.samples_per_batch


def read_pgen_counts(path: Path) -> AlleleCounts:
    prefix = path.with_suffix("")
    options = ["--freq", "counts", "cols=pos,altfreq", "--memory", 8000, "--out", prefix]
    run_program("plink2", "--pfile", prefix, *options)
    counts: AlleleCounts = collections.Counter()
    for line in path.with_suffix(".acount").read_text().splitlines()[1:]:
        position, _, allele_counts = line.split("\t")
        counts[int(position)] += sum(map(int, allele_counts.split(",")))
    return counts


class GeneBenchmark:
    def __init__(self, store: LoadedStore, report: Report, directory: Path) -> None:
        self.store = store
        self.report = report
        self.directory = directory
        self.allele_counts, self.cell_count = read_input_counts(store)
        self.checked_end = sorted(self.allele_counts)[:CHECKED_SITE_COUNT][-1]
        generator = get_program_path("fidelis-generate")
        self.reference = ReferenceGene(
            generator, store.cohort, store.batch_count, directory, self.checked_end
        )
        self.first_calls = self.reference.digest_expected_carriers(None)
        # By command name; from the checked output of `count`.
        self.call_counts: dict[str, int] = {}

    def check_equal(self, subject: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.report.errors.append(f"{subject}: {actual!s:.200} differs from {expected!s:.200}")

    def get_command(self, name: str, end_position: int, output_path: Path | None) -> list[object]:
        command = [self.store.cluster.program_path, *COMMANDS[name]]
        command += ["-r", f"{CONTIG}:{GENE_START}-{end_position}"]
        command += [f"--config={self.store.user_config_paths[0]}"]
        return command + ([f"--output={output_path}"] if output_path else [])

    def check_counts(self, state: str) -> None:
        rows = [
            line.split("\t")
            for line in run_program(*self.get_command("count", GENE_END, None)).stdout.splitlines()
        ]
        counts: AlleleCounts = collections.Counter()
        self.call_counts = {"calls": 0, "rare-calls": 0}
        for row in rows:
            counts[int(row[1])] += int(row[4])
            carrier_count = sum(map(int, row[7:10]))
            self.call_counts["calls"] += carrier_count
            if carrier_count and int(row[4]) / int(row[5]) <= MAX_RARE_FREQUENCY:
                self.call_counts["rare-calls"] += carrier_count
        self.check_equal(f"{state}/count", counts, self.allele_counts)

    def check_first_rows(self, state: str) -> None:
        for name, kind in (("view", "view"), ("bgzf", "view"), ("calls", "calls")):
            path = self.directory / f"first-{name}"
            measure_process(self.get_command(name, self.checked_end, path))
            actual = digest_gene_output(self.reference, kind, path)
            self.check_equal(f"{state}/{name}: first rows", actual, self.first_calls)
            path.unlink()

    def get_load_options(self) -> list[str]:
        return ["--classes=region/all", "--queries=1", "--sweep", "--warmup-seconds=0"]

    def measure_reader(self, state: str, name: str) -> Figures:
        stats_path = self.directory / "stats.json"
        pgen_path = self.directory / "gene.pgen" if name == "pgen" else None
        if name == "library":
            command = self.store.get_load_command(*self.get_load_options(), "--no-check")
        else:
            command = [*self.get_command(name, GENE_END, pgen_path), f"--stats={stats_path}"]
        node_seconds = -measure_node_seconds(self.store.cluster)
        usage = measure_process(command)
        node_seconds += measure_node_seconds(self.store.cluster)
        figures: Figures = {
            "seconds": usage.seconds,
            "client_cpu_seconds": usage.cpu_seconds,
            "node_cpu_seconds": node_seconds,
            "peak_memory_mib": usage.peak_memory_bytes / 2**20,
        }
        if name in self.call_counts:
            call_count = json.loads(stats_path.read_text())["call_count"]
            self.check_equal(f"{state}/{name}: call_count", call_count, self.call_counts[name])
        elif name not in ("count", "library"):
            stats = json.loads(stats_path.read_text())
            self.check_equal(f"{state}/{name}: cell_count", stats["cell_count"], self.cell_count)
            figures["serial_nanoseconds_per_cell"] = 1e9 * stats["serial_seconds"] / self.cell_count
            figures["received_gigabytes"] = stats["bytes_read"]["total"] / 1e9
        if pgen_path:
            self.check_equal(f"{state}/pgen", read_pgen_counts(pgen_path), self.allele_counts)
            pgen_path.unlink()
        return figures

    def measure_state(self, state: str, readers: list[str], repeat_count: int) -> None:
        self.check_counts(state)
        self.check_first_rows(state)
        runs: dict[str, list[Figures]] = {name: [] for name in readers}
        for _ in range(repeat_count):
            for name, name_runs in runs.items():
                name_runs.append(self.measure_reader(state, name))
                self.report.add_figures(
                    f"{state}/{name}",
                    {key: [round(run[key], 3) for run in name_runs] for key in name_runs[0]},
                )
        checked_scan = self.store.run_load(*self.get_load_options()).records[0]
        self.check_equal(f"{state}/library: cell_count", checked_scan.cell_count, self.cell_count)
        self.report.add_figures(state, {"checked_cell_count": self.cell_count, **self.call_counts})


def parse_arguments() -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--second-directory", type=Path, help="holds the disks of some machines")
    parser.add_argument("--second-machines", type=int, default=12, help="machines there")
    parser.add_argument("--readers", nargs="+", choices=READERS, default=list(READERS))
    parser.add_argument("--repeats", type=int, default=3, help="runs of each reader in each state")
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    parser.set_defaults(batches=25, samples=20_000, sites=42_000, genes=1, seconds=1e6)
    arguments = parser.parse_args()
    if arguments.genes != 1 or arguments.realistic or arguments.profile != "all":
        parser.error("--genes, --realistic and --profile must keep their defaults")
    if arguments.store and arguments.second_directory:
        parser.error("--store cannot keep the disks in --second-directory")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    report = Report(arguments, arguments.output)
    start_time = time.monotonic()
    with (
        open_streamed_store(arguments) as store,
        tempfile.TemporaryDirectory(prefix="fidelis-", dir=arguments.directory) as directory,
    ):
        cluster = store.cluster
        stored_bytes = int(cluster.get_status()["storage"]["total_bytes"])
        load_seconds = time.monotonic() - start_time
        report.add_figures("store", {"stored_bytes": stored_bytes, "load_seconds": load_seconds})
        benchmark = GeneBenchmark(store, report, Path(directory))
        benchmark.measure_state("healthy", arguments.readers, arguments.repeats)
        # A repair would end the degraded state. The machines are spread over both directories.
        cluster.run_command("admin", "pause-maintenance")
        step = arguments.machines // DOWN_MACHINE_COUNT
        cluster.kill_machines(cluster.get_machine_names()[::step][:DOWN_MACHINE_COUNT])
        benchmark.measure_state("degraded", arguments.readers, arguments.repeats)
    report.write_file()
    if report.errors:
        sys.exit(f"error_count={len(report.errors)}: {report.errors[:5]}")


if __name__ == "__main__":
    main()
