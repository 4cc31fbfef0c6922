"""Planning latency and ingest times while concurrent ingests and transfers load 1-core voters."""

import argparse
import itertools
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_records import get_percentile

from harness import Cluster, Cohort
from harness.affinity import pin_processes

REQUEST_INTERVAL_SECONDS = 0.1
# Many chunks from few cells, since only the catalog's work is measured.
GEOMETRY_OPTIONS = ("--samples-per-tile=4", "--extent-size=1K", "--threads=2")


def pin_voters(cluster: Cluster, voters: list[str], core_count: int) -> None:
    """Restricts all processes of each voter's machine to one of `core_count` cores."""
    cores = sorted(os.sched_getaffinity(0))[-core_count:]
    for machine, core in zip(voters, itertools.cycle(cores)):
        pin_processes(cluster.get_process_ids(machine), {core})


def read_cpu_seconds(cluster: Cluster, voters: list[str], program: str) -> list[float]:
    seconds = []
    for machine in voters:
        (process_id,) = cluster.get_process_ids(machine, program)
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        seconds.append((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))
    return seconds


def time_command(cluster: Cluster, *arguments: object) -> tuple[float, bool]:
    """Returns the command's seconds, and whether it failed."""
    start = time.monotonic()
    result = cluster.run_command(*arguments, check=False, timeout=None)
    return time.monotonic() - start, result.returncode != 0


def repeat_requests(cluster: Cluster, is_finished: threading.Event) -> list[tuple[float, bool]]:
    """Open loop: a request does not wait for the previous one."""
    with ThreadPoolExecutor(64) as pool:
        requests = []
        while not is_finished.wait(REQUEST_INTERVAL_SECONDS):
            requests.append(pool.submit(time_command, cluster, "batches"))
    return [request.result() for request in requests]


def print_times(label: str, outcomes: list[tuple[float, bool]]) -> None:
    p50, p99, longest = (get_percentile((o[0] for o in outcomes), p) for p in (50, 99, 100))
    print(
        f"{label}: p50 {p50:.3f} s, p99 {p99:.3f} s, max {longest:.3f} s; "
        f"{sum(has_failed for _, has_failed in outcomes)} of {len(outcomes)} failed",
        flush=True,
    )


def measure_overload(cluster: Cluster, paths: list[Path], timeout: int) -> None:
    def ingest_batch(path: Path) -> tuple[float, bool]:
        return time_command(cluster, "ingest", "--batch", path.stem, *GEOMETRY_OPTIONS, path)

    is_finished = threading.Event()
    with ThreadPoolExecutor(len(paths) + 1) as pool:
        requests = pool.submit(repeat_requests, cluster, is_finished)
        try:
            start = time.monotonic()
            print_times("ingests", list(pool.map(ingest_batch, paths)))
            _, has_timed_out = time_command(cluster, "wait", "--timeout", timeout)
        finally:
            is_finished.set()
    chunk_count = len(list(cluster.directory.glob("machines/*/chunks/*/*.chunk")))
    print(
        f"{chunk_count} chunks after {time.monotonic() - start:.1f} s; "
        f"complete: {not has_timed_out}"
    )
    print_times("catalog reads from new processes", requests.result())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=1000, help="machines of the cluster")
    parser.add_argument("--ingests", type=int, default=30, help="concurrent ingests")
    parser.add_argument("--sites", type=int, default=6000, help="sites of each 64-sample batch")
    parser.add_argument("--max-transfers", type=int, default=400, help="the cluster's limit")
    parser.add_argument("--voter-cores", type=int, default=7, help="fewer emulate slower voters")
    parser.add_argument("--timeout", type=int, default=120, help="seconds for transposition")
    parser.add_argument("--directory", type=Path, help="parent of the temporary directory")
    arguments = parser.parse_args()
    options = {"maintenance.max_transfers": arguments.max_transfers}
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name)
        cohort = Cohort(64, arguments.sites)
        paths = [
            cohort.write_batch(directory, index, index=False) for index in range(arguments.ingests)
        ]
        with Cluster(directory / "cluster", arguments.machines, 1, {}, options) as cluster:
            voters = cluster.get_status()["voter_machines"]
            pin_voters(cluster, voters, arguments.voter_cores)
            before = {name: read_cpu_seconds(cluster, voters, name) for name in ("coord*", "etcd")}
            measure_overload(cluster, paths, arguments.timeout)
            for program, initial_seconds in before.items():
                pairs = zip(
                    read_cpu_seconds(cluster, voters, program), initial_seconds, strict=True
                )
                print(f"{program} CPU seconds:", *(f"{end - start:.1f}" for end, start in pairs))


if __name__ == "__main__":
    main()
