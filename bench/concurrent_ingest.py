"""Fills a LoadedStore of many machines with small batches, several at a time."""

import argparse
import contextlib
import os
import statistics
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from loaded_store import LoadedStore, open_loaded_store

MAX_INGEST_COUNT = 25
# The input files and spill files of the running ingests take about 10 bytes per cell.
MAX_CONCURRENT_CELL_COUNT = 3 * 10**9
MIN_THREAD_COUNT = 4
WAIT_TIMEOUT = 3600


def add_ingest_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--ingest-option",
        action="append",
        default=[],
        help="such as --ingest-option=--samples-per-tile=16, for many chunks from a small store",
    )


def ingest_batches(store: LoadedStore, batch_indexes: range, options: Sequence[str]) -> None:
    """Does not wait for the second layout."""
    cell_count = store.cohort.samples_per_batch * store.cohort.site_count
    ingest_count = min(MAX_INGEST_COUNT, max(1, MAX_CONCURRENT_CELL_COUNT // cell_count))
    thread_count = max(MIN_THREAD_COUNT, len(os.sched_getaffinity(0)) // ingest_count)

    def ingest_batch(batch_index: int) -> None:
        path = store.write_batch(batch_index)
        arguments = ["--batch", path.stem, f"--threads={thread_count}", *options, path]
        store.cluster.run_command("ingest", *arguments, timeout=None)
        path.unlink()

    with ThreadPoolExecutor(ingest_count) as pool:
        list(pool.map(ingest_batch, batch_indexes))


@contextlib.contextmanager
def open_concurrently_loaded_store(
    arguments: argparse.Namespace, ingest_options: Sequence[str]
) -> Iterator[LoadedStore]:
    """As open_loaded_store, but the disks have no cap until LoadedStore.restart_nodes."""
    with open_loaded_store(argparse.Namespace(**vars(arguments) | {"batches": 0})) as store:
        stored_count = int(store.cluster.get_status()["batch_count"])
        ingest_batches(store, range(stored_count, arguments.batches), ingest_options)
        store.cluster.wait_for_chunks(WAIT_TIMEOUT)
        status = store.cluster.get_status()
        sizes = [int(machine["nodes"][0]["stored_bytes"]) for machine in status["machines"]]
        mean_size = statistics.mean(sizes)
        print(
            f"chunks moved by the ingests = {status['repair']['moved']['chunk_count']}; "
            f"disks / mean = {min(sizes) / mean_size:.2f} to {max(sizes) / mean_size:.2f}",
            flush=True,
        )
        store.batch_count = arguments.batches
        yield store
