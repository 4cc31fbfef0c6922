"""etcd and the catalog during the revocation of a host."""

import base64
import concurrent.futures
import contextlib
import http
import itertools
import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

import partitions
import pytest
from fault_clusters import start_faulty_cluster

from harness import Cluster, run_program, wait_until
from harness.batch_inputs import write_batch
from harness.command_results import try_command
from harness.deployment import read_server_config
from harness.etcd_gateway import call_etcd, find_etcd_leader, open_etcd_connection
from harness.modes import IS_CONTROL
from harness.raw_reader import SERVED, RawReader
from harness.servers import kill_all_machines
from harness.small_vcf import write_small_vcf
from harness.users import add_user

pytestmark = pytest.mark.timeout(900)


def test_scans_survive_revocation_with_three_down(directory, exit_stack):
    """Regression test for H66. With 3 voters switched off, `user revoke --machine` of one of them
    fails scans.

    The 4 running etcd members restart in turn. Each restart ends the quorum for about 8 s, and the
    next one begins before the catalog serves again. The control revokes a reader instead.
    """
    max_scan_seconds = 25
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, lost_machines = faults.cluster, faults.machines[:3]
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    add_user(cluster, "departed", "reader")
    expected = cluster.run_command("view").stdout
    # A host that is switched off sends no reset.
    partitions.isolate_from_all(faults, lost_machines, faults.machines[3:])
    faults.kill_machines(lost_machines)
    time.sleep(12)
    assert cluster.run_command("view").stdout == expected

    target = "departed" if IS_CONTROL else f"--machine={lost_machines[0]}"
    failure_count, max_seconds, deadline = 0, 0, time.monotonic() + 10
    with ThreadPoolExecutor(1) as pool:
        revocation = pool.submit(try_command, cluster, "user", "revoke", target, timeout=200)
        while not revocation.done() or time.monotonic() < deadline:
            start_time = time.monotonic()
            result = cluster.run_command("view", "--threads=2", check=False)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            failure_count += result.stdout != expected
            print(result.stderr, end="")
            time.sleep(0.2)
    exit_code = revocation.result().returncode
    assert failure_count <= 0 and exit_code == 0 and max_seconds <= max_scan_seconds, (
        f"scans: {failure_count=} {max_seconds=:.1f}; revocation: {exit_code=}"
    )


GENE_COUNT = 100_000


def limit_etcd_rates(cluster, machines):
    run_program("tc", *["qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    for index, machine in enumerate(machines, 1):
        address = read_server_config(cluster, machine, "coordinator")["etcd"]["client_address"]
        port = address.rpartition(":")[2]
        for command in (
            f"class add dev lo parent 1: classid 1:{index} htb rate 2900kbit",
            f"filter add dev lo protocol ip u32 match ip sport {port} 0xffff flowid 1:{index}",
        ):
            run_program("tc", *command.split())


def test_catalog_caches_do_not_reload_together(directory, exit_stack):
    """Regression test for H69. `user revoke --machine` makes all coordinators reload the catalog at
    the same time.

    The next etcd member restarts once the previous one has a leader, before that coordinator has
    loaded the catalog again. At full scale a load takes 20 to 25 s (journal/catalog.md). Here, a
    rate limit between each coordinator and its own member gives a small catalog a similar load
    time. No machine fails. The control revokes a reader instead.
    """
    max_scan_seconds = 10
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 8))
    cluster, generator, path = faults.cluster, random.Random(1), directory / "genes.bed"
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    names = (generator.randbytes(32).hex() for _ in range(GENE_COUNT))
    path.write_text("".join(f"chr1\t100\t200\t{name}\n" for name in names))
    cluster.run_command("genes", "import", path)
    add_user(cluster, "departed", "reader")
    cluster.run_command("admin", "drain", "machine-07")
    cluster.kill_machines(["machine-07"])
    limit_etcd_rates(cluster, faults.machines[:7])
    expected = cluster.run_command("view").stdout

    target = "departed" if IS_CONTROL else "--machine=machine-07"
    failure_count, max_seconds, deadline = 0, 0, time.monotonic() + 15
    with ThreadPoolExecutor(1) as pool:
        revocation = pool.submit(try_command, cluster, "user", "revoke", target, timeout=200)
        while not revocation.done() or time.monotonic() < deadline:
            start_time = time.monotonic()
            result = cluster.run_command("view", "--threads=2", check=False)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            failure_count += result.stdout != expected
            print(result.stderr, end="")
            time.sleep(0.2)
    log = (cluster.directory / "logs/machine-00.coordinator.log").read_text()
    load_seconds = float(re.findall(r"loaded the catalog: .*seconds=(\S+)", log)[-1])
    assert failure_count <= 0 and max_seconds <= max_scan_seconds, (
        f"scans: {failure_count=} {max_seconds=:.1f}; catalog: {load_seconds=:.1f}"
    )


def count_voters(cluster):
    members = call_etcd(cluster, "machine-03", "cluster/member/list").get("members", [])
    return sum(not member.get("isLearner") for member in members)


def restart_machines(cluster, machines):
    kill_all_machines(cluster)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines))


def test_voters_with_replaced_keys_remain(directory, exit_stack):
    """Regression test for H68. Voters whose keys were replaced count as revoked whenever they miss
    a restart.

    3 hosts get new keys after `user revoke --machine`, and vote again. They miss a restart of the
    cluster, and are removed without replacement. After a second restart, with only 2 other machines
    down, the catalog never serves. The control replaces no key.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    machines = cluster.get_machine_names()
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    expected = cluster.run_command("view").stdout
    for machine in [] if IS_CONTROL else machines[:3]:
        cluster.run_command("user", "revoke", "--machine", machine)
        for path in cluster.directory.glob(f"config/{machine}/*.key"):
            path.unlink()
        cluster.run_command("cluster", "renew", cluster.directory)
        wait_until(lambda: count_voters(cluster) == 7)
        cluster.wait_for_chunks()

    restart_machines(cluster, machines[3:])
    assert cluster.run_command("view").stdout == expected
    time.sleep(10)
    voter_count = count_voters(cluster)
    restart_machines(cluster, machines[:5])
    is_served = any(try_command(cluster, "view").stdout == expected for _ in range(2))
    assert is_served, f"with 2 of 7 machines down: {is_served=} {voter_count=}"


REQUEST = json.dumps({"key": base64.b64encode(b"absent").decode()})


def delete_key(connection):
    with contextlib.suppress(OSError):
        connection.request("POST", "/v3/kv/deleterange", REQUEST)
        with connection.getresponse() as response:
            response.read()
            return response.status == http.HTTPStatus.OK
    return False


def test_revoked_host_loses_etcd_connection(cluster):
    """Regression test for S18. A revoked host writes to etcd through a connection that it opened
    earlier.

    In the control it connects after the revocation.
    """

    def open_connection():
        return open_etcd_connection(cluster, "machine-00", client_machine="machine-06")

    wait_until(lambda: delete_key(open_connection()))
    connection = open_connection()
    assert delete_key(connection)
    cluster.run_command("user", "revoke", "--machine=machine-06")
    wait_until(lambda: not delete_key(open_connection()))
    time.sleep(5)
    is_accepted = delete_key(open_connection() if IS_CONTROL else connection)
    assert not is_accepted, f"a write of the revoked host has {is_accepted=}"


def ingest_sample(cluster, directory, name):
    cluster.ingest_batch(name, write_small_vcf(directory / f"{name}.vcf", [name]))


def move_leadership(cluster, machine):
    status = call_etcd(cluster, machine, "maintenance/status")
    request = {"targetID": status.get("header", {}).get("member_id")}
    call_etcd(cluster, find_etcd_leader(cluster), "maintenance/transfer-leadership", request)
    return find_etcd_leader(cluster) == machine


@pytest.mark.parametrize("variant", ["default", "leader"], indirect=True)
def test_revoked_voter_loses_member_and_grant_keys(directory, cluster, variant):
    """Regression test for S18. A revoked voter writes through its own etcd member, and its grant
    keys stay valid.

    The revoked voter is a follower, or with the variant "leader" etcd's leader. Scans and ingests
    run meanwhile, and must succeed. The control revokes a reader instead, after which both must
    still be accepted.
    """
    ingest_sample(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records("-s", "first")
    add_user(cluster, "departed", "reader")
    reader = RawReader(cluster, "reader")
    tile, grant = reader.plan_tile("first")
    assert reader.read_page(tile, grant) == SERVED
    machine = "machine-05" if tile[0] == "machine-06" else "machine-06"
    wait_until(lambda: move_leadership(cluster, machine if "leader" in variant else "machine-00"))

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        target = "departed" if IS_CONTROL else f"--machine={machine}"
        revocation = executor.submit(cluster.run_command, "user", "revoke", target)
        for index in itertools.takewhile(lambda _: not revocation.done(), itertools.count()):
            ingest_sample(cluster, directory, f"later-{index}")
            assert cluster.view_records("-s", "first") == expected
        revocation.result()
    print(f"the revocation took {time.monotonic() - start_time:.1f} s")
    accepts_grant = reader.read_page(tile, grant) == SERVED
    # Another key stands for a host that does not apply its own revocation to its own member.
    accepts_write = bool(
        call_etcd(cluster, machine, "kv/deleterange", {"key": "YWJzZW50"}, "machine-00")
    )
    assert reader.read_page(*reader.plan_tile("first")) == SERVED
    assert not IS_CONTROL or (accepts_grant and accepts_write)
    assert (not accepts_grant and not accepts_write) or IS_CONTROL, (
        f"{accepts_grant=} {accepts_write=}"
    )
