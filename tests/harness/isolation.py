"""A pytest plugin that runs each test with one of its marks in a new pytest process."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

MARKS = {
    "own_process": "the test changes its process, as by signals, limits or CPU affinity",
    "mount_namespace": "as own_process, in a private mount namespace",
}
# Longer than any test's timeout. It ends a process that hangs outside the interpreter.
PROCESS_TIMEOUT_SECONDS = 1560


class ReportWriter:
    """Passes the reports of the child process to its parent."""

    def __init__(self, config, path):
        self.config = config
        self.path = path

    def pytest_runtest_logreport(self, report):
        data = self.config.hook.pytest_report_to_serializable(config=self.config, report=report)
        with self.path.open("a") as file:
            print(json.dumps(data), file=file)


def pytest_addoption(parser):
    parser.addoption("--child-report-path", type=Path, help="set in the process of a marked test")


def pytest_configure(config):
    for name, description in MARKS.items():
        config.addinivalue_line("markers", f"{name}: {description}")
    if path := config.getoption("child_report_path"):
        config.pluginmanager.register(ReportWriter(config, path))


def run_child_process(item):
    """Returns the test's reports, and a failure if the process did not end normally."""
    config = item.config
    directory = Path(tempfile.mkdtemp(prefix="child", dir=config._tmp_path_factory.getbasetemp()))
    report_path = directory / "reports.jsonl"
    report_path.touch()
    command = ["timeout", "--foreground", "--signal=KILL", str(PROCESS_TIMEOUT_SECONDS)]
    if item.get_closest_marker("mount_namespace"):
        command += ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]
    command += [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", item.nodeid]
    command += [f"--basetemp={directory / 'tmp'}", f"--child-report-path={report_path}"]
    # A pipe would stay open in any process that the test leaves running.
    with (directory / "output.txt").open("w") as output:
        exit_code = subprocess.call(command, cwd=config.rootpath, stdout=output, stderr=output)
    reports = [
        config.hook.pytest_report_from_serializable(config=config, data=json.loads(line))
        for line in report_path.read_text().splitlines()
    ]
    for report in reports:
        # JSON has turned the location and reason of a skip into a list.
        if isinstance(report.longrepr, list):
            report.longrepr = tuple(report.longrepr)
    is_complete = any(report.when == "teardown" for report in reports)
    if not is_complete or exit_code != int(any(report.failed for report in reports)):
        message = f"{exit_code=}\n" + (directory / "output.txt").read_text(errors="replace")
        reports.append(pytest.TestReport(item.nodeid, item.location, {}, "failed", message, "call"))
    return reports


@pytest.hookimpl(tryfirst=True)
def pytest_timeout_set_timer(item):
    """The child process applies the timeout, so that it stops its cluster."""
    return needs_child_process(item) or None


def needs_child_process(item):
    is_child = item.config.getoption("child_report_path") is not None
    return not is_child and any(map(item.get_closest_marker, MARKS))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    if not needs_child_process(item):
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    reports = run_child_process(item)
    # An earlier test of this module may have left the module's fixtures running in this process.
    call = pytest.CallInfo.from_call(
        lambda: item.session._setupstate.teardown_exact(nextitem), "teardown"
    )
    if call.excinfo:
        reports.append(pytest.TestReport.from_item_and_call(item, call))
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
