"""WDR2, AVL2: withdrawals of other samples fail an ingest on a healthy cluster.

The stored batch defines FORMAT/LEN. Two of its samples are withdrawn, one after the other, while
an ingest compares its REF alleles with that batch. The ingest exits with 1 and discards its chunks.
The script holds back the comparison's reads of the nodes until each withdrawal has returned.
--control names the field DP instead.
"""

import signal
import subprocess
from pathlib import Path

import partitions
from common import IS_CONTROL, get_last_line, run_reproducer, start_faulty_cluster, write_batch

from harness import wait_until

FAILPOINT = "ingest.before_comparison"


def is_stopped(process):
    return "(stopped)" in Path(f"/proc/{process.pid}/status").read_text()


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, packet_filter = faults.cluster, faults.packet_filter
    path = write_batch(directory, "stored", field="DP" if IS_CONTROL else "LEN")
    cluster.ingest_batch("stored", path, "--threads=2", wait=True)
    hit_path = faults.arm_failpoint(FAILPOINT, "pause")
    arguments = ["ingest", "--batch=new", "--threads=2", write_batch(directory, "new")]
    ingest = cluster.start_command(*arguments, stderr=subprocess.PIPE, text=True)
    exit_stack.callback(ingest.kill)
    for sample in ("stored_0", "stored_1"):
        wait_until(
            lambda: ingest.poll() is not None or (hit_path.exists() and is_stopped(ingest)),
            description=FAILPOINT,
        )
        if ingest.returncode is not None:
            break
        if sample == "stored_0":
            faults.arm_failpoint(FAILPOINT, "pause")
        node_ports = faults.get_ports(faults.machines, "node")
        packet_filter.drop_packets("original", [partitions.CLIENT_MARK], node_ports)
        ingest.send_signal(signal.SIGCONT)
        wait_until(lambda: any(packet_filter.count_drops_by_rule()), description="a read of a node")
        cluster.run_command("withdraw", "--yes", sample)
        packet_filter.remove_rules()
    stderr = ingest.communicate(timeout=300)[1]
    return ingest.returncode != 0, f"exit_code={ingest.returncode} {get_last_line(stderr)}"


run_reproducer(check_promise)
