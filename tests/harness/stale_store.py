"""Stores in which 727122b has issued one stripe index to two writers of a part.

The tests in tests/fault that name the archives of format 2 have written them, and
tests/fixtures/write_erased_stale_stores.py those of format 3.
"""

import contextlib
import shutil

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.stored_deployment import lock_fixed_ports, restore_deployment

# The machine count and the first port of each archive.
STORES = {
    "stale_tiles": (9, 8700),
    "stale_tile_and_parity": (9, 5700),
    "three_stale_chunks": (10, 10100),
}


class StaleStore(Cluster):
    def __init__(self, directory, name, stored_format):
        options = {"maintenance.erasure_delay_seconds": 1}
        super().__init__(directory, STORES[name][0], coordinator_options=options)
        restore_deployment(get_archive_path(name, stored_format), directory)
        names = (directory / "stale_chunks.txt").read_text().split()
        self.stale_paths = [directory / name for name in names]

    def list_own_chunks(self, pattern):
        """Returns the batch's files of the reissued stripe; `pattern` starts with the slot."""
        stripe_index = self.stale_paths[0].name.split("-")[1]
        paths = self.directory.glob(f"machines/*/chunks/*/*-{stripe_index}-{pattern}.chunk")
        return set(paths) - set(self.stale_paths)

    def start_without_holders(self, paths):
        machines = set(self.get_machine_names()) - list_holders(paths)
        self.start_cluster("--no-wait", "--only", ",".join(sorted(machines)))

    def commit_and_erase(self, sample):
        """Leaves the holders of the stale chunks down."""
        self.start_without_holders(self.stale_paths)
        if not self.run_command("batches").stdout:
            self.ingest_batch("week", "--commit")
        self.run_command("withdraw", "--yes", sample)

        def is_erased():
            erasure = self.get_status()["erasure"]
            return erasure["pending_stripe_count"] == erasure["pending_deletion_count"] == 0

        wait_until(is_erased)

    def delete_catalog(self):
        # Twice, because a coordinator may start an etcd member during the first pass.
        for _ in range(2):
            self.kill_machines(self.get_machine_names())
        for path in self.directory.glob("machines/*/etcd"):
            shutil.rmtree(path)

    def recover_catalog(self, *options, check=True):
        return self.run_command("admin", "recover-catalog", *options, check=check).stderr

    def list_calls(self, sample):
        """Returns the GT values of `sample`, after comparing the layouts."""
        rows, other_rows = (
            self.view_records("-H", "-s", sample, f"--layout={layout}")
            for layout in ("sample", "position")
        )
        assert rows == other_rows
        return [row.split()[9].split(":")[0] for row in rows]


def list_holders(paths):
    return {path.parents[2].name for path in paths}


def get_archive_path(name, stored_format):
    return REPOSITORY_DIRECTORY / f"tests/fixtures/format-{stored_format}/{name}.tar.xz"


@contextlib.contextmanager
def restore_stale_store(directory, name, stored_format=2):
    with lock_fixed_ports(STORES[name][1]):
        store = StaleStore(directory, name, stored_format)
        try:
            yield store
        finally:
            store.stop_cluster()
