"""Runs a command under strace, to fail its system calls or to lose what it has not synced."""

import os
import re
import shutil
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import run_program

FILE_CALLS = (
    *("openat", "newfstatat", "getdents64", "read", "pread64", "pwrite64"),
    *("fsync", "close", "mkdir", "rename", "unlink", "rmdir"),
)


@dataclass(frozen=True)
class FileCall:
    name: str
    # Those below the traced directory, in the order of the arguments.
    paths: tuple[Path, ...]
    text: str

    def has_failed(self) -> bool:
        return " = -1 " in self.text or self.text.endswith("= ?")


@dataclass
class TracedRun:
    result: subprocess.CompletedProcess[str]
    calls: list[FileCall]

    def has_injected_fault(self) -> bool:
        return any("(INJECTED)" in call.text for call in self.calls)


def parse_trace(text: str, directory: Path) -> list[FileCall]:
    """Returns the calls that concern `directory`, in the order in which they returned."""
    calls = []
    unfinished_calls = {}
    for line in text.splitlines():
        thread_id, call = line.split(maxsplit=1)
        if call.endswith("<unfinished ...>"):
            unfinished_calls[thread_id] = call
            continue
        if call.startswith("<..."):
            call = unfinished_calls.pop(thread_id) + call
        if paths := re.findall(rf'["<]({re.escape(str(directory))}(?:/[^">]*)?)[">]', call):
            calls.append(FileCall(call.partition("(")[0], tuple(map(Path, paths)), call))
    return calls


def run_traced(
    cluster: Cluster,
    directory: Path,
    arguments: Iterable[object],
    *,
    injection: str = "",
    paths: Iterable[Path] = (),
    environment: dict[str, str] | None = None,
) -> TracedRun:
    """`injection` is for strace's --inject, which counts each thread's calls on `paths`."""
    trace_path = directory.with_name("trace")
    options = ["-fqqy", "-s0", "--seccomp-bpf", f"-o{trace_path}", f"-e{','.join(FILE_CALLS)}"]
    options += [f"--trace-path={path}" for path in paths]
    options += [f"--inject={injection}"] if injection else []
    command = cluster.make_command(arguments)
    result = run_program(
        "strace", *options, *command, env=environment or cluster.environment, check=False
    )
    return TracedRun(result, parse_trace(trace_path.read_text(), directory))


def drop_unsynced_changes(calls: Iterable[FileCall]) -> int:
    """Loses the writes and new names that no fsync has followed, and returns their count.

    Every deletion stays, as it may after a power cut.
    """
    written_paths: set[Path] = set()
    created_paths: set[Path] = set()
    for call in calls:
        path = call.paths[0]
        if call.has_failed():
            continue
        if call.name == "fsync":
            written_paths.discard(path)
            created_paths = {other for other in created_paths if other.parent != path}
        elif call.name == "pwrite64":
            written_paths.add(path)
        elif call.name == "mkdir" or "O_EXCL" in call.text:
            created_paths.add(path)
        elif call.name == "rename":
            created_paths.add(call.paths[1])
            if path in written_paths:
                written_paths.add(call.paths[1])
    changed_paths = [path for path in written_paths | created_paths if path.exists()]
    for path in sorted(changed_paths, reverse=True):
        if path not in created_paths:
            os.truncate(path, 0)
        elif path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    return len(changed_paths)
