"""VIS1, VIS4, WDR1: coordinators whose clocks stop during a pause serve a replaced catalog.

The coordinators and etcd members of 4 voters are paused, and their CLOCK_MONOTONIC stands still,
as in a suspend. `recover-catalog` replaces them without --allow-incomplete, and a withdrawal is
acknowledged. They resume, and list the withdrawn sample. --control lets the clocks run.
"""

import signal
import struct
import subprocess
import time

from common import (
    IS_CONTROL,
    compile_library,
    kill_all_machines,
    run_reproducer,
    signal_servers,
    try_command,
    write_batch,
)
from stopped_clock import LIBRARY_SOURCE

from harness import Cluster
from harness.client_config import write_client_config
from harness.deployment import read_server_config

MACHINES = [f"machine-{index:02}" for index in range(4)]
SERVERS = ["coordinator", "etcd"]


def check_promise(directory, exit_stack):
    for machine in MACHINES:
        (directory / machine).write_bytes(bytes(16))
    library_path = compile_library(directory, LIBRARY_SOURCE)
    environment = {
        "LD_PRELOAD": str(library_path),
        "CLOCK_DIRECTORY": str(directory),
        "CLOCK_SERVER": "coordinator",
    }
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", 11, environment=environment))
    exit_stack.callback(kill_all_machines, cluster)
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    time.sleep(2)
    signal_servers(cluster, MACHINES, SERVERS, signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    assert try_command(cluster, "admin", "recover-catalog", "--timeout=120").returncode == 0
    assert try_command(cluster, "withdraw", "--yes", "first_0").returncode == 0

    processes = []
    for machine in MACHINES:
        address = read_server_config(cluster, machine, "coordinator")["listen_address"]
        config_path = write_client_config(cluster, [address])
        processes.append(
            cluster.start_command(
                "samples", "--config", config_path, stdout=subprocess.PIPE, text=True
            )
        )
        exit_stack.callback(processes[-1].kill)
    time.sleep(0.3)
    for machine in [] if IS_CONTROL else MACHINES:
        with open(directory / machine, "r+b") as file:
            file.write(struct.pack("<q", time.monotonic_ns() - pause_time))
    signal_servers(cluster, MACHINES, SERVERS, signal.SIGCONT)
    time.sleep(4)
    for process in processes:
        process.kill()
    stale_count = sum("first_0" in process.communicate()[0] for process in processes)
    return stale_count > 0, f"{stale_count} of {len(processes)} listings have the withdrawn sample"


run_reproducer(check_promise)
