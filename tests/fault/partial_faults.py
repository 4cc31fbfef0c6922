"""Faults that leave a machine's servers running, and the steps that must finish during them."""

import functools
import time

from machine_faults import enable_disk_fault, expect_dropped_packet, hang_disk
from partitions import cut_connections
from recoveries import recover_catalog, remove_etcd_directory
from scenario import TIMEOUT_SECONDS

from harness import wait_until
from harness.etcd_gateway import list_voters


def fail_disk_reads(rounds, machine):
    enable_disk_fault(rounds, machine, "failed_read")


def fill_disk(rounds, machine):
    enable_disk_fault(rounds, machine, "full_disk")


def make_disk_read_only(rounds, machine):
    enable_disk_fault(rounds, machine, "read_only_disk")


def break_one_link(rounds, machine):
    """Drops the connections to one voter, those from it, or both."""
    voters = list_voters(rounds.cluster)
    peer = rounds.generator.choice([name for name in voters if name != machine])
    outgoing, incoming = (machine, peer), (peer, machine)
    choices = [[outgoing, incoming], [outgoing]]
    # A voter may have no reason to call a standby.
    if machine in voters:
        choices.append([incoming])
    links = rounds.generator.choice(choices)
    rounds.log_step(f"  links={links}")
    with expect_dropped_packet(rounds):
        for caller, server in links:
            cut_connections(rounds.faults, [caller], [server])


PARTIAL_FAULTS = [hang_disk, fail_disk_reads, fill_disk, make_disk_read_only, break_one_link]


def choose_victims_by_role(rounds):
    """Returns the maintenance leader and 2 machines, each as likely a voter as a standby."""
    faults, generator = rounds.faults, rounds.generator
    victims = [faults.find_maintenance_leader()]
    voters = list_voters(rounds.cluster)
    for machines in generator.choices([voters, faults.get_other_machines(voters)], k=2):
        victims.append(generator.choice([name for name in machines if name not in victims]))
    rounds.log_step(f"victims={victims} voters={voters}")
    return victims


def wait_for_each_command(rounds):
    """Waits for an ingest, a scan and a withdrawal that begin after this call, and succeed."""
    start_time = time.monotonic()

    def has_succeeded(kind):
        operations = rounds.scenario.history.select_operations(kind, only_succeeded=True)
        return any(operation.start_time > start_time for operation in operations)

    for kind in ("ingest", "scan", "withdraw"):
        wait_until(functools.partial(has_succeeded, kind), TIMEOUT_SECONDS, f"kind={kind}")
    rounds.log_step("each command has succeeded")


def repair_cluster(rounds):
    """`wait` may fail only for the deletions of an erasure, which a read-only disk refuses."""
    with rounds.scenario.workload.suspend_clients():
        result = rounds.cluster.run_command("wait", f"--timeout={TIMEOUT_SECONDS}", check=False)
    rounds.log_step(f"  {result.stderr}")
    if result.returncode != 0:
        shims = rounds.faults.shims
        machines = [name for name in shims if shims[name].control.read_only_disk.value]
        assert machines, result.stderr
        assert f"cannot finish on machines=[{machines[0]}]" in result.stderr


def restart_cluster(rounds):
    with rounds.scenario.client.record_outage():
        rounds.faults.cut_power(rounds.faults.machines)
        rounds.faults.start_machines(rounds.faults.machines)
        rounds.scenario.wait_for_batches()


def recover_lost_catalog(rounds):
    with rounds.scenario.client.record_outage():
        rounds.faults.cut_power(rounds.faults.machines)
        for machine in rounds.faults.machines:
            remove_etcd_directory(rounds, machine)
        rounds.faults.start_machines(rounds.faults.machines)
        recover_catalog(rounds)


CLUSTER_STEPS = [repair_cluster, restart_cluster, recover_lost_catalog]
