"""WDR4: the erasure of a whole batch covers the tiles that nodes have decoded.

A node decodes a tile for a scan, because the files of that tile and of the parity are lost. The
batch is then withdrawn and erased. build_memory_bytes=0 spills a small tile like one over 16 MiB.
With --control, the files are lost but no scan runs.
"""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, run_check

from harness.small_vcf import write_small_vcf

SAMPLE_NAMES = [f"S{index}" for index in range(16)]


def list_open_files_with_content(cluster, content):
    targets = []
    for machine in cluster.get_machine_names():
        for path in Path(f"/proc/{cluster.get_process_ids(machine, 'node-0')[0]}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "/chunks/" in os.readlink(path) and content in path.read_bytes():
                    targets.append(os.path.relpath(os.readlink(path), cluster.directory))
    return targets


def check_erasure(cluster, directory):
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
    assert cluster.get_status()["erasure"]["is_complete"], "the erasure is pending"
    targets = list_open_files_with_content(cluster, tile_content)
    return f"the erasure is complete, and the tile is in {targets}" if targets else None


run_check(check_erasure, machine_count=9, node_options={"build_memory_bytes": 0})
