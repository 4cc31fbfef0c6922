"""Times queries through Python, the C++ library and the CLI, beside zarr-python and bcftools.

The interfaces alternate, with the same number of threads. Each figure is the median, then the
range, in milliseconds. Caches are warm.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import zarr

import fidelis
from harness import Cluster, Cohort, get_program_path, run_program

SMALL_REGION = "chr17:43000001-43002000"
GENE_REGION = "chr17:43000001-43200000"
# Variants and samples per chunk, for region scans and for sample scans. The faster one counts.
ZARR_CHUNK_SHAPES = [(1000, 1000), (10000, 50)]
ARRAY_NAMES = {"GT": "call_genotype", **{key: f"call_{key}" for key in ("AD", "DP", "GQ", "PL")}}
SITE_ARRAY_NAMES = ["position", "allele", "id", "quality", "filter"]

Timer = Callable[[], float]


@dataclass(frozen=True)
class Setup:
    cluster: Cluster
    client: fidelis.Client
    directory: Path
    batch_paths: list[Path]
    thread_count: int
    repeat_count: int


def make_timer(function: Callable[..., object], *arguments: object, **options: Any) -> Timer:
    def measure_seconds() -> float:
        start = time.perf_counter()
        function(*arguments, **options)
        return time.perf_counter() - start

    return measure_seconds


def compare_timers(title: str, timers: Mapping[str, Timer], repeat_count: int) -> dict[str, float]:
    """Prints the times after one warm-up round, and returns the medians."""
    rounds = [{name: timer() for name, timer in timers.items()} for _ in range(repeat_count + 1)]
    times = {name: [1000 * seconds[name] for seconds in rounds[1:]] for name in timers}
    medians = {name: statistics.median(values) for name, values in times.items()}
    print(title)
    for name, values in times.items():
        print(f"  {name:22}{medians[name]:9.1f}  ({min(values):.1f}-{max(values):.1f})", flush=True)
    return medians


def read_zarr(path: Path, fields: list[str], region: str | None, sample: str | None) -> Any:
    """Reads the variant and call arrays that Client.read() returns, without the derived masks."""
    group: Any = zarr.open_group(path, mode="r")
    rows, columns = slice(None), slice(None)
    if region:
        contig, _, bounds = region.partition(":")
        first, last = map(int, bounds.split("-"))
        positions = group["variant_position"][:]
        is_selected = group["variant_contig"][:] == list(group["contig_id"][:]).index(contig)
        is_selected &= (positions + group["variant_length"][:] > first) & (positions <= last)
        indexes = np.flatnonzero(is_selected)
        rows = slice(indexes[0], indexes[-1] + 1)
    if sample:
        index = list(group["sample_id"][:]).index(sample)
        columns = slice(index, index + 1)
    arrays = {name: group[f"variant_{name}"][rows] for name in SITE_ARRAY_NAMES}
    return arrays | {field: group[ARRAY_NAMES[field]][rows, columns] for field in fields}


def write_zarr_copies(setup: Setup) -> list[Path]:
    columns_path = setup.directory / "columns"
    options = ["--no-progress", f"--worker-processes={os.cpu_count()}"]
    paths = []
    for variant_count, sample_count in ZARR_CHUNK_SHAPES:
        paths.append(setup.directory / f"{variant_count}x{sample_count}.vcz")
        if paths[-1].exists():
            continue
        if not columns_path.exists():
            source_path = setup.batch_paths[0]
            run_program("vcf2zarr", "explode", *options, source_path, columns_path, timeout=None)
        shape = [f"-l{variant_count}", f"-w{sample_count}"]
        run_program("vcf2zarr", "encode", *options, *shape, columns_path, paths[-1], timeout=None)
    return paths


@contextlib.contextmanager
def start_library(setup: Setup, options: list[str]) -> Iterator[Callable[[str], float]]:
    """Yields a function that runs the query in the C++ library and returns its seconds."""
    command = [str(get_program_path("fidelis-query-library")), f"--threads={setup.thread_count}"]
    pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*command, *options], env=setup.cluster.environment, **pipes) as process:

        def run_query(mode: str) -> float:
            assert process.stdin and process.stdout
            print(mode, file=process.stdin, flush=True)
            return float(process.stdout.readline())

        yield run_query


def compare_array_reads(
    setup: Setup, zarr_paths: list[Path], fields: list[str], region: str | None, sample: str | None
) -> None:
    read = partial(setup.client.read, region, sample, fields, info=False)
    arrays, expected = read(), read_zarr(zarr_paths[0], fields, region, sample)
    for field in fields:
        # Zarr pads to the longest vector of the whole file, and pads "." differently.
        actual = arrays[ARRAY_NAMES[field]]
        reference = expected[field][tuple(map(slice, actual.shape))]
        if not np.array_equal(np.maximum(actual, -1), np.maximum(reference, -1)):
            raise RuntimeError(f"{field} differs from VCF Zarr: region={region} sample={sample}")
    selection = f"--regions={region}" if region else f"--samples={sample}"
    with start_library(setup, [selection, f"--fields={','.join(fields)}"]) as run_query:
        timers: dict[str, Timer] = {
            "C++ decoded blocks": partial(run_query, "blocks"),
            "C++ scan": partial(run_query, "scan"),
            "Python scan": make_timer(
                lambda: sum(1 for _ in setup.client.scan(region, sample, fields, info=False))
            ),
            "C++ read": partial(run_query, "read"),
            "Python read": make_timer(read),
            **{
                path.name: make_timer(read_zarr, path, fields, region, sample)
                for path in zarr_paths
            },
        }
        title = f"{selection} {','.join(fields)} {arrays['call_genotype'].shape[:2]}"
        medians = compare_timers(title, timers, setup.repeat_count)
    zarr_median = min(medians[path.name] for path in zarr_paths)
    print(
        f"  speed of Python: scan {medians['C++ scan'] / medians['Python scan']:.2f}x C++,"
        f" read {medians['C++ read'] / medians['Python read']:.2f}x C++,"
        f" read {zarr_median / medians['Python read']:.1f}x zarr-python"
    )


def compare_feature(
    setup: Setup, arguments: list[str], options: dict[str, Any], peer: list[object] | None
) -> None:
    """`arguments` are for the CLI, `options` for Python, and `peer` for bcftools."""
    is_count = arguments[0] == "count"
    threads = [] if is_count else [f"--threads={setup.thread_count}"]
    discard = {"stdout": subprocess.DEVNULL}
    function = partial(setup.client.export, "/dev/null")
    timers = {
        "CLI": make_timer(setup.cluster.run_command, *arguments, *threads, **discard),
        "Python": make_timer(setup.client.count if is_count else function, **options),
    }
    if peer:
        timers["bcftools"] = make_timer(run_program, "bcftools", *peer, *threads, **discard)
    compare_timers(" ".join(arguments), timers, setup.repeat_count)


def compare_features(setup: Setup, region: str) -> None:
    contig, _, bounds = region.partition(":")
    first, last = map(int, bounds.split("-"))
    bed_path = setup.directory / "regions.bed"
    interval_count = 5 * (last - first + 1)
    starts = np.random.default_rng(1).integers(first, last, interval_count)
    bed_path.write_text("".join(f"{contig}\t{start}\t{start + 1}\n" for start in starts))
    setup.cluster.run_command("genes", "import", "-", input=f"{contig}\t{first - 1}\t{last}\tG\n")
    first_path = setup.batch_paths[0]
    for output_type in "uvbz":
        compare_feature(
            setup,
            ["view", "-r", region, "--freeze=first", f"-O{output_type}"],
            {"regions": region, "freeze": "first", "output_type": output_type},
            ["view", "-r", region, f"-O{output_type}", first_path],
        )
    bcf = {"output_type": "u"}
    compare_feature(setup, ["view", "-Ou", "--gene=G"], {"genes": "G", **bcf}, None)
    print(f"{interval_count} intervals:", end=" ")
    compare_feature(
        setup, ["view", "-Ou", f"-R{bed_path}"], {"regions_file": bed_path, **bcf}, None
    )
    compare_feature(
        setup,
        ["view", "-Ou", "-r", region, "--merge-alleles"],
        {"regions": region, "merge_alleles": True, **bcf},
        ["merge", "-Ou", "-r", region, *setup.batch_paths],
    )
    compare_feature(setup, ["count", "-r", region], {"regions": region}, None)


def run_benchmark(setup: Setup, sample: str) -> None:
    setup.client.ingest("first", setup.batch_paths[0])
    setup.client.create_freeze("first")
    setup.cluster.wait_for_chunks(timeout=3600)
    zarr_paths = write_zarr_copies(setup)
    zarr.config.set({"threading.max_workers": setup.thread_count, "async.concurrency": 64})
    for region, name in ((SMALL_REGION, None), (GENE_REGION, None), (None, sample)):
        for fields in (["GT"], list(ARRAY_NAMES)):
            compare_array_reads(setup, zarr_paths, fields, region, name)
    setup.client.ingest("second", setup.batch_paths[1])
    setup.cluster.wait_for_chunks(timeout=3600)
    for region in (SMALL_REGION, GENE_REGION):
        compare_features(setup, region)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=2000, help="samples per batch")
    parser.add_argument("--sites", type=int, default=100_000, help="distinct sites")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument(
        "--directory", type=Path, help="keeps the Zarr copies for runs of the same size"
    )
    arguments = parser.parse_args()
    cohort = Cohort(arguments.samples, arguments.sites, seed=7)
    with (
        tempfile.TemporaryDirectory(prefix="fidelis-") as name,
        Cluster(Path(name) / "cluster", machine_count=12) as cluster,
        fidelis.connect(cluster.config_path, thread_count=arguments.threads) as client,
    ):
        directory = arguments.directory or Path(name)
        paths = [cohort.write_batch(directory, batch_index) for batch_index in range(2)]
        setup = Setup(cluster, client, directory, paths, arguments.threads, arguments.repeats)
        run_benchmark(setup, cohort.get_sample_names()[arguments.samples // 2])


if __name__ == "__main__":
    main()
