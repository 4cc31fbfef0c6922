"""P1, OPS11: a recovery restores an intact batch of format 2 beside stale chunks of its index.

Under 727122b, the writer of a part was killed, and only 2 of its chunks remain, which make its
stripe readable. A recovery without their machines issued the stripe index again, to a part with
other sites. After the commit and the upgrade, those machines return for a recovery.

With --same-sites the part has the same sites and other calls. --one-chunk leaves one stale chunk,
and --control none. --write-fixture needs the programs of 727122b in $FIDELIS_BIN_DIRECTORY.
"""

import sys

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_chunk_machine,
    get_last_line,
    kill_all_machines,
    list_chunk_files,
    run_reproducer,
    try_command,
)

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.literal_batches import write_literal_batch
from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)

HAS_SAME_SITES = "--same-sites" in sys.argv
ARCHIVE_PATH = (
    REPOSITORY_DIRECTORY
    / "tests/fixtures/format-2"
    / f"stale_chunks_of_{'same' if HAS_SAME_SITES else 'other'}_sites.tar.xz"
)


def start_without_holders(cluster, stale_paths):
    machines = set(cluster.get_machine_names()) - set(map(get_chunk_machine, stale_paths))
    cluster.start_cluster("--no-wait", "--only", ",".join(sorted(machines)))


def write_fixture(cluster, directory):
    def ingest_part(number, record, check=True):
        path = write_literal_batch(directory / "part.vcf", ["A"], [record])
        cluster.run_command("ingest", "--batch=week", f"--part={number}/2", path, check=check)

    def recover_catalog(stale_paths):
        delete_etcd_data(cluster)
        start_without_holders(cluster, stale_paths)
        cluster.run_command("admin", "recover-catalog")

    assign_fixed_ports(cluster)
    cluster.start_cluster()
    ingest_part(1, "100 A G . . GT 0/1")
    recover_catalog([])
    cluster.wait_for_chunks()
    former_paths = set(list_chunk_files(cluster))
    (directory / "ingest.stripe_written").write_text("kill")
    ingest_part(2, f"{200 if HAS_SAME_SITES else 300} A G . . GT 0/1", check=False)
    assert (directory / "ingest.stripe_written.hit").exists()
    kill_all_machines(cluster)
    new_paths = sorted(set(list_chunk_files(cluster)) - former_paths, key=lambda path: path.name)
    stale_paths = new_paths[:2]
    for path in new_paths[2:]:
        path.unlink()
    recover_catalog(stale_paths)
    ingest_part(2, "200 A G . . GT 1/1")
    cluster.ingest_batch("week", "--commit", wait=True)
    cluster.stop_cluster()
    names = [path.name for path in list_chunk_files(cluster)]
    assert all(names.count(path.name) == 2 for path in stale_paths), "no index was issued twice"
    (cluster.directory / "stale_chunks.txt").write_text(
        "".join(f"{path.relative_to(cluster.directory)}\n" for path in stale_paths)
    )
    archive_deployment(cluster.directory, ARCHIVE_PATH)


def check_promise(directory, exit_stack):
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    cluster = Cluster(directory / "cluster", 9, environment=environment)
    exit_stack.enter_context(lock_fixed_ports())
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if "--write-fixture" in sys.argv:
        write_fixture(cluster, directory)
        return False, f"wrote {ARCHIVE_PATH.name}"
    cluster.directory.mkdir()
    restore_deployment(ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    for path in stale_paths[0 if IS_CONTROL else 1 if "--one-chunk" in sys.argv else 2 :]:
        path.unlink()
    start_without_holders(cluster, stale_paths)
    cluster.wait_for_chunks()
    delete_etcd_data(cluster)
    cluster.start_cluster("--no-wait")
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode != 0:
        return True, get_last_line(result.stderr)
    cluster.wait_for_chunks()
    calls = {
        tuple(
            row.split()[-1]
            for row in cluster.run_command("view", "-H", f"--layout={layout}").stdout.splitlines()
        )
        for layout in ("sample", "position")
    }
    return calls != {("0/1", "1/1")}, f"the recovery has succeeded: {calls=}"


run_reproducer(check_promise)
