"""API8: calls release the GIL, and Ctrl-C cancels them.

Ctrl-C during `scan_counts().read_all()` or `calls().read_all()` destroys the stream with the GIL
held, and the destructor waits for every tile task that was queued. No thread of the interpreter
runs meanwhile, and a second Ctrl-C has no effect. The cluster is healthy, with slow disks.
The control interrupts scan() on the same disks.
"""

import os
import signal
import threading
import time

import pyarrow  # noqa: F401  Imported before the interrupt.
from common import TriggerError, run_reproducer

import fidelis
from harness import get_program_path, run_program

INTERRUPT_DELAY_SECONDS = 8
MAX_STALL_SECONDS = 5


def measure_stall(function):
    """Interrupts `function`, and returns the longest time for which another thread did not run."""
    times, is_finished = [time.monotonic()], threading.Event()

    def record_times():
        while not is_finished.wait(0.01):
            times.append(time.monotonic())

    threading.Thread(target=record_times, daemon=True).start()
    timer = threading.Timer(INTERRUPT_DELAY_SECONDS, os.kill, (os.getpid(), signal.SIGINT))
    timer.start()
    try:
        function()
        raise TriggerError("the query ended before the interrupt")
    except KeyboardInterrupt:
        times.append(time.monotonic())
    finally:
        timer.cancel()
        is_finished.set()
    return round(max(later - earlier for earlier, later in zip(times, times[1:], strict=False)), 1)


def check_promise(cluster, directory, is_control):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    path = directory / "a.bcf"
    generator = get_program_path("fidelis-generate")
    run_program(generator, "--samples=2000", "--sites=15000", "--threads=2", "-l1", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2", wait=True)
    cluster.stop_cluster()
    cluster.node_options["disk_bytes_per_second"] = 200_000
    cluster.start_cluster()
    client = fidelis.connect(cluster.config_path, thread_count=2)
    if is_control:
        seconds = measure_stall(lambda: list(client.scan(fields=["GT"], min_gq=20, min_dp=10)))
    else:
        seconds = measure_stall(lambda: client.scan_counts(min_gq=20, min_dp=10).read_all())
    return seconds > MAX_STALL_SECONDS, f"after Ctrl-C, no Python thread ran for {seconds} s"


if __name__ == "__main__":
    run_reproducer(check_promise)
