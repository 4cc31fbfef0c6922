"""The least memory limit that `view` names does not hold for long sample names (MEM1).

The names have 64 characters, as those of `fidelis-generate --realistic` do; in the control, 8.
"""

import os
import re
import subprocess

from common import TriggerError, run_reproducer, write_vcf

SAMPLE_COUNT = 300_000


def run_view(cluster, limit_mib):
    """Returns the peak RSS in MiB, and the message of a failure."""
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    process = cluster.start_command("view", "-Ou", f"--memory-limit={limit_mib}M", **pipes)
    message = process.stderr.read()
    _, status, usage = os.wait4(process.pid, 0)
    return usage.ru_maxrss >> 10, message if status != 0 else None


def check_promise(cluster, directory, is_control):
    names = (str(index).rjust(8 if is_control else 64, "s") for index in range(SAMPLE_COUNT))
    records = (f"chr1 {index + 1} . A C . . . GT" + " 0/1" * SAMPLE_COUNT for index in range(10))
    cluster.ingest_batch("a", "--threads=2", write_vcf(directory / "a.vcf", names, records))
    cluster.wait_for_chunks()
    limit_mib = 64
    peak_mib, message = run_view(cluster, limit_mib)
    if message is not None:
        limit_mib = int(re.search(r"at least --memory-limit (\d+)M", message)[1])
        peak_mib, message = run_view(cluster, limit_mib)
    if message is not None:
        raise TriggerError(message)
    return peak_mib > 1.25 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


run_reproducer(check_promise)
