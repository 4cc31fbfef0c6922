"""A pytest plugin that adds the servers' last log lines to the report of a failed test.

CI deletes the tests' files, so the cause of a rare failure would otherwise be lost.
"""

import contextlib
import re
from collections.abc import Generator
from pathlib import Path

import pytest

MAX_LINE_COUNT = 200
MAX_LINE_LENGTH = 400
MAX_SETUP_SECONDS = 60
# etcd's lines in a coordinator's log have another format.
SERVER_LINE = re.compile(r"^\d{4}-\d\d-\d\dT.*", re.MULTILINE)


def format_log_tail(base_directory: Path, start_time: float) -> str:
    """Merges the logs that have changed since the Unix time `start_time`, in order of time."""
    lines = [
        f"{line[:MAX_LINE_LENGTH]} ({path.name})"
        for pattern in ("*/logs/*.log", "*/*/logs/*.log")
        for path in {path.resolve() for path in base_directory.glob(pattern)}
        if path.stat().st_mtime >= start_time
        for line in SERVER_LINE.findall(path.read_text(errors="replace"))
    ]
    return "\n".join(sorted(lines)[-MAX_LINE_COUNT:])


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        base_directory = item.config._tmp_path_factory.getbasetemp()  # type: ignore[attr-defined]
        # Another process may delete a file meanwhile.
        with contextlib.suppress(OSError):
            text = format_log_tail(base_directory, call.start - MAX_SETUP_SECONDS)
            report.sections.append(("Server logs", text))
    return report
