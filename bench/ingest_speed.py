"""T6: the speed of `fidelis ingest` from BCF over that of `bcftools view -Ob`, on the same cores.

The servers run on the other cores, if --cores leaves any. Transposition is paused, because it is
not part of the acknowledgment. The last batch is compared with the input.
"""

import os
import statistics
from pathlib import Path

from ingest_runs import BenchmarkStore, ProcessUsage, make_parser, measure_process, open_store

from harness import Cohort


def format_runs(name: str, runs: list[ProcessUsage], cell_count: int) -> str:
    seconds = ", ".join(f"{run.seconds:.2f}" for run in runs)
    cpu_seconds = statistics.median(run.cpu_seconds for run in runs)
    system_seconds = statistics.median(run.system_seconds for run in runs)
    busy_core_count = statistics.median(run.cpu_seconds / run.seconds for run in runs)
    return (
        f"  {name}: {seconds} s; {cell_count / min(run.seconds for run in runs) / 1e6:.0f} M "
        f"cells/s at best; {cpu_seconds / cell_count * 1e9:.1f} CPU ns per cell, "
        f"{system_seconds / cpu_seconds:.0%} in the kernel; {busy_core_count:.1f} cores busy; "
        f"peak memory {max(run.peak_memory_bytes for run in runs) / 1e6:.0f} MB"
    )


def compare_speeds(store: BenchmarkStore, path: Path, core_count: int, repeat_count: int) -> None:
    ingest_runs, peer_runs = [], []
    for index in range(repeat_count):
        store.cluster.run_command("admin", "pause-maintenance")
        with store.hold_batch(path) as (usage, stats):
            ingest_runs.append(usage)
            peer_runs.append(
                measure_process(["bcftools", "view", "-Ob", f"--threads={core_count}", path])
            )
            if index == repeat_count - 1:
                store.check_batch(path)
            store.cluster.run_command("admin", "resume-maintenance")
    ratios = [peer.seconds / own.seconds for peer, own in zip(peer_runs, ingest_runs, strict=True)]
    print(f"{stats['sample_count']} samples x {stats['site_count']} sites, {core_count} cores")
    print(format_runs("fidelis", ingest_runs, stats["cell_count"]))
    print(format_runs("bcftools", peer_runs, stats["cell_count"]))
    print(f"  speed ratios: {', '.join(f'{ratio:.2f}' for ratio in ratios)}", flush=True)


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = make_parser(__doc__)
    parser.add_argument("--samples", default="50,20000,100000", help="batch sizes to measure")
    parser.add_argument("--profile", default="all", help="profile of the generator")
    parser.add_argument("--cores", type=int, default=len(cores), help="cores of the clients")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each program")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, cores[arguments.cores :] or cores)
    with open_store(arguments) as store:
        for sample_count in map(int, arguments.samples.split(",")):
            os.sched_setaffinity(0, cores)
            site_count = int(arguments.cells / sample_count)
            cohort = Cohort(sample_count, site_count, arguments.profile, seed=arguments.seed)
            path = cohort.write_batch(store.directory, index=False)
            os.sched_setaffinity(0, cores[: arguments.cores])
            compare_speeds(store, path, arguments.cores, arguments.repeats)


if __name__ == "__main__":
    main()
