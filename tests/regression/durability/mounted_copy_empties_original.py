"""P1, DUR1: nodes that start on a mounted backup delete every chunk of the original below it.

A restore test mounts last week's copy of a stopped cluster at the cluster's path, starts it, stops
it and unmounts it. The original must still have both batches. With --control the copy is mounted,
but not started. --data-only mounts only its data, which leaves the location files uncovered.
With --current-copy the backup has both batches.
"""

import sys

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


def check_promise(directory):
    cluster = Cluster(directory / "cluster")
    with cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
    run_program("cp", "-a", "--sparse=always", cluster.directory, directory / "backup")
    with cluster:
        cluster.ingest_batch("second", write_small_vcf(directory / "b.vcf", ["B"]), wait=True)
        expected = cluster.run_command("view", "-H").stdout
    if "--current-copy" in sys.argv:
        run_program("cp", "-aT", "--sparse=always", cluster.directory, directory / "backup")
    former_chunk_count = len(list_chunk_files(cluster))

    subdirectory = "machines" if "--data-only" in sys.argv else "."
    with mount_directory(directory / "backup" / subdirectory, cluster.directory / subdirectory):
        if not IS_CONTROL:
            # A refusal to start keeps the promise too.
            is_running = try_command(cluster, "cluster", "up", cluster.directory).returncode == 0
            try:
                if is_running:
                    try_command(cluster, "samples")
            finally:
                cluster.stop_cluster()

    chunk_count = len(list_chunk_files(cluster))
    if chunk_count < former_chunk_count:
        return True, f"original: {chunk_count=} of {former_chunk_count}"
    with cluster:
        is_readable = try_command(cluster, "view", "-H").stdout == expected
    return not is_readable, f"original: {chunk_count=} of {former_chunk_count}, {is_readable=}"


enter_mount_namespace()
run_reproducer(check_promise)
