"""Runs the scripts of bench/ as `make bench` does."""

import os
import sys

from harness import REPOSITORY_DIRECTORY, run_program


def run_script(name, *arguments, check=True):
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_DIRECTORY / "tests")}
    path = REPOSITORY_DIRECTORY / "bench" / name
    return run_program(sys.executable, path, *arguments, env=environment, check=check)
