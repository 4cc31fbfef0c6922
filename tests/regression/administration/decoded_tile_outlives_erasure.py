"""WDR4: an erasure covers the caches, and is complete only when no machine holds a cell.

A node decodes a whole tile for a scan, because the files of that tile and of the parity are lost.
A sample of the tile is then withdrawn and erased. The node's cache of the decoded chunk is a file
in its data directory, which the script reads through /proc. build_memory_bytes=0 gives a small tile
the treatment of one over 16 MiB. With --control, the files are lost but no scan runs. With --drain,
the scan follows the withdrawal, and the decoding node's own chunk moves before the erasure.
"""

import contextlib
import os
import sys
from pathlib import Path

from common import IS_CONTROL, require_condition, run_reproducer

from harness import Cluster, wait_until
from harness.small_vcf import write_small_vcf

SAMPLE_NAMES = [f"S{index}" for index in range(16)]
DRAINS_DECODER = "--drain" in sys.argv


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


def check_promise(directory):
    path = write_small_vcf(directory / "week.vcf", SAMPLE_NAMES, site_count=5000)
    options = {"maintenance.erasure_delay_seconds": 3600} if DRAINS_DECODER else {}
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
        if DRAINS_DECODER and not IS_CONTROL:
            drain_decoders(cluster, tile_content)
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(60)
        require_condition(cluster.get_status()["erasure"]["is_complete"], "the erasure is pending")
        return [
            f"the erasure is complete, and the former tile is in the open file {target}"
            for target in list_open_files_with_content(cluster, tile_content)
        ]


run_reproducer(check_promise)
