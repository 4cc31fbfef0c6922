"""An erasure proceeds beside faulty machines."""

import contextlib
import re
import shutil
import signal
import subprocess
import time

import pytest
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path, run_program, wait_until
from harness.batch_inputs import generate_batch
from harness.chunk_files import list_chunks
from harness.client_config import write_client_config
from harness.deployment import read_server_config
from harness.errors import PromiseViolationError, TriggerError
from harness.modes import IS_CONTROL
from harness.servers import find_log_lines, signal_servers
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("variant", ["default", "one-down"], indirect=True)
def test_erasure_without_spare_machine(directory, variant):
    """Regression test for S39, S78 and T12. An erasure finishes without an operator beside 3
    machines that are down, except on those, which it names.

    The stripes of 10 machines have 7 slots. One machine is retired and 3 others go down; with the
    variant "one-down", 3 are retired and 1 goes down. No machine is then free for a missing
    primary, so the erasure omits it. In the control no machine is retired.
    """
    retired_count, down_count = (3, 1) if "one-down" in variant else (1, 3)
    check_erasure_after_drains(directory, 0 if IS_CONTROL else retired_count, down_count)


@pytest.mark.xfail(reason="L98", strict=True)
def test_machines_that_return_after_an_erasure_restore_the_margin(start_cluster, directory):
    """No machine is free for the primaries of the 3 that are down, so the erasure omits them."""
    options = {"maintenance.erasure_delay_seconds": 0, "maintenance.grace_period_seconds": 3}
    cluster = start_cluster(machine_count=10, coordinator_options=options)
    sample_names = [f"S{index}" for index in range(100)]
    path = write_small_vcf(directory / "batch.vcf", sample_names, site_count=200)
    cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
    machines = cluster.get_machine_names()
    for _ in range(3):
        cluster.run_command("admin", "drain", machines.pop())
    cluster.wait_for_exit(signal_servers(cluster, machines[:3], ["node-*"], signal.SIGKILL))
    # Each tile has a withdrawn sample, so the erasure rewrites every chunk.
    cluster.run_command("withdraw", "--yes", "--keep-info=none", *sample_names[::10])
    # It suspends the grace period, and fails since the dead machines keep their chunks.
    cluster.run_command("wait", "--timeout=10", check=False)
    wait_until(lambda: any(chunk.version for chunk in list_chunks(cluster)))
    wait_until(lambda: int(cluster.get_status()["erasure"]["pending_stripe_count"]) == 0)
    cluster.run_command("admin", "pause-maintenance")
    cluster.start_cluster("--no-wait")
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 10)
    wait_until(lambda: cluster.get_status()["margin"] == 3, timeout=10)


def test_restripe_of_a_batch_whose_erasure_is_pending(directory):
    """It needs a server's certificate, since no user may read the withdrawn cells."""

    def restripe_batch(cluster):
        result = cluster.run_command("admin", "restripe", "--yes", check=False)
        assert result.returncode == 1 and "--node-config" in result.stderr
        config_path = cluster.directory / "config" / "machine-00" / "node-0.toml"
        cluster.run_command("admin", "restripe", "--yes", "--node-config", config_path)

    check_erasure_after_drains(directory, 3, 1, restripe_batch)


def test_restripe_finishes_an_erasure_that_lacks_machines(start_cluster, directory):
    """Regression test for D113. The stripes have 11 slots, and 7 machines remain."""
    options = {"maintenance.erasure_delay_seconds": 0, "maintenance.grace_period_seconds": 3}
    cluster = start_cluster(machine_count=14, coordinator_options=options)
    for name in ("earlier", "batch"):
        path = write_small_vcf(directory / "a.vcf", [f"{name}{index}" for index in range(70)])
        chunk_paths = cluster.directory.glob("machines/*/chunks/*/*.chunk")
        earlier_attempt_ids = {chunk_path.name[:16] for chunk_path in chunk_paths}
        cluster.ingest_batch(name, path, "--samples-per-tile=10", wait=True)
    machines = cluster.get_machine_names()
    for _ in range(3):
        cluster.run_command("admin", "drain", machines.pop())
    status = cluster.get_status()
    machines.sort(key=lambda machine: machine in status["record_machines"])
    former_paths = [
        path
        for machine in machines[4:]
        for path in cluster.get_machine_directory(machine).glob("chunks/*/*.chunk")
        if path.name[:16] not in earlier_attempt_ids
    ]
    assert former_paths
    cluster.wait_for_exit(signal_servers(cluster, machines[:4], ["node-*"], signal.SIGKILL))
    cluster.run_command("withdraw", "--yes", "batch0")
    wait_until(lambda: cluster.get_status()["erasure"]["required_machine_count"] == 11)
    records = cluster.view_records("--no-info")
    # The leader notices a dead node before the other coordinators miss its heartbeats.
    for machine in status["voter_machines"]:
        address = read_server_config(cluster, machine, "coordinator")["listen_address"]
        arguments = ("admin", "restripe", "--config", write_client_config(cluster, [address]))
        wait_until(
            lambda arguments=arguments: (
                "to 1 data chunk" in cluster.run_command(*arguments, check=False, input="").stderr
            )
        )

    config_path = cluster.directory / "config" / machines[-1] / "node-0.toml"
    # It then tries the earlier batch, for which too few machines remain.
    with cluster.start_command("admin", "restripe", "--yes", "--node-config", config_path) as run:
        try:
            wait_until(lambda: cluster.get_status()["erasure"]["pending_stripe_count"] == 0)
            wait_until(lambda: not any(path.exists() for path in former_paths))
        finally:
            run.kill()
    assert cluster.view_records("--no-info") == records


def check_erasure_after_drains(directory, retired_count, down_count, after_withdrawal=None):
    sample_names = [f"S{index}" for index in range(100)]
    with Cluster(directory / "cluster", 10) as cluster:
        path = write_small_vcf(directory / "batch.vcf", sample_names, site_count=200)
        cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
        machines = cluster.get_machine_names()
        for _ in range(retired_count):
            machine = machines.pop()
            cluster.run_command("admin", "drain", machine)
            cluster.wipe_machines([machine])
        cluster.kill_machines(machines[-down_count:])
        former_paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))

        cluster.run_command("withdraw", "--yes", *sample_names[::10])
        records = cluster.view_records("--no-info")
        if after_withdrawal:
            after_withdrawal(cluster)
        # It suspends the grace period. Without a standby it fails even if the erasure has ended.
        cluster.run_command("wait", "--timeout=40", check=False)
        erasure = cluster.get_status()["erasure"]
        holders = {path.parents[2].name for path in former_paths if path.exists()}
        # Each tile has a withdrawn sample, so the erasure rewrites every stripe's parity.
        chunks = [chunk for chunk in list_chunks(cluster) if not chunk.is_sparse]
        last_slots = {c.stripe: c.slot_index for c in sorted(chunks, key=lambda c: c.slot_index)}
        holders |= {
            c.machine for c in chunks if c.slot_index == last_slots[c.stripe] and not c.version
        }
        assert cluster.view_records("--no-info") == records
        assert not erasure["has_erased_cells"]
        # The omitted chunks are built once their machines return.
        cluster.start_cluster()
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["has_erased_cells"]
        cluster.run_command("admin", "scrub")
        assert cluster.get_status()["margin"] >= 3
        assert cluster.view_records("--no-info") == records
    live_holders = sorted(holders - set(machines[-down_count:]))
    description = (
        f"{live_holders=} pending_stripe_count={erasure['pending_stripe_count']} "
        f"pending_machines={erasure['pending_machines']}"
    )
    if live_holders or int(erasure["pending_stripe_count"]) != 0:
        raise PromiseViolationError(description)


def test_status_names_the_remedy_of_an_erasure_that_lacks_machines(start_cluster, directory):
    """Regression test for S39. The stripes have 8 slots, of which 4 are absent."""
    cluster = start_cluster(machine_count=11)
    sample_names = [f"S{index}" for index in range(50)]
    path = write_small_vcf(directory / "batch.vcf", sample_names)
    cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
    machines = cluster.get_machine_names()
    for machine in machines[8:]:
        cluster.run_command("admin", "drain", machine)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", *sample_names[::10])
    cluster.wait_for_exit(signal_servers(cluster, machines[4:8], ["node-*"], signal.SIGKILL))
    wait_until(lambda: "admin restripe" in cluster.run_command("status").stdout)
    assert cluster.get_status()["erasure"]["required_machine_count"] == 8
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert "admin restripe" not in cluster.run_command("status").stdout


MACHINES = [f"machine-{index:02}" for index in range(10)]


def test_erasure_beside_recovered_machines(directory):
    """Regression test for S46. An erasure finishes beside 3 read-only machines, except on those,
    which it names.

    The disks of 3 of 10 machines are read-only during one erasure, and are then repaired. The disks
    of 3 others are read-only during the next one. The 7 writable machines are as many as a stripe
    has slots. The longest exclusion of a machine is 160 s. The control lacks the first fault.
    """
    timeout_seconds = 240
    shims = {name: MachineShim(directory / "faults" / name, 0) for name in MACHINES}
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }

    def set_read_only(machines):
        for name, shim in shims.items():
            shim.control.read_only_disk.value = int(name in machines)

    def erase_samples(names):
        """Returns the number of stripes that are not rewritten within the timeout."""
        cluster.run_command("withdraw", "--yes", *names)
        start_time = time.monotonic()
        while True:
            cluster.run_command("wait", "--timeout=5", check=False, stderr=subprocess.DEVNULL)
            stripe_count = cluster.get_status()["erasure"]["pending_stripe_count"]
            seconds = time.monotonic() - start_time
            print(f"{seconds=:.0f} {stripe_count=}", flush=True)
            if stripe_count == 0 or seconds > timeout_seconds:
                return stripe_count

    def count_writable_machines():
        machines = cluster.get_status()["machines"]
        return sum(machine["nodes"][0]["is_writable"] for machine in machines)

    with Cluster(directory / "cluster", len(MACHINES), environment=environment) as cluster:
        sample_names = [f"S{index}" for index in range(800)]
        path = write_small_vcf(directory / "batch.vcf", sample_names)
        cluster.ingest_batch("batch", path, "--samples-per-tile=4", wait=True)
        set_read_only([] if IS_CONTROL else MACHINES[7:])
        assert erase_samples(sample_names[::4]) == 0
        set_read_only([])
        wait_until(lambda: count_writable_machines() == len(MACHINES))
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["has_erased_cells"]

        set_read_only(MACHINES[4:7])
        stripe_count = erase_samples(sample_names[1::4])
        writable_machine_count = count_writable_machines()
        set_read_only([])
    assert stripe_count == 0, f"unerased {stripe_count=} with {writable_machine_count=}"


GROUP_IDS = {f"machine-{index:02}": 61000 + index for index in range(10)}
FAULTY_MACHINES = list(GROUP_IDS)[7:]
RESERVED_BYTES = 32 << 20


def partition_machines(cluster: Cluster, packet_filter: PacketFilter) -> None:
    sides = (FAULTY_MACHINES, list(GROUP_IDS)[:7])
    for sources, targets in (sides, sides[::-1]):
        ports = [
            int(re.search(r"listen_address = .*:(\d+)", path.read_text())[1])
            for machine in targets
            for path in cluster.directory.glob(f"config/{machine}/*.toml")
        ]
        packet_filter.drop_packets("original", [GROUP_IDS[name] for name in sources], ports)


@pytest.mark.mount_namespace
@pytest.mark.parametrize("variant", ["down", "full", "read-only", "partitioned"], indirect=True)
def test_erasure_beside_three_faulty_machines(directory, variant):
    """Regression test for S9 and S10. An erasure finishes beside 3 faulty machines, except on
    those, which it names.

    The fault is the variant "down", the variant "full", the variant "read-only" or the variant
    "partitioned". The 7 other machines are exactly as many as a stripe has slots. The control has
    no fault.
    """
    with contextlib.ExitStack() as stack:
        environment = {}
        if "partitioned" in variant:
            if not stack.enter_context(enter_private_network()):
                raise TriggerError("cannot create a network namespace")
            for machine, group_id in GROUP_IDS.items():
                MachineShim(directory / "faults" / machine, group_id)
            packet_filter = PacketFilter(GROUP_IDS.values())
            environment["LD_PRELOAD"] = str(get_program_path("libfidelis_fault_shim.so"))
            environment["FIDELIS_FAULT_DIRECTORY"] = str(directory / "faults")
        mount_points = [directory / f"cluster/machines/{name}/chunks" for name in FAULTY_MACHINES]
        for mount_point in mount_points:
            mount_point.mkdir(parents=True)
            run_program("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", mount_point)
            stack.callback(run_program, "umount", "--lazy", mount_point)
        node_options = {"reserved_bytes": RESERVED_BYTES}
        cluster = stack.enter_context(
            Cluster(directory / "cluster", 10, node_options=node_options, environment=environment)
        )
        path = generate_batch(directory / "batch.bcf", 100, 500)
        cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
        old_chunks = list_chunks(cluster)
        assert {chunk.machine for chunk in old_chunks} == set(GROUP_IDS)

        fault = None if IS_CONTROL else variant[0]
        if fault == "down":
            cluster.kill_machines(FAULTY_MACHINES)
        if fault == "partitioned":
            partition_machines(cluster, packet_filter)
        for mount_point in mount_points:
            if fault == "full":
                size_bytes = shutil.disk_usage(mount_point).free - RESERVED_BYTES // 2
                (mount_point / "filler").write_bytes(bytes(size_bytes))
            if fault == "read-only":
                command = ("mount", "-o", "remount,ro", mount_point)
                wait_until(lambda words=command: run_program(*words, check=False).returncode == 0)

        cluster.run_command("withdraw", "--yes", *(f"S{index:07}" for index in range(0, 100, 10)))
        result = cluster.run_command("wait", "--timeout=120", check=False, timeout=180)
        erasure = cluster.get_status()["erasure"]
        holders = sorted({chunk.machine for chunk in old_chunks if chunk.path.exists()})
    expected = [] if fault in (None, "full") else FAULTY_MACHINES
    outcome = (result.returncode, holders, erasure["pending_machines"], erasure["has_erased_cells"])
    assert outcome == (int(fault == "read-only"), expected, expected, not expected), (
        f"{outcome=} {result.stderr.strip()}"
    )


MACHINE = "machine-09"


@pytest.mark.mount_namespace
def test_erasure_beside_full_disk(directory):
    """Regression test for S9. Maintenance erases a withdrawn sample, and "none of it needs an
    operator".

    One of 10 machines has a smaller disk, which has less than `reserved_bytes` free after an
    ingest. The 9 other machines have room for everything. The control leaves the disk writable.
    """
    timeout_seconds = 75
    mount_point = directory / "cluster" / "machines" / MACHINE / "chunks"
    try:
        with Cluster(
            directory / "cluster", 10, node_options={"reserved_bytes": RESERVED_BYTES}
        ) as cluster:
            cluster.wipe_machines([MACHINE])
            mount_point.mkdir(parents=True)
            run_program("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", mount_point)
            cluster.start_cluster()
            cluster.ingest_batch(
                "batch", generate_batch(directory / "batch.bcf", 300, 8000), wait=True
            )
            if not IS_CONTROL:
                size_bytes = shutil.disk_usage(mount_point).free - RESERVED_BYTES
                (mount_point / "filler").write_bytes(bytes(size_bytes))
            time.sleep(2)
            old_chunks = list_chunks(cluster)
            # One sample in 10, so that the erasure rewrites every tile.
            cluster.run_command(
                "withdraw", "--yes", *(f"S{index:07}" for index in range(0, 300, 10))
            )
            result = cluster.run_command("wait", "--timeout", timeout_seconds, check=False)
            print("wait:", result.stderr.strip())
            erasure = cluster.get_status()["erasure"]
            failures = find_log_lines(cluster, "transfer failed")
            print(f"failed_transfer_count={len(failures)}", *failures[-1:])
            machines = {chunk.machine for chunk in old_chunks if chunk.path.exists()} - {MACHINE}
    finally:
        for _ in range(2):
            run_program("umount", "--lazy", mount_point, check=False)
    description = (
        f"wait exit_code={result.returncode} "
        f"pending_stripe_count={erasure.get('pending_stripe_count')}; "
        f"{len(machines)} healthy machines keep chunks from before the withdrawal"
    )
    assert not machines, description


MACHINE_COUNT = 10
FIRST_GROUP_ID = 61000


def test_erasure_beside_partitioned_node(directory):
    """Regression test for S10. Maintenance erases a withdrawn sample without an operator, also
    during a partition.

    The connections from one machine to one other machine's node are dropped. Both machines reach,
    and are reached by, everything else. The erasure always runs on the node of the stripe's first
    slot, although any other node could write all chunks. The control drops nothing.
    """
    with enter_private_network() as is_private:
        if not is_private:
            raise TriggerError("cannot create a network namespace")
        group_ids = {
            f"machine-{index:02}": FIRST_GROUP_ID + index for index in range(MACHINE_COUNT)
        }
        for machine, group_id in group_ids.items():
            MachineShim(directory / "faults" / machine, group_id)
        packet_filter = PacketFilter(group_ids.values())
        environment = {
            "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
            "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
        }
        with Cluster(directory / "cluster", MACHINE_COUNT, environment=environment) as cluster:
            cluster.ingest_batch(
                "batch",
                generate_batch(directory / "batch.bcf", 300, 4000),
                "--samples-per-tile",
                30,
                wait=True,
            )
            leader_address = cluster.get_status()["leader_address"]
            leader = next(
                path.parent.name
                for path in cluster.directory.glob("config/*/coordinator.toml")
                if re.search(rf"listen_address = \W{leader_address}\W", path.read_text())
            )
            old_chunks = list_chunks(cluster)
            primaries = [
                chunk for chunk in old_chunks if not (chunk.is_secondary or chunk.is_sparse)
            ]
            source = next(
                chunk for chunk in primaries if chunk.slot_index == 0 and chunk.machine != leader
            )
            target = max(
                (chunk for chunk in primaries if chunk.stripe == source.stripe),
                key=lambda chunk: chunk.slot_index,
            )
            if not IS_CONTROL:
                text = (cluster.directory / "config" / target.machine / "node-0.toml").read_text()
                port = int(re.search(r"listen_address = .*:(\d+)", text)[1])
                packet_filter.drop_packets("original", [group_ids[source.machine]], [port])
            cluster.run_command(
                "withdraw", "--yes", *(f"S{index:07}" for index in range(0, 300, 10))
            )
            result = cluster.run_command("wait", "--timeout", 75, check=False)
            status = cluster.get_status()
            failures = find_log_lines(cluster, "transfer failed")
            print(f"failed_transfer_count={len(failures)}", *failures[-1:])
            machines = {chunk.machine for chunk in old_chunks if chunk.path.exists()} - {
                source.machine,
                target.machine,
            }
    description = (
        f"wait exit_code={result.returncode} live_machine_count={status['live_machine_count']} "
        f"pending_stripe_count={status['erasure']['pending_stripe_count']}; "
        f"{len(machines)} machines outside the partition keep chunks from before the withdrawal"
    )
    assert not machines, description
