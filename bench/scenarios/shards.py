"""Shards: one `view -Ou` of the whole store, by one client and divided among many."""

import json
import secrets
import statistics
import subprocess
import tempfile
import time
import zlib
from argparse import ArgumentParser
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any, TypedDict

from scenarios.report import Figures
from scenarios.testbed import Testbed

READ_SIZE_BYTES = 1 << 20
# For the other hosts to learn the start time.
START_DELAY_SECONDS = 0.2


class ScanResult(TypedDict):
    # The size and the CRC-32 of consecutive pieces of the records.
    pieces: list[list[int]]
    stats: dict[str, Any]
    end_time: float


def add_shards_options(parser: ArgumentParser) -> None:
    add_option = parser.add_argument_group("shards").add_argument
    add_option("--shards", type=int, default=16, help="clients, each a process with one shard")
    add_option("--shard-threads", type=int, default=1, help="--threads of each client")


def checksum_piece(stream: IO[bytes], max_size_bytes: int | None) -> list[int]:
    size_bytes = checksum = 0
    while size_bytes != max_size_bytes:
        remaining_bytes = READ_SIZE_BYTES if max_size_bytes is None else max_size_bytes - size_bytes
        if not (data := stream.read(min(remaining_bytes, READ_SIZE_BYTES))):
            break
        size_bytes += len(data)
        checksum = zlib.crc32(data, checksum)
    return [size_bytes, checksum]


def run_view(
    testbed: Testbed, options: Sequence[str], piece_sizes: Sequence[int] | None
) -> ScanResult:
    """Cuts the records into pieces of `piece_sizes` and one of the rest. None discards them."""
    with tempfile.NamedTemporaryFile() as stats_file:
        process = testbed.store.cluster.start_command(
            *("view", "-Ou", *options, f"--stats={stats_file.name}"),
            f"--threads={testbed.arguments.shard_threads}",
            f"--config={testbed.store.user_config_paths[0]}",
            stdout=subprocess.DEVNULL if piece_sizes is None else subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=False,
        )
        pieces = []
        with process:
            if process.stdout is not None and piece_sizes is not None:
                # BCF's magic number and the length of its header.
                process.stdout.read(int.from_bytes(process.stdout.read(9)[5:], "little"))
                pieces = [checksum_piece(process.stdout, size) for size in [*piece_sizes, None]]
            message = process.communicate()[1].decode()
        if process.returncode != 0:
            raise RuntimeError(f"view {' '.join(options)}: {message}")
        end_time = time.time()
        with open(stats_file.name) as file:
            stats = json.load(file)
    return {"pieces": pieces, "stats": stats, "end_time": end_time}


def time_scans(
    testbed: Testbed,
    scan_options: Sequence[Sequence[str]],
    piece_sizes: Sequence[int] | None = None,
) -> tuple[float, list[ScanResult]]:
    """Starts the scans at once, in turn on the hosts that take a trace, with empty caches."""
    hosts, store = testbed.hosts, testbed.store
    indexes = range(store.host_index, len(scan_options), store.host_count)
    if hosts.is_leader and hosts.host_count > 1:
        indexes = range(0)
    testbed.drop_caches()
    start_time = hosts.choose_start_time(START_DELAY_SECONDS)
    time.sleep(max(0.0, start_time - time.time()))
    with ThreadPoolExecutor(len(scan_options)) as executor:
        results = executor.map(lambda i: run_view(testbed, scan_options[i], piece_sizes), indexes)
        own_results = list(zip(indexes, results, strict=True))
    all_results = dict(pair for pairs in hosts.gather_values(own_results) for pair in pairs)
    ordered_results = [all_results[index] for index in range(len(scan_options))]
    return max(result["end_time"] for result in ordered_results) - start_time, ordered_results


def count_cells(results: Sequence[ScanResult]) -> list[int]:
    return [result["stats"]["cell_count"] for result in results]


def run_shards(testbed: Testbed) -> None:
    """The shards' records must concatenate to those of the one client."""
    store, shard_count = testbed.store, testbed.arguments.shards
    freeze = testbed.hosts.gather_values(f"benchmark-{secrets.token_hex(8)}")[0]
    if testbed.hosts.is_leader:
        store.cluster.run_command("freeze", "create", freeze)
    options = [f"--freeze={freeze}"]
    shard_options = [[*options, f"--shard={n + 1}/{shard_count}"] for n in range(shard_count)]
    disk_rate = store.disk_bytes_per_second * store.cluster.machine_count

    # Checksums would take as many cores as the clients, so these two runs are not timed.
    _, checked_shards = time_scans(testbed, shard_options, [])
    pieces = [shard["pieces"][0] for shard in checked_shards]
    sizes = [size_bytes for size_bytes, _ in pieces]
    _, (checked_whole,) = time_scans(testbed, [options], sizes[:-1])
    if pieces != checked_whole["pieces"]:
        testbed.report.errors.append(f"shards: wrong answer: {pieces} != {checked_whole['pieces']}")

    runs = []
    for _ in range(testbed.arguments.repeats):
        sharded_seconds, shards = time_scans(testbed, shard_options)
        single_seconds, (whole,) = time_scans(testbed, [options])
        if count_cells([*shards, whole]) != count_cells([*checked_shards, checked_whole]):
            testbed.report.errors.append("shards: wrong answer: a timed run has other cell counts")
        disk_seconds = whole["stats"]["useful_bytes"] / disk_rate if disk_rate else 0
        busiest_bytes = max(node["bytes_read"] for node in whole["stats"]["nodes"])
        runs.append(
            {
                "sharded_seconds": sharded_seconds,
                "single_seconds": single_seconds,
                "disk_seconds": disk_seconds,
                "busiest_disk_seconds": disk_rate and busiest_bytes / store.disk_bytes_per_second,
                "efficiency": max(single_seconds / shard_count, disk_seconds) / sharded_seconds,
            }
        )
    figures: Figures = {name: statistics.median(run[name] for run in runs) for name in runs[0]}
    figures["efficiencies"] = [run["efficiency"] for run in runs]
    figures["largest_to_mean_shard"] = max(sizes) / statistics.fmean(sizes)
    figures["output_bytes"] = sum(sizes)
    testbed.report.add_figures("shards", figures)
