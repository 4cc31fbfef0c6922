"""A distant user's queries finish while other samples of their tile are withdrawn in a loop."""

import contextlib
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness.client_config import write_client_config
from harness.delaying_proxy import run_latency_proxy
from harness.literal_batches import write_literal_batch

# A withdrawal takes less, so every plan and grant is outdated when it arrives.
DELAY_SECONDS = 0.15
SAMPLES = [f"S{index}" for index in range(1500)]
SELECTED, OTHERS = SAMPLES[:2], SAMPLES[2:]


def test_queries_of_other_samples_finish_during_the_series(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    records = [f"{position} A C . . GT" + " 0/1" * len(SAMPLES) for position in range(1, 20)]
    path = write_literal_batch(tmp_path / "batch.vcf", SAMPLES, records)
    cluster.ingest_batch("batch", path, wait=True)
    # The plan has the names of listed samples. Those of the others take another call.
    selections = [",".join(SELECTED), "^" + ",".join(OTHERS)]
    commands = [(name, "-s", text) for name in ("view", "count", "calls") for text in selections]
    expected = [cluster.run_command(*command).stdout for command in commands]

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(commands)) as pool:
        addresses = [
            stack.enter_context(run_latency_proxy(address, DELAY_SECONDS))
            for address in tomllib.loads(cluster.config_path.read_text())["coordinators"]
        ]
        config = ("--config", write_client_config(cluster, addresses))
        futures = [pool.submit(cluster.run_command, *command, *config) for command in commands]
        remaining_names = OTHERS[::-1]
        while remaining_names and not all(future.done() for future in futures):
            cluster.run_command("withdraw", "--yes", remaining_names.pop())

    assert remaining_names, "the queries finished only after the last withdrawal"
    assert [future.result().stdout for future in futures] == expected
