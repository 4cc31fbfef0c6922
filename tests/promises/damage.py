"""Damages the files of one machine."""

import os
import random
import shutil
from pathlib import Path

from harness import run_program

# Patterns below a machine's data directory.
FILE_KINDS = {
    "chunks": ["chunks/*/*.chunk"],
    "commit-records": ["chunks/*/records/*"],
    "node-identity": ["chunks/*/identity.toml", "chunks/*/owner", "chunks/*/records.migrated"],
    "access-and-tombstones": ["**/access_state", "chunks/*/tombstones.log", "etcd_revocations.crl"],
    "etcd-database": ["etcd/**/snap/*"],
    "etcd-wal": ["etcd/**/wal/*.wal"],
    "etcd-membership": ["etcd_membership.pb"],
    "all-files": ["**/*"],
}
CREDENTIAL_PATTERNS = ["*.crt", "*.key", "listed_keys"]
METHODS = ("flip", "truncate", "delete", "zero", "swap", "stale", "foreign")


def copy_directory(source: Path, target: Path) -> None:
    """etcd preallocates its log, so the copy is sparse. It omits the pid files."""
    shutil.rmtree(target, ignore_errors=True)
    target.parent.mkdir(parents=True, exist_ok=True)
    run_program("cp", "--archive", "--sparse=always", source, target)
    for path in target.glob("*.pid"):
        path.unlink()


def list_files(directory: Path, patterns: list[str]) -> list[Path]:
    paths = {path for pattern in patterns for path in directory.glob(pattern)}
    return sorted(path for path in paths if path.is_file() and path.suffix != ".pid")


def damage_file(generator: random.Random, path: Path, method: str, other_path: Path) -> bool:
    """`other_path` has the content for swap, stale and foreign. Returns whether `path` changed."""
    try:
        content = path.read_bytes()
        # Preallocated zeros at the end are never read.
        size = len(content.rstrip(b"\0"))
        if method == "delete":
            path.unlink()
            return True
        if method in ("swap", "stale", "foreign"):
            replacement = other_path.read_bytes()
            with path.open("r+b") as file:
                file.write(replacement)
                file.truncate()
            return replacement != content
        if size == 0:
            return False
        if method == "truncate":
            os.truncate(path, generator.randrange(size))
            return True
        with path.open("r+b") as file:
            for offset in generator.choices(range(size), k=generator.choice([1, 1, 4, 40])):
                flipped_byte = bytes([content[offset] ^ 1 << generator.randrange(8)])
                zeros = bytes(min(512, size - offset))
                os.pwrite(file.fileno(), flipped_byte if method == "flip" else zeros, offset)
        return True
    except FileNotFoundError:
        return False


def damage_files(
    generator: random.Random, directory: Path, patterns: list[str], method: str, source: Path
) -> int:
    """Damages all or some matching files, and returns their number.

    `source` is the old or foreign copy of `directory`. Its files that `directory` lacks are added.
    """
    paths = list_files(directory, patterns)
    share = generator.choice([1, 1, 0.3])
    damaged_count = 0
    for path in generator.sample(paths, max(min(1, len(paths)), round(share * len(paths)))):
        is_swap = method == "swap"
        other_path = generator.choice(paths) if is_swap else source / path.relative_to(directory)
        damaged_count += damage_file(generator, path, method, other_path)
    for path in list_files(source, patterns) if method in ("stale", "foreign") else []:
        target = directory / path.relative_to(source)
        if target.parent.is_dir() and not target.exists():
            run_program("cp", "--sparse=always", path, target, check=False)
            damaged_count += 1
    return damaged_count
