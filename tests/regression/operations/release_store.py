"""Stores of version 0.1.0, which tests/fixtures/release-0.1.0 has under their script's name.

`SCRIPT --write-fixture` writes one, with the programs of 0.1.0 in $FIDELIS_BIN_DIRECTORY.
"""

import sys
from pathlib import Path

from common import IS_CONTROL

from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)

WRITES_FIXTURE = "--write-fixture" in sys.argv


def get_archive_path(suffix=""):
    name = f"{Path(sys.argv[0]).stem}{suffix}.tar.xz"
    return Path(__file__).parents[2] / "fixtures/release-0.1.0" / name


def load_release_store(cluster, exit_stack, fill_store, first_port, suffix=""):
    """Leaves `cluster` stopped, with what `fill_store(cluster)` wrote under 0.1.0.

    With --control, the present programs write it instead.
    """
    exit_stack.enter_context(lock_fixed_ports(first_port))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if not (IS_CONTROL or WRITES_FIXTURE):
        cluster.directory.mkdir()
        restore_deployment(get_archive_path(suffix), cluster.directory)
        return
    assign_fixed_ports(cluster, first_port)
    with cluster:
        fill_store(cluster)
    if WRITES_FIXTURE:
        archive_deployment(cluster.directory, get_archive_path(suffix))
        sys.exit()
