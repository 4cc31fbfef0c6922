"""SEC11, SEC4: `withdraw` and `user revoke` return before reachable nodes have learnt of them.

Two machines cannot connect to one voter's coordinator, but its own calls reach every node. The
administrator's commands go to that voter, and a reader then requests pages that it had planned.
With --relays, there are 36 nodes, whose heartbeats are relayed, and 6 voters cannot connect.
With --control, there is no partition. It needs the right to create a network namespace.
"""

import contextlib
import sys
import time

from common import IS_CONTROL, require_condition, run_reproducer
from faulty_cluster import FIRST_GROUP_ID, get_machine_name
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path
from harness.client_config import write_client_config
from harness.deployment import read_server_config
from harness.rpc import (
    call_method,
    encode_fields,
    fetch_final_response,
    fetch_response,
    open_connection,
    parse_fields,
)
from harness.small_vcf import write_small_vcf
from harness.users import add_user

MACHINE_COUNT, NODES_PER_MACHINE = (12, 3) if "--relays" in sys.argv else (7, 1)
MACHINES = [get_machine_name(index) for index in range(MACHINE_COUNT)]
GROUP_IDS = range(FIRST_GROUP_ID, FIRST_GROUP_ID + len(MACHINES))
BLOCKED_GROUP_IDS = GROUP_IDS[1:7] if "--relays" in sys.argv else GROUP_IDS[1:3]
SAMPLE_NAMES = [f"S{index}" for index in range(100)]
TILE_KIND = 1
STRIPES_PER_GRANT = 32


def plan_reads(cluster, credentials):
    """Returns one ReadChunksRequest for a tile's first page, by node ID."""
    with open_connection(cluster, "coordinator", credentials, MACHINES[1]) as connection:
        batch = parse_fields(
            parse_fields(fetch_final_response(connection, "PlanScanRequest")[1])[2][0]
        )
    requests = {}
    for located in map(parse_fields, batch[6]):
        slot = parse_fields(located[3][0])
        chunk_id = b"\x09" + batch[1][0] + encode_fields({2: sum(located[1]), 3: sum(located[2])})
        grant = batch[30][sum(located[1]) // STRIPES_PER_GRANT]
        read = encode_fields({1: chunk_id, 2: 0, 3: 1, 10: encode_fields({2: grant})})
        if slot[1] == [TILE_KIND]:
            requests.setdefault(parse_fields(slot[5][0])[5][0], encode_fields({1: read}))
    return requests


def is_page_served(connection, request):
    code, response = fetch_response(connection, "ReadChunksRequest", request)
    return code == 0 and sum(parse_fields(parse_fields(response)[1][0])[1]) == 0


def check_promise(directory):
    with contextlib.ExitStack() as stack:
        require_condition(stack.enter_context(enter_private_network()), "no network namespace")
        packet_filter = PacketFilter(GROUP_IDS)
        for machine, group_id in zip(MACHINES, GROUP_IDS, strict=True):
            MachineShim(directory / "faults" / machine, group_id)
        environment = {
            "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
            "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
        }
        cluster = Cluster(
            directory / "cluster", MACHINE_COUNT, NODES_PER_MACHINE, environment=environment
        )
        stack.enter_context(cluster)
        path = write_small_vcf(directory / "week.vcf", SAMPLE_NAMES)
        cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=1", path, wait=True)
        cluster.run_command("admin", "pause-maintenance")
        credentials = add_user(cluster, "ada", "reader") / "user"
        requests = plan_reads(cluster, credentials)
        reads = []
        for machine in MACHINES[1:]:
            for server in (f"node-{index}" for index in range(NODES_PER_MACHINE)):
                if request := requests.get(read_server_config(cluster, machine, server)["node_id"]):
                    connection = open_connection(cluster, server, credentials, machine)
                    reads.append((stack.enter_context(connection), request))
        require_condition(all(is_page_served(*read) for read in reads), "a page is refused")

        address = read_server_config(cluster, MACHINES[0], "coordinator")["listen_address"]
        config_option = f"--config={write_client_config(cluster, [address])}"
        if not IS_CONTROL:
            packet_filter.drop_packets("original", BLOCKED_GROUP_IDS, [int(address.split(":")[1])])
        # Exceeds node_timeout_seconds.
        time.sleep(12)
        violations = []
        cluster.run_command("withdraw", "--yes", config_option, *SAMPLE_NAMES)
        start_time = time.monotonic()
        if stale_reads := [read for read in reads if is_page_served(*read)]:
            while any(is_page_served(*read) for read in stale_reads):
                time.sleep(0.02)
            violations.append(
                f"{len(stale_reads)} of {len(reads)} nodes send a withdrawn sample's tile for up to"
                f" {time.monotonic() - start_time:.1f} s after `withdraw`"
            )
        cluster.run_command("user", "revoke", "ada", config_option)
        if count := sum(call_method(read[0], "ReadChunksRequest") == 0 for read in reads):
            violations.append(f"{count} nodes answer the user after `user revoke`")
        return violations


run_reproducer(check_promise)
