"""WDR2: while `wait` runs, a distant read does not finish until a series of withdrawals ends.

`wait` lifts the minimum interval between a stripe's erasures. The control does not run it.
"""

import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import Batch, Universe, run_reproducer

import fidelis
from harness import Cluster
from harness.client_config import write_client_config
from harness.delaying_proxy import run_latency_proxy

SERIES_SECONDS = 18
MAX_READ_SECONDS = 10


def reproduce(directory, arguments):
    def withdraw_samples():
        deadline, process = time.monotonic() + SERIES_SECONDS, None
        names = batch.samples[1::2]
        while time.monotonic() < deadline:
            cluster.run_command("withdraw", "--yes", names.pop(len(names) * 37 % 500))
            time.sleep(0.1)
            if not arguments.control and (process is None or process.poll() is not None):
                process = cluster.start_command(
                    "wait", "--timeout=30", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
        if process:
            process.kill()
            process.wait()

    batch = Batch(Universe(1000), "week1", 1500, 1)
    options = {"maintenance.erasure_delay_seconds": 0}
    with Cluster(directory / "cluster", 10, coordinator_options=options) as cluster:
        cluster.ingest_batch("week1", batch.write_vcf(directory / "in.vcf"), wait=True)
        cluster.kill_machines(cluster.get_machine_names()[-2:])
        address = tomllib.loads(cluster.config_path.read_text())["coordinators"][0]
        with (
            run_latency_proxy(address, 0.05) as proxy,
            fidelis.connect(write_client_config(cluster, [proxy]), thread_count=1) as client,
            ThreadPoolExecutor(1) as pool,
        ):
            series, max_seconds = pool.submit(withdraw_samples), 0
            while not series.done():
                start_time = time.monotonic()
                client.read(None, batch.samples[::100], info=False, memory_limit_bytes=2**20)
                max_seconds = max(max_seconds, time.monotonic() - start_time)
            series.result()
    return max_seconds > MAX_READ_SECONDS, f"{max_seconds=:.1f}"


run_reproducer(reproduce, __doc__)
