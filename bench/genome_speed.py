"""Genome: the cost per row of one sample's whole genome, with 4 and with 15 INFO keys.

The batch is streamed from the generator, which also writes the expected answers, so no file holds
the input. With --release, each version ingests the same batch into its own cluster, and their runs
alternate. It prints medians, and --output has every run. The One scan target is also measured here,
against concurrent scans, which share the disks and the link.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ingest_runs import compute_record_digest, measure_node_seconds, measure_process
from scenarios.report import Figures, Report

from harness import Cluster, Cohort, get_program_path, run_program

CLI_CASES = {
    "bcf": ["-Ou"],
    "vcf": ["-Ov"],
    "vcf.gz": ["-Oz"],
    "vcf.gz1": ["-Oz1"],
    "non-reference": ["-Ou", "--non-reference"],
}
PYTHON_CASES = ["scan", "scan-strings", "read"]
LIBRARY_CASE = "library"
DEFAULT_CASES = ["bcf", "vcf", "non-reference", LIBRARY_CASE, "scan", "scan-strings"]
# These are compared with concurrent scans.
ONE_SCAN_CASES = ["bcf", LIBRARY_CASE, "scan"]
CONCURRENT_SCAN_COUNT = 4
# Python creates an object per string, so its arrays are compared only here.
PYTHON_CHECK_REGION = "chr17:42000001-43200000"
# A cohort has at most this many sites per gene, and otherwise these genes.
MAX_GENE_SITE_COUNT = 199_999
DEFAULT_GENE_COUNT = 3000
# The sites whose listed share estimates that of all.
PROBED_SITE_COUNT = 100_000


@dataclass(frozen=True)
class Cost:
    seconds: float
    client_seconds: float
    node_seconds: float = 0
    received_bytes: float = 0
    peak_memory_bytes: float = 0
    # Of Python's calling thread.
    thread_seconds: float = 0

    def sum_cpu_seconds(self) -> float:
        return self.client_seconds + self.node_seconds


@dataclass(frozen=True)
class Version:
    name: str
    cluster: Cluster
    # Has the `fidelis` package; None for the installed one.
    python_path: Path | None


def make_view_command(version: Version, options: list[str]) -> list[str]:
    return [str(version.cluster.program_path), "view", *options]


def check_row_count(row_count: float, expected_row_count: int | None) -> None:
    if expected_row_count not in {None, row_count}:
        raise RuntimeError(f"{row_count=} differs from {expected_row_count=}")


def measure_cli(options: list[str], row_count: int | None, version: Version) -> Cost:
    with tempfile.NamedTemporaryFile(suffix=".json") as file:
        command = make_view_command(version, [*options, f"--stats={file.name}"])
        usage = measure_process(command, version.cluster.environment)
        stats = json.loads(Path(file.name).read_text())
    check_row_count(stats["row_count"], row_count)
    received_bytes = stats["bytes_read"]["total"]
    return Cost(usage.seconds, usage.cpu_seconds, 0, received_bytes, usage.peak_memory_bytes)


def measure_library(options: list[str], version: Version) -> Cost:
    """Converts the blocks to arrays in C++, as Python's scan() does."""
    program = get_program_path("fidelis-query-library")
    command = ["sh", "-c", 'exec "$@" <<END\nscan\nEND', "sh", program, "--info", *options]
    usage = measure_process(command, version.cluster.environment)
    return Cost(usage.seconds, usage.cpu_seconds, peak_memory_bytes=usage.peak_memory_bytes)


def run_python(options: list[str], version: Version) -> dict[str, float]:
    # The idle threads of OpenBLAS spin.
    environment = {**version.cluster.environment, "OPENBLAS_NUM_THREADS": "1"}
    if version.python_path:
        environment["PYTHONPATH"] = str(version.python_path)
    script = Path(__file__).with_name("genome_reader.py")
    return dict(
        json.loads(
            run_program(sys.executable, script, *options, env=environment, timeout=None).stdout
        )
    )


def measure_python(options: list[str], row_count: int, version: Version) -> Cost:
    usage = run_python(options, version)
    check_row_count(usage["row_count"], row_count)
    return Cost(usage["seconds"], usage["cpu_seconds"], thread_seconds=usage["thread_seconds"])


def make_cohort(sample_count: int, row_count: float, key_count: int) -> Cohort:
    """Returns a cohort whose first batch lists at least about `row_count` sites."""
    cohort = Cohort(sample_count, PROBED_SITE_COUNT, is_realistic=key_count == 15)
    # A child's peak RSS starts at that of this process, which therefore never holds the records.
    with subprocess.Popen(
        [*cohort.get_generate_command(0), "-Ou"], stdout=subprocess.PIPE
    ) as probe:
        lines = run_program("bcftools", "query", "-f", "%POS\n", stdin=probe.stdout).stdout
    site_count = int(1.01 * row_count * PROBED_SITE_COUNT / lines.count("\n"))
    gene_count = max(
        min(site_count // 4000, DEFAULT_GENE_COUNT), site_count // MAX_GENE_SITE_COUNT + 1
    )
    return dataclasses.replace(cohort, site_count=site_count, gene_count=gene_count)


def ingest_part(cohort: Cohort, version: Version, part_count: int, index: int) -> None:
    first, end = (cohort.gene_count * part // part_count for part in (index, index + 1))
    threads = f"--threads={max(4, len(os.sched_getaffinity(0)) // part_count)}"
    genes = [f"--gene-index={first}", f"--written-genes={end - first}"]
    options = [f"--part={index + 1}/{part_count}"] if version.name != "release" else []
    command = [*cohort.get_generate_command(0), *genes, threads, "-Ou"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        version.cluster.run_command(
            "ingest", "--batch=a", threads, *options, "-", stdin=generator.stdout, timeout=None
        )


def load_batch(cohort: Cohort, part_count: int, version: Version) -> None:
    """Version 0.1.0 has no parts."""
    cluster = version.cluster
    if int(cluster.get_status()["batch_count"]) == 0:
        part_count = 1 if version.name == "release" else min(part_count, cohort.gene_count)
        with ThreadPoolExecutor(part_count) as executor:
            list(executor.map(partial(ingest_part, cohort, version, part_count), range(part_count)))
        if version.name != "release":
            cluster.run_command("ingest", "--batch=a", "--commit", timeout=None)
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks(timeout=36000)
    # A repair would count as the nodes' CPU time, and end the degraded reads.
    cluster.run_command("admin", "pause-maintenance")


class GenomeBenchmark:
    """Measures one cohort."""

    def __init__(self, arguments: argparse.Namespace, report: Report, cohort: Cohort) -> None:
        self.arguments = arguments
        self.report = report
        self.cohort = cohort
        self.sample_index = cohort.samples_per_batch // 2
        self.sample = cohort.get_sample_names()[self.sample_index]
        self.threads = f"--threads={arguments.threads}"
        self.selection = ["-s", self.sample, self.threads]
        if arguments.memory_limit:
            self.selection.append(f"--memory-limit={arguments.memory_limit}")
        self.expected_digests: dict[str, int] = {}
        self.row_count = 0

    def check_case(self, version: Version, case: str) -> None:
        """Compares every byte of the records with the generator's."""
        with ThreadPoolExecutor(1) as executor:
            command = make_view_command(version, [*self.selection, *CLI_CASES[case]])
            digest = executor.submit(compute_record_digest, command, version.cluster.environment)
            if case not in self.expected_digests:
                options = [f"--view-sample={self.sample_index}", *CLI_CASES[case]]
                self.expected_digests[case] = compute_record_digest(
                    [*self.cohort.get_generate_command(0), *options], os.environ
                )
        if digest.result() != self.expected_digests[case]:
            raise RuntimeError(f"the records of {case=} differ from the generator's")

    def check_answers(self, versions: list[Version], python_versions: list[Version]) -> None:
        with ThreadPoolExecutor() as executor:
            cases = ["bcf", "non-reference"]
            list(executor.map(partial(self.check_case, versions[-1]), cases))
        # INFO differs between the versions, because 0.1.0 does not recompute AF.
        options = ["check", self.sample, f"--regions={PYTHON_CHECK_REGION}"]
        if len(python_versions) == 2:
            release_answer, answer = (run_python(options, version) for version in python_versions)
            if release_answer != answer:
                raise RuntimeError(f"the versions differ: {release_answer} and {answer}")

    def summarize_runs(self, costs: list[Cost]) -> Figures:
        """Returns the lists of the runs' figures; times and bytes are per stored row."""
        scale = 1e9 / self.row_count
        figures = {
            "seconds": [cost.seconds for cost in costs],
            "client_ns": [scale * cost.client_seconds for cost in costs],
            "node_ns": [scale * cost.node_seconds for cost in costs],
            "caller_ns": [scale * cost.thread_seconds for cost in costs],
            "row_bytes": [cost.received_bytes / self.row_count for cost in costs],
            "peak_mib": [cost.peak_memory_bytes / 2**20 for cost in costs],
        }
        return {key: values for key, values in figures.items() if any(values)}

    def measure_case(
        self, name: str, measure: Callable[[Version], Cost], versions: list[Version], is_alone: bool
    ) -> None:
        """With `is_alone`, it also compares the last version's scan with concurrent ones."""
        runs: dict[str, list[Cost]] = {version.name: [] for version in versions}
        one_scan_ratios = []
        for _ in range(self.arguments.repeats):
            for version in versions:
                start = measure_node_seconds(version.cluster)
                cost = measure(version)
                node_seconds = measure_node_seconds(version.cluster) - start
                runs[version.name].append(dataclasses.replace(cost, node_seconds=node_seconds))
            if is_alone:
                with ThreadPoolExecutor(CONCURRENT_SCAN_COUNT) as executor:
                    costs = executor.map(measure, versions[-1:] * CONCURRENT_SCAN_COUNT)
                seconds = max(run.seconds for run in costs) / CONCURRENT_SCAN_COUNT
                one_scan_ratios.append(seconds / cost.seconds)
        figures = self.summarize_runs(runs["current"])
        if "release" in runs:
            self.add_figures(f"{name}/release", self.summarize_runs(runs["release"]))
            pairs = list(zip(runs["release"], runs["current"], strict=True))
            figures["ratio"] = [old.sum_cpu_seconds() / new.sum_cpu_seconds() for old, new in pairs]
            figures["client_ratio"] = [
                old.client_seconds / new.client_seconds for old, new in pairs
            ]
            if "row_bytes" in figures:
                figures["byte_ratio"] = [
                    old.received_bytes / new.received_bytes for old, new in pairs
                ]
        if one_scan_ratios:
            figures["one_scan"] = one_scan_ratios
        self.add_figures(name, figures)

    def add_figures(self, name: str, figures: Mapping[str, Sequence[float]]) -> None:
        """Reports every run, and prints the medians."""
        self.report.figures[name] = {
            key: [value if isinstance(value, int) else float(f"{value:.4g}") for value in values]
            for key, values in figures.items()
        }
        self.report.write_file()
        medians = (f"{key}={statistics.median(values):.4g}" for key, values in figures.items())
        print(name, *medians, flush=True)

    def measure_cases(self, name: str, versions: list[Version], is_healthy: bool) -> None:
        batches = json.loads(versions[-1].cluster.run_command("batches", "--json").stdout)
        self.row_count = int(batches[0]["site_count"])
        cases = self.arguments.cases
        python_versions = [v for v in versions if v.name != "release" or v.python_path]
        self.check_answers(versions, python_versions if set(PYTHON_CASES) & set(cases) else [])
        self.add_figures(name, {"row_count": [self.row_count]})
        for case in cases:
            measure: Callable[[Version], Cost]
            if case in CLI_CASES:
                row_count = None if case == "non-reference" else self.row_count
                measure = partial(measure_cli, self.selection + CLI_CASES[case], row_count)
                case_versions = versions
            elif case == LIBRARY_CASE:
                measure = partial(measure_library, [f"--samples={self.sample}", self.threads])
                case_versions = versions[-1:]
            else:
                measure = partial(measure_python, [case, self.sample, self.threads], self.row_count)
                case_versions = python_versions
            is_alone = is_healthy and case in ONE_SCAN_CASES
            self.measure_case(f"{name}/{case}", measure, case_versions, is_alone)

    @contextlib.contextmanager
    def open_version(self, name: str, directory: Path, simd_level: str) -> Iterator[Version]:
        is_release = name == "release"
        with Cluster(
            directory / name,
            self.arguments.machines,
            environment={"FIDELIS_SIMD": simd_level} if simd_level != "best" else None,
            program_directory=self.arguments.release if is_release else None,
        ) as cluster:
            yield Version(name, cluster, self.arguments.release_python if is_release else None)

    def run_benchmark(self, name: str, directory: Path, simd_level: str) -> None:
        with contextlib.ExitStack() as stack:
            versions = [
                stack.enter_context(self.open_version(version_name, directory, simd_level))
                for version_name in (["release"] if self.arguments.release else []) + ["current"]
            ]
            start_time = time.monotonic()
            with ThreadPoolExecutor() as executor:
                list(executor.map(partial(load_batch, self.cohort, self.arguments.parts), versions))
            print(f"{name}: loaded in {time.monotonic() - start_time:.0f} s", flush=True)
            for down_count in sorted(self.arguments.down):
                for cluster in (version.cluster for version in versions):
                    cluster.kill_machines(cluster.get_machine_names()[:down_count])
                suffix = f"/down-{down_count}" if down_count else ""
                self.measure_cases(f"{name}/{simd_level}{suffix}", versions, down_count == 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    cases = [*CLI_CASES, LIBRARY_CASE, *PYTHON_CASES]
    parser.add_argument(
        "--release", type=Path, help="the directory of the programs to compare with"
    )
    parser.add_argument("--release-python", type=Path, help="the directory that has its package")
    add_option = parser.add_argument
    add_option("--rows", type=float, nargs="+", default=[1.5e7], help="about this many rows")
    add_option("--samples", type=int, default=32, help="samples of the batch")
    add_option("--keys", type=int, nargs="+", choices=[4, 15], default=[4, 15])
    add_option("--cases", nargs="*", choices=cases, default=DEFAULT_CASES)
    add_option("--simd", nargs="+", choices=["best", "avx2"], default=["best"])
    add_option("--machines", type=int, default=12)
    add_option("--down", type=int, nargs="+", default=[0], help="machines to kill before the scans")
    add_option("--parts", type=int, default=4, help="parts of the batch, ingested at once")
    add_option("--threads", type=int, default=len(os.sched_getaffinity(0)))
    add_option("--memory-limit", help="of the CLI's scans")
    add_option("--repeats", type=int, default=3)
    add_option("--store", type=Path, help="keep the clusters here for further runs")
    add_option("--output", type=Path, help="write the figures as JSON")
    arguments = parser.parse_args()
    report = Report(arguments, arguments.output)
    for row_count, key_count in itertools.product(arguments.rows, arguments.keys):
        name = f"{row_count / 1e6:g}M-{key_count}-keys"
        cohort = make_cohort(arguments.samples, row_count, key_count)
        benchmark = GenomeBenchmark(arguments, report, cohort)
        with tempfile.TemporaryDirectory(prefix="fidelis-") as temporary_directory:
            directory = Path(arguments.store or temporary_directory) / name
            for simd_level in arguments.simd:
                benchmark.run_benchmark(name, directory, simd_level)


if __name__ == "__main__":
    main()
