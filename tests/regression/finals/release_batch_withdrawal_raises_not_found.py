"""API7, WDR3: a query that overlaps the withdrawal of a batch of 0.1.0 raises ConflictError.

Threads repeat a count that names no batch, while one batch is withdrawn. A count that has its
snapshot, but has not yet probed that batch, raises NotFoundError. The control ingests the batches
with the present programs.
"""

import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fidelis
from harness import REPOSITORY_DIRECTORY, Cluster
from harness.literal_batches import write_literal_batch
from harness.stored_deployment import lock_fixed_ports, restore_deployment

ARCHIVE_PATH = (
    REPOSITORY_DIRECTORY
    / "tests/fixtures/release-0.1.0/release_blocks_are_ignored_without_assumption.tar.xz"
)
IS_CONTROL = "--control" in sys.argv
THREAD_COUNT = 32


def repeat_count(client, stop_event):
    """Returns the first error, or "" without one."""
    try:
        while not stop_event.is_set():
            client.count(regions="chr1:102", unlisted="missing")
    except fidelis.FidelisError as error:
        return f"{type(error).__name__}: {error}"
    return ""


def check_promise(directory):
    cluster = Cluster(directory / "cluster")
    if not IS_CONTROL:
        cluster.directory.mkdir()
        restore_deployment(ARCHIVE_PATH, cluster.directory)
    with cluster, ThreadPoolExecutor(THREAD_COUNT) as pool:
        for name in ("blocks", "variants") if IS_CONTROL else ():
            path = write_literal_batch(directory / "batch.vcf", [name], ["102 G C . . GT 0/1"])
            cluster.ingest_batch(name, path)
        cluster.wait_for_chunks()
        client, stop_event = fidelis.Client(str(cluster.config_path)), threading.Event()
        futures = [pool.submit(repeat_count, client, stop_event) for _ in range(THREAD_COUNT)]
        try:
            time.sleep(1)
            cluster.run_command("withdraw", "--yes", "--batch=variants")
        finally:
            stop_event.set()
        errors = Counter(future.result() for future in futures)
    is_violated = any(text and not text.startswith("ConflictError") for text in errors)
    return is_violated, str(dict(errors))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name, lock_fixed_ports():
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
