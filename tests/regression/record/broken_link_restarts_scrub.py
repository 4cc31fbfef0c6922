"""COR4: a scrub of over a minute must finish while one link between two voters is broken."""

import subprocess
import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch
from network import format_set

PASS_SECONDS = 75
TIMEOUT_SECONDS = 200


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "a", 100, site_count=5000)
    cluster.ingest_batch("a", path, "--samples-per-tile=4", "--threads=2", wait=True)
    size_bytes = sum(path.stat().st_size for path in faults.get_chunk_files(faults.machines))
    # A pass reads each file, and then each primary: 1.8 times the stored bytes.
    cluster.node_options["disk_bytes_per_second"] = int(1.8 * size_bytes / 7 / PASS_SECONDS)
    cluster.node_options["disk_request_size_bytes"] = 16384
    print(cluster.node_options)
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.run_command("admin", "pause-maintenance")

    leader = faults.find_maintenance_leader()
    others = faults.get_other_machines([leader])
    # The control partitions the leader from all other machines.
    peers = others if IS_CONTROL else others[:1]
    for callers, servers in (([leader], peers), (peers, [leader])):
        faults.packet_filter.run_script(
            f"add rule inet faults input ct mark {format_set(faults.get_group_ids(callers))}"
            f" tcp dport {format_set(faults.get_ports(servers))} reject with tcp reset"
        )
    time.sleep(10)
    try:
        try_command(cluster, "admin", "scrub", timeout=TIMEOUT_SECONDS).check_returncode()
    except subprocess.TimeoutExpired:
        paths = cluster.directory.glob("logs/*.coordinator.log")
        count = sum(path.read_text().count("no longer the maintenance leader") for path in paths)
        return True, f"no pass has ended in {TIMEOUT_SECONDS} s: leader_change_count={count}"
    return False, "the scrub has ended"


run_reproducer(check_promise)
