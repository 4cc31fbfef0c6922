"""Promise P6 under a checked workload: a rack fails while a process is paused at a failpoint."""

import contextlib
import os
import signal
from pathlib import Path

from partitions import isolate_from_all
from scenario import TIMEOUT_SECONDS

from harness import wait_until

# The machines are in rack order, so rack-0 has 5 of the 7 initial voters.
RACK_SIZES = [5, 2, 2, 2, 1, 1, 1]


def is_process_paused(process_id):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "(stopped)" in Path(f"/proc/{process_id}/status").read_text()
    return False


@contextlib.contextmanager
def pause_at_failpoint(scenario, name):
    """Yields the machine of the paused process, or None for a client."""
    cluster = scenario.cluster

    def find_paused_process():
        processes = [(process.pid, None) for process in scenario.client.running_processes.copy()]
        for machine in scenario.faults.machines:
            processes += [(pid, machine) for pid in cluster.get_process_ids(machine)]
        return next((process for process in processes if is_process_paused(process[0])), None)

    wait_until(scenario.faults.arm_failpoint(name, "pause").exists, TIMEOUT_SECONDS, name)
    process_id, machine = wait_until(find_paused_process)
    try:
        yield machine
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGCONT)


def cut_power(faults, machines, _):
    faults.cut_power(machines)


def wipe_machines(faults, machines, _):
    faults.wipe_machines(machines)


def partition_machines(faults, machines, undo):
    undo.callback(faults.packet_filter.remove_rules)
    isolate_from_all(faults, machines, faults.get_other_machines(machines))
    wait_until(lambda: any(faults.packet_filter.count_drops_by_rule()), description="a drop")


def test_racks_fail_during_an_ingest_a_transposition_and_an_erasure(
    has_private_network, start_scenario
):
    scenario = start_scenario(rack_sizes=RACK_SIZES, withdraws_samples=True)
    cluster = scenario.cluster
    racks = cluster.get_racks()
    assert cluster.get_status()["rack_margin"] > 0
    for failpoint_name, fail_machines in (
        ("ingest.before_commit", cut_power),
        ("build_after_transposition", partition_machines if has_private_network else cut_power),
        # Only the maintenance leader reaches it.
        ("erasure_before_publish", wipe_machines),
    ):
        with contextlib.ExitStack() as undo:
            with pause_at_failpoint(scenario, failpoint_name) as machine:
                rack = next((name for name in racks if machine in racks[name]), "rack-0")
                print(f"{failpoint_name}: {fail_machines.__name__} {rack}")
                fail_machines(scenario.faults, racks[rack], undo)
            scenario.wait_for_progress()
        cluster.start_cluster()
        scenario.assert_recent_promises()
        wait_until(lambda: cluster.get_status()["rack_margin"] > 0, TIMEOUT_SECONDS, "rack_margin")
    scenario.finish_run()

    assert cluster.get_status()["rack_margin"] >= 2
    scenario.faults.wipe_machines(cluster.get_rack_machines("rack-0", "rack-1"))
    assert scenario.client.scan_cells().succeeded
    scenario.assert_promises()


def test_wait_does_not_end_before_the_coordinators_have_their_labels(start_cluster):
    cluster = start_cluster(machine_count=10)
    for index, machine in enumerate(cluster.get_machine_names()):
        path = cluster.directory / "config" / machine / "node-0.toml"
        path.write_text(f'rack = "r{max(index, 3)}"\n{path.read_text()}')
    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["rack_count"] == 7)
    assert cluster.run_command("wait", "--timeout=4", check=False).returncode != 0
