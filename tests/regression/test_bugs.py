"""Runs the scripts that bugs.toml lists, each in its own process.

A script exits with 0 if its promise holds, with 1 if it shows its bug, and with 2 if it did not
reach its trigger. With `--control` it leaves the trigger out.
"""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
ROOT = DIRECTORY.parents[1]
BUGS = tomllib.loads((DIRECTORY / "bugs.toml").read_text())
TIMEOUT_SECONDS = 900
# An uncaught exception exits with 1 too, but prints no such line.
VIOLATION_LINE = re.compile(r"^(BUG|violation)\b", re.IGNORECASE | re.MULTILINE)
NAMESPACE_ERROR = re.compile(r"cannot create a [a-z ]*namespace")


class PromiseViolationError(Exception):
    """A script reached its trigger and showed its bug."""


def list_script_parameters():
    for bug_id, bug in sorted(BUGS.items(), key=lambda item: not item[1].get("is_slow")):
        marks = []
        if status := bug.get("status"):
            is_strict = {"open": True, "intermittent": False}[status]
            marks.append(
                pytest.mark.xfail(reason=bug_id, raises=PromiseViolationError, strict=is_strict)
            )
        for script in bug["scripts"] + bug.get("fixed_scripts", []):
            test_id = f"{bug_id}-{script.split('/')[1].replace('.py', '').replace(' ', '')}"
            yield pytest.param(script, id=test_id, marks=marks if script in bug["scripts"] else [])


@pytest.mark.parametrize("script", list(list_script_parameters()))
def test_promise_holds(script):
    name, *arguments = script.split()
    # SIGINT lets a script stop its cluster.
    command = ["timeout", "--signal=INT", "--kill-after=60", str(TIMEOUT_SECONDS)]
    result = subprocess.run(
        [*command, sys.executable, DIRECTORY / name, *arguments],
        cwd=ROOT,
        env={**os.environ, "PYTHONPATH": f"{ROOT}/tests:{ROOT}/tests/fault"},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )
    if result.returncode == 1 and VIOLATION_LINE.search(result.stdout):
        raise PromiseViolationError(result.stdout)
    if os.geteuid() != 0 and NAMESPACE_ERROR.search(result.stdout):
        pytest.skip("a private network or mount namespace needs root")
    assert result.returncode == 0, result.stdout
