"""WDR2: a distant `view` of one sample does not finish until a series of withdrawals ends.

docs/withdrawal.md promises that it "finishes, also during a long series of withdrawals". The sample
lacks DP in one record, which all others have. Each withdrawal cancels the Usage tasks for that key,
and the next one comes before they are planned again. In the control, the sample has that DP.
"""

import contextlib
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import define_key, run_reproducer, write_vcf

from harness.client_config import write_client_config
from harness.delaying_proxy import run_latency_proxy

# A withdrawal takes less, so every plan is outdated when it arrives.
DELAY_SECONDS = 0.15
SERIES_SECONDS = 40
SAMPLES = [f"S{index}" for index in range(1500)]


def check_promise(cluster, directory, is_control):
    first_cell = "./.:0" if is_control else "./.:."
    record = f"chr1 100 . A C . . . GT:DP {first_cell}" + " 0/1:30" * (len(SAMPLES) - 1)
    header_lines = [define_key("FORMAT", "DP", 1, "Integer")]
    path = write_vcf(directory / "batch.vcf", SAMPLES, [record], header_lines)
    cluster.ingest_batch("batch", path, wait=True)
    remaining_names = SAMPLES[1:]
    cluster.run_command("withdraw", "--yes", remaining_names.pop())
    command = ("view", "-H", "-s", SAMPLES[0])
    expected = cluster.run_command(*command).stdout
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        addresses = [
            stack.enter_context(run_latency_proxy(address, DELAY_SECONDS))
            for address in tomllib.loads(cluster.config_path.read_text())["coordinators"]
        ]
        config_path = write_client_config(cluster, addresses)
        start_time = time.monotonic()
        view = pool.submit(cluster.run_command, *command, "--config", config_path, check=False)
        while not view.done() and time.monotonic() < start_time + SERIES_SECONDS:
            cluster.run_command("withdraw", "--yes", remaining_names.pop())
            time.sleep(0.05)
        is_stalled = not view.done()
        result = view.result()
        view_seconds = time.monotonic() - start_time
    has_bug = is_stalled or (result.returncode, result.stdout) != (0, expected)
    return has_bug, f"{view_seconds=:.1f} {is_stalled=} {result.returncode=} {result.stderr=}"


run_reproducer(check_promise)
