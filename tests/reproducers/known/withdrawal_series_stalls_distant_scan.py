"""WDR3 (H39): a query that the withdrawals do not affect finishes, "also during a long series of
withdrawals".

A proxy delays each packet between a client and its coordinator by 500 ms. The client reads 15
samples, while others of their tiles are withdrawn for 50 s, with the default erasure delay. Alone,
the query takes about 4 s. --control: no withdrawals.
"""

import random
import re
import subprocess
import time

from common import IS_CONTROL, generate_batch, log_step, run_reproducer

from harness.delaying_proxy import run_latency_proxy

SERIES_SECONDS = 50


def check_promise(cluster, directory):
    path = generate_batch(directory / "a.bcf", "--samples", 1500, "--sites", 1000, "--genes", 1)
    cluster.run_command("ingest", "--batch", "a", path)
    cluster.run_command("wait", "--timeout", 100)
    names = cluster.list_samples()
    selected_names = names[::100]
    names = [name for name in names if name not in selected_names]
    random.Random(1).shuffle(names)
    config_text = (cluster.directory / "client.toml").read_text()
    address = re.search(r'coordinators = \[\s*"([^"]+)"', config_text)[1]

    def withdraw_until(has_ended):
        while not has_ended():
            if not IS_CONTROL:
                cluster.run_command("withdraw", "--yes", *(names.pop() for _ in range(3)))
            time.sleep(0.3)

    with run_latency_proxy(address, 0.5) as proxy_address:
        config_path = cluster.directory / "distant.toml"
        config_path.write_text(
            f'coordinators = ["{proxy_address}"]\n{config_text[config_text.index("[tls]") :]}'
        )
        erasure_time = time.monotonic() + 12 * (not IS_CONTROL)
        withdraw_until(lambda: time.monotonic() > erasure_time)
        start_time = time.monotonic()
        arguments = (
            "view",
            "--config",
            config_path,
            "--no-info",
            "--memory-limit",
            "1M",
            "--threads",
            1,
            "-s",
            ",".join(selected_names),
        )
        process = cluster.start_command(*arguments, stdout=subprocess.DEVNULL)
        withdraw_until(
            lambda: process.poll() is not None or time.monotonic() > start_time + SERIES_SECONDS
        )
        is_stalled = process.poll() is None
        log_step(process.communicate(timeout=60)[1])
    return is_stalled or process.returncode != 0, (
        f"expected exit_code=0 within {SERIES_SECONDS} s; actual={process.returncode} after "
        f"{time.monotonic() - start_time:.0f} s"
    )


run_reproducer(check_promise)
