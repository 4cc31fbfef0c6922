"""MEM1 (C19, M14, M33): the peak stays within 1.25 times a `--memory-limit` of 64M or more, also
with machines down.

`view -Ou` and a masked PGEN export, each with `--memory-limit 64M`, read 3 batches of 10,000
samples with 3 of 9 machines down. Maintenance is paused, so that they are not repaired meanwhile. A
refusal of the limit is a right outcome. --control: no machine is down.
"""

import os
import subprocess

from common import IS_CONTROL, TriggerNotReached, generate_batch, run_reproducer


def check_promise(cluster, directory):
    for index in range(3):
        path = generate_batch(
            directory / "a.bcf",
            "--samples",
            10000,
            "--sites",
            700,
            "--genes",
            1,
            "--batch-index",
            index,
        )
        cluster.run_command("ingest", "--batch", f"b{index}", "--unlisted", "reference", path)
    cluster.run_command("wait")
    cluster.run_command("admin", "pause-maintenance")
    cluster.send_signal([] if IS_CONTROL else cluster.list_machines()[-3:])
    peaks = []
    for options in ["-Ou"], ["--min-gq", 20, "--split-alleles", "-o", directory / "a.pgen"]:
        process = cluster.start_command(
            "view", *options, "--memory-limit", "64M", stdout=subprocess.DEVNULL
        )
        error_text = process.stderr.read()
        _, wait_status, usage = os.wait4(process.pid, 0)
        if wait_status == 0:
            peaks.append(usage.ru_maxrss // 1024)
        elif "memory" not in error_text:
            raise TriggerNotReached(error_text)
    return any(peak > 80 for peak in peaks), f"peak MiB: expected at most 80; actual={peaks}"


run_reproducer(check_promise, 9, ["--node-option", "cache_size_bytes=16777216"])
