"""Ingest, listings and scans in a store of many batches, beside a store of one.

Names and allele counts are checked against the input. A scan of one sample is to cost at most 1.5
times what it does in the store of one batch.
"""

import argparse
import contextlib
import random
import statistics
import tempfile
from collections import Counter
from pathlib import Path

from ingest_runs import BenchmarkStore
from scenarios.report import Report

from harness import Cluster, Cohort, run_program
from harness.counting_proxy import count_coordinator_bytes
from harness.deployment import fetch_metrics

ROUND_COUNT = 5
REGION = "chr17:43000001-43010000"


def report_command(report: Report, store: BenchmarkStore, name: str, *arguments: object) -> None:
    """Omits the peak memory, which a child inherits from this process and its lists of names."""
    usage = store.measure_command(*arguments)
    report.add_figures(name, {"seconds": usage.seconds, "cpu_seconds": usage.cpu_seconds})


def ingest_batches(
    report: Report, store: BenchmarkStore, cohort: Cohort, batch_count: int
) -> list[Path]:
    paths = []
    for index in range(batch_count):
        paths.append(cohort.write_batch(store.directory, index, index=False))
        command = ("ingest", f"--batch=batch-{index}", paths[-1])
        if index in (0, 24, 99, batch_count - 1):
            report_command(report, store, f"ingest/{index + 1}", *command)
        else:
            store.cluster.run_command(*command)
    store.cluster.wait_for_chunks(timeout=3600)
    return paths


def run_measured(
    report: Report, store: BenchmarkStore, label: str, *arguments: object
) -> list[str]:
    """Returns the lines of a first run, and reports the cost of a second."""
    lines: list[str] = store.cluster.run_command(*arguments).stdout.splitlines()
    report_command(report, store, label, *arguments)
    return lines


def check_equal(label: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{label} differs from the input")


def count_input_alleles(path: Path, names: list[str]) -> Counter[str]:
    """Returns the ALT alleles of `names` by position."""
    options = ["-HG", "--types=snps", "-S", "/dev/stdin", path]
    counts: Counter[str] = Counter()
    for line in run_program(
        "bcftools", "view", *options, input="\n".join(names)
    ).stdout.splitlines():
        columns = line.split("\t")
        info = dict(entry.split("=") for entry in columns[7].split(";"))
        counts[columns[1]] += sum(map(int, info["AC"].split(",")))
    return counts


def measure_large_queries(
    report: Report, store: BenchmarkStore, cohort: Cohort, paths: list[Path], selected_count: int
) -> None:
    names_by_batch = [cohort.get_sample_names(index) for index in range(len(paths))]
    names = [name for batch_names in names_by_batch for name in batch_names]
    check_equal("samples", run_measured(report, store, "samples", "samples"), names)
    selected = random.Random(cohort.seed).sample(names, min(selected_count, len(names)))
    list_path = store.directory / "samples.txt"
    list_path.write_text("\n".join(selected) + "\n")
    for label, options, expected_names in (
        ("view", [], names),
        ("view-selected", ["-S", str(list_path)], selected),
    ):
        lines = run_measured(report, store, label, "view", "-r", REGION, *options)
        header = next(line for line in lines if line.startswith("#CHROM"))
        check_equal(label, header.split("\t")[9:], expected_names)
        check_equal(label, lines[-1].count("\t"), 8 + len(expected_names))
    run_measured(report, store, "count", "count")
    counts: Counter[str] = Counter()
    for line in run_measured(report, store, "count-selected", "count", "-H", "-S", list_path):
        _, position, reference, alternate, allele_count = line.split("\t")[:5]
        if len(reference) == len(alternate) == 1:
            counts[position] += int(allele_count)
    selected_set = set(selected)
    expected: Counter[str] = Counter()
    for path, batch_names in zip(paths, names_by_batch, strict=True):
        expected += count_input_alleles(
            path, [name for name in batch_names if name in selected_set]
        )
    check_equal("count -S", counts, expected)


def read_plan_seconds(cluster: Cluster) -> float:
    machines = cluster.get_machine_names()
    samples = (fetch_metrics(cluster, machine, "coordinator") for machine in machines)
    return sum(metrics.get("fidelis_plan_seconds_sum", 0) for metrics in samples)


def measure_sample_scans(store: BenchmarkStore, names: list[str]) -> dict[str, float]:
    """Returns the cost of one `view -s NAME`."""
    plan_seconds = -read_plan_seconds(store.cluster)
    runs = [store.measure_command("view", "-s", name) for name in names]
    plan_seconds += read_plan_seconds(store.cluster)
    return {
        "seconds": statistics.median(run.seconds for run in runs),
        "client_cpu_seconds": statistics.median(run.cpu_seconds for run in runs),
        "plan_seconds": plan_seconds / len(names),
        "coordinator_bytes": count_coordinator_bytes(store.cluster, "view", "-s", names[0]),
    }


def compare_sample_scans(
    report: Report, small: BenchmarkStore, large: BenchmarkStore, names: list[str]
) -> None:
    records = [store.cluster.view_records("-s", names[0]) for store in (small, large)]
    check_equal("view -s", *records)
    # The first round builds each coordinator's indexes.
    _, *rounds = (
        [measure_sample_scans(store, names) for store in (small, large)]
        for _ in range(1 + ROUND_COUNT)
    )
    for unit in rounds[0][0]:
        small_costs, large_costs = ([costs[side][unit] for costs in rounds] for side in (0, 1))
        ratios = [new / old for old, new in zip(small_costs, large_costs, strict=True)]
        figures = {"one_batch": small_costs, "all_batches": large_costs, "ratio": ratios}
        report.add_figures(f"one-sample/{unit}", figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batches", type=int, default=130)
    parser.add_argument("--samples", type=int, default=20_000, help="samples per batch")
    parser.add_argument("--sites", type=int, default=400, help="distinct sites, under 8,000")
    parser.add_argument("--selected", type=int, default=2_000_000, help="names of the -S list")
    parser.add_argument("--directory", type=Path, help="parent of the temporary files")
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    arguments = parser.parse_args()
    report = Report(arguments, arguments.output)
    cohort = Cohort(arguments.samples, arguments.sites, "gt", is_realistic=True)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        small, large = (
            BenchmarkStore(stack.enter_context(Cluster(directory / name / "cluster")))
            for name in ("small", "large")
        )
        ingest_batches(report, small, cohort, 1)
        paths = ingest_batches(report, large, cohort, arguments.batches)
        compare_sample_scans(
            report, small, large, cohort.get_sample_names()[:: arguments.samples // 40]
        )
        measure_large_queries(report, large, cohort, paths, arguments.selected)


if __name__ == "__main__":
    main()
