"""The open files of a running process."""

import contextlib
from pathlib import Path


def list_open_paths(process_id: int) -> set[str]:
    """Returns the targets of the process's descriptors, such as "socket:[1234]".

    A descriptor that another thread closes during the listing may be omitted.
    """
    targets = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    return targets
