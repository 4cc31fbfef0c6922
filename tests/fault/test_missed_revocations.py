"""Machines that were down or partitioned during a revocation."""

import base64
import contextlib
import http.client
import json
import re
import shutil
import signal
import time
import tomllib

import partitions
import pytest
from fault_clusters import start_faulty_cluster
from faulty_cluster import FIRST_GROUP_ID, get_machine_name
from isolated_node import (
    LOST_MACHINE,
    MACHINE,
    call_node,
    endorse_nonce,
    fetch_claim_nonce,
    isolate_node,
)
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path, wait_until
from harness.client_config import write_client_config
from harness.command_results import get_last_line, try_command
from harness.deployment import read_server_config
from harness.errors import require_condition
from harness.etcd_gateway import call_etcd, list_voters, open_etcd_connection
from harness.modes import IS_CONTROL
from harness.rpc import (
    call_method,
    encode_fields,
    fetch_final_response,
    fetch_response,
    open_connection,
    parse_fields,
)
from harness.servers import start_fast_erasure_cluster
from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as

pytestmark = pytest.mark.timeout(900)


def test_isolated_node_refuses_revoked_record(directory):
    """Regression test for S3. A node that missed a host's revocation, and reaches no voter, stores
    that host's record.

    The catalog lacks that event, so it stops when the cluster is started again. In the control, the
    node is running during the revocation.
    """
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        with isolate_node(cluster, IS_CONTROL) as call_node:
            request = encode_fields({1: b"event.0000000009." + b"0" * 32})
            error_code = call_node("PutRecordRequest", request)
        result = cluster.run_command("freeze", "create", "later", check=False)
    is_violated = error_code == 0 or "recover-catalog" in result.stderr
    assert not is_violated, f"the record had {error_code=}; {result.stderr.strip()}"


RETURNING_MACHINE, REVOKED_MACHINE = "machine-00", "machine-06"


def call_as_host(cluster, host):
    """Returns the result of a request that needs the server role, or None without an answer."""
    try:
        with open_connection(
            cluster, "node-0", cluster.directory / "config" / host / "server"
        ) as connection:
            return call_method(connection, "DeleteChunksRequest")
    except OSError:
        return None


def test_returning_machine_refuses_revoked_keys(directory):
    """Regression test for S3. A machine that was down during a revocation accepts the revoked keys
    when it returns.

    docs/reference/security.md: "A revoked key is refused for good", and after `user revoke
    --machine`, "Servers and clients then refuse its keys".

    One machine is down while a host and an admin are revoked. It returns after the catalog has been
    lost. Cases: host Its node gives the revoked host the server role for as long as there is no
    catalog. admin Its coordinator runs `admin recover-catalog --allow-incomplete` for the revoked
    admin. In the control, the machine is running during the revocations.
    """
    violations = []
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        admin_directory = add_user(cluster, "former-admin", "admin")
        cluster.kill_machines(
            [REVOKED_MACHINE] if IS_CONTROL else [REVOKED_MACHINE, RETURNING_MACHINE]
        )
        cluster.run_command("user", "revoke", "--machine", REVOKED_MACHINE)
        cluster.run_command("user", "revoke", "former-admin")

        machines = [name for name in cluster.get_machine_names() if name != REVOKED_MACHINE]
        cluster.kill_machines(machines)
        for etcd_directory in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(etcd_directory)
        cluster.start_cluster("--no-wait", "--only", ",".join(machines))
        wait_until(lambda: call_as_host(cluster, "machine-01") == 0)
        time.sleep(15)
        if call_as_host(cluster, REVOKED_MACHINE) == 0:
            violations.append(
                "case=host: 15 s after its start, the node accepts an empty "
                "DeleteChunksRequest of the revoked host"
            )

        config_path = admin_directory / "client.toml"
        address = read_server_config(cluster, RETURNING_MACHINE, "coordinator")["listen_address"]
        text, count = re.subn(r"= \[[^]]*\]", f'= ["{address}"]', config_path.read_text())
        require_condition(count > 0, "client.toml has no address list")
        config_path.write_text(text)
        result = run_as(
            cluster,
            admin_directory,
            "admin",
            "recover-catalog",
            "--allow-incomplete",
            "--timeout=60",
        )
        print(f"recover-catalog: exit_code={result.returncode} {result.stderr.strip()}")
        if result.returncode == 0:
            violations.append(
                "case=admin: a revoked admin ran recover-catalog --allow-incomplete: "
                f"{result.stderr.strip()!r}"
            )
    assert not violations


SERVER_LEASE_SECONDS = 60


def test_earlier_endorsements_are_refused(directory):
    """Regression test for S32. A node that reaches no voter accepts endorsements from before its
    caller's revocation.

    The node is paused during the revocation, and the claim follows the longest server lease. In the
    control, the host asks for the endorsements after its revocation.
    """
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        endorsers = sorted(set(cluster.get_machine_names()) - {MACHINE})
        cluster.stop_cluster()
        config_path = cluster.directory / "config" / MACHINE / "node-0.toml"
        with cluster.start_command("node", "--config", config_path) as node:
            try:
                wait_until(lambda: call_node(cluster, "machine-01", "ListRecordsRequest") == 0)
                nonce = fetch_claim_nonce(cluster)
                lease_end_time = time.monotonic() + SERVER_LEASE_SECONDS
                node.send_signal(signal.SIGSTOP)
                cluster.start_cluster("--no-wait", "--only", ",".join(endorsers))
                wait_until(
                    lambda: len(parse_fields(endorse_nonce(cluster, nonce, endorsers))[3]) >= 4
                )
                endorsements = endorse_nonce(cluster, nonce, endorsers)
                cluster.run_command("user", "revoke", "--machine", LOST_MACHINE)
                if IS_CONTROL:
                    endorsements = endorse_nonce(cluster, nonce, endorsers)
                for _ in range(2):
                    cluster.kill_machines(endorsers)
                node.send_signal(signal.SIGCONT)
                time.sleep(max(0, lease_end_time - time.monotonic()))
                error_code = call_node(cluster, LOST_MACHINE, "ListRecordsRequest")
                require_condition(
                    error_code == 0, f"the node has learned of the revocation: {error_code=}"
                )
                claim = encode_fields({1: 1}) + endorsements
                error_code = call_node(cluster, LOST_MACHINE, "ClaimEpochRequest", claim)
            finally:
                node.kill()
    assert error_code != 0, "the node accepted the fence"


ENDORSERS = (MACHINE, LOST_MACHINE, "machine-07", "machine-08")


def collect_endorsements(cluster, machines=ENDORSERS, host=LOST_MACHINE, target=MACHINE):
    """Returns the fields of a ClaimEpochRequest of `host` for the node of `target`."""
    return endorse_nonce(cluster, fetch_claim_nonce(cluster, target), machines, host)


def test_recovery_overcomes_revoked_fence(directory):
    """Regression test for S3. A revoked host claims the highest epoch number on a node that missed
    the revocation.

    No number is then left for a recovery. Its own node and those of 3 such machines endorse the
    claim. In the control, those are running during the revocation.
    """
    with start_fast_erasure_cluster(directory / "cluster", machine_count=10) as cluster:
        cluster.run_command("freeze", "create", "earlier")
        with isolate_node(cluster, IS_CONTROL, ENDORSERS) as call_node:
            for options in (
                {"machines": 2 * ENDORSERS[:3]},
                {"host": "machine-01"},
                {"target": LOST_MACHINE},
            ):
                claim = encode_fields({1: 1}) + collect_endorsements(cluster, **options)
                if call_node("ClaimEpochRequest", claim) == 0:
                    pytest.fail(f"the node accepted the endorsements of {options}")
            endorsements = collect_endorsements(cluster)
            unix_seconds = int(time.time())
            granted_numbers = [
                number
                for number in (1, *range(unix_seconds - 1, unix_seconds + 5), 2**32 - 1)
                if call_node("ClaimEpochRequest", encode_fields({1: number}) + endorsements) == 0
            ]
        require_condition(bool(granted_numbers) != IS_CONTROL, f"{granted_numbers=}")
        if granted_numbers:
            wait_until(
                lambda: "recover-catalog" in cluster.run_command("batches", check=False).stderr
            )
        result = cluster.run_command("admin", "recover-catalog", "--timeout=90", check=False)
        if result.returncode != 0:
            pytest.fail(f"no recovery after {granted_numbers=}: {result.stderr.strip()}")
        cluster.run_command("freeze", "create", "later")
        assert "earlier" in cluster.run_command("freeze", "list").stdout


def test_one_rack_cannot_endorse_a_claim(start_cluster):
    """4 machines of one rack, and one of another, have missed the revocation of the caller."""
    cluster = start_cluster(machine_count=10)
    cluster.label_racks([4, 1, 1, 1, 1, 1, 1])
    wait_until(lambda: cluster.get_status()["rack_count"] == 7)
    cluster.wait_for_chunks()
    *rack_machines, other_machine = cluster.get_machine_names()[:5]
    running_machines = (*rack_machines, other_machine, LOST_MACHINE)
    with isolate_node(cluster, False, running_machines) as call_node:

        def claim_epoch(*endorsers):
            claim = encode_fields({1: 1}) + collect_endorsements(cluster, endorsers)
            return call_node("ClaimEpochRequest", claim)

        assert claim_epoch(*rack_machines) != 0
        assert claim_epoch(*rack_machines, LOST_MACHINE) != 0
        assert claim_epoch(*rack_machines, other_machine) == 0


def test_isolated_node_refuses_revoked_fence(directory):
    """Regression test for S32. A node that missed a host's revocation, and reaches no voter,
    accepts that host's fence.

    The catalog then stops until a recovery. In the control, the node is running during the
    revocation.
    """
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        with isolate_node(cluster, IS_CONTROL) as call_node:
            error_code = call_node("ClaimEpochRequest", encode_fields({1: 1}))
        if error_code != 0:
            cluster.run_command("freeze", "create", "later")
            return
        wait_until(lambda: "recover-catalog" in cluster.run_command("batches", check=False).stderr)
    pytest.fail("the node accepted the fence, and the catalog has stopped")


MACHINE_COUNT, NODES_PER_MACHINE = (7, 1)
MACHINES = [get_machine_name(index) for index in range(MACHINE_COUNT)]
GROUP_IDS = range(FIRST_GROUP_ID, FIRST_GROUP_ID + len(MACHINES))
BLOCKED_GROUP_IDS = GROUP_IDS[1:3]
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


def test_partitioned_voter_notifies_reachable_nodes(directory):
    """Regression test for S23. `withdraw` and `user revoke` return before reachable nodes have
    learnt of them.

    Two machines cannot connect to one voter's coordinator, but its own calls reach every node. The
    administrator's commands go to that voter, and a reader then requests pages that it had planned.
    In the control, there is no partition. It needs the right to create a network namespace.
    """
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
        assert not violations


KEYS_REQUEST = {"key": base64.b64encode(b"grant_keys").decode(), "serializable": True}


def read_grant_keys(connection):
    connection.request("POST", "/v3/kv/range", json.dumps(KEYS_REQUEST))
    return json.load(connection.getresponse()).get("kvs")


def test_partitioned_voter_closes_revoked_connection(directory, exit_stack):
    """Regression test for S29. A revoked host reads the new grant keys through a voter that missed
    the revocation.

    One voter is partitioned while `user revoke --machine` runs. When it returns, its etcd member
    catches up before it restarts, and serves a connection from before. The control has no
    partition.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 8))
    cluster, voter, revoked_machine = faults.cluster, "machine-06", "machine-07"
    connection = open_etcd_connection(cluster, voter, revoked_machine)
    former_keys = read_grant_keys(connection)
    if not IS_CONTROL:
        partitions.isolate_from_servers(faults, [voter], faults.get_other_machines([voter]))
    cluster.run_command("user", "revoke", "--machine", revoked_machine)
    assert former_keys

    def find_other_keys(excluded_keys):
        keys = call_etcd(cluster, "machine-00", "kv/range", {"key": KEYS_REQUEST["key"]}).get("kvs")
        return keys if keys not in excluded_keys else None

    new_keys = wait_until(lambda: find_other_keys([]))
    assert new_keys != former_keys
    faults.packet_filter.remove_rules()

    # A read races with the member's restart, so the keys count as exposed even if none succeeds.
    exposed_keys = [] if IS_CONTROL else [new_keys]
    deadline = time.monotonic() + 60
    with contextlib.suppress(OSError, http.client.HTTPException):
        while time.monotonic() < deadline:
            exposed_keys.append(read_grant_keys(connection))
            time.sleep(0.01)
    try:
        wait_until(lambda: find_other_keys(exposed_keys))
    except TimeoutError:
        pytest.fail("the exposed grant keys stay in use")


QUORUM_SIZE = 4
# The command's timeout is 120 s, and its last retry may end before that.
MIN_TIMEOUT_SECONDS = 110


def cut_coordinator_calls(faults, callers, servers):
    configs = [tomllib.loads(faults.config_texts[name]["coordinator"]) for name in servers]
    ports = [int(config["listen_address"].rpartition(":")[2]) for config in configs]
    faults.packet_filter.drop_packets("original", faults.get_group_ids(callers), ports)


def renew_certificates(cluster):
    directories = map(cluster.get_machine_directory, list_voters(cluster))
    paths = [next(directory.rglob("etcd_revocations.crl")) for directory in directories]
    sizes = {path: path.stat().st_size for path in paths}
    cluster.run_command("cluster", "renew", cluster.directory)
    wait_until(lambda: all(path.stat().st_size > size for path, size in sizes.items()))


def revoke_machine(cluster, machine):
    """Repeats the command once after its timeout, of which a voter's replacement takes most."""
    start_time = time.monotonic()
    result = try_command(cluster, "user", "revoke", "--machine", machine)
    if result.returncode == 1 and time.monotonic() - start_time >= MIN_TIMEOUT_SECONDS:
        return try_command(cluster, "user", "revoke", "--machine", machine)
    return result


def is_write_accepted(cluster, voter, client_machine):
    return bool(call_etcd(cluster, voter, "kv/deleterange", {"key": "YWJzZW50"}, client_machine))


def test_renewal_hides_no_missed_revocation(directory, exit_stack):
    """Regression test for S36. After a renewal, `user revoke --machine` counts a voter that lacks
    the revocation.

    `cluster renew` adds serial numbers of 2 revoked hosts to each voter's revocation count, but not
    to the catalog's. One voter's coordinator then loses its connections to the other coordinators,
    and a third host is revoked. The command must succeed, and only once no etcd member accepts the
    host's writes, which requires that voter's replacement. The control omits the renewal.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11))
    cluster = faults.cluster
    *retired_machines, lost_machine = faults.machines[8:]
    faults.kill_machines(faults.machines[8:])
    for machine in retired_machines:
        cluster.run_command("user", "revoke", "--machine", machine)
    if not IS_CONTROL:
        renew_certificates(cluster)
    voter = list_voters(cluster)[-1]
    wait_until(
        lambda: is_write_accepted(cluster, voter, lost_machine),
        description="an accepted write before the revocation",
    )
    others = faults.get_other_machines([voter])
    cut_coordinator_calls(faults, [voter], others)
    cut_coordinator_calls(faults, others, [voter])
    result = revoke_machine(cluster, lost_machine)
    if result.returncode != 0:
        pytest.fail(f"the revocation failed: {get_last_line(result.stderr)}")
    if is_write_accepted(cluster, voter, lost_machine):
        pytest.fail(f"after the revocation, the member of {voter} accepts the host's write")

    # A member without a quorum fails every write, so each must also accept a valid key.
    def list_writable_members():
        members = [name for name in list_voters(cluster) if is_write_accepted(cluster, name, name)]
        return members if len(members) >= QUORUM_SIZE else []

    members = wait_until(list_writable_members, description="a writable quorum")
    accepting_members = [name for name in members if is_write_accepted(cluster, name, lost_machine)]
    assert not accepting_members, f"after the revocation, {accepting_members=} of {members=}"
