"""P1, COR7: damaged chunk files below a mount overwrite the intact ones of a restored backup.

The chunk files of a stopped cluster are damaged. The operator mounts a disk with a current backup
at `machines`, and starts the cluster. With --control the damaged files are deleted first.
"""

from common import (
    IS_CONTROL,
    enter_mount_namespace,
    list_chunk_files,
    mount_directory,
    run_reproducer,
    try_command,
)

from harness import Cluster, run_program
from harness.small_vcf import write_small_vcf


def damage_file(path):
    if IS_CONTROL:
        path.unlink()
    else:
        path.write_bytes(bytes(path.stat().st_size))


def check_promise(directory):
    cluster = Cluster(directory / "cluster")
    with cluster:
        cluster.ingest_batch("batch", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        expected = cluster.run_command("view", "-H").stdout
    mount_point = cluster.directory / "machines"
    run_program("cp", "-a", "--sparse=always", mount_point, directory / "disk")
    contents = {path: path.read_bytes() for path in list_chunk_files(cluster)}
    for path in contents:
        damage_file(path)
    with mount_directory(directory / "disk", mount_point), cluster:
        is_readable = try_command(cluster, "view", "-H").stdout == expected
        damaged_count = sum(path.read_bytes() != content for path, content in contents.items())
    return not is_readable, f"backup disk: {damaged_count=} of {len(contents)}, {is_readable=}"


enter_mount_namespace()
run_reproducer(check_promise)
