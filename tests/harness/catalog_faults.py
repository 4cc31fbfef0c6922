"""Deletes, restores and forks the catalog of a local cluster."""

import os
import shutil
import signal

from harness.commands import run_program, wait_until
from harness.servers import kill_all_machines


def delete_etcd_data(cluster):
    """Kills all machines, and deletes only their etcd directories."""
    kill_all_machines(cluster)
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)


def restart_without_etcd_data(cluster):
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster("--no-wait")


def lose_and_recover_catalog(cluster, *options):
    """Returns the stderr of `admin recover-catalog`."""
    restart_without_etcd_data(cluster)
    return cluster.run_command("admin", "recover-catalog", "--timeout=120", *options).stderr


def recover_and_resume(cluster, *options, **run_options):
    """Returns the result of `admin recover-catalog`, and ends the pause if that has succeeded."""
    result = cluster.run_command("admin", "recover-catalog", *options, **run_options)
    if result.returncode == 0:
        cluster.run_command("admin", "resume-maintenance")
    return result


def wait_for_refused_recovery(cluster, cause):
    """An ordinary recovery must fail, and name `cause` once the supervisors have given up."""

    def names_cause():
        result = cluster.run_command("admin", "recover-catalog", "--timeout=10", check=False)
        assert result.returncode == 1, result.stderr
        return cause in result.stderr

    wait_until(names_cause, timeout=120)


def copy_etcd_data(cluster, backup_directory):
    """Copies the etcd directories of the running cluster at one instant, like a volume snapshot."""
    machines = cluster.get_machine_names()
    process_ids = [pid for machine in machines for pid in cluster.get_process_ids(machine, "etcd")]
    backup_directory.mkdir()
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        for path in cluster.directory.glob("machines/*/etcd"):
            run_program("cp", "-a", "--sparse=always", path, backup_directory / path.parent.name)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def restore_etcd_data(cluster, backup_directory):
    """Kills all machines, and replaces their etcd directories with those of copy_etcd_data()."""
    delete_etcd_data(cluster)
    for path in backup_directory.iterdir():
        path.rename(cluster.get_machine_directory(path.name) / "etcd")


def fork_history(cluster, write_other_history, write_kept_history, pauses_maintenance=True):
    """Forks the catalog of 7 machines as test_catalog_epochs.py does, and waits until it stops."""
    machines = cluster.get_machine_names()
    old_disk_directory = cluster.directory / "old"
    if pauses_maintenance:
        cluster.run_command("admin", "pause-maintenance")
    cluster.kill_machines(machines[3:4])
    shutil.copytree(cluster.get_machine_directory(machines[3]), old_disk_directory)
    cluster.start_cluster()
    cluster.kill_machines(machines[:3])
    write_other_history()
    cluster.kill_machines(machines[4:])
    cluster.wipe_machines(machines[3:4])
    shutil.move(old_disk_directory, cluster.get_machine_directory(machines[3]))
    cluster.start_cluster("--only", ",".join(machines[:4]))
    write_kept_history()
    # The merge keeps the longer history.
    for index in range(3):
        cluster.run_command("freeze", "create", f"freeze{index}")
    cluster.start_cluster("--no-wait")
    wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
