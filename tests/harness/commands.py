"""Finds and runs programs."""

import os
import shlex
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
# Public test files, which are not part of the repository.
SHARED_INPUT_DIRECTORY = REPOSITORY_DIRECTORY.parent / "shared" / "inputs"

T = TypeVar("T")


def get_program_path(name: str = "fidelis") -> Path:
    """Returns a program in $FIDELIS_BIN_DIRECTORY, by default build/release/bin."""
    default_directory = REPOSITORY_DIRECTORY / "build" / "release" / "bin"
    return Path(os.environ.get("FIDELIS_BIN_DIRECTORY", default_directory)).resolve() / name


def run_program(
    *arguments: object, check: bool = True, timeout: float | None = 600, **options: Any
) -> subprocess.CompletedProcess[Any]:
    """Runs a program and captures text. `options` are those of subprocess.run.

    With `check`, a non-zero exit code raises RuntimeError with the program's stderr.
    """
    command = [str(argument) for argument in arguments]
    options = {"text": True, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    result = subprocess.run(command, check=False, timeout=timeout, **options)
    if check and result.returncode != 0:
        raise RuntimeError(
            f"exit code {result.returncode} from {shlex.join(command)}: {result.stderr}"
        )
    return result


def wait_until(condition: Callable[[], T], timeout: float = 60, description: str = "") -> T:
    """Polls until `condition` returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true after timeout={timeout} s: {description or condition}")
        time.sleep(0.05)
    return value
