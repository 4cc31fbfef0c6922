"""Maintenance and catalog writes beside disks that are slow or hang."""

import subprocess
import time

import pytest
from disk_faults import BLOCK, start_disk_fault_cluster
from fault_clusters import start_faulty_cluster

from harness import wait_until
from harness.batch_inputs import generate_batch, write_batch
from harness.chunk_files import list_chunks
from harness.command_results import get_last_line, run_query, summarize_status, try_command
from harness.errors import TriggerError
from harness.modes import IS_CONTROL

pytestmark = pytest.mark.timeout(900)


BATCH_COUNT = 60


def list_stripe_chunks(cluster):
    """Omits sparse chunks, which no parity covers and which may share a primary's machine."""
    return [chunk for chunk in list_chunks(cluster) if not chunk.is_sparse]


def interrupt_withdrawal(cluster, directory, samples):
    failpoint_path = directory / "failpoints/withdrawal_after_transaction"
    failpoint_path.write_text("kill")
    with cluster.start_command("withdraw", "--yes", *samples) as command:
        try:
            wait_until(lambda: not failpoint_path.exists())
        finally:
            command.kill()


@pytest.mark.parametrize("variant", ["default", "interrupt"], indirect=True)
def test_withdrawal_of_many_batches_beside_slow_disk(directory, exit_stack, variant):
    """Regression test for H90. One slow disk fails a withdrawal from many batches. The control
    delays no disk.

    In the variant "interrupt", the command is killed once its events are in etcd, and then
    repeated.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    names = [f"batch{index}" for index in range(BATCH_COUNT)]
    for name in names:
        cluster.ingest_batch(name, write_batch(directory, name), "--threads=2")
    cluster.run_command("wait")
    victim = faults.get_other_machines([faults.find_maintenance_leader()])[-1]
    faults.shims[victim].control.disk_delay_milliseconds.value = 0 if IS_CONTROL else 500
    samples = [f"{name}_0" for name in names]
    if "interrupt" in variant:
        interrupt_withdrawal(cluster, directory, samples)
    result = try_command(cluster, "withdraw", "--yes", *samples)
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


EVENT_COUNT = 150
DELAY_MILLISECONDS = 200
MACHINE = "machine-06"


def test_acknowledgments_beside_slow_disk(directory, exit_stack):
    """Regression test for H51. One machine with a slow disk must not fail the writes that succeed
    while it is off.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a", EVENT_COUNT + 5), wait=True)
    faults.kill_machines([MACHINE])
    for index in range(EVENT_COUNT):
        cluster.run_command("withdraw", "--yes", f"a_{index}")
    if not IS_CONTROL:
        faults.shims[MACHINE].control.disk_delay_milliseconds.value = DELAY_MILLISECONDS
    cluster.start_cluster()
    result = try_command(cluster, "withdraw", "--yes", f"a_{EVENT_COUNT}")
    assert result.returncode == 0, f"withdraw has exit_code={result.returncode}"


QUERY = ("view", "--threads", 2)
STALL_SECONDS = 5 if IS_CONTROL else 15
PAGE_BYTES = 4096


def test_scrub_survives_brief_stall(directory):
    """Regression test for L11. A scrub finds unread damage, and `wait` then covers its repair.

    One primary has a zeroed page. Its disk stalls for 15 s while `admin scrub` runs. After `wait`
    the test destroys 3 other machines of that stripe. The control stalls the disk for 5 s.
    """
    with (
        start_disk_fault_cluster(directory, 10, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        path = generate_batch(directory / "batch.bcf", 400, 2000)
        cluster.ingest_batch(
            "batch", path, "--position-fields=GT", "--samples-per-tile=32", wait=True
        )
        expected = run_query(cluster, *QUERY)
        primaries = [chunk for chunk in list_stripe_chunks(cluster) if not chunk.is_secondary]
        damaged = max(
            (chunk for chunk in primaries if chunk.slot_index == 1),
            key=lambda chunk: chunk.path.stat().st_size,
        )
        with open(damaged.path, "r+b") as file:
            file.seek(damaged.path.stat().st_size // 2 // PAGE_BYTES * PAGE_BYTES)
            file.write(bytes(PAGE_BYTES))

        faults.set_actions(damaged.machine, read=BLOCK, write=BLOCK)
        scrub = cluster.start_command("admin", "scrub", stdout=subprocess.PIPE, text=True)
        time.sleep(STALL_SECONDS)
        faults.clear_actions()
        print(scrub.communicate(timeout=120)[0].strip())
        wait_until(lambda: cluster.get_status()["live_machine_count"] == 10)
        cluster.wait_for_chunks(timeout=60)
        status = summarize_status(cluster)
        print(status, cluster.get_status()["scrub"])

        victims = [
            chunk.machine
            for chunk in sorted(primaries, key=lambda chunk: -chunk.slot_index)
            if chunk.stripe == damaged.stripe
        ][:3]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY)
    is_lost = (result.exit_code, result.digest) != (0, expected.digest)
    description = (
        f"scrub exit_code={scrub.returncode}, wait exit_code=0 margin={status['margin']}; "
        f"after 3 losses view exit_code={result.exit_code} {result.stderr[:200]}"
    )
    assert scrub.returncode != 0 or not is_lost, description


TIMEOUT_SECONDS = 150


def test_repair_beside_hung_disk(directory):
    """Regression test for H5. Repair is automatic, with any fault of up to 3 machines.

    One node's disk stops completing writes while its process answers, and 2 other machines are
    destroyed. A transfer to that node stays pending for an hour, and so does its stripe's whole
    job, although healthy targets are idle. The control kills that machine instead.
    """
    with (
        start_disk_fault_cluster(directory, 12) as (cluster, faults),
    ):
        cluster.ingest_batch(
            "batch",
            generate_batch(directory / "batch.bcf", 600, 3000),
            "--samples-per-tile",
            16,
            wait=True,
        )
        # No voter is among them. The emptiest one is the likeliest target of a repair.
        machines = sorted(
            cluster.get_status()["machines"][7:],
            key=lambda entry: entry["nodes"][0]["stored_bytes"],
        )
        machine = machines[0]["name"]
        if IS_CONTROL:
            cluster.kill_machines([machine])
        else:
            faults.set_actions(machine, write=BLOCK)
        cluster.wipe_machines(entry["name"] for entry in machines[-2:])
        result = cluster.run_command("wait", "--timeout", TIMEOUT_SECONDS, check=False)
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerError("no transfer chose the hung disk")
        status = summarize_status(cluster)
        transfer_count = cluster.get_status()["repair"]["active_transfer_count"]
    description = (
        f"wait exit_code={result.returncode} margin={status['margin']} "
        f"missing_chunk_count={status['missing_chunk_count']} "
        f"active_transfer_count={transfer_count} "
        f"live_machine_count={status['live_machine_count']}"
    )
    assert status["missing_chunk_count"] <= 0, description


HANG_SECONDS = 5 if IS_CONTROL else 125


def test_margin_excludes_hung_disk(directory):
    """Regression test for L11. After `wait`, every chunk is intact and `margin` losses are safe.

    One node's disk completes no request for over two minutes while its process answers, and scans
    keep requesting its chunks. The test then runs `wait`, and destroys as many machines as `margin`
    allows. The control kills that machine instead.
    """
    with (
        start_disk_fault_cluster(directory, 10, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        # The margin of such a batch is 3, so the losses below keep the catalog's quorum.
        cluster.ingest_batch(
            "batch",
            generate_batch(directory / "batch.bcf", 400, 2000),
            "--position-fields",
            "GT",
            "--samples-per-tile",
            32,
            wait=True,
        )
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        machine = "machine-09"
        if IS_CONTROL:
            cluster.kill_machines([machine])
        else:
            faults.set_actions(machine, read=BLOCK, write=BLOCK)
        end_time = time.monotonic() + HANG_SECONDS
        while time.monotonic() < end_time:
            run_query(cluster, *QUERY)
            time.sleep(5)
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerError("no read reached the hung disk")
        wait_result = cluster.run_command("wait", "--timeout", 20, check=False)
        status = summarize_status(cluster)
        print(f"wait exit_code={wait_result.returncode}:", status)

        primaries = [chunk for chunk in list_stripe_chunks(cluster) if not chunk.is_secondary]
        stripe = max(
            primaries, key=lambda chunk: (chunk.machine == machine, chunk.path.stat().st_size)
        ).stripe
        members = sorted(
            (chunk for chunk in primaries if chunk.stripe == stripe and chunk.machine != machine),
            key=lambda chunk: chunk.slot_index,
        )
        victims = [chunk.machine for chunk in members[: min(3, status["margin"])]]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY, timeout=30)
    description = (
        f"wait exit_code={wait_result.returncode} margin={status['margin']}; after "
        f"{len(victims)} losses "
        f"exit_code={result.exit_code} {result.stderr[:200]}"
    )
    assert (result.exit_code, result.digest) == (0, expected.digest), description


FIRST_STALL_SECONDS = 20


def test_wait_excludes_disk_that_hangs_again(directory):
    """Regression test for L11. `wait` counts no disk that had hung before it started.

    A failing disk stalls for 20 s, works for 2 s, and then hangs for good. `wait` starts 3 s later.
    The test then destroys as many machines as `margin` allows. The control has no first stall.
    """
    with (
        start_disk_fault_cluster(directory, 10, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        path = generate_batch(directory / "batch.bcf", 400, 2000)
        cluster.ingest_batch(
            "batch", path, "--position-fields=GT", "--samples-per-tile=32", wait=True
        )
        expected = run_query(cluster, *QUERY)
        primaries = [chunk for chunk in list_stripe_chunks(cluster) if not chunk.is_secondary]
        stripe = max(primaries, key=lambda chunk: chunk.path.stat().st_size).stripe
        machines = [
            chunk.machine
            for chunk in sorted(primaries, key=lambda chunk: chunk.slot_index)
            if chunk.stripe == stripe
        ]
        machine = machines[1]
        if not IS_CONTROL:
            faults.set_actions(machine, read=BLOCK, write=BLOCK)
            time.sleep(FIRST_STALL_SECONDS)
            faults.clear_actions()
            time.sleep(2)
        faults.set_actions(machine, read=BLOCK, write=BLOCK)
        time.sleep(3)
        wait = run_query(cluster, "wait", "--timeout=40")
        margin = summarize_status(cluster)["margin"]
        cluster.wipe_machines(machines[::-1][: min(3, margin)])
        result = run_query(cluster, *QUERY, timeout=20)
    is_lost = (result.exit_code, result.digest) != (0, expected.digest)
    assert wait.exit_code != 0 or not is_lost, (
        f"wait exit_code={wait.exit_code} after {wait.seconds:.1f} s, margin={margin}; after that "
        f"many losses view exit_code={result.exit_code} {result.stderr[:100]}"
    )
