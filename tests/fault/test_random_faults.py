"""In each round 3 machines get independent faults at random moments, and then recover."""

import contextlib
import os
import signal

import corruption
import pytest
from partitions import PARTITIONS

from harness import wait_until

ROUND_COUNT = int(os.environ.get("FIDELIS_FAULT_ROUND_COUNT", "4"))
DISK_FAULT_VALUES = {"failed_fsync": 1, "full_disk": 1, "disk_delay_milliseconds": 200}


def signal_one_process(faults, machine, signal_number):
    os.kill(faults.generator.choice(faults.cluster.get_process_ids(machine)), signal_number)


def cut_power(faults, machine, _):
    faults.cut_power([machine])


def kill_one_process(faults, machine, _):
    signal_one_process(faults, machine, signal.SIGKILL)


def pause_machine(faults, machine, recovery):
    recovery.callback(faults.cluster.signal_machines, [machine], signal.SIGCONT)
    faults.cluster.signal_machines([machine], signal.SIGSTOP)


def pause_one_process(faults, machine, recovery):
    recovery.callback(faults.cluster.signal_machines, [machine], signal.SIGCONT)
    signal_one_process(faults, machine, signal.SIGSTOP)


def partition_machine(faults, machine, recovery):
    recovery.callback(faults.packet_filter.remove_rules)
    faults.generator.choice(PARTITIONS)(faults, [machine], faults.get_other_machines([machine]))


def fail_disk(faults, machine, recovery):
    name = faults.generator.choice(list(DISK_FAULT_VALUES))
    fault = getattr(faults.shims[machine].control, name)
    fault.value = DISK_FAULT_VALUES[name]
    recovery.callback(setattr, fault, "value", 0)


def wipe_machine(faults, machine, _):
    faults.wipe_machines([machine])


def roll_back_disk(faults, machine, recovery):
    """The machine runs on during the round, and then returns to the state at its start."""
    faults.save_disks([machine])
    faults.cluster.start_cluster("--no-wait", f"--only={machine}")
    recovery.callback(faults.restore_disks, [machine])


def corrupt_chunks(faults, machine, _):
    for path in faults.get_chunk_files([machine]):
        # Maintenance may delete a file at any time.
        with contextlib.suppress(FileNotFoundError):
            corruption.damage_index(path, faults.generator)


TRANSIENT_FAULTS = [cut_power, kill_one_process, pause_machine, pause_one_process, fail_disk]
# The next 3 failures are safe only once these are repaired.
DESTRUCTIVE_FAULTS = [wipe_machine, roll_back_disk, corrupt_chunks]


def are_all_nodes_writable(cluster):
    machines = cluster.get_status()["machines"]
    return all(node["is_writable"] for machine in machines for node in machine["nodes"])


def run_round(scenario):
    faults, generator = scenario.faults, scenario.faults.generator
    candidates = TRANSIENT_FAULTS + DESTRUCTIVE_FAULTS
    if faults.packet_filter:
        candidates += [partition_machine] * 2
    chosen_faults = generator.choices(candidates, k=3)
    victims = faults.choose_victims() if generator.random() < 0.5 else []
    victims = victims or generator.sample(faults.machines, 3)
    with contextlib.ExitStack() as recovery:
        for machine, inject_fault in zip(victims, chosen_faults, strict=True):
            print(f"{inject_fault.__name__} {machine}")
            inject_fault(faults, machine, recovery)
            scenario.wait_for_scans(generator.randrange(4))
        scenario.wait_for_batches(generator.randrange(3))
        scenario.wait_for_scans(generator.randrange(10))
    scenario.cluster.start_cluster()
    if fail_disk in chosen_faults:
        wait_until(lambda: are_all_nodes_writable(scenario.cluster))
    if corrupt_chunks in chosen_faults:
        scenario.cluster.run_command("admin", "scrub")
    if set(chosen_faults) & set(DESTRUCTIVE_FAULTS):
        scenario.wait_for_repair()


@pytest.mark.parametrize(("machine_count", "nodes_per_machine"), [(7, 2), (12, 1)])
def test_random_faults(start_scenario, machine_count, nodes_per_machine):
    scenario = start_scenario(
        machine_count, nodes_per_machine, withdraws_samples=True, runs_all_commands=True
    )
    scenario.faults.generator.seed(f"{scenario.history.matrix.seed}/{machine_count}")
    for round_index in range(ROUND_COUNT):
        print(f"round {round_index}")
        run_round(scenario)
        scenario.assert_promises()
    scenario.finish_run()
