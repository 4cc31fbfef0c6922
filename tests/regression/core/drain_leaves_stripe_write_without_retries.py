"""AVL2, OPS9: a drain and one unreachable machine fail an ingest that has enough healthy machines.

The client cannot reach one of 8 machines, which has 2 empty nodes. A stripe is written elsewhere,
and one of its machines is drained before it is recorded. The new placement chooses the unreachable
machine's other node, and the ingest ends at that first error. The ingest is paused for the 60 s in
which it avoids that machine. --control omits the drain.
"""

import signal
import subprocess
import time

import partitions
from common import (
    IS_CONTROL,
    get_chunk_machine,
    get_last_line,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    write_batch,
)

from harness import wait_until

MACHINE_EXCLUSION_SECONDS = 60


def check_promise(directory, exit_stack):
    options = {"ingest_timeout_seconds": 600}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 8, nodes_per_machine=2, coordinator_options=options)
    )
    cluster, unreachable_machine = faults.cluster, faults.machines[-1]
    # This leaves the machine empty, so each placement prefers its nodes.
    cluster.run_command("admin", "drain", unreachable_machine)
    path = write_batch(directory, "first", sample_count=100)
    cluster.ingest_batch("first", path, "--threads=2", "--samples-per-tile=2", wait=True)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("admin", "drain", "--cancel", unreachable_machine)
    ports = faults.get_ports([unreachable_machine])
    faults.packet_filter.drop_packets("original", [partitions.CLIENT_MARK], ports)

    earlier_paths = set(list_chunk_files(cluster))
    hit_path = faults.arm_failpoint("ingest.stripe_written", "pause")
    arguments = ["ingest", "--batch=second", "--threads=2", write_batch(directory, "second")]
    ingest = cluster.start_command(*arguments, stderr=subprocess.PIPE, text=True)
    exit_stack.callback(ingest.kill)
    wait_until(hit_path.exists, description="the written stripe")
    if not IS_CONTROL:
        holder = get_chunk_machine(min(set(list_chunk_files(cluster)) - earlier_paths))
        # During the pause, the command exits with 1 once the machine is marked as drained.
        result = cluster.run_command("admin", "drain", holder, check=False)
        assert "is marked as drained" in result.stderr, result.stderr
    time.sleep(MACHINE_EXCLUSION_SECONDS)
    ingest.send_signal(signal.SIGCONT)
    stderr = ingest.communicate(timeout=300)[1]
    assert "placing stripe_index=0 again" in stderr, stderr
    return ingest.returncode != 0, f"exit_code={ingest.returncode} {get_last_line(stderr)}"


run_reproducer(check_promise)
