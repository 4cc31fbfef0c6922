"""An erasure is complete only when no disk or cache holds a withdrawn cell."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from fault_clusters import start_faulty_cluster

from harness import Cluster, wait_until
from harness.batch_inputs import generate_batch, write_batch
from harness.chunk_files import list_chunks
from harness.command_results import summarize_status, try_command
from harness.errors import TriggerError, require_condition
from harness.etcd_gateway import list_voters
from harness.ingest_parts import PartedBatch, resume_process
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


SAMPLE_NAMES = [f"S{index}" for index in range(16)]


def list_open_files_with_content(cluster, content):
    targets = []
    for machine in cluster.get_machine_names():
        for path in Path(f"/proc/{cluster.get_process_ids(machine, 'node-0')[0]}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "/chunks/" in os.readlink(path) and content in path.read_bytes():
                    targets.append(os.path.relpath(os.readlink(path), cluster.directory))
    return targets


def drain_decoders(cluster, tile_content):
    cluster.run_command("view", "--threads=2", "--layout=sample")
    machines = {Path(path).parts[1] for path in list_open_files_with_content(cluster, tile_content)}
    require_condition(machines, "no node has decoded the tile")
    for machine in machines:
        # Paused maintenance makes this only mark the machine. A wait would start the erasure.
        cluster.run_command("admin", "drain", machine, check=False)
    cluster.run_command("admin", "resume-maintenance")
    patterns = [f"machines/{machine}/chunks/*/*-*" for machine in machines]
    wait_until(lambda: not any(list(cluster.directory.glob(pattern)) for pattern in patterns))


@pytest.mark.parametrize("variant", ["default", "drain"], indirect=True)
def test_sample_erasure_evicts_decoded_tile(directory, variant):
    """Regression test for S22. An erasure covers the caches, and is complete only when no machine
    holds a cell.

    A node decodes a whole tile for a scan, because the files of that tile and of the parity are
    lost. A sample of the tile is then withdrawn and erased. The node's cache of the decoded chunk
    is a file in its data directory, which the test reads through /proc. build_memory_bytes=0 gives
    a small tile the treatment of one over 16 MiB. In the control, the files are lost but no scan
    runs. In the variant "drain", the scan follows the withdrawal, and the decoding node's own chunk
    moves before the erasure.
    """
    drains_decoder = "drain" in variant
    path = write_small_vcf(directory / "week.vcf", SAMPLE_NAMES, site_count=5000)
    options = {"maintenance.erasure_delay_seconds": 3600} if drains_decoder else {}
    with Cluster(
        directory / "cluster",
        9,
        node_options={"build_memory_bytes": 0},
        coordinator_options=options,
    ) as cluster:
        cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=8", path, wait=True)
        cluster.run_command("admin", "pause-maintenance")
        primary_paths = cluster.directory.glob("machines/*/chunks/*/*-primary-*")
        primary_paths = sorted(primary_paths, key=os.path.basename)
        require_condition(len(primary_paths) == 6, f"expected one stripe: {primary_paths=}")
        tile_content = primary_paths[0].read_bytes()[1000:3000]
        for lost_path in (primary_paths[0], *primary_paths[-3:]):
            lost_path.unlink()
        # The nodes notice the losses, and evict those chunks' pages.
        cluster.run_command("admin", "scrub")
        if not IS_CONTROL:
            for sample_name in SAMPLE_NAMES[::8]:
                cluster.run_command("view", "--threads=2", "--layout=sample", "-s", sample_name)
        cluster.run_command("withdraw", "--yes", *SAMPLE_NAMES[::8])
        if drains_decoder and not IS_CONTROL:
            drain_decoders(cluster, tile_content)
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(60)
        require_condition(
            cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending"
        )
        violations = [
            f"the erasure is complete, and the former tile is in the open file {target}"
            for target in list_open_files_with_content(cluster, tile_content)
        ]
        assert not violations


def test_batch_erasure_evicts_decoded_tile(directory, start_cluster):
    """Regression test for S22. The erasure of a whole batch covers the tiles that nodes have
    decoded.

    A node decodes a tile for a scan, because the files of that tile and of the parity are lost. The
    batch is then withdrawn and erased. build_memory_bytes=0 spills a small tile like one over 16
    MiB. In the control, the files are lost but no scan runs.
    """
    cluster = start_cluster(machine_count=9, node_options={"build_memory_bytes": 0})
    path = write_small_vcf(directory / "week.vcf", SAMPLE_NAMES, site_count=5000)
    cluster.ingest_batch("week", "--threads=2", "--samples-per-tile=8", path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    primary_paths = cluster.directory.glob("machines/*/chunks/*/*-primary-*")
    primary_paths = sorted(primary_paths, key=os.path.basename)
    assert len(primary_paths) == 6, f"expected one stripe: {primary_paths=}"
    tile_content = primary_paths[0].read_bytes()[1000:3000]
    for lost_path in (primary_paths[0], *primary_paths[-3:]):
        lost_path.unlink()
    # The nodes notice the losses, and evict those chunks' pages.
    cluster.run_command("admin", "scrub")
    if not IS_CONTROL:
        for sample_name in SAMPLE_NAMES[::8]:
            cluster.run_command("view", "--threads=2", "--layout=sample", "-s", sample_name)
    cluster.run_command("withdraw", "--yes", "--batch=week")
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks(60)
    assert cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending"
    targets = list_open_files_with_content(cluster, tile_content)
    assert not targets, f"the erasure is complete, and the tile is in {targets}"


def test_erasure_covers_drained_node(directory, exit_stack):
    """Regression test for S35. An erasure is reported as complete while a running, drained machine
    has the cells.

    Only the maintenance leader cannot call the node of one of 8 machines, whose heartbeats still
    arrive. That machine is drained, and a sample is withdrawn. The control breaks no link.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 8))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=20)
    cluster.ingest_batch("first", path, "--threads=2", "--samples-per-tile=2", wait=True)
    [victim] = faults.get_other_machines(list_voters(cluster))
    assert faults.get_chunk_files([victim])
    if not IS_CONTROL:
        group_ids = faults.get_group_ids([faults.find_maintenance_leader()])
        faults.packet_filter.drop_packets("original", group_ids, faults.get_ports([victim], "node"))
    try_command(cluster, "admin", "drain", victim)
    cluster.run_command("withdraw", "--batch=first", "--yes")
    cluster.run_command("wait")
    erasure = cluster.get_status()["erasure"]
    file_count = len(faults.get_chunk_files([victim]))
    assert erasure["has_erased_cells"] == (file_count == 0), f"file_count={file_count} {erasure}"


def test_erasure_covers_stripe_past_allocation(directory):
    """Regression test for S45. A killed part writer's chunks keep the withdrawn cells, and the
    erasure is complete.

    etcd is restored from a copy that precedes two killed writers of a part. They have left no
    event, so the catalog is current, but its count of issued stripe indexes is too low. After the
    commit, the stripes past that count are neither deleted nor reported as unlisted. In the control
    etcd is not restored.
    """

    def list_chunk_paths():
        return set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))

    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1 0/1"]
            batch.paths.append(
                write_literal_batch(directory / f"{number}.vcf", ["A", "B"], records)
            )
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        cluster.stop_cluster()
        etcd_directories = list(cluster.directory.glob("machines/*/etcd"))
        for path in etcd_directories:
            shutil.copytree(path, directory / "backup" / path.parent.name)
        cluster.start_cluster()
        for _ in range(2):
            earlier_paths = list_chunk_paths()
            process = batch.start_part(2, failpoint="ingest.before_commit")
            process.kill()
            process.wait()
        # The second writer's stripes have the highest indexes.
        earlier_indexes = {path.name.split("-")[1] for path in earlier_paths}
        killed_paths = {
            path for path in list_chunk_paths() if path.name.split("-")[1] not in earlier_indexes
        }
        cluster.stop_cluster()
        for path in [] if IS_CONTROL else etcd_directories:
            shutil.rmtree(path)
            shutil.move(directory / "backup" / path.parent.name, path)
        cluster.start_cluster("--no-wait")
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        cluster.run_command("withdraw", "--yes", "A")
        cluster.run_command("wait", "--timeout=60", check=False)
        erasure = cluster.get_status()["erasure"]
        names = sorted(path.name for path in killed_paths & list_chunk_paths())
    if names and erasure["has_erased_cells"]:
        pytest.fail(f"the erasure is complete, but a killed writer's chunks remain: {names}")


def test_drained_machine_loses_stripe_in_flight(directory):
    """Regression test for L8. A drain moves everything off a live machine, so an erasure need not
    wait for it.

    A machine is drained while an ingest has written a stripe there but not recorded it, and is
    switched off after exit code 0. The batch is then acknowledged and withdrawn. The control drains
    the machine after the ingest.
    """
    with Cluster(directory / "cluster", 9) as cluster:
        path = write_small_vcf(directory / "batch.vcf", ["A", "B"])
        with PartedBatch(cluster) as batch:
            ingest = batch.start_ingest(path, failpoint="ingest.stripe_written")
            machine = min(list_chunks(cluster), key=lambda chunk: chunk.slot_index).machine
            if IS_CONTROL:
                assert resume_process(ingest)[0] == 0
            cluster.run_command("admin", "drain", machine)
            cluster.kill_machines([machine])
            if not IS_CONTROL:
                assert resume_process(ingest)[0] == 0
        cluster.run_command("withdraw", "A", "--yes")
        cluster.run_command("wait", "--timeout=20", check=False)
        is_complete = summarize_status(cluster)["has_erased_cells"]
        names = [chunk.path.name for chunk in list_chunks(cluster) if chunk.machine == machine]
    assert not is_complete or not names, (
        f"has_erased_cells={is_complete}; the drained {machine} holds {names}"
    )


OPTIONS = ("--threads", 3, "--samples-per-tile", 256, "--extent-size", "1M")


def list_partial_files(cluster: Cluster) -> dict[str, int]:
    sizes = {}
    for path in cluster.directory.glob("machines/*/chunks/*/*.partial"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_size
    return {name: size_bytes for name, size_bytes in sizes.items() if size_bytes >= 1 << 20}


def test_erasure_covers_partial_upload(directory):
    """Regression test for S14. An erasure is reported complete only when no machine holds a cell.

    An ingest is killed during its uploads and repeated, and then the batch is withdrawn. The first
    attempt's unfinished uploads stay on the disks for over a minute, and no inventory lists them.
    The control lets the first ingest finish.
    """
    with (
        Cluster(
            directory / "cluster", 7, node_options={"disk_bytes_per_second": 20 << 20}
        ) as cluster,
    ):
        path = generate_batch(directory / "batch.bcf", 256, 40000)
        process = cluster.start_command(
            "ingest", "--batch", "batch", *OPTIONS, path, stderr=subprocess.DEVNULL
        )
        while process.poll() is None and not list_partial_files(cluster):
            pass
        if not IS_CONTROL:
            process.kill()
        if process.wait() == 0 and not IS_CONTROL:
            raise TriggerError("the ingest ended before the signal")
        cluster.ingest_batch("batch", *OPTIONS, path)
        cluster.run_command("withdraw", "--yes", "--batch", "batch")
        cluster.run_command("wait", "--timeout", 100, check=False)
        is_complete = cluster.get_status()["erasure"]["has_erased_cells"]
        sizes = list_partial_files(cluster)
    assert not is_complete or not sizes, (
        f"has_erased_cells={is_complete}; unfinished uploads of the batch: {sizes}"
    )
