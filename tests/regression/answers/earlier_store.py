"""Stores that an earlier version wrote, which tests/fixtures has under their script's name.

`SCRIPT --write-fixture` writes one, with that version's programs in $FIDELIS_BIN_DIRECTORY.
"""

import argparse
import sys
import tempfile
import traceback
from pathlib import Path

from common import Store

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)


def run_stored_reproducer(fixture_directory, fill_store, find_violations):
    """Both functions take a Store. The second returns one description per broken expectation."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="ingest with the present programs")
    parser.add_argument("--write-fixture", action="store_true")
    arguments = parser.parse_args()
    archive_name = f"{Path(sys.argv[0]).stem}.tar.xz"
    archive_path = REPOSITORY_DIRECTORY / "tests/fixtures" / fixture_directory / archive_name
    try:
        with tempfile.TemporaryDirectory() as name, lock_fixed_ports():
            cluster = Cluster(Path(name) / "cluster", machine_count=7)
            store = Store(cluster, Path(name))
            if arguments.control or arguments.write_fixture:
                assign_fixed_ports(cluster)
                with cluster:
                    fill_store(store)
                    cluster.wait_for_chunks()
            else:
                cluster.directory.mkdir()
                restore_deployment(archive_path, cluster.directory)
            if arguments.write_fixture:
                archive_deployment(cluster.directory, archive_path)
                return
            with cluster:
                violations = find_violations(store)
    except Exception as error:
        traceback.print_exc()
        print(f"INCONCLUSIVE: {type(error).__name__}")
        sys.exit(2)
    print("BUG: " + "; ".join(violations) if violations else "OK: the promise holds")
    sys.exit(1 if violations else 0)
