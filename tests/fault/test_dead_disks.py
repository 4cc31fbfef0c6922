"""Disks that died and were repaired stay registered, and must not count as further faults."""

import signal
import struct
import time

from corruption import compute_crc32c

from harness.deployment import end_servers, read_server_config
from harness.small_vcf import write_small_vcf

LEASE_SECONDS = 3


def encode_former_machine_list(cluster_id, machines):
    """Returns the record's file as earlier releases wrote it."""
    content = b"".join(b"\x0a" + bytes([len(name)]) + name.encode() for name in machines)
    return content + struct.pack("<I", compute_crc32c(f"{cluster_id}machines".encode() + content))


def write_machine_lists_without_node_ids(cluster):
    machines = cluster.get_machine_names()
    cluster_id = read_server_config(cluster, machines[0], "coordinator")["cluster_id"]
    for path in cluster.directory.glob("machines/*/chunks/*/records/machines.record"):
        path.write_bytes(encode_former_machine_list(cluster_id, machines))


def test_repaired_disks_leave_three_losses_and_an_upgrade_possible(start_cluster, tmp_path):
    cluster = start_cluster(nodes_per_machine=2)
    machines = cluster.get_machine_names()
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "a.vcf", ["A", "B"]), wait=True)
    expected = cluster.view_records()
    for machine in machines[:2]:
        end_servers(cluster, [machine], "node-1", signal.SIGKILL)
        # A node does not start on a file.
        path = cluster.get_machine_directory(machine) / "chunks/node-1"
        path.rename(tmp_path / machine)
        path.touch()
    cluster.wait_for_chunks()

    cluster.kill_machines(machines[4:])
    deadline = time.monotonic() + 2 * LEASE_SECONDS
    while time.monotonic() < deadline:
        assert cluster.view_records() == expected

    cluster.stop_cluster()
    write_machine_lists_without_node_ids(cluster)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:4]))
    assert cluster.view_records() == expected
    assert not list(cluster.directory.glob("machines/*/chunks/*/records/*.damaged"))
