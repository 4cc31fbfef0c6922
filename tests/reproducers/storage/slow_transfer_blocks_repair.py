"""AVL10, AVL11: a chunk that a live node has lost is rebuilt at once, least margin first.

One disk reads only 300 kB/s, which is no stall. A position-major chunk is being rebuilt from it. A
second machine then loses the sample-major chunk of another tile of that stripe, whose counterpart
is on a healthy disk. It must be rebuilt within 30 s. `--control` has the same slow disk, but no
transfer from it.
"""

import time

from common import IS_CONTROL
from disk_shim import generate_batch, run_shim_reproducer, wait_until


def check_promise(cluster, directory):
    path = generate_batch(
        directory / "batch.bcf",
        "--samples",
        120,
        "--sites",
        180000,
        "--genes",
        60,
        "--profile",
        "all",
    )
    cluster.run_command(
        "ingest", "--batch", "batch", path, "--samples-per-tile", 60, "--extent-size", "1M"
    )
    cluster.run_command("wait")
    chunks = {chunk[2:5]: chunk for chunk in cluster.list_chunks()}
    first, second = [
        key[:2] for key, chunk in chunks.items() if key[2] and chunk[-1].stat().st_size > 10 << 20
    ]
    if chunks[(*second, True)][0] == chunks[(*first, False)][0]:
        first, second = second, first
    slow_machine = chunks[(*first, False)][0]
    assert first[0] == second[0] and chunks[(*second, True)][0] != slow_machine
    cluster.set_faults(slow_machine, read_bytes_per_second=300_000)
    # The node measures its disk during these reads, and then keeps one request at the device.
    for sample_index in (1, 2, 61, 62):
        cluster.run_command(
            "view", "-s", f"S{sample_index:07}", "--layout", "sample", "-o", "/dev/null"
        )
    time.sleep(5)
    if not IS_CONTROL:
        chunks[(*first, True)][-1].unlink()
        assert wait_until(
            lambda: cluster.get_status()["repair"].get("active_transfer_count"), 30
        ), "no transfer has started"
    chunks[(*second, False)][-1].unlink()
    # This asks each node for its inventory.
    margin = cluster.get_status()["margin"]
    start_time = time.monotonic()
    wait_until(lambda: any(chunk[2:5] == (*second, False) for chunk in cluster.list_chunks()), 120)
    seconds = time.monotonic() - start_time
    assert (
        "stalled" not in (cluster.directory / "logs" / f"{slow_machine}.node-0.log").read_text()
    ), "the slow disk has stalled"
    return (
        seconds > 30,
        f"expected the lost sample-major chunk within 30 s, actual {seconds:.1f} s "
        f"({margin=}, {slow_machine=})",
    )


run_shim_reproducer(check_promise, "--machines", 12)
