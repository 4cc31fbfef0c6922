"""Controls fault_shim.cc, and applies the journal that it writes."""

import contextlib
import ctypes
import mmap
import os
from dataclasses import dataclass
from pathlib import Path


class Fault(ctypes.Structure):
    _fields_ = [("value", ctypes.c_int64), ("hit_count", ctypes.c_int64)]


class Control(ctypes.Structure):
    _fields_ = [
        ("failed_fsync", Fault),
        ("full_disk", Fault),
        ("disk_delay_milliseconds", Fault),
        ("clock_offset_seconds", Fault),
        ("group_id", ctypes.c_int64),
        ("hung_read", Fault),
        ("hung_write", Fault),
        ("hung_fsync", Fault),
        ("failed_read", Fault),
        ("read_only_disk", Fault),
        ("failure_delay_milliseconds", Fault),
        ("hung_stat", Fault),
        ("corrupt_spill_read_bytes", Fault),
    ]


@dataclass
class UnsyncedChange:
    """A write to `path`, or a change of its name, at `position` in the journal."""

    position: int
    event: str
    path: Path
    details: list[str]
    # After a failed fsync the kernel calls the pages clean, so no later fsync saves them.
    is_lost: bool = False

    def is_covered_by(self, synced_path: Path, sync_position: int) -> bool:
        owner = self.path if self.event == "write" else self.path.parent
        return owner == synced_path and self.position < sync_position and not self.is_lost


def find_unsynced_changes(journal: bytes) -> list[UnsyncedChange]:
    """Returns them in order. A write carries its file's latest name."""
    changes: list[UnsyncedChange] = []
    position = 0
    for line in journal.splitlines(keepends=True):
        event, path_text, *details = line.decode().rstrip("\n").split("\t")
        path = Path(path_text)
        if event == "sync":
            changes = [item for item in changes if not item.is_covered_by(path, int(details[0]))]
        elif event == "failed_sync":
            for change in changes:
                if change.event == "write" and change.is_covered_by(path, int(details[0])):
                    change.is_lost = True
        else:
            # A file that is removed or replaced, or bytes that are written again, need no undo.
            first_offset = int(details[0]) if event == "write" else 0
            changes = [
                item
                for item in changes
                if item.event != "write" or item.path != path or int(item.details[0]) < first_offset
            ]
            for change in changes:
                if (event, change.event) == ("rename", "write") and str(change.path) == details[0]:
                    change.path = path
            changes.append(UnsyncedChange(position, event, path, details))
        position += len(line)
    return changes


class MachineShim:
    """The disk and the clock of one machine. Create it before the machine starts."""

    def __init__(self, directory: Path, group_id: int) -> None:
        directory.mkdir(parents=True)
        self.journal_path = directory / "journal"
        with open(directory / "control", "w+b") as file:
            file.truncate(ctypes.sizeof(Control))
            self.control = Control.from_buffer(mmap.mmap(file.fileno(), 0))
        self.control.group_id = group_id

    def clear_journal(self) -> None:
        self.journal_path.write_bytes(b"")

    def drop_unsynced_changes(self) -> int:
        """Undoes what no fsync covered, as a power cut may. Returns the number of changes.

        The machine must be dead. Files are only appended to, so truncation undoes a write.
        """
        changes = find_unsynced_changes(self.journal_path.read_bytes())
        for change in changes:
            with contextlib.suppress(FileNotFoundError):
                if change.event == "write":
                    os.truncate(
                        change.path, min(int(change.details[0]), change.path.stat().st_size)
                    )
        for change in reversed(changes):
            with contextlib.suppress(FileNotFoundError):
                if change.event == "rename":
                    change.path.rename(change.details[0])
                if change.event != "write" and change.details[-1]:
                    Path(change.details[-1]).rename(change.path)
        self.clear_journal()
        return len(changes)
