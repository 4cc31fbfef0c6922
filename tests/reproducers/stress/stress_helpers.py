"""Set-up that the scripts of this directory share."""

import contextlib
import re
import subprocess
import tempfile
import time
from pathlib import Path


def measure_peak_memory(cluster, *arguments, max_mebibytes=4000, timeout=150):
    """Returns (exit_code, stderr, peak_mebibytes). Kills the command above max_mebibytes."""
    deadline = time.monotonic() + timeout
    with tempfile.TemporaryFile("w+") as errors:
        process = cluster.start_command(*arguments, stdout=subprocess.DEVNULL, stderr=errors)
        peak_mebibytes = 0
        while process.poll() is None:
            with contextlib.suppress(OSError, TypeError):
                status = Path(f"/proc/{process.pid}/status").read_text()
                peak_mebibytes = max(
                    peak_mebibytes, int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
                )
            if peak_mebibytes > max_mebibytes or time.monotonic() > deadline:
                process.kill()
            time.sleep(0.005)
        errors.seek(0)
        return process.returncode, errors.read(), peak_mebibytes


def check_memory_promise(cluster, *arguments, limit_mebibytes):
    """Runs a query at limit_mebibytes, or at the least limit that its refusal names. Returns
    (has_fault, description).
    """
    for _ in range(5):
        exit_code, stderr, peak_mebibytes = measure_peak_memory(
            cluster, *arguments, "--memory-limit", f"{limit_mebibytes}M"
        )
        refusal = re.search(r"at least --memory-limit (\d+)M", stderr)
        if not refusal:
            break
        limit_mebibytes = int(refusal[1])
    max_mebibytes = int(1.25 * limit_mebibytes)
    if exit_code != 0 and peak_mebibytes <= max_mebibytes:
        raise RuntimeError(f"{arguments=} {exit_code=} stderr={stderr[-600:]}")
    return peak_mebibytes > max_mebibytes, (
        f"accepted --memory-limit {limit_mebibytes}M; expected "
        f"peak_mebibytes<={max_mebibytes}, actual {peak_mebibytes}"
    )
