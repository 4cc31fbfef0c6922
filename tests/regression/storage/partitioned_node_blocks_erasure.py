"""WDR4, OPS8: maintenance erases a withdrawn sample without an operator, also during a partition.

The connections from one machine to one other machine's node are dropped. Both machines reach, and
are reached by, everything else. The erasure always runs on the node of the stripe's first slot,
although any other node could write all chunks. The control drops nothing.
"""

import re

from common import (
    IS_CONTROL,
    TriggerNotReached,
    create_work_directory,
    find_log_lines,
    generate_batch,
    list_chunk_files,
    run_main,
)
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path

MACHINE_COUNT = 10
FIRST_GROUP_ID = 61000


def main() -> tuple[bool, str]:
    with create_work_directory() as directory, enter_private_network() as is_private:
        if not is_private:
            raise TriggerNotReached("cannot create a network namespace")
        group_ids = {
            f"machine-{index:02}": FIRST_GROUP_ID + index for index in range(MACHINE_COUNT)
        }
        for machine, group_id in group_ids.items():
            MachineShim(directory / "faults" / machine, group_id)
        packet_filter = PacketFilter(group_ids.values())
        environment = {
            "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
            "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
        }
        with Cluster(directory / "cluster", MACHINE_COUNT, environment=environment) as cluster:
            cluster.ingest_batch(
                "batch",
                generate_batch(directory / "batch.bcf", 300, 4000),
                "--samples-per-tile",
                30,
                wait=True,
            )
            leader_address = cluster.get_status()["leader_address"]
            leader = next(
                path.parent.name
                for path in cluster.directory.glob("config/*/coordinator.toml")
                if re.search(rf"listen_address = \W{leader_address}\W", path.read_text())
            )
            old_chunks = list_chunk_files(cluster)
            primaries = [chunk for chunk in old_chunks if not chunk.is_secondary]
            source = next(
                chunk for chunk in primaries if chunk.slot_index == 0 and chunk.machine != leader
            )
            target = max(
                (chunk for chunk in primaries if chunk.stripe == source.stripe),
                key=lambda chunk: chunk.slot_index,
            )
            if not IS_CONTROL:
                text = (cluster.directory / "config" / target.machine / "node-0.toml").read_text()
                port = int(re.search(r"listen_address = .*:(\d+)", text)[1])
                packet_filter.drop_packets("original", [group_ids[source.machine]], [port])
            cluster.run_command(
                "withdraw", "--yes", *(f"S{index:07}" for index in range(0, 300, 10))
            )
            result = cluster.run_command("wait", "--timeout", 75, check=False)
            status = cluster.get_status()
            failures = find_log_lines(cluster, "transfer failed")
            print(f"failed_transfer_count={len(failures)}", *failures[-1:])
            machines = {chunk.machine for chunk in old_chunks if chunk.path.exists()} - {
                source.machine,
                target.machine,
            }
    return bool(machines), (
        f"wait exit_code={result.returncode} live_machine_count={status['live_machine_count']} "
        f"pending_stripe_count={status['erasure']['pending_stripe_count']}; "
        f"{len(machines)} machines outside the partition keep chunks from before the withdrawal"
    )


run_main(main)
