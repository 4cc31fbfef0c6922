"""Fixtures that start real clusters."""

import contextlib
import os
import re
import shutil
import signal

import pytest

from harness import Cluster, run_program
from harness.reused_cluster import ReusedCluster

pytest_plugins = ["harness.failure_logs", "harness.isolation", "harness.scheduling"]

SANITIZER_MARKERS = ("Sanitizer: ", "runtime error: ", "invariant violated")


def pytest_configure(config):
    config.addinivalue_line("markers", "shares_cluster: the test only ingests and queries")
    # A shell starts a background job with SIGINT ignored, which the tests' processes would inherit.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # With automatic scheduling groups, all workers and their clients would otherwise share the CPU
    # time of one server.
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    try:
        return (yield)
    except Exception as error:
        if os.geteuid() != 0 and re.search(r"cannot create a [a-z ]*namespace", str(error)):
            pytest.skip("a private network or mount namespace needs root")
        raise


def check_server_logs(directory):
    """Fails if a server with a log below `directory` hit a sanitizer or an invariant."""
    for path in sorted(directory.glob("**/logs/**/*.log")):
        # etcd writes to its coordinator's log, and its Go runtime may panic on a damaged file.
        text = path.read_text(errors="replace").replace("panic: runtime error: ", "panic: ")
        for marker in SANITIZER_MARKERS:
            assert marker not in text, f"{path}: {text[text.index(marker) :][:4000]}"


@contextlib.contextmanager
def run_checked_cluster(directory, cluster_type=Cluster, **options):
    with cluster_type(directory, **options) as cluster:
        yield cluster
    shutil.rmtree(directory / "machines", ignore_errors=True)
    check_server_logs(directory)


@contextlib.contextmanager
def open_cluster_factory(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start_cluster(directory=None, **options):
            directory = directory or tmp_path_factory.mktemp("cluster")
            return stack.enter_context(run_checked_cluster(directory, **options))

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that takes Cluster's options and returns a cluster that runs for this test."""
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """As start_cluster, for a cluster that the tests of a module share."""
    with open_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def reused_cluster(start_module_cluster):
    return start_module_cluster(cluster_type=ReusedCluster)


@pytest.fixture
def cluster(request, start_cluster):
    """An empty cluster of 7 machines. A module's tests with the mark shares_cluster use one."""
    if not request.node.get_closest_marker("shares_cluster"):
        return start_cluster()
    cluster = request.getfixturevalue("reused_cluster")
    request.addfinalizer(cluster.withdraw_batches)
    return cluster


@pytest.fixture
def directory(tmp_path_factory):
    """For a test's inputs and its own clusters. Their logs are checked, and only they are kept.

    Unlike tmp_path, it omits the test's name, which a check of an error message could match.
    """
    path = tmp_path_factory.mktemp("tmp")
    yield path
    run_program("find", path, "-type", "f", "!", "-path", "*/logs/*", "-delete", check=False)
    check_server_logs(path)


@pytest.fixture
def exit_stack(directory):
    """Is closed before the logs in `directory` are checked."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def variant(request):
    """The words of an indirect parameter such as "drop+standby"."""
    return request.param.split("+")
