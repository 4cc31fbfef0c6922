"""P1, OPS5, OPS9: a drained host can be switched off, and an acknowledged batch is never lost.

Four hosts are drained while an ingest writes a stripe to them (the disks are slow, as they are for
full-size chunks). Each drain exits with 0, because that stripe has no record yet. The ingest is
then acknowledged with 4 of its chunks on the drained hosts. Switching those off, as documented,
makes the batch unreadable, although no machine has failed.
With --control the drains end before the ingest starts.
"""

import subprocess

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster, Cohort, wait_until


def drain_machines(cluster, machines, exit_stack):
    """Returns whether every drain has exited with 0 within 60 s."""
    drains = [cluster.start_command("admin", "drain", machine) for machine in machines]
    for drain in drains:
        exit_stack.callback(drain.kill)
    try:
        return all(drain.wait(timeout=60) == 0 for drain in drains)
    except subprocess.TimeoutExpired:
        return False


def list_writing_machines(cluster):
    """Returns [] until a stripe of tiles is being written."""
    paths = (cluster.directory / "machines").glob("*/chunks/node-0/*.partial")
    machines = sorted({path.parents[2].name for path in paths})
    return machines if len(machines) >= 7 else []


def check_promise(directory, exit_stack):
    path = Cohort(samples_per_batch=400, site_count=8000).write_batch(directory)
    cluster = Cluster(directory / "store", 12, node_options={"disk_bytes_per_second": 25_000})
    exit_stack.enter_context(cluster)
    if IS_CONTROL:
        drained_machines = cluster.get_machine_names()[-4:]
        assert drain_machines(cluster, drained_machines, exit_stack)
    ingest = cluster.start_command(
        "ingest", "--batch=a", "--samples-per-tile=80", path, stderr=subprocess.PIPE, text=True
    )
    exit_stack.callback(ingest.kill)
    if not IS_CONTROL:
        drained_machines = wait_until(lambda: list_writing_machines(cluster))[-4:]
        if not drain_machines(cluster, drained_machines, exit_stack):
            return False, "a drain was refused, or waits for the stripe"
        print(f"the drains exited with 0: is_ingest_running={ingest.poll() is None}")
    if ingest.wait(timeout=170) != 0:
        return False, f"the ingest was refused: {get_last_line(ingest.stderr.read())}"

    cluster.kill_machines(drained_machines)
    result = cluster.run_command("view", "-r", "chr17:43000000-43001000", check=False)
    return result.returncode != 0, (
        f"with the drained hosts off, margin={cluster.get_status()['margin']} and view exits with "
        f"{result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
