"""Random rounds of old, empty and absent etcd members; checks every acknowledged key on each."""

import argparse
import json
import random
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from harness import Cluster, wait_until
from harness.deployment import run_etcdctl

KEYS_PER_STEP = 5


def put_key(cluster: Cluster, machine: str, key: str) -> bool:
    return run_etcdctl(cluster, machine, "put", key, "saved").returncode == 0


def write_keys(cluster: Cluster, machine: str, keys: set[str]) -> None:
    for _ in range(KEYS_PER_STEP):
        key = f"rounds/{len(keys)}"
        wait_until(partial(put_key, cluster, machine, key))
        keys.add(key)


def read_keys(cluster: Cluster, machine: str) -> set[str]:
    result = run_etcdctl(cluster, machine, "get", "--prefix", "--keys-only", "rounds/")
    return set(result.stdout.split())


def damage_disk(cluster: Cluster, machine: str, fault: str) -> None:
    directory = cluster.get_machine_directory(machine) / "etcd"
    old_directory = cluster.directory / "old" / machine
    shutil.rmtree(directory, ignore_errors=True)
    if fault == "old" and old_directory.exists():
        shutil.move(old_directory, directory)


def run_round(cluster: Cluster, generator: random.Random, keys: set[str]) -> tuple[str, float]:
    """Commits keys on exactly 4 members, injects 3 faults, and returns the time to serve again."""
    machines = cluster.get_machine_names()
    generator.shuffle(machines)
    cluster.kill_machines(machines[:3])
    shutil.rmtree(cluster.directory / "old" / machines[0], ignore_errors=True)
    shutil.copytree(
        cluster.get_machine_directory(machines[0]) / "etcd", cluster.directory / "old" / machines[0]
    )
    write_keys(cluster, machines[3], keys)

    is_full_restart = generator.random() < 0.7
    faulty_machines = generator.sample(machines, 3) if is_full_restart else machines[:3]
    cluster.kill_machines(machines if is_full_restart else [])
    faults = {machine: generator.choice(["old", "empty", "absent"]) for machine in faulty_machines}
    for machine, fault in faults.items():
        if fault != "absent":
            damage_disk(cluster, machine, fault)
    present_machines = [machine for machine in machines if faults.get(machine) != "absent"]
    start_time = time.monotonic()
    cluster.start_cluster("--only", ",".join(present_machines))
    seconds = time.monotonic() - start_time
    write_keys(cluster, present_machines[0], keys)
    cluster.start_cluster()
    for machine in machines:
        lost_keys = keys - wait_until(partial(read_keys, cluster, machine))
        if lost_keys:
            raise SystemExit(f"machine={machine} faults={faults} lost_keys={sorted(lost_keys)}")
    kind = "without a quorum" if is_full_restart else "with a quorum"
    return f"{kind}, {'some absent' if len(present_machines) < 7 else 'none absent'}", seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    keys: set[str] = set()
    seconds_by_kind = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        for _ in range(arguments.rounds):
            kind, seconds = run_round(cluster, generator, keys)
            seconds_by_kind[kind].append(seconds)
    print(f"seed={arguments.seed}: all {len(keys)} keys are on all 7 members")
    for kind, values in sorted(seconds_by_kind.items()):
        summary = {"rounds": len(values), "median": statistics.median(values), "max": max(values)}
        print(kind, json.dumps({name: round(value, 2) for name, value in summary.items()}))


if __name__ == "__main__":
    main()
