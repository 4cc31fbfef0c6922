"""SEC7: after a renewal, `user revoke --machine` counts a voter that lacks the revocation.

`cluster renew` adds serial numbers of 2 revoked hosts to each voter's revocation count, but not to
the catalog's. One voter's coordinator then loses its connections to the other coordinators,
and a third host is revoked. The command must succeed, and only once no etcd member accepts the
host's writes, which requires that voter's replacement. --control omits the renewal.
"""

import time
import tomllib

from common import IS_CONTROL, get_last_line, run_reproducer, start_faulty_cluster, try_command

from harness import wait_until
from harness.etcd_gateway import call_etcd, list_voters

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


def check_promise(directory, exit_stack):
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
        return True, f"the revocation failed: {get_last_line(result.stderr)}"
    if is_write_accepted(cluster, voter, lost_machine):
        return True, f"after the revocation, the member of {voter} accepts the host's write"

    # A member without a quorum fails every write, so each must also accept a valid key.
    def list_writable_members():
        members = [name for name in list_voters(cluster) if is_write_accepted(cluster, name, name)]
        return members if len(members) >= QUORUM_SIZE else []

    members = wait_until(list_writable_members, description="a writable quorum")
    accepting_members = [name for name in members if is_write_accepted(cluster, name, lost_machine)]
    return bool(accepting_members), f"after the revocation, {accepting_members=} of {members=}"


run_reproducer(check_promise)
