"""P1, OPS11: beside stale parity, a recovery refuses a finished erasure after machine losses.

The store is like that of ambiguous_stripe_takes_interrupted_erasure.py, but the stale chunks are
one tile and 2 parity chunks. With the 2 tiles that both writers share, they give 5 readable slots.
The erasure finishes, and then the catalog and 3 holders of the new parity are lost. The recovery
refuses, and the documented remedy leaves too few machines.

With --control no stale chunk remains.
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

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/stale_tile_and_parity.tar.xz"
FIRST_PORT = 5700
EXPECTED_CALLS = dict.fromkeys("ABCDEFGH", "0/1") | {"C": "1/0"}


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
        options = ["--batch=week", f"--part={number}/2", "--samples-per-tile=2", "--threads=1"]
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
    stale_paths = [list_tile_stripe()[slot_index] for slot_index in (0, 3, 4)]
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


def check_promise(directory, exit_stack):
    cluster = Cluster(
        directory / "cluster",
        9,
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(directory)},
        coordinator_options={
            "maintenance.erasure_delay_seconds": 1,
        },
    )
    exit_stack.enter_context(lock_fixed_ports(FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if "--write-fixture" in sys.argv:
        write_fixture(cluster, directory)
        return False, f"wrote {ARCHIVE_PATH.name}"
    cluster.directory.mkdir()
    restore_deployment(ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    stale_machines = set(map(get_chunk_machine, stale_paths))
    other_machines = sorted(set(cluster.get_machine_names()) - stale_machines)
    cluster.start_cluster("--no-wait", "--only", ",".join(other_machines))
    cluster.run_command("batches")
    cluster.ingest_batch("week", "--commit")
    expected_rows = cluster.run_command("view", "-H", "--no-info", "-s^C").stdout

    cluster.run_command("withdraw", "--yes", "C")
    wait_until(lambda: cluster.get_status()["erasure"].get("pending_machines"))
    delete_etcd_data(cluster)
    pattern = f"*-{stale_paths[0].name.split('-')[1]}-[345]-primary-[1-9]*"
    parity_paths = list_chunk_files(cluster, pattern)
    assert len(parity_paths) == 3
    if IS_CONTROL:
        for path in stale_paths:
            path.unlink()

    start_without_holders(cluster, parity_paths)
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode != 0:
        # The remedy of docs/catalog-recovery.md.
        cluster.kill_machines(stale_machines)
        if try_command(cluster, "admin", "recover-catalog", "--timeout=45").returncode != 0:
            return True, get_last_line(result.stderr)
        start_without_holders(cluster, parity_paths)
    view = try_command(cluster, "view", "-H", "--no-info")
    return view.stdout != expected_rows, f"the recovery has succeeded: {view.returncode=}"


run_reproducer(check_promise)
