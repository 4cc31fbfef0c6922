"""Faults of one machine's processes, network, certificates or whole disk, for FaultRounds."""

import contextlib
import os
import signal
import ssl

import corruption
from hung_disks import ALL_OPERATIONS, hang_disks
from partitions import PARTITIONS
from scenario import TIMEOUT_SECONDS

from harness import wait_until
from harness.certificates import expire_certificates, renew_certificates
from harness.rpc import open_connection

DISK_FAULT_VALUES = {"failed_fsync": 1, "full_disk": 1, "disk_delay_milliseconds": 200}


def signal_one_process(rounds, machine, signal_number):
    os.kill(rounds.generator.choice(rounds.cluster.get_process_ids(machine)), signal_number)


def cut_power(rounds, machine):
    assert rounds.cluster.get_process_ids(machine)
    rounds.faults.cut_power([machine])


def kill_one_process(rounds, machine):
    signal_one_process(rounds, machine, signal.SIGKILL)


def pause_machine(rounds, machine):
    rounds.undo.callback(rounds.cluster.signal_machines, [machine], signal.SIGCONT)
    rounds.faults.pause_processes([machine])


def pause_one_process(rounds, machine):
    rounds.undo.callback(rounds.cluster.signal_machines, [machine], signal.SIGCONT)
    signal_one_process(rounds, machine, signal.SIGSTOP)


@contextlib.contextmanager
def expect_dropped_packet(rounds):
    """Waits until a rule that the context adds has dropped a packet. The round removes it."""
    packet_filter = rounds.faults.packet_filter
    rounds.undo.callback(packet_filter.remove_rules)
    first_rule_index = len(packet_filter.count_drops_by_rule())
    yield
    wait_until(
        lambda: any(packet_filter.count_drops_by_rule()[first_rule_index:]),
        description="a dropped packet",
    )


def partition_machine(rounds, machine):
    faults = rounds.faults
    with expect_dropped_packet(rounds):
        rounds.generator.choice(PARTITIONS)(faults, [machine], faults.get_other_machines([machine]))


def enable_disk_fault(rounds, machine, name, value=1):
    fault = getattr(rounds.faults.shims[machine].control, name)
    fault.hit_count, fault.value = 0, value
    rounds.undo.callback(setattr, fault, "value", 0)
    wait_until(lambda: fault.hit_count, TIMEOUT_SECONDS, name)


def fail_disk(rounds, machine):
    name = rounds.generator.choice(list(DISK_FAULT_VALUES))
    enable_disk_fault(rounds, machine, name, DISK_FAULT_VALUES[name])


def hang_disk(rounds, machine):
    """Returns once a server of the machine has detected the hang."""
    names = rounds.generator.choice([ALL_OPERATIONS, ["hung_read"], ["hung_write", "hung_fsync"]])
    rounds.log_step(f"  {names}")

    def count_stalls():
        paths = (rounds.cluster.directory / "logs").glob(f"{machine}.*.log")
        return sum(path.read_text(errors="replace").count("refusing calls") for path in paths)

    initial_count = count_stalls()
    rounds.undo.enter_context(hang_disks(rounds.faults, [machine], names))
    wait_until(lambda: count_stalls() > initial_count, TIMEOUT_SECONDS, "a stalled disk")


def wipe_machine(rounds, machine):
    rounds.needs_repair = True
    rounds.faults.wipe_machines([machine])


def roll_back_disk(rounds, machine):
    """The machine runs on during the round, and then returns to the state at its start."""
    rounds.needs_repair = True
    rounds.faults.save_disks([machine])
    rounds.faults.start_machines([machine])
    rounds.undo.callback(rounds.faults.restore_disks, [machine])


def corrupt_chunks(rounds, machine):
    def damage_chunks():
        damaged_count = 0
        for path in rounds.faults.get_chunk_files([machine]):
            # Maintenance may delete a file at any time.
            with contextlib.suppress(FileNotFoundError):
                corruption.damage_index(path, rounds.generator)
                damaged_count += 1
        return damaged_count

    rounds.needs_scrub = True
    wait_until(damage_chunks, TIMEOUT_SECONDS, "a chunk to damage")


def expire_host_certificates(rounds, machine):
    """They are renewed at the end of the round, without a restart."""

    def is_certificate_expired():
        try:
            with open_connection(rounds.cluster, "node-0", None, machine):
                return False
        except OSError as error:
            return isinstance(error, ssl.SSLCertVerificationError) and "expired" in str(error)

    rounds.undo.callback(renew_certificates, rounds.cluster, machine)
    expire_certificates(rounds.cluster, machine)
    if rounds.generator.random() < 0.5:
        rounds.log_step("  restart")
        rounds.faults.cut_power([machine])
        rounds.faults.start_machines([machine])
    wait_until(is_certificate_expired, description="an expired certificate")


MACHINE_FAULTS = [
    cut_power,
    kill_one_process,
    pause_machine,
    pause_one_process,
    fail_disk,
    wipe_machine,
    roll_back_disk,
    corrupt_chunks,
    expire_host_certificates,
]
