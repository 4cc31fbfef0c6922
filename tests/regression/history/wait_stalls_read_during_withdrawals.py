"""WDR2: while `wait` runs, a distant read does not finish until a series of withdrawals ends.

`wait` lifts the minimum interval between a stripe's erasures. The control does not run it. A reply
of the coordinator takes longer than an erasure, so each chunk version is replaced before the client
learns of it.
"""

import random
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import Batch, Universe, run_reproducer

import fidelis
from harness import Cluster
from harness.client_config import write_client_config
from harness.delaying_proxy import run_latency_proxy

SERIES_SECONDS = 30
DELAY_SECONDS = 0.2


def reproduce(directory, arguments):
    def withdraw_samples(read):
        """Returns whether `read` has outlasted the series."""
        deadline, process = time.monotonic() + SERIES_SECONDS, None
        names = [name for name in batch.samples if name not in selected_names]
        random.Random(1).shuffle(names)
        while time.monotonic() < deadline and not read.done():
            cluster.run_command("withdraw", "--yes", names.pop())
            time.sleep(0.05)
            if not arguments.control and (process is None or process.poll() is not None):
                process = cluster.start_command(
                    "wait", "--timeout=30", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
        is_stalled = not read.done()
        if process:
            process.kill()
            process.wait()
        return is_stalled

    batch = Batch(Universe(1000), "week1", 1500, 1)
    selected_names = batch.samples[::100]
    options = {"maintenance.erasure_delay_seconds": 0}
    with Cluster(directory / "cluster", 10, coordinator_options=options) as cluster:
        cluster.ingest_batch("week1", batch.write_vcf(directory / "in.vcf"), wait=True)
        cluster.kill_machines(cluster.get_machine_names()[-2:])
        address = tomllib.loads(cluster.config_path.read_text())["coordinators"][0]
        with (
            run_latency_proxy(address, DELAY_SECONDS) as proxy,
            fidelis.connect(write_client_config(cluster, [proxy]), thread_count=1) as client,
            ThreadPoolExecutor(1) as pool,
        ):
            start_time = time.monotonic()
            read = pool.submit(
                client.read, None, selected_names, info=False, memory_limit_bytes=2**20
            )
            is_stalled = withdraw_samples(read)
            read.result()
            read_seconds = time.monotonic() - start_time
    return is_stalled, f"{read_seconds=:.1f}"


run_reproducer(reproduce, __doc__)
