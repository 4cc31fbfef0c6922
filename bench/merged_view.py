"""The client's CPU time for scans that merge batches which each list a quarter of the sites.

With --release, each version ingests the same batches into its own cluster and their runs alternate.
Their records in one region must be equal without INFO, which version 0.1.0 does not merge. Each
time is a median.
"""

import argparse
import contextlib
import re
import statistics
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ingest_runs import measure_process

from harness import Cluster, Cohort, run_program

COHORTS = {
    "small": Cohort(200, 30_000, is_realistic=True),
    "gene": Cohort(1024, 4000, is_realistic=True),
    "gene-gt": Cohort(1024, 4000, "gt", is_realistic=True),
}
LIBRARY_QUERY_COUNT = 8
CHECKED_REGION = "chr17:43000001-43020000"


def ingest_batches(paths: list[Path], cluster: Cluster) -> None:
    """Ingests one at a time, because their order is that of the samples in the output."""
    for path in paths:
        cluster.run_command("ingest", f"--batch={path.stem}", path, timeout=None)
    cluster.wait_for_chunks(timeout=3600)


def make_view_command(options: list[str], cluster: Cluster) -> list[str]:
    return [str(cluster.program_path), "view", "-Ou", *options]


def make_load_command(options: list[str], cluster: Cluster) -> list[str]:
    program = cluster.program_path.with_name("fidelis-load")
    return [str(program), f"--config={cluster.config_path}", *options]


def write_batch(cohort: Cohort, directory: Path, batch_index: int) -> Path:
    """Omits the contigs without a digit, on which the fidelis-load of version 0.1.0 fails."""
    path = cohort.write_batch(directory, batch_index, index=False)
    text_path = path.with_suffix(".vcf")
    text = run_program("bcftools", "view", path).stdout
    text_path.write_text(re.sub(r"(?m)^##contig=<ID=[^\d,]*,.*\n", "", text))
    run_program("bcftools", "view", "-Ob", "-l1", "-o", path, text_path)
    text_path.unlink()
    return path


def compare_versions(
    case: str, make_command: Callable[[Cluster], list[str]], clusters: list[Cluster], repeats: int
) -> None:
    runs = [
        [measure_process(make_command(cluster), cluster.environment) for cluster in clusters]
        for _ in range(repeats)
    ]
    medians = [
        statistics.median(usage.cpu_seconds for usage in usages)
        for usages in zip(*runs, strict=True)
    ]
    ratio = f"  {medians[0] / medians[1]:.2f}x" if len(medians) == 2 else ""
    print(f"{case:32}{''.join(f'{seconds:9.3f}' for seconds in medians):>18}{ratio}", flush=True)


def run_cases(name: str, clusters: list[Cluster], arguments: argparse.Namespace) -> None:
    cohort = COHORTS[name]
    threads = f"--threads={arguments.threads}"
    samples = [cohort.get_sample_names(index)[7] for index in reversed(range(arguments.batches))]
    selections = {"view": [threads]}
    if name == "small":
        selections["view, 1 sample per batch"] = [threads, "-s", ",".join(samples)]
    for case, options in selections.items():
        answers = [
            cluster.view_records(*options, "--no-info", "-r", CHECKED_REGION)
            for cluster in clusters
        ]
        if len(answers[0]) < 2 or answers[0] != answers[-1]:
            raise RuntimeError(f"the versions differ for cohort={name} case={case!r}")
        make_command = partial(make_view_command, options)
        compare_versions(f"{name}: {case}", make_command, clusters, arguments.repeats)
    options = [
        # Without a check, the options only locate the genes, and version 0.1.0 lacks this one.
        *(option for option in cohort.get_options() if option != "--realistic"),
        threads,
        f"--batches={arguments.batches}",
        f"--classes=region/{cohort.profile}",
        f"--queries={LIBRARY_QUERY_COUNT}",
        *["--concurrency=1", "--warmup-seconds=0", "--seconds=600", "--sweep", "--no-check"],
    ]
    make_command = partial(make_load_command, options)
    compare_versions(
        f"{name}: {LIBRARY_QUERY_COUNT} library scans", make_command, clusters, arguments.repeats
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--release", type=Path, help="the directory of the programs to compare with"
    )
    parser.add_argument("--cohorts", nargs="+", choices=COHORTS, default=list(COHORTS))
    parser.add_argument("--batches", type=int, default=25)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    programs = {"release": arguments.release} if arguments.release else {}
    programs["current"] = None
    print(f"{'CPU seconds':32}{''.join(f'{version:>9}' for version in programs):>18}")
    for name in arguments.cohorts:
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fidelis-")))
            clusters = [
                stack.enter_context(Cluster(directory / version, program_directory=path))
                for version, path in programs.items()
            ]
            with ThreadPoolExecutor(8) as executor:
                write_cohort_batch = partial(write_batch, COHORTS[name], directory)
                paths = list(executor.map(write_cohort_batch, range(arguments.batches)))
                list(executor.map(partial(ingest_batches, paths), clusters))
            run_cases(name, clusters, arguments)


if __name__ == "__main__":
    main()
