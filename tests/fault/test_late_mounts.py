"""Nodes that start before their disks are mounted."""

import contextlib
import shutil
import subprocess

import pytest
from disk_faults import mount_directory

from harness import Cluster, read_bcftools_records, run_program
from harness.batch_inputs import generate_batch, write_batch
from harness.command_results import get_last_line, run_query, summarize_status, try_command
from harness.modes import IS_CONTROL
from harness.servers import find_log_lines, kill_all_machines, wait_for_live_machines
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.mount_namespace
@pytest.mark.parametrize("variant", ["default", "empty-store"], indirect=True)
def test_late_mounts_hide_no_acknowledged_batch(directory, exit_stack, variant):
    """Regression test for L27. A batch is acknowledged onto empty mount points, and the mounts then
    hide it.

    After a power cut, every node starts before its disk is mounted, as hosts with one fstab would.
    Each accepts the empty directory. An ingest is acknowledged, the disks are mounted, and the
    cluster is restarted. No disk is lost, but the batch is unreadable. The control mounts the disks
    first. The batch has another contig, since the REF comparison with a hidden batch would fail the
    ingest. In the variant "empty-store" there is no earlier batch, whose absence would reveal the
    empty directories.
    """
    has_first_batch = "empty-store" not in variant
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    if has_first_batch:
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    kill_all_machines(cluster)
    mount_points = sorted(cluster.directory.glob("machines/*/chunks"))
    for mount_point in mount_points:
        mount_point.rename(directory / mount_point.parent.name)
        mount_point.mkdir()

    def mount_disks():
        for mount_point in mount_points:
            run_program("mount", "--bind", directory / mount_point.parent.name, mount_point)
            exit_stack.callback(run_program, "umount", "--lazy", mount_point)

    if IS_CONTROL:
        mount_disks()
    if try_command(cluster, "cluster", "up", cluster.directory).returncode != 0:
        assert not IS_CONTROL
        return
    path = write_batch(directory, "second", contig="chr2")
    if try_command(cluster, "ingest", "--batch=second", "--threads=2", path).returncode != 0:
        assert not IS_CONTROL
        return
    cluster.stop_cluster()
    if not IS_CONTROL:
        mount_disks()
    cluster.start_cluster()
    try_command(cluster, "wait", "--timeout=5")
    if has_first_batch:
        cluster.run_command("view", "--batch=first")
    result = try_command(cluster, "view", "-H", "--batch=second")
    row_count = len(result.stdout.splitlines())
    assert row_count == 20, f"{row_count=}, expected 20. {get_last_line(result.stderr)}"


def count_chunk_files(directory):
    return len(list(directory.rglob("*.chunk")))


@pytest.mark.mount_namespace
@pytest.mark.parametrize("variant", ["default", "stopped-node"], indirect=True)
def test_late_mount_keeps_no_withdrawn_chunks(directory, exit_stack, variant):
    """Regression test for S19. An erasure is reported complete only when no machine holds a
    withdrawn cell.

    One machine reboots, and its node starts before its disk is mounted. The node accepts the empty
    mount point, and repair fills it. The disk is then mounted, and afterwards a batch is withdrawn.
    `wait` and `status` report a complete erasure, but the batch's chunk files remain on the disk
    and below the mount point. In the control the disk is mounted before the node starts. In the
    variant "stopped-node" the machine is stopped during the mount.
    """
    cluster = Cluster(
        directory / "cluster", coordinator_options={"maintenance.erasure_delay_seconds": 1}
    )
    exit_stack.enter_context(cluster)
    machine = cluster.get_machine_names()[-1]
    mount_point = cluster.get_machine_directory(machine) / "chunks"
    disk_directory = directory / "disk"
    exit_stack.callback(run_program, "umount", "--lazy", mount_point, check=False)
    cluster.ingest_batch(
        "batch",
        generate_batch(directory / "batch.bcf", 200, 2000),
        "--samples-per-tile=8",
        wait=True,
    )

    cluster.kill_machines([machine])
    mount_point.rename(disk_directory)
    mount_point.mkdir()
    assert count_chunk_files(disk_directory) > 0
    if not IS_CONTROL:
        # A node may refuse the empty directory, and then starts after the mount.
        result = cluster.run_command("cluster", "up", cluster.directory, check=False)
        if result.returncode == 0:
            cluster.wait_for_chunks(timeout=60)
    if "stopped-node" in variant:
        cluster.kill_machines([machine])
    run_program("mount", "--bind", disk_directory, mount_point)
    cluster.start_cluster()
    print("after the mount:", summarize_status(cluster))
    cluster.wait_for_chunks(timeout=60)
    print("after wait:", summarize_status(cluster))

    cluster.run_command("withdraw", "--batch=batch", "--yes")
    cluster.run_command("wait", "--timeout=60", check=False)
    cluster.run_command("admin", "scrub")
    status = summarize_status(cluster)
    print(cluster.run_command("status").stdout)
    disk_file_count = count_chunk_files(disk_directory)
    cluster.kill_machines([machine])
    cluster.start_cluster()
    cluster.run_command("wait", "--timeout=30", check=False)
    print(
        f"after a restart: disk_file_count={count_chunk_files(disk_directory)}",
        summarize_status(cluster),
    )
    cluster.stop_cluster()
    run_program("umount", mount_point)
    hidden_file_count = count_chunk_files(mount_point)
    assert not status["has_erased_cells"] or not (disk_file_count + hidden_file_count), (
        f"has_erased_cells={status['has_erased_cells']} with {disk_file_count} "
        "chunk files of "
        f"the withdrawn batch on the mounted disk, and {hidden_file_count} below the mount point"
    )


USED_FRACTION = 0.3 if IS_CONTROL else 0.7


@pytest.mark.mount_namespace
def test_node_resumes_on_half_full_disk(directory):
    """Regression test for S19. A node whose disk is mounted late moves its chunks there and
    resumes.

    A node starts on its bare mount point, and repair fills that with a second copy of its chunks.
    Its disk, which is 70% full, is then mounted. If the node does not resume, it is restarted. The
    batch is then withdrawn. In the control the disk is 30% full.
    """
    with contextlib.ExitStack() as exit_stack:
        cluster = Cluster(directory / "cluster", node_options={"reserved_bytes": 0})
        machine = "machine-06"
        mount_point = cluster.get_machine_directory(machine) / "chunks"
        disk_directory = directory / "disk"
        for path in (mount_point, disk_directory):
            exit_stack.callback(run_program, "umount", "--lazy", path, check=False)
        exit_stack.enter_context(cluster)
        path = generate_batch(directory / "batch.bcf", 1000, 3000)
        cluster.ingest_batch("batch", path, "--samples-per-tile=32", wait=True)

        cluster.kill_machines([machine])
        used_bytes = sum(path.stat().st_blocks * 512 for path in mount_point.rglob("*"))
        disk_directory.mkdir()
        size_option = f"size={int(used_bytes / USED_FRACTION)}"
        run_program("mount", "-t", "tmpfs", "-o", size_option, "tmpfs", disk_directory)
        for path in mount_point.iterdir():
            shutil.move(path, disk_directory)
        cluster.start_cluster()
        cluster.wait_for_chunks(timeout=60)
        print("chunk files below the mount point:", len(list(mount_point.rglob("*.chunk"))))
        run_program("mount", "--bind", disk_directory, mount_point)
        has_resumed = wait_for_live_machines(cluster, timeout=15)
        if not has_resumed:
            print(summarize_status(cluster), find_log_lines(cluster, "cannot restart")[-1:])
            cluster.kill_machines([machine])
            cluster.start_cluster()

        cluster.run_command("withdraw", "--batch=batch", "--yes")
        cluster.run_command("wait", "--timeout=30", check=False)
        is_complete = summarize_status(cluster)["has_erased_cells"]
        cluster.stop_cluster()
        run_program("umount", mount_point)
        hidden_file_count = len(list(mount_point.rglob("*.chunk")))
    assert has_resumed and (not is_complete or not hidden_file_count), (
        f"has_resumed={has_resumed}; has_erased_cells={is_complete} with "
        f"{hidden_file_count} chunk files of the withdrawn batch below the mount point"
    )


def run_first_node(cluster: Cluster, *launcher: str) -> str:
    """Returns the log of a node that runs alone, up to its start or its exit."""
    config_path = cluster.directory / "config/machine-00/node-0.toml"
    command = [*launcher, cluster.program_path, "node", "--config", config_path]
    log = ""
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        for line in process.stderr:
            log += line
            if "node started" in line:
                process.kill()
    return log


@pytest.mark.mount_namespace
def test_mounts_may_change_between_starts(directory):
    """Regression test for L27. No mount that changes while a node is stopped hides its files.

    Every machine is treated alike, in these steps:
    1. Its disk is absent at a start. The node must not run on the bare mount point.

    2. An empty disk replaces it, which must work.
    3. The operator lets the node run on the mount point, and a batch is ingested and a user
       revoked. The disk is then mounted. Without CAP_SYS_ADMIN the node must refuse to start.
    4. With it, the node must bring its chunks, records, tombstones and revocations onto the disk.

    In the control the disk stays mounted.
    """
    cluster = Cluster(directory / "cluster")
    mount_points = [cluster.directory / f"machines/machine-{i:02}/chunks" for i in range(7)]

    def mount_disks(name: str) -> None:
        for mount_point in mount_points:
            disk_directory = directory / name / mount_point.parent.name
            for path in (disk_directory, mount_point):
                path.mkdir(parents=True, exist_ok=True)
            run_program("mount", "--bind", disk_directory, mount_point)

    def unmount_disks() -> None:
        cluster.stop_cluster()
        run_program("umount", "--lazy", *mount_points, check=False)

    path = write_small_vcf(directory / "batch.vcf", ["A", "B"])
    node_directory = mount_points[0] / "node-0"
    mount_disks("first")
    try:
        cluster.start_cluster()
        if not IS_CONTROL:
            unmount_disks()
            if "which is not mounted" not in run_first_node(cluster) or node_directory.exists():
                pytest.fail("a node runs on its bare mount point")
            mount_disks("second")
            cluster.start_cluster()
            unmount_disks()
            for location_path in cluster.directory.glob("config/*/*.location"):
                location_path.unlink()
            cluster.start_cluster()
        names = [f"S{index}" for index in range(16)]
        withdrawn_path = write_small_vcf(directory / "withdrawn.vcf", names)
        cluster.ingest_batch("withdrawn", "--samples-per-tile=1", withdrawn_path)
        cluster.run_command("withdraw", "--batch=withdrawn", "--yes")
        cluster.ingest_batch("batch", path, wait=True)
        cluster.run_command(
            "user", "add", "mallory", "--role=reader", "--output-directory", directory / "user"
        )
        cluster.run_command("user", "revoke", "mallory")
        cluster.stop_cluster()
        patterns = ("records/event.*", "tombstones.log")
        sizes = {
            path: path.stat().st_size
            for pattern in patterns
            for path in node_directory.glob(pattern)
        }
        assert len(sizes) > 3 and node_directory / "tombstones.log" in sizes
        if not IS_CONTROL:
            mount_disks("second")
            log = run_first_node(cluster, "setpriv", "--bounding-set=-sys_admin")
            if "hides the files" not in log:
                pytest.fail("an unprivileged node runs above its hidden files")
        run_first_node(cluster)
        if b"mallory" not in (node_directory / "access_state").read_bytes() or not all(
            path.exists() and path.stat().st_size == size for path, size in sizes.items()
        ):
            pytest.fail("the mount hides a record, a tombstone or a revocation")
        cluster.start_cluster()
        is_readable = cluster.view_records() == read_bcftools_records(path)
    finally:
        unmount_disks()
    hidden_count = len(list(cluster.directory.rglob("*.chunk")))
    assert is_readable and hidden_count == 0, f"{is_readable=} {hidden_count=}"


def write_named_batch(directory, name, contig):
    path = directory / f"{name}.vcf"
    path.write_text(
        f"##fileformat=VCFv4.2\n##contig=<ID={contig},length=1000>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{name}-0\t{name}-1\n"
        f"{contig}\t10\t.\tA\tC\t.\t.\t.\tGT\t0/1\t1/1\n"
    )
    return path


def test_empty_directories_refuse_ingest_after_withdrawal(directory):
    """Regression test for L27. Every ingest is refused while nodes on empty directories leave a
    batch unreadable.

    After a power cut every node starts before its disk is mounted, which renames stand for here.
    One sample of the unreadable batch is withdrawn, and a second batch is ingested. The cluster is
    then restarted on its disks. The control leaves the withdrawal out.
    """
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_named_batch(directory, "first", "chr1"), wait=True)
        cluster.kill_machines(cluster.get_machine_names())
        mount_points = sorted(cluster.directory.glob("machines/*/chunks"))
        for mount_point in mount_points:
            mount_point.rename(mount_point.with_name("disk"))
            mount_point.mkdir()
        cluster.start_cluster()
        if not IS_CONTROL:
            print("withdraw:", run_query(cluster, "withdraw", "first-0", "--yes").exit_code)
        path = write_named_batch(directory, "second", "chr2")
        ingest = run_query(cluster, "ingest", "--batch=second", path)
        if ingest.exit_code != 0:
            return
        cluster.stop_cluster()
        for mount_point in mount_points:
            mount_point.rename(mount_point.with_name("hidden"))
            mount_point.with_name("disk").rename(mount_point)
        cluster.start_cluster()
        assert wait_for_live_machines(cluster, timeout=30)
        cluster.run_command("view", "--batch=first")
        result = run_query(cluster, "view", "--batch=second")
    assert result.exit_code == 0, (
        f"view of the acknowledged batch: exit_code={result.exit_code} {result.stderr[:150]}"
    )


@pytest.mark.mount_namespace
def test_outer_mount_hides_no_withdrawn_chunks(directory):
    """Regression test for S30. A mount above a stopped node's mount point hides its chunks from an
    erasure.

    The node's disk is mounted at `chunks`, and later another file system at the parent directory,
    as after mounts in the wrong order. /proc/self/mounts still lists the covered mount, so the node
    takes the empty directory for a replaced disk. The control omits the second mount.
    """
    cluster = Cluster(directory / "cluster")
    machine_directory = cluster.get_machine_directory("machine-03")
    disk_directory, outer_directory = directory / "disk", directory / "outer"
    for path in (disk_directory, outer_directory, machine_directory / "chunks"):
        path.mkdir(parents=True)
    path = write_small_vcf(directory / "batch.vcf", [f"S{index}" for index in range(16)])
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_directory(disk_directory, machine_directory / "chunks"))
        with cluster:
            cluster.ingest_batch("batch", "--samples-per-tile=1", path, wait=True)
        if not IS_CONTROL:
            stack.enter_context(mount_directory(outer_directory, machine_directory))
        stack.callback(cluster.stop_cluster)
        if try_command(cluster, "cluster", "up", cluster.directory).returncode != 0:
            return
        cluster.run_command("withdraw", "--yes", "--batch=batch")
        cluster.wait_for_chunks(60)
        is_complete = cluster.get_status()["erasure"]["has_erased_cells"]
        chunk_count = len(list(disk_directory.rglob("*.chunk")))
    assert not is_complete or chunk_count == 0, f"erasure: {is_complete=}, disk: {chunk_count=}"
