"""Servers that are short of CPU delay scans, and fail none."""

import contextlib
import itertools
import json
import os
import select
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cohort, get_program_path, run_program, wait_until
from harness.affinity import pin_processes
from harness.client_config import write_client_config
from harness.deployment import read_server_config
from harness.raw_reader import SERVED, RawReader
from harness.rpc import BUSY, call_method, open_connection
from harness.servers import signal_servers
from harness.small_vcf import write_small_vcf
from harness.users import UNAVAILABLE, add_user, call_server

BATCH_COUNT = 25
SESSION_COUNT = 720


def test_overloaded_coordinators_fail_no_scan(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=4, site_count=20, profile="gt")
    for index in range(BATCH_COUNT):
        cluster.ingest_batch(f"batch-{index}", cohort.write_batch(tmp_path, index, index=False))
    for machine in cluster.get_machine_names():
        pin_processes(
            cluster.get_process_ids(machine, "coordinator"), {max(os.sched_getaffinity(0))}
        )
    # The driver checks each answer against the generator.
    result = run_program(
        get_program_path("fidelis-load"),
        *cohort.get_options(),
        *[f"--config={cluster.config_path}"] * SESSION_COUNT,
        *(f"--batches={BATCH_COUNT}", f"--concurrency={SESSION_COUNT}"),
        *("--classes=genome/gt", "--seconds=2", "--threads=4"),
        check=False,
    )
    errors = [json.loads(line)["error"] for line in result.stdout.splitlines()[1:]]
    assert set(errors) == {""}, result.stderr
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(("server", "idle_seconds"), [("coordinator", 0.3), ("node-0", 1.1)])
def test_scan_finishes_although_every_quorum_is_late(cluster, tmp_path, server, idle_seconds):
    """The servers run one at a time, so no 3 vote within 250 ms or report a fence within 2 s."""
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "batch.vcf", ["A"]), wait=True)
    expected = cluster.run_command("view").stdout
    first_machine, *other_machines = cluster.get_machine_names()
    address = read_server_config(cluster, first_machine, "coordinator")["listen_address"]
    config_path = write_client_config(cluster, [address])
    process_ids = [cluster.get_process_ids(machine, server)[0] for machine in other_machines]
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
            stack.callback(os.kill, process_id, signal.SIGCONT)
        scan = pool.submit(cluster.run_command, "view", "--config", config_path, timeout=300)
        for process_id in itertools.cycle(process_ids):
            if scan.done():
                break
            time.sleep(idle_seconds)
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.2)
            os.kill(process_id, signal.SIGSTOP)
    assert scan.result().stdout == expected


def test_scan_outlasts_a_silent_quorum(cluster, tmp_path):
    """Regression test for T7. To a new client, a starved coordinator looks like a paused one.

    The client logs a warning after 30 s, which is the request's timeout.
    """
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "batch.vcf", ["A"]), wait=True)
    expected = cluster.run_command("view").stdout
    machines = cluster.get_machine_names()
    with contextlib.ExitStack() as stack:
        signal_servers(cluster, machines, ["coordinator"], signal.SIGSTOP)
        stack.callback(signal_servers, cluster, machines, ["coordinator"], signal.SIGCONT)
        scan = stack.enter_context(
            cluster.start_command("view", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        )
        stack.callback(scan.kill)
        assert "paused or overloaded" in scan.stderr.readline()
        signal_servers(cluster, machines, ["coordinator"], signal.SIGCONT)
        output, errors = scan.communicate()
    assert (scan.returncode, output) == (0, expected), errors


@pytest.mark.xfail(reason="T7", raises=AssertionError, strict=True)
def test_scan_awaits_silent_voters_that_it_does_not_list(cluster):
    silent_voter_timeout_seconds = 300
    first_machine, *machines = cluster.get_machine_names()
    address = read_server_config(cluster, first_machine, "coordinator")["listen_address"]
    config_path = write_client_config(cluster, [address])
    signal_servers(cluster, machines[:4], ["coordinator"], signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        cluster.run_command("view", "--config", config_path, check=False, timeout=900)
        elapsed_seconds = time.monotonic() - start_time
    finally:
        signal_servers(cluster, machines[:4], ["coordinator"], signal.SIGCONT)
    assert elapsed_seconds >= silent_voter_timeout_seconds


def test_slow_coordinators_get_at_most_three_hedges_in_a_second(cluster):
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(5)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        config_path = write_client_config(cluster, addresses[:1], addresses[1:])
        start_time = time.monotonic()
        process = stack.enter_context(cluster.start_command("view", "--config", config_path))
        stack.callback(process.kill)
        assert select.select(listeners[-1:], [], [], 60)[0]
        assert time.monotonic() - start_time >= 1


def test_client_of_the_documented_protocol_completes_queued_handshakes(cluster):
    connection_count = 200
    credentials = add_user(cluster, "reader", "reader") / "user"
    with ThreadPoolExecutor(connection_count) as pool:
        cluster.signal_machines(["machine-00"], signal.SIGSTOP)
        try:
            calls = [
                pool.submit(call_server, cluster, "node-0", credentials)
                for _ in range(connection_count)
            ]
            # The connections accumulate in the listen backlog.
            time.sleep(2)
        finally:
            cluster.signal_machines(["machine-00"], signal.SIGCONT)
    assert [call.result() for call in calls] == [0] * connection_count


def test_client_of_the_documented_protocol_retries_while_votes_are_late(cluster, tmp_path):
    cluster.ingest_batch("batch", write_small_vcf(tmp_path / "batch.vcf", ["A"]), wait=True)
    reader = RawReader(cluster, "reader")
    paused_machines = cluster.get_machine_names()[3:]

    def is_plan_refused():
        with open_connection(cluster, "coordinator", reader.credentials) as connection:
            return call_method(connection, "PlanScanRequest") in (UNAVAILABLE, BUSY)

    with ThreadPoolExecutor(1) as pool:
        cluster.signal_machines(paused_machines, signal.SIGSTOP)
        try:
            plan = pool.submit(reader.plan_tile, "A")
            for _ in range(3):
                wait_until(is_plan_refused)
        finally:
            cluster.signal_machines(paused_machines, signal.SIGCONT)
    assert reader.read_page(*plan.result()) == SERVED


def test_starved_node_without_an_access_lease_is_busy(cluster):
    """Regression test for H160."""
    credentials = add_user(cluster, "reader", "reader") / "user"
    cluster.stop_cluster()

    def call_node():
        with contextlib.suppress(ConnectionError):
            return call_server(cluster, "node-0", credentials)

    config_path = cluster.directory / "config/machine-00/node-0.toml"
    with cluster.start_command("node", "--config", config_path) as node:
        try:
            wait_until(call_node)
            assert call_node() == UNAVAILABLE
            node.send_signal(signal.SIGSTOP)
            time.sleep(5)
            node.send_signal(signal.SIGCONT)
            assert call_node() == BUSY
        finally:
            node.kill()
