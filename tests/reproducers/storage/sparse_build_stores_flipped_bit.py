"""COR1, COR4, OPS2: a chunk with a flipped bit is found by a scrub or a scan, and repaired.

A node's disk flips one bit in one read of a temporary file while the node merges a sparse chunk.
After queries, `admin scrub` and `wait`, the chunk must equal its first build, since builds are
deterministic. `build_memory_bytes` is lowered so that a small batch spills, as a large one does by
default. `--control` flips no bit.
"""

from common import IS_CONTROL
from disk_shim import generate_batch, run_shim_reproducer

FIRST_SPARSE_SLOT_INDEX = 32
PAGE_BYTES = 4096


def read_payload(cluster):
    """Returns the largest sparse chunk's path, and its pages without their checksums and the
    trailer.
    """
    path = max(
        (chunk[-1] for chunk in cluster.list_chunks() if chunk[3] >= FIRST_SPARSE_SLOT_INDEX),
        key=lambda path: path.stat().st_size,
    )
    content = path.read_bytes()
    return path, b"".join(
        content[offset : offset + PAGE_BYTES - 4]
        for offset in range(0, len(content) - PAGE_BYTES, PAGE_BYTES)
    )


def check_promise(cluster, directory):
    path = generate_batch(
        directory / "batch.bcf",
        "--samples",
        544,
        "--sites",
        80000,
        "--genes",
        30,
        "--profile",
        "all",
    )
    cluster.run_command(
        "ingest", "--batch", "batch", path, "--samples-per-tile", 32, "--extent-size", "1M"
    )
    cluster.run_command("wait")
    sparse_path, expected_payload = read_payload(cluster)
    # Only the target of the build reads 1 MiB at once from a temporary file, and it is not known
    # yet.
    for machine in [] if IS_CONTROL else cluster.list_machines():
        cluster.set_faults(machine, spill_flip_count=1)
    sparse_path.unlink()
    cluster.run_command("wait")
    flip_count = sum(control.hit_count for control in cluster.controls.values())
    cluster.clear_faults()
    assert IS_CONTROL or flip_count >= 1, "no bit was flipped"
    cluster.run_command("calls", "-o", "/dev/null")
    cluster.run_command("view", "--split-alleles", "--min-gq", 20, "-o", directory / "out.pgen")
    scrub_text = " ".join(cluster.run_command("admin", "scrub").stdout.split())
    cluster.run_command("wait")
    actual_payload = read_payload(cluster)[1]
    differing_count = sum(
        first != second for first, second in zip(expected_payload, actual_payload, strict=True)
    )
    return (
        differing_count != 0,
        f"{flip_count=}: expected 0 differing bytes in the rebuilt chunk, actual "
        f"{differing_count}; scrub: {scrub_text}",
    )


run_shim_reproducer(check_promise, "--machines", 9, "--node-option", "build_memory_bytes=1048576")
