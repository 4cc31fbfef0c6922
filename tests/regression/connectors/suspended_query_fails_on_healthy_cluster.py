"""A query that is suspended for over 30 s during a coordinator request fails when it resumes.

Each client gets SIGSTOP once it has a socket. The control suspends them for 2 s.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from common import TriggerError, run_reproducer, write_vcf


def has_socket(process_id):
    with contextlib.suppress(OSError):
        paths = Path(f"/proc/{process_id}/fd").iterdir()
        return any(os.readlink(path).startswith("socket:") for path in paths)
    return False


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["a"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    processes = []
    try:
        for command in ["view", "count", "calls"] * 4:
            process = cluster.start_command(command, text=True, **streams)
            while process.poll() is None and not has_socket(process.pid):
                pass
            process.send_signal(signal.SIGSTOP)
            processes.append(process)
        time.sleep(2 if is_control else 32)
        if all(process.poll() is not None for process in processes):
            raise TriggerError("every query ended before its SIGSTOP")
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
    results = [(process.communicate(timeout=60)[1], process.returncode) for process in processes]
    errors = [message.strip() for message, exit_code in results if exit_code != 0]
    return bool(errors), f"{len(errors)} of {len(processes)} queries failed: {set(errors)}"


run_reproducer(check_promise)
