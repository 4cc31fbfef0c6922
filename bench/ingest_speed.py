"""T6: the speed of an ingest from BCF over that of `bcftools view -Ob`, on the same cores.

It runs through the CLI and through the C++ library, each with AVX-512 and with AVX2 only; on a
processor without AVX-512 the two levels are the same. Every time is that of a whole process. The
servers run on the other cores, if --cores leaves any. Transposition is paused, because it is not
part of the acknowledgment. After each ingest, all records of the store are compared with the input.
"""

import argparse
import functools
import itertools
import os
import shutil
import statistics
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from ingest_runs import (
    BenchmarkStore,
    ProcessUsage,
    compute_input_digest,
    make_parser,
    measure_process,
    open_store,
)

from harness import Cohort, get_program_path, run_program

INTERFACES = {
    "cli": ("fidelis", "ingest", "--batch=a"),
    "library": ("fidelis-query-library", "--batch=a", "--ingest"),
}
SIMD_LEVELS = ("avx512", "avx2")
# Each converts the batch to its own format. plink2 keeps only GT, and sav has no threads.
PEER_COMMANDS = {
    "bcftools": "bcftools view -Ob --threads={cores} {input}",
    "bio2zarr": "vcf2zarr convert --worker-processes={cores} {input} {output}",
    "plink2": "plink2 --bcf {input} --threads {cores} --allow-extra-chr --make-pgen --out {output}",
    "savvy": "sav import --phasing=none {input} {output}",
}


def measure_ingest(
    store: BenchmarkStore, path: Path, expected_digest: int, interface: str, simd_level: str
) -> ProcessUsage:
    program, *options = INTERFACES[interface]
    store.cluster.run_command("admin", "pause-maintenance")
    usage = measure_process(
        [get_program_path(program), *options, path],
        {**store.cluster.environment, "FIDELIS_SIMD": simd_level},
    )
    store.check_view(expected_digest)
    store.delete_batch()
    return usage


def measure_peer(name: str, path: Path, core_count: int) -> ProcessUsage:
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        values = {"cores": core_count, "input": path, "output": Path(directory) / "output"}
        program, *options = (word.format(**values) for word in PEER_COMMANDS[name].split())
        installed_path = shutil.which(program, path=Path(sys.executable).parent)
        return measure_process([installed_path or program, *options])


def format_runs(runs: list[ProcessUsage], peer_runs: list[ProcessUsage], cell_count: int) -> str:
    seconds = ", ".join(f"{run.seconds:.2f}" for run in runs)
    ratios = [peer.seconds / run.seconds for peer, run in zip(peer_runs, runs, strict=True)]
    cpu_seconds = statistics.median(run.cpu_seconds for run in runs)
    system_seconds = statistics.median(run.system_seconds for run in runs)
    busy_core_count = statistics.median(run.cpu_seconds / run.seconds for run in runs)
    return (
        f"{seconds} s; {', '.join(f'{ratio:.2f}' for ratio in ratios)} x bcftools; "
        f"{cpu_seconds / cell_count * 1e9:.0f} CPU ns per cell, "
        f"{system_seconds / cpu_seconds:.0%} kernel; {busy_core_count:.1f} cores; "
        f"{max(run.peak_memory_bytes for run in runs) / 2**20:.0f} MiB"
    )


def compare_speeds(
    store: BenchmarkStore, path: Path, cell_count: int, arguments: argparse.Namespace
) -> None:
    expected_digest = compute_input_digest(path)
    measurements: dict[str, Callable[[], ProcessUsage]] = {
        f"{interface}, {level}": functools.partial(
            measure_ingest, store, path, expected_digest, interface, level
        )
        for interface, level in itertools.product(arguments.interfaces, arguments.simd_levels)
    }
    for name in ("bcftools", *arguments.peers):
        measurements[name] = functools.partial(measure_peer, name, path, arguments.cores)
    runs: dict[str, list[ProcessUsage]] = {name: [] for name in measurements}
    for _ in range(arguments.repeats):
        for name, measure in measurements.items():
            runs[name].append(measure())
    for name, usages in runs.items():
        print(f"  {name}: {format_runs(usages, runs['bcftools'], cell_count)}", flush=True)


def parse_arguments(core_count: int) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--small-cells", type=float, default=3e6, help="0 omits the small batch")
    parser.add_argument("--samples", default="50,20000,100000", help="batch sizes to measure")
    parser.add_argument("--profile", default="all", help="profile of the generator")
    parser.add_argument("--cores", type=int, default=core_count, help="cores of the clients")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each program")
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES))
    parser.add_argument("--simd-levels", nargs="+", choices=SIMD_LEVELS, default=SIMD_LEVELS)
    parser.add_argument("--peers", nargs="*", choices=PEER_COMMANDS, default=[], help="more peers")
    return parser.parse_args()


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    arguments = parse_arguments(len(cores))
    os.sched_setaffinity(0, cores[arguments.cores :] or cores)
    with open_store(arguments) as store:
        for sample_count, cell_count in itertools.product(
            map(int, arguments.samples.split(",")),
            filter(None, (arguments.small_cells, arguments.cells)),
        ):
            os.sched_setaffinity(0, cores)
            site_count = int(cell_count / sample_count)
            cohort = Cohort(sample_count, site_count, arguments.profile, seed=arguments.seed)
            path = cohort.write_batch(store.directory)
            record_count = int(run_program("bcftools", "index", "--nrecords", path).stdout)
            print(f"{sample_count} samples x {record_count} sites, {arguments.cores} cores")
            os.sched_setaffinity(0, cores[: arguments.cores])
            compare_speeds(store, path, sample_count * record_count, arguments)


if __name__ == "__main__":
    main()
