"""Recoveries of format 2 during and after an erasure."""

import signal
import time

import pytest
from earlier_stores import reserve_fixed_ports

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.catalog_faults import delete_etcd_data
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import get_last_line, try_command
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.modes import IS_CONTROL, WRITES_FIXTURE
from harness.servers import kill_all_machines, start_without_holders
from harness.stored_deployment import archive_deployment, assign_fixed_ports, restore_deployment

pytestmark = pytest.mark.timeout(900)


AMBIGUOUS_ARCHIVE_PATH = (
    REPOSITORY_DIRECTORY / "tests/fixtures/format-2/stale_tiles_of_two_samples.tar.xz"
)
AMBIGUOUS_FIRST_PORT = 6300
EXPECTED_CALLS = dict.fromkeys("ABCDEFGH", "0/1") | {"C": "1/0"}


def write_ambiguous_fixture(cluster, directory):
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

    assign_fixed_ports(cluster, AMBIGUOUS_FIRST_PORT)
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
    archive_deployment(cluster.directory, AMBIGUOUS_ARCHIVE_PATH)


@pytest.mark.parametrize("variant", ["default", "lost-machine"], indirect=True)
def test_ambiguous_stripe_keeps_its_parity(directory, exit_stack, variant):
    """Regression test for L53. Beside a stale stripe, a recovery restores an erasure that has no
    parity.

    The store is like that of test_part_is_restored_beside_stale_tiles, with 2 samples per tile. An
    erasure is interrupted after its first chunk, which then has a flipped bit, and the catalog is
    lost. A recovery with all machines takes the erased version, although the ingested one has all
    its chunks. The batch is unreadable.

    In the variant "lost-machine" no bit is flipped, and that chunk's machine fails after the
    recovery. In the control no stale chunk remains. The mode write-fixture needs the programs of
    727122b in $FIDELIS_BIN_DIRECTORY.
    """
    cluster = Cluster(
        directory / "cluster",
        9,
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(directory)},
        coordinator_options={
            "maintenance.max_transfers": 1,
            "maintenance.erasure_delay_seconds": 1,
        },
    )
    exit_stack.enter_context(reserve_fixed_ports(AMBIGUOUS_FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if WRITES_FIXTURE:
        write_ambiguous_fixture(cluster, directory)
        return
    cluster.directory.mkdir()
    restore_deployment(AMBIGUOUS_ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    stale_machines = set(map(get_chunk_machine, stale_paths))
    other_machines = sorted(set(cluster.get_machine_names()) - stale_machines)
    cluster.start_cluster("--no-wait", "--only", ",".join(other_machines))
    cluster.run_command("batches")
    cluster.ingest_batch("week", "--commit")
    expected_rows = cluster.run_command("view", "-H", "--no-info", "-s^C").stdout

    failpoint_path = directory / "erasure_after_chunk_write"
    pattern = f"*-{stale_paths[0].name.split('-')[1]}-?-primary-[1-9]*"
    failpoint_path.write_text("pause")
    cluster.run_command("withdraw", "--yes", "C")
    while True:
        wait_until(lambda: not failpoint_path.exists())
        if list_chunk_files(cluster, pattern):
            break
        # Another stripe's erasure has reached the failpoint.
        time.sleep(0.1)
        failpoint_path.write_text("pause")
        cluster.signal_machines(other_machines, signal.SIGCONT)
    delete_etcd_data(cluster)
    (erased_path,) = list_chunk_files(cluster, pattern)
    if "lost-machine" not in variant:
        content = bytearray(erased_path.read_bytes())
        content[20] ^= 1
        erased_path.write_bytes(content)
    if IS_CONTROL:
        for path in stale_paths:
            path.unlink()

    cluster.start_cluster("--no-wait")
    if try_command(cluster, "admin", "recover-catalog").returncode != 0:
        # The remedy of docs/reference/catalog-recovery.md.
        cluster.kill_machines(stale_machines)
        cluster.run_command("admin", "recover-catalog")
        cluster.start_cluster("--no-wait")
    if "lost-machine" in variant:
        cluster.wipe_machines([get_chunk_machine(erased_path)])
    try_command(cluster, "wait", "--timeout=15")
    view = try_command(cluster, "view", "-H", "--no-info")
    margin = cluster.get_status()["margin"]
    is_violated = margin < 0 or view.stdout != expected_rows
    assert not is_violated, f"1 faulty machine: {margin=} {get_last_line(view.stderr)}"


TWO_STRIPES_ARCHIVE_PATH = (
    REPOSITORY_DIRECTORY / "tests/fixtures/format-2/part_of_two_stripes.tar.xz"
)
TWO_STRIPES_FIRST_PORT = 8800
SAMPLE_NAMES = [f"S{index}" for index in range(14)]


def write_two_stripes_fixture(cluster, directory):
    cells = " ".join(["0/1", "1/1"] * 7)
    records = [f"{position} A G . . GT {cells}" for position in range(1, 21)]
    path = write_literal_batch(directory / "part.vcf", SAMPLE_NAMES, records)
    assign_fixed_ports(cluster, TWO_STRIPES_FIRST_PORT)
    with cluster:
        cluster.ingest_batch("week", "--part=1/1", "--samples-per-tile=2", path)
        cluster.ingest_batch("week", "--commit", wait=True)
    archive_deployment(cluster.directory, TWO_STRIPES_ARCHIVE_PATH)


def test_recovery_skips_erasure_without_parity(directory, exit_stack):
    """Regression test for L52. A recovery restores an interrupted erasure, which has no parity.

    727122b ingested the batch in parts. After the upgrade, an erasure is interrupted after its
    first chunk, and the catalog is lost. On that chunk's machine, the file that it replaces is
    truncated. The recovery takes the erased version, although the ingested one has all its slots.
    That one machine then fails, and the batch is unreadable.

    In the control no file is truncated. The mode write-fixture needs the programs of 727122b in
    $FIDELIS_BIN_DIRECTORY.
    """
    cluster = Cluster(
        directory / "cluster",
        10,
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(directory)},
        coordinator_options={
            "maintenance.max_transfers": 1,
            "maintenance.erasure_delay_seconds": 1,
        },
    )
    exit_stack.enter_context(reserve_fixed_ports(TWO_STRIPES_FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if WRITES_FIXTURE:
        write_two_stripes_fixture(cluster, directory)
        return
    cluster.directory.mkdir()
    restore_deployment(TWO_STRIPES_ARCHIVE_PATH, cluster.directory)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    expected_rows = cluster.view_records("-H", "--no-info", f"-s^{SAMPLE_NAMES[-1]}")

    (directory / "erasure_after_chunk_write").write_text("pause")
    cluster.run_command("withdraw", "--yes", SAMPLE_NAMES[-1])
    wait_until((directory / "erasure_after_chunk_write.hit").exists)
    delete_etcd_data(cluster)
    (erased_path,) = list_chunk_files(cluster, "*-primary-[1-9]*")
    slot_name = erased_path.name.partition("-primary-")[0]
    (ingested_path,) = erased_path.parent.glob(f"{slot_name}-primary-0-*.chunk")
    if not IS_CONTROL:
        ingested_path.write_bytes(b"")

    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    cluster.wipe_machines([get_chunk_machine(erased_path)])
    try_command(cluster, "wait", "--timeout=15")
    view = try_command(cluster, "view", "-H", "--no-info")
    margin = cluster.get_status()["margin"]
    is_violated = margin < 0 or view.stdout.splitlines() != expected_rows
    assert not is_violated, f"1 faulty machine: {margin=} {get_last_line(view.stderr)}"


FINISHED_ARCHIVE_PATH = (
    REPOSITORY_DIRECTORY / "tests/fixtures/format-2/stale_tile_and_parity.tar.xz"
)
FINISHED_FIRST_PORT = 5700


def write_finished_fixture(cluster, directory):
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

    assign_fixed_ports(cluster, FINISHED_FIRST_PORT)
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
    archive_deployment(cluster.directory, FINISHED_ARCHIVE_PATH)


def test_finished_erasure_is_restored_beside_stale_parity(directory, exit_stack):
    """Regression test for L54. Beside stale parity, a recovery refuses a finished erasure after
    machine losses.

    The store is like that of test_ambiguous_stripe_keeps_its_parity, but the stale chunks are one
    tile and 2 parity chunks. With the 2 tiles that both writers share, they give 5 readable slots.
    The erasure finishes, and then the catalog and 3 holders of the new parity are lost. The
    recovery refuses, and the documented remedy leaves too few machines.

    In the control no stale chunk remains. The mode write-fixture needs the programs of 727122b in
    $FIDELIS_BIN_DIRECTORY.
    """
    cluster = Cluster(
        directory / "cluster",
        9,
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(directory)},
        coordinator_options={
            "maintenance.erasure_delay_seconds": 1,
        },
    )
    exit_stack.enter_context(reserve_fixed_ports(FINISHED_FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if WRITES_FIXTURE:
        write_finished_fixture(cluster, directory)
        return
    cluster.directory.mkdir()
    restore_deployment(FINISHED_ARCHIVE_PATH, cluster.directory)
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
        # The remedy of docs/reference/catalog-recovery.md.
        cluster.kill_machines(stale_machines)
        if try_command(cluster, "admin", "recover-catalog", "--timeout=45").returncode != 0:
            pytest.fail(get_last_line(result.stderr))
        start_without_holders(cluster, parity_paths)
    view = try_command(cluster, "view", "-H", "--no-info")
    assert view.stdout == expected_rows, f"the recovery has succeeded: {view.returncode=}"
