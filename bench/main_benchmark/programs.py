"""The programs of the build that is measured, and this checkout's tools."""

import functools
import hashlib
import os
from pathlib import Path

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program

# The generator, the expected answers and the emulator are the same for every build.
TOOL_DIRECTORY = get_program_path().parent


def select_programs(directory: Path | None) -> None:
    """Makes get_program_path() and Cluster use the programs in `directory`."""
    if directory:
        os.environ["FIDELIS_BIN_DIRECTORY"] = str(directory.resolve())


@functools.cache
def filter_known_option(command: str, option: str) -> tuple[str, ...]:
    """Returns `option`, unless the measured build's `command` lacks it."""
    help_text = run_program(get_program_path(), *command.split(), "--help").stdout
    return (option,) if option.partition("=")[0] in help_text else ()


def get_client_path(cache_directory: Path) -> Path:
    """For another checkout's build/release/bin, compiles fidelis-client with its library."""
    build_directory = get_program_path().parents[1]
    if build_directory == TOOL_DIRECTORY.parent:
        return TOOL_DIRECTORY / "fidelis-client"
    source_paths = [
        *sorted(REPOSITORY_DIRECTORY.glob("bench/client/*")),
        *sorted(REPOSITORY_DIRECTORY.glob("bench/checksum/*.h")),
        *sorted(build_directory.glob("../../include/fidelis/*.h")),
    ]
    digest = hashlib.sha256(b"".join(bytes(path) + path.read_bytes() for path in source_paths))
    client_path = cache_directory / f"fidelis-client-{digest.hexdigest()[:16]}"
    if not client_path.exists():
        run_program(
            *("clang++-19", "-std=c++20", "-O3", "-DNDEBUG", "-march=x86-64-v2", "-o", client_path),
            *(f"-I{REPOSITORY_DIRECTORY}", f"-I{build_directory}/../../include"),
            *(path for path in source_paths if path.suffix == ".cc"),
            *(f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lfidelis", "-lisal"),
        )
    return client_path
