"""Fixtures that start real clusters."""

import contextlib
import os
import shutil
import signal

import pytest

from harness import Cluster

SANITIZER_MARKERS = ("Sanitizer: ", "runtime error: ", "invariant violated")
LONG_TEST_FILES = ("test_permanent_losses.py", "test_random_faults.py")


def pytest_configure():
    # A shell starts a background job with SIGINT ignored, which the tests' processes would inherit.
    signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_modifyitems(items):
    """Puts the longest tests at the start of different workers' shares, so that none runs last."""
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long_items = [item for item in items if item.path.name in LONG_TEST_FILES]
    items[:] = [item for item in items if item.path.name not in LONG_TEST_FILES]
    share_size = (len(items) + len(long_items)) / worker_count
    for index, item in enumerate(long_items):
        items.insert(round(index * share_size), item)


@contextlib.contextmanager
def run_checked_cluster(directory, **options):
    """Runs a cluster, and fails afterwards if a server hit a sanitizer or an invariant."""
    with Cluster(directory, **options) as cluster:
        yield cluster
    shutil.rmtree(directory / "machines", ignore_errors=True)
    for path in sorted((directory / "logs").rglob("*.log")):
        # etcd writes to its coordinator's log, and its Go runtime may panic on a damaged file.
        text = path.read_text(errors="replace").replace("panic: runtime error: ", "panic: ")
        for marker in SANITIZER_MARKERS:
            assert marker not in text, f"{path}: {text[text.index(marker) :][:4000]}"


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


@pytest.fixture
def cluster(start_cluster):
    """An empty cluster of 7 machines."""
    return start_cluster()
