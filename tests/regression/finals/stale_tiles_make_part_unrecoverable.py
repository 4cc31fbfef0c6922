"""P1, OPS11: a recovery restores a part of format 2 beside a readable stale stripe of its index.

Under 727122b, a part's writer was killed, and 3 chunks remain of its stripe with the tiles of the
samples A to C. A recovery without their machines issued the index again, to that part with other
calls. After the upgrade and the commit, those machines return for a recovery.

--uncommitted  The commit follows the recovery.
--degraded     The part's own stripe has only 3 chunks, like the stale one.
--withdraw=C   The stripe is erased, and keeps the tiles of A and B, which both writers share.
--withdraw=D   Only the part's other stripe is erased, so the file digests cannot be recomputed.
--repeat       A refusal must delete no chunk, and is repeated without the stale chunks' machines.
--control      No stale chunk remains.

--write-fixture needs the programs of 727122b in $FIDELIS_BIN_DIRECTORY.
"""

import sys

from regression.record.common import (
    IS_CONTROL,
    delete_etcd_data,
    get_chunk_machine,
    get_last_line,
    kill_all_machines,
    list_chunk_files,
    run_reproducer,
    try_command,
)

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/stale_tiles.tar.xz"
FIRST_PORT = 8700
WITHDRAWN_NAMES = [name for name in "ABCD" if f"--withdraw={name}" in sys.argv]
EXPECTED_CALLS = {"A": "0/1", "B": "0/1", "C": "1/0", "D": "0/1"}


def start_without_holders(cluster, paths):
    machines = set(cluster.get_machine_names()) - set(map(get_chunk_machine, paths))
    cluster.start_cluster("--no-wait", "--only", ",".join(sorted(machines)))


def write_fixture(cluster, directory):
    def ingest_part(number, calls, check=True):
        cells = "GT:DP " + " ".join(f"{call}:7" for call in calls.values())
        files = [
            [f"{number}000 A G LowQual . {cells}", f"chr2:{number}000 AT A . . {cells}"],
            [],
            [
                f"{number}100 A <DEL> . SVLEN=-50 {cells}",
                f"{number}200 A <DEL> . END={number}260 {cells}",
            ],
        ]
        keys = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
        paths = [
            write_literal_batch(directory / f"{index}.vcf", list(calls), records, keys)
            for index, records in enumerate(files)
        ]
        options = ["--batch=week", f"--part={number}/2", "--samples-per-tile=1", "--threads=1"]
        cluster.run_command("ingest", *options, *paths, check=check)

    def recover_catalog(stale_paths):
        delete_etcd_data(cluster)
        start_without_holders(cluster, stale_paths)
        cluster.run_command("admin", "recover-catalog")

    def list_tile_stripe():
        paths = set(list_chunk_files(cluster, "*-1638?-?-primary-*")) - set(stale_paths)
        stripes = [
            [path for path in paths if path.name.split("-")[1] == stripe_index]
            for stripe_index in {path.name.split("-")[1] for path in paths}
        ]
        assert sorted(map(len, stripes)) == [5, 6]
        return sorted(max(stripes, key=len), key=lambda path: path.name)

    assign_fixed_ports(cluster, FIRST_PORT)
    cluster.start_cluster()
    ingest_part(1, EXPECTED_CALLS)
    recover_catalog([])
    cluster.wait_for_chunks()
    stale_paths = []
    failpoint_path = directory / "ingest.before_commit"
    failpoint_path.write_text("kill")
    ingest_part(2, EXPECTED_CALLS | {"C": "0/1"}, check=False)
    failpoint_path.unlink(missing_ok=True)
    kill_all_machines(cluster)
    stale_paths = list_tile_stripe()[:3]
    for path in set(list_chunk_files(cluster, "*-1638?-*")) - set(stale_paths):
        path.unlink()
    recover_catalog(stale_paths)
    ingest_part(2, EXPECTED_CALLS)
    assert list_tile_stripe()[0].name == stale_paths[0].name, "the stripes have another order"
    cluster.wait_for_chunks()
    cluster.stop_cluster()
    (cluster.directory / "stale_chunks.txt").write_text(
        "".join(f"{path.relative_to(cluster.directory)}\n" for path in stale_paths)
    )
    archive_deployment(cluster.directory, ARCHIVE_PATH)


def list_calls(cluster, layout):
    rows = cluster.run_command("view", "-H", f"--layout={layout}").stdout.splitlines()
    return [[cell.split(":")[0] for cell in row.split()[9:]] for row in rows]


def check_promise(directory, exit_stack):
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    cluster = Cluster(directory / "cluster", 9, environment=environment)
    exit_stack.enter_context(lock_fixed_ports(FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if "--write-fixture" in sys.argv:
        write_fixture(cluster, directory)
        return False, f"wrote {ARCHIVE_PATH.name}"
    cluster.directory.mkdir()
    restore_deployment(ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    start_without_holders(cluster, stale_paths)
    cluster.run_command("batches")
    if "--uncommitted" not in sys.argv:
        cluster.ingest_batch("week", "--commit")
    for name in WITHDRAWN_NAMES:
        cluster.run_command("withdraw", "--yes", name)
        wait_until(lambda: cluster.get_status()["erasure"].get("pending_machines"))
    delete_etcd_data(cluster)
    stripe_index = stale_paths[0].name.split("-")[1]
    for path in list_chunk_files(cluster, f"*-{stripe_index}-*"):
        is_lost = "--degraded" in sys.argv and int(path.name.split("-")[2]) < 3
        if IS_CONTROL if path in stale_paths else is_lost:
            path.unlink()
    paths = list_chunk_files(cluster)
    cluster.start_cluster("--no-wait")
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode != 0 and "--repeat" in sys.argv:
        if list_chunk_files(cluster) != paths:
            return True, "a refused recovery has changed the chunk files"
        cluster.kill_machines(list(map(get_chunk_machine, stale_paths)))
        result = try_command(cluster, "admin", "recover-catalog")
        cluster.start_cluster("--no-wait")
    if result.returncode != 0:
        return True, get_last_line(result.stderr)
    cluster.ingest_batch("week", "--commit", wait=True)
    expected_row = [call for name, call in EXPECTED_CALLS.items() if name not in WITHDRAWN_NAMES]
    rows = list_calls(cluster, "sample") + list_calls(cluster, "position")
    return rows != [expected_row] * 16, f"the recovery has succeeded: {set(map(tuple, rows))}"


run_reproducer(check_promise)
