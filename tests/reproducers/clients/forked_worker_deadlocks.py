"""PY7, PY9: threads may share a client, and a forked worker that connects by itself can query.

Two threads of the parent connect and call read() while it starts workers with multiprocessing's
`fork` method, the default on Linux up to Python 3.13. A worker inherits a locked mutex of the
allocator or of OpenSSL, and its first query never returns. A worker counts as deadlocked if it uses
no CPU time for 20 s. A FidelisError in the worker is right too. The control runs the same reads,
but none during a fork().
"""

import contextlib
import multiprocessing
import subprocess
import threading
import time
import warnings
from pathlib import Path

from common import BIN_DIRECTORY, IS_CONTROL, run_reproducer

import fidelis

DURATION_SECONDS = 120
IDLE_TIMEOUT_SECONDS = 20
MAX_WORKER_COUNT = 3


def read_region(config_path, region):
    with contextlib.suppress(fidelis.FidelisError):
        fidelis.connect(config_path, thread_count=1).read(region, fields=["GT"], info=False)


def get_cpu_ticks(process_id):
    values = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(values[11]) + int(values[12])


def check_promise(cluster, directory):
    warnings.simplefilter("ignore")
    path, config_path = directory / "batch.bcf", cluster.directory / "client.toml"
    generator = [BIN_DIRECTORY / "fidelis-generate", "--samples", "3000", "--sites", "1000"]
    subprocess.run([*generator, "--genes", "1", "-o", path], check=True)
    cluster.run_command("ingest", "--batch", "batch", path)
    client = fidelis.connect(config_path)
    sites = client.read(fields=[], info=False)
    contig, positions = sites["contig_id"][sites["variant_contig"][0]], sites["variant_position"]
    region = f"{contig}:{positions[0]}-{positions[100]}"
    is_finished = threading.Event()
    locks = [threading.Lock() if IS_CONTROL else contextlib.nullcontext() for _ in range(2)]

    def call_repeatedly(lock, call):
        while not is_finished.wait(0.001):
            with lock:
                call()

    calls = [
        lambda: client.read(fields=["GT"], info=False),
        lambda: read_region(config_path, region),
    ]
    threads = [
        threading.Thread(target=call_repeatedly, args=pair)
        for pair in zip(locks, calls, strict=False)
    ]
    workers, worker_count, deadlock_count = {}, 0, 0
    deadline = time.monotonic() + DURATION_SECONDS
    try:
        for thread in threads:
            thread.start()
        while (workers or time.monotonic() < deadline) and deadlock_count == 0:
            if len(workers) < MAX_WORKER_COUNT and time.monotonic() < deadline:
                worker = multiprocessing.get_context("fork").Process(
                    target=read_region, args=(config_path, region)
                )
                with locks[0], locks[1]:
                    worker.start()
                workers[worker], worker_count = (-10, 0), worker_count + 1
            for worker, (ticks, progress_time) in list(workers.items()):
                if not worker.is_alive():
                    del workers[worker]
                # The timers of a deadlocked worker still take a few ticks.
                elif (current_ticks := get_cpu_ticks(worker.pid)) > ticks + 9:
                    workers[worker] = current_ticks, time.monotonic()
                elif time.monotonic() - progress_time > IDLE_TIMEOUT_SECONDS:
                    deadlock_count += 1
            time.sleep(0.005)
    finally:
        is_finished.set()
        for worker in workers:
            worker.kill()
        for thread in threads:
            thread.join()
    return (
        deadlock_count > 0,
        f"deadlocked workers of {worker_count}: expected=0 actual={deadlock_count}",
    )


run_reproducer(check_promise)
