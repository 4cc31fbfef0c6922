"""Genome: the cost per row of one sample's whole genome, with 4 and with 15 INFO keys.

With --release, each version ingests the same batch into its own cluster, their runs alternate, and
their answers must be equal. Each figure is a median. Set FIDELIS_SIMD=avx2 to measure without
AVX-512. A cohort has at most 600 million sites, of which a batch lists 90% with 4 keys and 25% with
15 keys.
"""

import argparse
import contextlib
import dataclasses
import hashlib
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ingest_runs import measure_node_seconds, measure_process

from harness import Cluster, Cohort, get_program_path, read_bcftools_records, run_program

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
CONCURRENT_SCAN_COUNT = 4
MAX_SITE_COUNT = 599_997_000
# The share of the sites that a batch lists, by Cohort.is_realistic.
LISTED_FRACTIONS = {False: 0.9, True: 0.25}


@dataclass(frozen=True)
class Cost:
    seconds: float
    client_seconds: float
    node_seconds: float = 0
    received_bytes: float = 0
    peak_memory_bytes: float = 0
    # Of Python's calling thread.
    thread_seconds: float = 0


@dataclass(frozen=True)
class Version:
    name: str
    cluster: Cluster
    # Has the `fidelis` package; None for the installed one.
    python_path: Path | None


def make_view_command(version: Version, options: list[str]) -> list[str]:
    return [str(version.cluster.program_path), "view", *options]


def measure_cli(options: list[str], version: Version) -> Cost:
    with tempfile.NamedTemporaryFile(suffix=".json") as file:
        command = make_view_command(version, [*options, f"--stats={file.name}"])
        usage = measure_process(command, version.cluster.environment)
        received_bytes = json.loads(Path(file.name).read_text())["bytes_read"]["total"]
    return Cost(usage.seconds, usage.cpu_seconds, 0, received_bytes, usage.peak_memory_bytes)


def measure_library(options: list[str], version: Version) -> Cost:
    """Converts the blocks to arrays in C++, as Python's scan() does."""
    command = [get_program_path("fidelis-query-library"), "--info", *options]
    start = resource.getrusage(resource.RUSAGE_CHILDREN)
    output = run_program(*command, input="scan\n", env=version.cluster.environment, timeout=None)
    end = resource.getrusage(resource.RUSAGE_CHILDREN)
    return Cost(float(output.stdout), end.ru_utime + end.ru_stime - start.ru_utime - start.ru_stime)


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


def measure_python(options: list[str], version: Version) -> Cost:
    usage = run_python(options, version)
    return Cost(usage["seconds"], usage["cpu_seconds"], thread_seconds=usage["thread_seconds"])


def digest_records(options: list[str], version: Version) -> str:
    """Returns a digest of the uncompressed BCF after its header."""
    command = make_view_command(version, [*options, "-Ou"])
    with subprocess.Popen(command, env=version.cluster.environment, stdout=subprocess.PIPE) as view:
        assert view.stdout
        view.stdout.read(int.from_bytes(view.stdout.read(9)[5:], "little"))
        digest = hashlib.sha256()
        while data := view.stdout.read(1 << 20):
            digest.update(data)
    if view.returncode != 0:
        raise RuntimeError(f"exit code {view.returncode} from {command}")
    return digest.hexdigest()


def check_answers(versions: list[Version], cohort: Cohort, sample: str, has_python: bool) -> None:
    """Compares one gene with bcftools, and the whole genome between the versions.

    INFO differs between them, because version 0.1.0 does not recompute AF.
    """
    with tempfile.NamedTemporaryFile(suffix=".bcf") as file:
        run_program(*cohort.get_generate_command(0), "--gene-index=0", "-o", file.name)
        expected = read_bcftools_records("-s", sample, file.name)
    contig, first, last = *expected[1].split("\t")[:2], expected[-1].split("\t")[1]
    if versions[-1].cluster.view_records("-s", sample, f"-r{contig}:{first}-{last}") != expected:
        raise RuntimeError(f"{contig}:{first}-{last} differs from bcftools")
    checks: list[Callable[[Version], object]] = [
        partial(digest_records, ["-s", sample, "--no-info"]),
        partial(digest_records, ["-s", sample, "--no-info", "--non-reference"]),
        *([partial(run_python, ["check", sample])] if has_python else []),
    ]
    with ThreadPoolExecutor(2 * len(checks)) as executor:
        answers = [executor.map(check, versions) for check in checks if len(versions) == 2]
        for release_answer, answer in answers:
            if release_answer != answer:
                raise RuntimeError(f"the versions differ: {release_answer} and {answer}")


def compare_versions(
    case: str,
    measure: Callable[[Version], Cost],
    versions: list[Version],
    row_count: int,
    repeats: int,
) -> Cost:
    """Prints a line per version, and returns the median cost of the last."""
    runs: dict[str, list[Cost]] = {version.name: [] for version in versions}
    for _ in range(repeats):
        for version in versions:
            start = measure_node_seconds(version.cluster)
            cost = measure(version)
            node_seconds = measure_node_seconds(version.cluster) - start
            runs[version.name].append(dataclasses.replace(cost, node_seconds=node_seconds))
    medians = []
    for name, costs in runs.items():
        cost = Cost(*map(statistics.median, zip(*map(dataclasses.astuple, costs), strict=True)))
        medians.append(cost)
        totals = [1e9 * (run.client_seconds + run.node_seconds) / row_count for run in costs]
        line = (
            f"{case:20}{name:8}{cost.seconds:8.2f}{1e9 * cost.client_seconds / row_count:8.1f}"
            f"{1e9 * cost.node_seconds / row_count:7.1f}{min(totals):8.1f}-{max(totals):<7.1f}"
            f"{1e9 * cost.thread_seconds / row_count:7.1f}{cost.received_bytes / row_count:7.2f}"
            f"{cost.peak_memory_bytes / 2**20:6.0f}"
        )
        if len(medians) == 2:
            old = medians[0]
            total_ratio = (old.client_seconds + old.node_seconds) / (
                cost.client_seconds + cost.node_seconds
            )
            line += (
                f"  CPU {total_ratio:.2f}x, client {old.client_seconds / cost.client_seconds:.2f}x"
            )
            if cost.received_bytes:
                line += f", bytes {old.received_bytes / cost.received_bytes:.2f}x"
        print(line, flush=True)
    return medians[-1]


def measure_concurrent_seconds(options: list[str], version: Version) -> float:
    """Returns the time per scan while several scans share the client."""
    start = time.monotonic()
    with ThreadPoolExecutor(CONCURRENT_SCAN_COUNT) as executor:
        list(executor.map(partial(measure_cli, options), [version] * CONCURRENT_SCAN_COUNT))
    return (time.monotonic() - start) / CONCURRENT_SCAN_COUNT


@contextlib.contextmanager
def open_version(name: str, directory: Path, arguments: argparse.Namespace) -> Iterator[Version]:
    is_release = name == "release"
    program_directory = arguments.release if is_release else None
    with Cluster(
        directory / name, arguments.machines, program_directory=program_directory
    ) as cluster:
        yield Version(name, cluster, arguments.release_python if is_release else None)


def load_batch(cohort: Cohort, down_count: int, cluster: Cluster) -> None:
    if int(cluster.get_status()["batch_count"]) == 0:
        command = [*cohort.get_generate_command(0), "-Ou"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            cluster.run_command("ingest", "--batch=a", "-", stdin=generator.stdout, timeout=None)
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks(timeout=36000)
    # A repair would count as the nodes' CPU time, and end the degraded reads.
    cluster.run_command("admin", "pause-maintenance")
    cluster.kill_machines(cluster.get_machine_names()[:down_count])


def run_cases(versions: list[Version], cohort: Cohort, arguments: argparse.Namespace) -> None:
    sample = cohort.get_sample_names()[cohort.samples_per_batch // 2]
    selection = ["-s", sample, f"--threads={arguments.threads}"]
    python_versions = [v for v in versions if v.name != "release" or v.python_path]
    python_cases = [case for case in PYTHON_CASES if case in arguments.cases]
    check_answers(versions, cohort, sample, bool(python_cases) and python_versions == versions)
    row_count = json.loads(versions[-1].cluster.run_command("batches", "--json").stdout)[0][
        "site_count"
    ]
    print(
        f"\n{15 if cohort.is_realistic else 4} INFO keys, {row_count:,} rows; ns and bytes per row"
    )
    print(f"{'':35}s  client  nodes      both     caller  bytes   MiB")
    compare = partial(compare_versions, row_count=row_count, repeats=arguments.repeats)
    for case, options in CLI_CASES.items():
        if case not in arguments.cases:
            continue
        cost = compare(f"CLI {case}", partial(measure_cli, selection + options), versions)
        if case == "bcf":
            seconds = measure_concurrent_seconds(selection + options, versions[-1])
            print(f"  One scan ÷ {CONCURRENT_SCAN_COUNT} at once: {seconds / cost.seconds:.2f}")
    if LIBRARY_CASE in arguments.cases:
        options = [f"--samples={sample}", f"--threads={arguments.threads}"]
        compare("C++ scan", partial(measure_library, options), versions[-1:])
    for case in python_cases:
        options = [case, sample, f"--threads={arguments.threads}"]
        compare(f"Python {case}", partial(measure_python, options), python_versions)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    cases = [*CLI_CASES, LIBRARY_CASE, *PYTHON_CASES]
    parser.add_argument(
        "--release", type=Path, help="the directory of the programs to compare with"
    )
    parser.add_argument("--release-python", type=Path, help="the directory that has its package")
    parser.add_argument("--rows", type=float, default=1.5e7, help="about this many rows")
    parser.add_argument("--samples", type=int, default=32, help="samples of the batch")
    parser.add_argument("--keys", type=int, nargs="+", choices=[4, 15], default=[4, 15])
    parser.add_argument("--cases", nargs="+", choices=cases, default=DEFAULT_CASES)
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--down", type=int, default=0, help="machines to kill before the scans")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--store", type=Path, help="keep the clusters here for further runs")
    arguments = parser.parse_args()
    for key_count in arguments.keys:
        is_realistic = key_count == 15
        site_count = min(int(arguments.rows / LISTED_FRACTIONS[is_realistic]), MAX_SITE_COUNT)
        cohort = Cohort(arguments.samples, site_count, is_realistic=is_realistic)
        with contextlib.ExitStack() as stack:
            root = arguments.store or stack.enter_context(
                tempfile.TemporaryDirectory(prefix="fidelis-")
            )
            versions = [
                stack.enter_context(open_version(name, Path(root) / str(key_count), arguments))
                for name in (["release"] if arguments.release else []) + ["current"]
            ]
            with ThreadPoolExecutor() as executor:
                clusters = [version.cluster for version in versions]
                list(executor.map(partial(load_batch, cohort, arguments.down), clusters))
            run_cases(versions, cohort, arguments)


if __name__ == "__main__":
    main()
