"""A pytest plugin that orders the queue of `--dist loadgroup`, and records durations."""

from collections import Counter
from pathlib import Path

import pytest

# The longer tests of one run. An outdated entry changes only the order.
EXPECTED_DURATIONS_PATH = Path(__file__).parents[1] / "durations.tsv"
# Of a test without an entry, by its directory.
DEFAULT_DURATIONS = {"fault": 60, "bench": 30}


def pytest_addoption(parser):
    parser.addoption("--durations-path", type=Path, help="write each test's seconds to this file")


def read_expected_durations():
    rows = (line.split("\t") for line in EXPECTED_DURATIONS_PATH.read_text().splitlines())
    return {node_id: float(seconds) for seconds, node_id in rows}


def get_group_name(item):
    """The tests that share a module's cluster form one group, which runs on one worker."""
    if "start_module_cluster" in item.fixturenames or item.get_closest_marker("shares_cluster"):
        return item.nodeid.partition("::")[0]
    return item.nodeid


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Puts the longest groups first, so that no worker starts one when the others finish."""
    if not hasattr(config, "workerinput"):
        return
    durations = read_expected_durations()
    group_seconds = Counter()
    for item in items:
        item.add_marker(pytest.mark.xdist_group(get_group_name(item)))
        default_seconds = DEFAULT_DURATIONS.get(item.path.parent.name, 4)
        group_seconds[get_group_name(item)] += durations.get(item.nodeid, default_seconds)
    items.sort(key=lambda item: (-group_seconds[get_group_name(item)], get_group_name(item)))


def pytest_terminal_summary(terminalreporter, config):
    if not (path := config.getoption("durations_path")):
        return
    durations = Counter()
    for reports in terminalreporter.stats.values():
        for report in reports:
            if isinstance(report, pytest.TestReport):
                durations[report.nodeid] += report.duration
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{value:.1f}\t{key}\n" for key, value in sorted(durations.items())))
