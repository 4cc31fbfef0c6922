"""SEC7: after a renewal, `user revoke --machine` counts a voter that lacks the revocation.

`cluster renew` adds serial numbers of 2 revoked hosts to each voter's revocation count, but not to
the catalog's. One voter's coordinator then loses its connections to the other coordinators,
and a third host is revoked. The command must wait until that voter is replaced, but
returns while its etcd member accepts the host's writes. --control omits the renewal.
"""

import tomllib

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command

from harness import wait_until
from harness.etcd_gateway import call_etcd, list_voters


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
    others = faults.get_other_machines([voter])
    cut_coordinator_calls(faults, [voter], others)
    cut_coordinator_calls(faults, others, [voter])
    if try_command(cluster, "user", "revoke", "--machine", lost_machine).returncode != 0:
        return False, "the revocation is not reported as complete"
    accepts_write = bool(
        call_etcd(cluster, voter, "kv/deleterange", {"key": "YWJzZW50"}, lost_machine)
    )
    return accepts_write, f"after the revocation, the member of {voter} has {accepts_write=}"


run_reproducer(check_promise)
