"""Rounds in which more than 3 voters fail, so that the catalog must be recovered."""

import shutil
import signal

from scenario import TIMEOUT_SECONDS
from stored_files import copy_path

from harness.deployment import read_server_config
from harness.etcd_gateway import list_voters

QUORUM_COUNT = 4


def recover_catalog(rounds):
    rounds.log_step("recover_catalog")
    result = rounds.cluster.run_command("admin", "recover-catalog", f"--timeout={TIMEOUT_SECONDS}")
    assert "nothing was changed" not in result.stderr
    rounds.log_step("recovered")


def stop_cluster_with_old_disks(rounds):
    """Cuts all power. Of up to 3 machines that get an old disk, returns those that stay down."""
    faults, generator = rounds.faults, rounds.generator
    faults.cut_power(faults.machines)
    old_machines = generator.sample(faults.machines, generator.randint(1, 3))
    for machine in old_machines:
        rounds.images.replace_disk(machine, rounds.images.choose_old_image(machine))
    absent_machines = old_machines[: generator.randint(0, len(old_machines))]
    rounds.log_step(f"  old_machines={old_machines} absent_machines={absent_machines}")
    return absent_machines


def remove_etcd_directory(rounds, machine):
    directory = rounds.cluster.get_machine_directory(machine) / "etcd"
    # The old disk of a voter may be a standby's.
    shutil.rmtree(directory, ignore_errors=True)
    return directory


def lose_etcd_data(rounds):
    """4 to 7 voters lose their etcd data."""
    voters = list_voters(rounds.cluster)
    victims = rounds.generator.sample(voters, rounds.generator.randint(QUORUM_COUNT, len(voters)))
    rounds.log_step(f"  victims={victims}")
    with rounds.scenario.client.record_outage():
        absent_machines = stop_cluster_with_old_disks(rounds)
        for machine in victims:
            remove_etcd_directory(rounds, machine)
        rounds.faults.start_machines(rounds.faults.get_other_machines(absent_machines))
        recover_catalog(rounds)


def restore_etcd_backup(rounds):
    """All voters get a copy of their etcd data that lacks an acknowledged batch."""
    voters = list_voters(rounds.cluster)
    rounds.scenario.wait_for_batches()
    with rounds.scenario.client.record_outage():
        absent_machines = stop_cluster_with_old_disks(rounds)
        for machine in voters:
            backup = rounds.images.images[machine][-1] / "etcd"
            copy_path(backup, remove_etcd_directory(rounds, machine))
        rounds.faults.start_machines(rounds.faults.get_other_machines(absent_machines))
        recover_catalog(rounds)


def separate_coordinators(faults, machines):
    """Clients still reach the coordinators of both sides, and these reach all nodes."""
    others = faults.get_other_machines(machines)
    for callers, servers in ((machines, others), (others, machines)):
        ports = faults.get_ports(servers, "coordinator")
        if callers is machines:
            # Their nodes keep sending heartbeats to the coordinators of the new epoch.
            configs = (read_server_config(faults.cluster, name, "coordinator") for name in servers)
            ports -= {int(config["listen_address"].rpartition(":")[2]) for config in configs}
        for direction in ("original", "reply"):
            faults.packet_filter.drop_packets(direction, faults.get_group_ids(callers), ports)


def pause_quorum(rounds):
    """4 voters sleep through a recovery and later changes, and wake as a quorum of their own."""
    faults, scenario = rounds.faults, rounds.scenario
    victims = rounds.generator.sample(list_voters(rounds.cluster), QUORUM_COUNT)
    rounds.log_step(f"  victims={victims}")
    with scenario.client.record_outage():
        with rounds.undo:
            rounds.undo.callback(rounds.cluster.signal_machines, victims, signal.SIGCONT)
            for server in ("coordinator", "etcd"):
                faults.pause_processes(victims, server)
            recover_catalog(rounds)
            scenario.wait_for_batches(3)
            if faults.packet_filter:
                separate_coordinators(faults, victims)
        rounds.log_step("  resumed")
        scenario.wait_for_scans(20)
        if faults.packet_filter:
            assert faults.packet_filter.remove_rules() > 0
        rounds.cluster.start_cluster()


CATALOG_LOSSES = [lose_etcd_data, restore_etcd_backup, pause_quorum]


def run_recovery_round(rounds, lose_catalog):
    """The workload must succeed again once `lose_catalog` returns, before all machines are back."""
    if rounds.is_compacting:
        rounds.compact_etcd()
    rounds.images.save_images(rounds.faults.machines)
    rounds.log_step(lose_catalog.__name__)
    lose_catalog(rounds)
    rounds.scenario.wait_for_batches(1)
    rounds.needs_repair = True
    rounds.restore_cluster()
