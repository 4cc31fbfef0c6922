"""An idle node keeps reading its device, so that it notices a hung disk."""

import contextlib
import os
from pathlib import Path

import pytest

from harness import run_program, wait_until

IMAGE_BYTES = 512 << 20


@pytest.mark.skipif(
    os.geteuid() != 0
    or not Path("/dev/loop-control").exists()
    or "btrfs" not in Path("/proc/filesystems").read_text(),
    reason="needs root, loop devices and a kernel with btrfs",
)
def test_probe_reaches_a_compressing_btrfs_device(cluster, tmp_path):
    image_path = tmp_path / "btrfs.img"
    image_path.touch()
    os.truncate(image_path, IMAGE_BYTES)
    run_program("mkfs.btrfs", image_path)
    mount_point = cluster.get_machine_directory(cluster.get_machine_names()[0]) / "chunks"
    cluster.stop_cluster()
    with contextlib.ExitStack() as stack:
        run_program("mount", "-o", "loop,compress-force=zstd", image_path, mount_point)
        stack.callback(run_program, "umount", "--lazy", mount_point)
        device = run_program("findmnt", "--noheadings", "--output=SOURCE", mount_point).stdout
        statistics_path = Path("/sys/block", Path(device.strip()).name, "stat")

        def count_device_reads():
            return int(statistics_path.read_text().split()[0])

        cluster.start_cluster()
        initial_count = count_device_reads()
        wait_until(
            lambda: count_device_reads() >= initial_count + 3, description="3 reads of the device"
        )
