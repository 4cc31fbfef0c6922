"""Shared code. Exit codes: 1 if the bug shows, 0 if the promise holds, 2 without the trigger."""

import contextlib
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness import wait_until

IS_CONTROL = "--control" in sys.argv


def require_condition(condition, message):
    if not condition:
        raise RuntimeError(f"the trigger was not reached: {message}")


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1][:300]


def restart_without_etcd_data(cluster):
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster("--no-wait")


def fork_history(cluster, write_other_history, write_kept_history):
    """Forks the catalog of 7 machines as test_catalog_epochs.py does, and waits until it stops."""
    machines = cluster.get_machine_names()
    old_disk_directory = cluster.directory / "old"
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


@contextlib.contextmanager
def run_servers_except(cluster, absent_nodes):
    """Runs every coordinator, and every node whose (machine, node) is not in `absent_nodes`."""
    processes = []
    try:
        for path in sorted(cluster.directory.glob("config/machine-*/*.toml")):
            machine, kind = path.parent.name, path.stem.partition("-")[0]
            if (machine, path.stem) in absent_nodes:
                continue
            with open(cluster.directory / "logs" / f"{machine}.{path.stem}.log", "a") as log:
                processes.append(
                    cluster.start_command(kind, "--config", path, stdout=log, stderr=log)
                )
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        cluster.kill_machines(cluster.get_machine_names())


def run_reproducer(check_promise):
    """`check_promise(temporary_directory)` returns a list of violations."""
    try:
        with tempfile.TemporaryDirectory() as name:
            violations = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG: " + "; ".join(violations) if violations else "no violation")
    sys.exit(int(bool(violations)))
