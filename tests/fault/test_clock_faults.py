"""Clocks that are wrong, or that stop."""

import contextlib
import datetime
import signal
import struct
import subprocess
import time

import pytest
from fault_clusters import SECONDS_PER_DAY, start_cluster_with_clocks
from stopped_clock import LIBRARY_SOURCE

from harness import Cluster, wait_until
from harness.batch_inputs import write_batch
from harness.client_config import write_client_config
from harness.command_results import get_last_line, try_command
from harness.compilation import compile_library
from harness.deployment import read_server_config
from harness.descriptors import list_open_paths
from harness.errors import TriggerError, require_condition
from harness.modes import IS_CONTROL
from harness.servers import kill_all_machines, signal_servers
from harness.small_vcf import write_small_vcf
from harness.users import add_user, call_server, run_as
from harness.vcf_text import write_vcf

pytestmark = pytest.mark.timeout(900)


MACHINE = "machine-00"


def test_fast_clock_keeps_audit_log(directory):
    """Regression test for D44. A coordinator whose clock is briefly 30 days ahead deletes today's
    audit log.

    `audit.retention_days` is 28. In docs/reference/guarantees.md, only end dates and certificates
    depend on the wall clock. In the control the clock is 3 days ahead.
    """
    options = {"coordinator_options": {"audit.retention_days": 28}}
    with start_cluster_with_clocks(directory, **options) as (cluster, clock_offsets):

        def list_files_after_request():
            cluster.run_command("user", "list")
            return set(cluster.get_machine_directory(MACHINE).glob("audit/*.jsonl"))

        paths = wait_until(list_files_after_request)
        clock_offsets[MACHINE].value = (3 if IS_CONTROL else 30) * SECONDS_PER_DAY
        try:
            wait_until(lambda: list_files_after_request() != paths, timeout=30)
        except TimeoutError:
            return
        finally:
            clock_offsets[MACHINE].value = 0
        violations = [
            f"today's audit/{path.name} is deleted" for path in paths if not path.exists()
        ]
        assert not violations


MAX_USER_COUNT = 100


def has_served_renewal(cluster):
    paths = cluster.get_machine_directory(MACHINE).glob("audit/*.jsonl")
    return any("RenewUserRequest" in path.read_text() for path in paths)


def test_fast_clock_issues_usable_certificate(directory):
    """Regression test for H45. One coordinator with a fast clock makes `user renew` lock the user
    out.

    One machine's clock is 30 days ahead, as in test_disk_and_clock_faults. A client chooses its
    coordinator at random, so users renew until one of them has reached that machine. In the
    control, the clock is 3 days ahead, which the certificates' backdating covers.
    """
    with start_cluster_with_clocks(directory) as (cluster, clock_offsets):
        path = write_small_vcf(directory / "week.vcf", ["A", "B"])
        cluster.ingest_batch("week", "--threads=2", path)
        for index in range(MAX_USER_COUNT):
            user_directory = add_user(cluster, f"user{index}", "reader")
            require_condition(run_as(cluster, user_directory, "view").returncode == 0, "no scan")
            clock_offsets[MACHINE].value = (3 if IS_CONTROL else 30) * SECONDS_PER_DAY
            renewal = run_as(cluster, user_directory, "user", "renew")
            clock_offsets[MACHINE].value = 0
            if has_served_renewal(cluster):
                break
        require_condition(has_served_renewal(cluster), f"{MACHINE} has served no renewal")
        view = run_as(cluster, user_directory, "view")
        if view.returncode == 0:
            return
        repeat = run_as(cluster, user_directory, "user", "renew")
        pytest.fail(
            f"`user renew` exits with {renewal.returncode}; with all clocks correct again, a repeat"
            f" exits with {repeat.returncode} and `view` fails: {get_last_line(view.stderr)}"
        )


# Over twice the interval at which a server asks the voters for their time.
CORRECTION_TIMEOUT_SECONDS = 25


def test_nodes_follow_corrected_clock(directory):
    """Regression test for H80. Nodes refuse a user before the end date, although every clock has
    been corrected.

    The cluster starts with its clocks 2 days ahead, and they are then corrected. The user's access
    ends in one day. In the control the clocks are correct from the start.
    """
    with start_cluster_with_clocks(directory) as (cluster, clock_offsets):
        path = write_small_vcf(directory / "week.vcf", ["A", "B"])
        cluster.ingest_batch("week", "--threads=2", path)
        end_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
        user_directory = add_user(cluster, "ada", "reader")
        cluster.run_command("user", "update", "ada", f"--end-date={end_time:%FT%TZ}")
        cluster.stop_cluster()
        for offset in clock_offsets.values():
            offset.value = 0 if IS_CONTROL else 2 * SECONDS_PER_DAY
        cluster.start_cluster()
        for offset in clock_offsets.values():
            offset.value = 0
        wait_until(lambda: run_as(cluster, user_directory, "samples").returncode == 0)

        deadline = time.monotonic() + CORRECTION_TIMEOUT_SECONDS
        is_overdue = False
        while not is_overdue:
            is_overdue = time.monotonic() > deadline
            view = run_as(cluster, user_directory, "view")
            if view.returncode == 0:
                return
            time.sleep(1)
        require_condition("the access ended" in view.stderr, view.stderr)
        pytest.fail(f"with correct clocks, `view` fails: {get_last_line(view.stderr)}")


def test_slow_clock_refuses_expired_admin(directory):
    """Regression test for S24. After an end date, every request fails.

    One voter's clock is an hour behind. An admin whose access has ended runs `user add`. The client
    tries the coordinators until that one accepts, and the new admin has no end date. In the
    control, every clock is correct.
    """
    with start_cluster_with_clocks(directory) as (cluster, clock_offsets):
        user_directory = add_user(cluster, "former", "admin")
        end_date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))
        cluster.run_command("user", "update", "former", "--end-date", end_date)
        require_condition(run_as(cluster, user_directory, "samples").returncode, "not ended")
        clock_offsets["machine-00"].value = 0 if IS_CONTROL else -3600
        options = ("--role=admin", f"--output-directory={directory / 'new'}")
        if run_as(cluster, user_directory, "user", "add", "new", *options).returncode != 0:
            return
        clock_offsets["machine-00"].value = 0
        exit_code = run_as(cluster, directory / "new", "user", "list").returncode
        pytest.fail(f"the ended admin has added an admin, whose `user list` has {exit_code=}")


SUSPEND_NANOSECONDS = 120 * 10**9


def test_stopped_clock_extends_no_access_lease(directory, exit_stack):
    """Regression test for W57. A node that was suspended for 2 minutes serves users by its former
    access list.

    Its CLOCK_MONOTONIC stands still during the pause, and its wall clock advances. No coordinator
    answers when it resumes. The control advances both clocks.
    """
    (directory / MACHINE).write_bytes(bytes(16))
    environment = {
        "LD_PRELOAD": str(compile_library(directory, LIBRARY_SOURCE)),
        "CLOCK_DIRECTORY": str(directory),
        "CLOCK_SERVER": "node",
    }
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", environment=environment))
    exit_stack.callback(kill_all_machines, cluster)
    credentials = add_user(cluster, "departed", "reader") / "user"
    assert call_server(cluster, "node-0", credentials) == 0

    # A revocation would wait in the paused node's socket, which a suspended machine lacks. So the
    # test leaves it out: to the node, the result is the same.
    signal_servers(cluster, [MACHINE], ["node-0"], signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    machines = cluster.get_machine_names()
    cluster.wait_for_exit(signal_servers(cluster, machines, ["coordinator"], signal.SIGKILL))
    offset = -SUSPEND_NANOSECONDS if IS_CONTROL else time.monotonic_ns() - pause_time
    with open(directory / MACHINE, "r+b") as file:
        file.write(struct.pack("<qq", offset, -SUSPEND_NANOSECONDS))
    signal_servers(cluster, [MACHINE], ["node-0"], signal.SIGCONT)
    error_code = call_server(cluster, "node-0", credentials)
    assert error_code != 0, f"120 s after its last confirmation, the node answers {error_code=}"


MACHINES = [f"machine-{index:02}" for index in range(4)]
SERVERS = ["coordinator", "etcd"]


def test_stopped_clock_extends_no_epoch_lease(directory, exit_stack):
    """Regression test for W57. Coordinators whose clocks stop during a pause serve a replaced
    catalog.

    The coordinators and etcd members of 4 voters are paused, and their CLOCK_MONOTONIC stands
    still, as in a suspend. `recover-catalog` replaces them without --allow-incomplete, and a
    withdrawal is acknowledged. They resume, and list the withdrawn sample. The control lets the
    clocks run.
    """
    for machine in MACHINES:
        (directory / machine).write_bytes(bytes(16))
    library_path = compile_library(directory, LIBRARY_SOURCE)
    environment = {
        "LD_PRELOAD": str(library_path),
        "CLOCK_DIRECTORY": str(directory),
        "CLOCK_SERVER": "coordinator",
    }
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", 11, environment=environment))
    exit_stack.callback(kill_all_machines, cluster)
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    time.sleep(2)
    signal_servers(cluster, MACHINES, SERVERS, signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    assert try_command(cluster, "admin", "recover-catalog", "--timeout=120").returncode == 0
    assert try_command(cluster, "withdraw", "--yes", "first_0").returncode == 0

    processes = []
    for machine in MACHINES:
        address = read_server_config(cluster, machine, "coordinator")["listen_address"]
        config_path = write_client_config(cluster, [address])
        processes.append(
            cluster.start_command(
                "samples", "--config", config_path, stdout=subprocess.PIPE, text=True
            )
        )
        exit_stack.callback(processes[-1].kill)
    time.sleep(0.3)
    for machine in [] if IS_CONTROL else MACHINES:
        with open(directory / machine, "r+b") as file:
            file.write(struct.pack("<q", time.monotonic_ns() - pause_time))
    signal_servers(cluster, MACHINES, SERVERS, signal.SIGCONT)
    time.sleep(4)
    for process in processes:
        process.kill()
    stale_count = sum("first_0" in process.communicate()[0] for process in processes)
    assert stale_count <= 0, f"{stale_count} of {len(processes)} listings have the withdrawn sample"


def has_socket(process_id):
    with contextlib.suppress(OSError):
        return any(path.startswith("socket:") for path in list_open_paths(process_id))
    return False


def test_suspended_query_resumes(directory, cluster):
    """Regression test for H44. A query that is suspended for over 30 s during a coordinator request
    fails when it resumes.

    Each client gets SIGSTOP once it has a socket. The control suspends them for 2 s.
    """
    path = write_vcf(directory / "a.vcf", ["a"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    processes = []
    try:
        for command in ["view", "count", "calls"] * 4:
            process = cluster.start_command(command, text=True, **streams)
            while process.poll() is None and not has_socket(process.pid):
                pass
            process.send_signal(signal.SIGSTOP)
            processes.append(process)
        time.sleep(2 if IS_CONTROL else 32)
        if all(process.poll() is not None for process in processes):
            raise TriggerError("every query ended before its SIGSTOP")
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
    results = [(process.communicate(timeout=60)[1], process.returncode) for process in processes]
    errors = [message.strip() for message, exit_code in results if exit_code != 0]
    assert not errors, f"{len(errors)} of {len(processes)} queries failed: {set(errors)}"
