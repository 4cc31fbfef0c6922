"""Finds the kinds of files in a machine's directories, and damages or replaces them."""

import contextlib
import os
import random
import re
from collections import defaultdict
from pathlib import Path

from corruption import flip_bit

from harness import run_program

SECTOR_BYTES = 512
# Numbers, dates and digests.
VARIABLE_NAME_PART = re.compile(r"(?:[0-9a-f]{8,}|\d+)(?:[-.](?:[0-9a-f]{8,}|\d+))*")
# The key of a revision in etcd's database: two big-endian numbers around an underscore.
REVISION_KEY = re.compile(rb"\0{6}(?!\0\0).._\0{7}.", re.DOTALL)


def list_file_kinds(directory: Path) -> dict[str, list[Path]]:
    """Groups the files below `directory` by kind, such as "records/event.*.record"."""
    kinds = defaultdict(list)
    for parent, _, names in os.walk(directory):
        prefix = "" if Path(parent) == directory else Path(parent).name + "/"
        # Pid files belong to `cluster up`, and no server reads them.
        for name in (name for name in names if not name.endswith(".pid")):
            kinds[VARIABLE_NAME_PART.sub("*", prefix + name)].append(Path(parent, name))
    return {kind: sorted(kinds[kind]) for kind in sorted(kinds)}


def copy_path(source: Path, destination: Path) -> None:
    """Keeps the copy sparse, because etcd preallocates 128 MB."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    run_program("cp", "--archive", "--sparse=always", "--no-target-directory", source, destination)


def choose_used_offset(path: Path, generator: random.Random) -> int:
    """Returns an offset before the zeros that the file ends with, or 0."""
    return generator.randrange(len(path.read_bytes().rstrip(b"\0")) or 1)


def overwrite_sector(path: Path, generator: random.Random) -> None:
    offset = choose_used_offset(path, generator) // SECTOR_BYTES * SECTOR_BYTES
    size_bytes = min(SECTOR_BYTES, path.stat().st_size - offset)
    with path.open("r+b", buffering=0) as file:
        former_bytes = os.pread(file.fileno(), size_bytes, offset)
        new_bytes = bytes(byte ^ generator.randint(1, 255) for byte in former_bytes)
        os.pwrite(file.fileno(), new_bytes, offset)


def flip_random_bit(path: Path, generator: random.Random) -> None:
    flip_bit(path, choose_used_offset(path, generator), 1 << generator.randrange(8))


def truncate_used_bytes(path: Path, generator: random.Random) -> None:
    os.truncate(path, choose_used_offset(path, generator))


def flip_revision_key(database_path: Path, generator: random.Random) -> None:
    """Flips the top bit of a recent revision's keys, which no checksum of etcd covers."""
    keys = list(REVISION_KEY.finditer(database_path.read_bytes()))
    revision = generator.choice(sorted({key[0][:8] for key in keys})[-40:])
    for key in keys:
        if key[0].startswith(revision):
            flip_bit(database_path, key.start(), 0x80)


def replace_files(directory: Path, source_directory: Path, kind: str) -> bool:
    """Gives `directory` the files of `kind` that `source_directory` has, and no others.

    Returns whether anything changed.
    """
    surplus_paths = set(list_file_kinds(directory).get(kind, []))
    has_changed = False
    for source in list_file_kinds(source_directory).get(kind, []):
        path = directory / source.relative_to(source_directory)
        if surplus_paths and not path.parent.exists():
            # etcd's directory is named after its epoch.
            path = max(surplus_paths).with_name(source.name)
        surplus_paths.discard(path)
        has_changed |= replace_content(path, source)
    for path in surplus_paths:
        path.unlink()
    return has_changed or bool(surplus_paths)


def replace_content(path: Path, source: Path) -> bool:
    """Returns whether `path` differed from `source`."""
    with contextlib.suppress(FileNotFoundError):
        if path.read_bytes() == source.read_bytes():
            return False
    copy_path(source, path)
    return True
