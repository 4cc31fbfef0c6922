"""WDR4: an erasure finishes beside 3 faulty machines, except on those, which it names.

The fault is --down, --full, --read-only or --partitioned. The 7 other machines are exactly as many
as a stripe has slots. The control has no fault.
"""

import contextlib
import re
import shutil
import sys

from common import (
    IS_CONTROL,
    TriggerNotReached,
    create_work_directory,
    enter_mount_namespace,
    generate_batch,
    list_chunk_files,
    run_main,
)
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path, run_program, wait_until

GROUP_IDS = {f"machine-{index:02}": 61000 + index for index in range(10)}
FAULTY_MACHINES = list(GROUP_IDS)[7:]
RESERVED_BYTES = 32 << 20


def partition_machines(cluster: Cluster, packet_filter: PacketFilter) -> None:
    sides = (FAULTY_MACHINES, list(GROUP_IDS)[:7])
    for sources, targets in (sides, sides[::-1]):
        ports = [
            int(re.search(r"listen_address = .*:(\d+)", path.read_text())[1])
            for machine in targets
            for path in cluster.directory.glob(f"config/{machine}/*.toml")
        ]
        packet_filter.drop_packets("original", [GROUP_IDS[name] for name in sources], ports)


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory, contextlib.ExitStack() as stack:
        environment = {}
        if "--partitioned" in sys.argv:
            if not stack.enter_context(enter_private_network()):
                raise TriggerNotReached("cannot create a network namespace")
            for machine, group_id in GROUP_IDS.items():
                MachineShim(directory / "faults" / machine, group_id)
            packet_filter = PacketFilter(GROUP_IDS.values())
            environment["LD_PRELOAD"] = str(get_program_path("libfidelis_fault_shim.so"))
            environment["FIDELIS_FAULT_DIRECTORY"] = str(directory / "faults")
        mount_points = [directory / f"cluster/machines/{name}/chunks" for name in FAULTY_MACHINES]
        for mount_point in mount_points:
            mount_point.mkdir(parents=True)
            run_program("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", mount_point)
            stack.callback(run_program, "umount", "--lazy", mount_point)
        node_options = {"reserved_bytes": RESERVED_BYTES}
        cluster = stack.enter_context(
            Cluster(directory / "cluster", 10, node_options=node_options, environment=environment)
        )
        path = generate_batch(directory / "batch.bcf", 100, 500)
        cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
        old_chunks = list_chunk_files(cluster)
        assert {chunk.machine for chunk in old_chunks} == set(GROUP_IDS)

        fault = None if IS_CONTROL else sys.argv[1]
        if fault == "--down":
            cluster.kill_machines(FAULTY_MACHINES)
        if fault == "--partitioned":
            partition_machines(cluster, packet_filter)
        for mount_point in mount_points:
            if fault == "--full":
                size_bytes = shutil.disk_usage(mount_point).free - RESERVED_BYTES // 2
                (mount_point / "filler").write_bytes(bytes(size_bytes))
            if fault == "--read-only":
                command = ("mount", "-o", "remount,ro", mount_point)
                wait_until(lambda words=command: run_program(*words, check=False).returncode == 0)

        cluster.run_command("withdraw", "--yes", *(f"S{index:07}" for index in range(0, 100, 10)))
        result = cluster.run_command("wait", "--timeout=120", check=False, timeout=180)
        erasure = cluster.get_status()["erasure"]
        holders = sorted({chunk.machine for chunk in old_chunks if chunk.path.exists()})
    expected = [] if fault in (None, "--full") else FAULTY_MACHINES
    outcome = (result.returncode, holders, erasure["pending_machines"], erasure["is_complete"])
    return outcome != (int(fault == "--read-only"), expected, expected, not expected), (
        f"{outcome=} {result.stderr.strip()}"
    )


run_main(main)
