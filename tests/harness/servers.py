"""Starts, signals and inspects single servers of a local cluster."""

import contextlib
import json
import os
import re
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from harness.chunk_files import get_chunk_machine
from harness.cluster import Cluster
from harness.deployment import read_server_config
from harness.etcd_gateway import call_etcd, list_voters


@contextlib.contextmanager
def start_fast_erasure_cluster(directory: Path, **options: object) -> Iterator[Cluster]:
    """Starts 7 machines whose erasure begins 1 s after a withdrawal."""
    coordinator_options = {
        "maintenance.erasure_delay_seconds": 1,
        **options.pop("coordinator_options", {}),
    }
    with Cluster(directory, coordinator_options=coordinator_options, **options) as cluster:
        yield cluster


def start_machines(cluster, machines, *options):
    cluster.start_cluster("--only", ",".join(machines), *options)


def start_machines_without_waiting(cluster, machines):
    start_machines(cluster, machines, "--no-wait")


def start_without_holders(cluster, paths):
    """Starts the machines that have none of the chunk files `paths`."""
    machines = set(cluster.get_machine_names()) - set(map(get_chunk_machine, paths))
    start_machines_without_waiting(cluster, sorted(machines))


@contextlib.contextmanager
def run_servers_except(cluster, absent_nodes):
    """Runs every coordinator, and every node whose (machine, node) is not in `absent_nodes`."""
    processes = []
    try:
        for path in sorted(cluster.directory.glob("config/machine-*/*.toml")):
            machine, kind = path.parent.name, path.stem.partition("-")[0]
            if (machine, path.stem) in absent_nodes:
                continue
            with open(cluster.directory / "logs" / f"{machine}.{path.stem}.log", "a") as log:
                processes.append(
                    cluster.start_command(kind, "--config", path, stdout=log, stderr=log)
                )
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        cluster.kill_machines(cluster.get_machine_names())


def kill_all_machines(cluster):
    # Twice, because a coordinator may start an etcd member during the first pass.
    for _ in range(2):
        cluster.kill_machines(cluster.get_machine_names())


def signal_servers(cluster, machines, patterns, signal_number):
    """Signals the processes whose pid file matches one of `patterns`, and returns their ids."""
    process_ids = [
        process_id
        for machine in machines
        for pattern in patterns
        for process_id in cluster.get_process_ids(machine, pattern)
    ]
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)
    return process_ids


def wait_for_live_machines(cluster: Cluster, timeout: float) -> bool:
    """Returns whether all machines were live within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while cluster.get_status()["live_machine_count"] != cluster.machine_count:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def list_etcd_members(cluster):
    """Returns etcd's member list as a running member has it, or [] if none answers."""
    for machine in list_voters(cluster):
        if members := call_etcd(cluster, machine, "cluster/member/list").get("members"):
            return members
    return []


def read_coordinator_config(cluster, machine):
    return read_server_config(cluster, machine, "coordinator")


def read_coordinator_log(cluster, machine):
    return (cluster.directory / "logs" / f"{machine}.coordinator.log").read_text(errors="replace")


def find_log_lines(cluster: Cluster, text: str) -> list[str]:
    return sorted(
        line
        for path in (cluster.directory / "logs").glob("*.log")
        for line in path.read_text(errors="replace").splitlines()
        if text in line
    )


def measure_processes(cluster, pattern):
    """Returns the maxima over the servers whose pid file matches `pattern`."""
    maxima = {"rss_mib": 0, "peak_rss_mib": 0, "thread_count": 0, "descriptor_count": 0}
    total_thread_count = process_count = 0
    for machine in cluster.get_machine_names():
        for process_id in cluster.get_process_ids(machine, pattern):
            with contextlib.suppress(OSError, KeyError):
                lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
                status = {line.split(":")[0]: line.split()[1:] for line in lines}
                values = {
                    "rss_mib": int(status["VmRSS"][0]) >> 10,
                    "peak_rss_mib": int(status["VmHWM"][0]) >> 10,
                    "thread_count": int(status["Threads"][0]),
                    "descriptor_count": len(os.listdir(f"/proc/{process_id}/fd")),
                }
                maxima = {name: max(value, values[name]) for name, value in maxima.items()}
                total_thread_count += values["thread_count"]
                process_count += 1
    return {**maxima, "total_thread_count": total_thread_count, "process_count": process_count}


def write_first_voter_config(cluster):
    """Returns a client configuration that starts with machine-00, not with a random voter."""
    text = cluster.config_path.read_text()
    config = tomllib.loads(text)
    first_address, *other_addresses = config["coordinators"] + config["standby_coordinators"]
    text = re.sub(r"^\w*coordinators = \[[^\]]*\]", "", text, flags=re.MULTILINE)
    path = cluster.config_path.with_name("first-voter.toml")
    path.write_text(
        f'coordinators = ["{first_address}"]\n'
        f"standby_coordinators = {json.dumps(other_addresses)}\n{text}"
    )
    return path
