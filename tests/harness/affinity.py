"""CPU affinity of running servers."""

import contextlib
import os
from collections.abc import Collection, Iterable
from pathlib import Path


def pin_processes(process_ids: Iterable[int], cores: Collection[int]) -> None:
    """Restricts every thread of the processes to `cores`."""
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
