"""Restores the stores of earlier versions in tests/fixtures, or writes them (harness/modes.py)."""

import contextlib

import pytest
from network import enter_private_network

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.modes import IS_CONTROL, WRITES_FIXTURE
from harness.record_store import RecordStore
from harness.stored_deployment import (
    FIRST_PORT,
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)


def get_archive_path(name):
    return REPOSITORY_DIRECTORY / "tests/fixtures" / f"{name}.tar.xz"


@contextlib.contextmanager
def reserve_fixed_ports(first_port=FIRST_PORT):
    """In a private network namespace, which needs root, a test waits for no other test's ports."""
    with (
        enter_private_network() as is_private,
        contextlib.nullcontext() if is_private else lock_fixed_ports(first_port),
    ):
        yield


def load_earlier_store(cluster, exit_stack, archive_name, fill_store, first_port=FIRST_PORT):
    """Leaves `cluster` stopped, with what `fill_store(cluster)` wrote under the earlier version.

    In the control mode, the present programs write it instead.
    """
    exit_stack.enter_context(reserve_fixed_ports(first_port))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if not (IS_CONTROL or WRITES_FIXTURE):
        cluster.directory.mkdir()
        restore_deployment(get_archive_path(archive_name), cluster.directory)
        return
    assign_fixed_ports(cluster, first_port)
    with cluster:
        fill_store(cluster)
    if WRITES_FIXTURE:
        archive_deployment(cluster.directory, get_archive_path(archive_name))
        pytest.skip(f"wrote {archive_name}")


def start_earlier_store(directory, exit_stack, archive_name, fill_store):
    """As load_earlier_store, but `fill_store` takes a RecordStore, which is returned running."""
    store = RecordStore(Cluster(directory / "cluster"), directory)

    def fill_cluster(cluster):
        fill_store(store)
        cluster.wait_for_chunks()

    load_earlier_store(store.cluster, exit_stack, archive_name, fill_cluster)
    exit_stack.enter_context(store.cluster)
    return store
