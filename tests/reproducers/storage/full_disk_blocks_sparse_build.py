"""AVL9, AVL10: a full or read-only disk still serves its chunks, and a live node's lost chunk is
rebuilt at once.

One disk is full, and holds the sample-major chunk of a tile of over 16 MiB (`build_memory_bytes`)
of a batch with `--position-fields GT`. A sparse chunk on another machine is lost. It must be
rebuilt, and `wait` must return. With `--both-layouts`, the batch has default settings, and the
disks of both chunks of the tile are full. `--read-only` makes them read-only instead. `--control`
leaves the disks healthy.
"""

import sys

from common import IS_CONTROL
from disk_shim import generate_batch, run_shim_reproducer

HAS_BOTH_LAYOUTS = "--both-layouts" in sys.argv
FAULT_NAME = "is_read_only" if "--read-only" in sys.argv else "is_full"
FIRST_SPARSE_SLOT_INDEX = 32


def check_promise(cluster, directory):
    path = generate_batch(
        directory / "batch.bcf",
        "--samples",
        256,
        "--sites",
        45000,
        "--genes",
        20,
        "--profile",
        "all",
    )
    options = [] if HAS_BOTH_LAYOUTS else ["--position-fields", "GT"]
    cluster.run_command(
        "ingest",
        "--batch",
        "batch",
        path,
        "--extent-size",
        "128K",
        "--samples-per-tile",
        256,
        *options,
    )
    cluster.run_command("wait", "--timeout", 120)
    chunks = cluster.list_chunks()
    tile = max(
        (chunk for chunk in chunks if chunk[3] == 0 or chunk[3] == 1 if not chunk[4]),
        key=lambda chunk: chunk[-1].stat().st_size,
    )
    tile_bytes = tile[-1].stat().st_size
    assert tile_bytes > 16 << 20, f"{tile_bytes=}"
    machines = [
        chunk[0]
        for chunk in chunks
        if chunk[2:4] == tile[2:4] and (HAS_BOTH_LAYOUTS or not chunk[4])
    ]
    if not IS_CONTROL:
        for machine in machines:
            cluster.set_faults(machine, **{FAULT_NAME: 1})
    # The largest one is the sparse chunk; the others are the two copies of the counts chunk.
    sparse_chunk = max(
        (chunk for chunk in chunks if chunk[3] >= FIRST_SPARSE_SLOT_INDEX),
        key=lambda chunk: chunk[-1].stat().st_size,
    )
    sparse_chunk[-1].unlink()
    result = cluster.run_command("wait", "--timeout", 60, check=False)
    status = cluster.get_status()
    log_lines = [
        line
        for path in cluster.directory.glob("logs/*.coordinator.log")
        for line in path.read_text().splitlines()
        if "cannot spill" in line
    ]
    print(result.stderr, *log_lines[-1:], sep="\n")
    return result.returncode != 0, (
        f"{machines=} {tile_bytes=}: expected wait exit_code=0 and missing_chunk_count=0, "
        f"actual exit_code={result.returncode} "
        f"after {result.seconds} s, "
        f"missing_chunk_count={status.get('missing_chunk_count', 0)}, "
        f"failed_build_count={len(log_lines)}"
    )


run_shim_reproducer(check_promise, "--machines", 9)
