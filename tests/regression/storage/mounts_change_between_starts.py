"""P1, DUR1, WDR4: no mount that changes while a node is stopped hides its files.

Every machine is treated alike, in these steps:

1. Its disk is absent at a start. The node must not run on the bare mount point.
2. An empty disk replaces it, which must work.
3. The operator lets the node run on the mount point, and a batch is ingested and a user revoked.
   The disk is then mounted. Without CAP_SYS_ADMIN the node must refuse to start.
4. With it, the node must bring its chunks, records, tombstones and revocations onto the disk.

With --control the disk stays mounted.
"""

import subprocess

from common import IS_CONTROL, create_work_directory, enter_mount_namespace, run_main

from harness import Cluster, read_bcftools_records, run_program
from harness.small_vcf import write_small_vcf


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


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory:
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
                    return True, "a node runs on its bare mount point"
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
                    return True, "an unprivileged node runs above its hidden files"
            run_first_node(cluster)
            if b"mallory" not in (node_directory / "access_state").read_bytes() or not all(
                path.exists() and path.stat().st_size == size for path, size in sizes.items()
            ):
                return True, "the mount hides a record, a tombstone or a revocation"
            cluster.start_cluster()
            is_readable = cluster.view_records() == read_bcftools_records(path)
        finally:
            unmount_disks()
        hidden_count = len(list(cluster.directory.rglob("*.chunk")))
    return not is_readable or hidden_count != 0, f"{is_readable=} {hidden_count=}"


run_main(main)
