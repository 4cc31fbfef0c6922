"""Kills every process of a local cluster, starts it without some machines, and times the first
right answer. Also times a scan and an ingest in that state."""

import argparse
import json
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, Cohort, wait_until


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return round(time.monotonic() - start_time, 2)


def run_cold_start(cluster: Cluster, absent_machines: list[str], path: Path) -> dict[str, float]:
    """The batch at `path` is ingested while `absent_machines` are down."""
    command = ["view", "--no-info", "-H", "--fields=GT"]
    expected = cluster.run_command(*command).stdout
    machines = cluster.get_machine_names()
    cluster.kill_machines(machines)
    present_machines = sorted(set(machines) - set(absent_machines))

    def has_answer() -> bool:
        result = cluster.run_command(*command, check=False)
        if result.returncode == 0 and result.stdout != expected:
            raise SystemExit(f"wrong answer with {absent_machines=}")
        return result.returncode == 0

    start_time = time.monotonic()
    cluster.start_cluster("--no-wait", "--only", ",".join(present_machines))
    figures = {"launch_seconds": round(time.monotonic() - start_time, 2)}
    wait_until(has_answer, timeout=600, description="the first answer")
    figures["first_answer_seconds"] = round(time.monotonic() - start_time, 2)
    figures["scan_seconds"] = measure_seconds(lambda: cluster.run_command(*command))
    figures["ingest_seconds"] = measure_seconds(lambda: cluster.ingest_batch(path.stem, path))
    cluster.start_cluster()
    cluster.wait_for_chunks()
    return figures


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=1000)
    parser.add_argument("--racks", type=int, default=25)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="of the absent machines")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    cohort = Cohort(samples_per_batch=256, site_count=400)
    with (
        tempfile.TemporaryDirectory(prefix="fidelis-") as name,
        Cluster(
            Path(name) / "cluster",
            arguments.machines,
            node_options={"io_thread_count": 1},
            rack_count=arguments.racks,
        ) as cluster,
    ):
        # About one tile per machine.
        path = Cohort(4 * arguments.machines, cohort.site_count).write_batch(Path(name), 1000)
        cluster.ingest_batch("first", path, "--samples-per-tile=4", wait=True)
        machines = cluster.get_machine_names()
        for index in range(2 * arguments.repeats):
            # The first racks have the coordinators.
            rack = f"rack-{index // 2}"
            case, absent_machines = (
                ("random", generator.sample(machines, max(len(machines) // 100, 1)))
                if index % 2
                else (rack, cluster.get_rack_machines(rack))
            )
            figures = run_cold_start(
                cluster, absent_machines, cohort.write_batch(Path(name), index)
            )
            print(json.dumps({"absent": case, **figures}), flush=True)


if __name__ == "__main__":
    run_benchmark()
