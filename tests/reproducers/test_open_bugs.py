"""Runs the script of each open bug that has no test in the module of its subject.

A script exits with 1 if its bug shows, with 0 if the promise holds, and with 2 if it has not
reached its trigger. With `--control` it leaves the trigger out. A fix replaces the script by a
regression test.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.commands import REPOSITORY_DIRECTORY, SHARED_INPUT_DIRECTORY, run_program
from harness.errors import PromiseViolationError, TriggerError
from harness.modes import IS_CONTROL

DIRECTORY = Path(__file__).parent
DETERMINISTIC_SCRIPTS = {
    "S84": "known/erased_batch_keeps_names_on_disks.py",
}
# Whether these reach their triggers depends on timing, so their marks are not strict.
TIMING_DEPENDENT_SCRIPTS = {}
SCRIPTS = DETERMINISTIC_SCRIPTS | TIMING_DEPENDENT_SCRIPTS
BUG_IDS_NEEDING_ROOT = []


def make_parameter(bug_id):
    is_strict = bug_id in DETERMINISTIC_SCRIPTS
    errors = PromiseViolationError if is_strict else (PromiseViolationError, TriggerError)
    mark = pytest.mark.xfail(not IS_CONTROL, reason=bug_id, raises=errors, strict=is_strict)
    return pytest.param(bug_id, marks=mark)


@pytest.mark.parametrize("bug_id", [make_parameter(bug_id) for bug_id in SCRIPTS])
def test_promise_holds(directory, bug_id):
    path = DIRECTORY / SCRIPTS[bug_id]
    if bug_id in BUG_IDS_NEEDING_ROOT and os.geteuid() != 0:
        pytest.skip("the script needs root")
    if "shared/inputs" in path.read_text() and not SHARED_INPUT_DIRECTORY.exists():
        pytest.skip("the public test files are absent")
    module_directories = [DIRECTORY, DIRECTORY.parent, DIRECTORY.parent / "fault"]
    environment = {"PYTHONPATH": ":".join(map(str, module_directories)), "TMPDIR": str(directory)}
    # SIGINT lets a script stop its cluster. A pipe would stay open in any server that remains.
    with (directory / "output.txt").open("w") as output:
        result = run_program(
            *("timeout", "--signal=INT", "--kill-after=60", 600, sys.executable, path),
            *(["--control"] if IS_CONTROL else []),
            check=False,
            timeout=None,
            cwd=REPOSITORY_DIRECTORY,
            env=os.environ | environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    text = (directory / "output.txt").read_text(errors="replace")
    # An uncaught exception exits with 1 too.
    if result.returncode == 1 and "\nfault: " in f"\n{text}":
        raise PromiseViolationError(text[-2000:])
    if result.returncode != 0:
        raise TriggerError(f"exit_code={result.returncode}: {text[-4000:]}")
