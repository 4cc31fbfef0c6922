"""Recoveries of format 2 beside the chunks of a killed writer."""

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


PART_ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/stale_tiles.tar.xz"
FIRST_PORT = 8700
EXPECTED_CALLS = {"A": "0/1", "B": "0/1", "C": "1/0", "D": "0/1"}


def write_part_fixture(cluster, directory):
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
    archive_deployment(cluster.directory, PART_ARCHIVE_PATH)


def list_calls(cluster, layout):
    rows = cluster.run_command("view", "-H", f"--layout={layout}").stdout.splitlines()
    return [[cell.split(":")[0] for cell in row.split()[9:]] for row in rows]


@pytest.mark.parametrize(
    "variant",
    ["default", "uncommitted", "degraded", "withdraw=C", "withdraw=D+repeat", "withdraw=D"],
    indirect=True,
)
def test_part_is_restored_beside_stale_tiles(directory, exit_stack, variant):
    """Regression test for L42. A recovery restores a part of format 2 beside a readable stale
    stripe of its index.

    Under 727122b, a part's writer was killed, and 3 chunks remain of its stripe with the tiles of
    the samples A to C. A recovery without their machines issued the index again, to that part with
    other calls. After the upgrade and the commit, those machines return for a recovery.

    - The variant "uncommitted": The commit follows the recovery.
    - The variant "degraded": The part's own stripe has only 3 chunks, like the stale one.
    - The variant "withdraw=C": The stripe is erased, and keeps the tiles of A and B, which both
      writers share.
    - The variant "withdraw=D": Only the part's other stripe is erased, so the file digests cannot
      be recomputed.
    - The variant "repeat": A refusal must delete no chunk, and is repeated without the stale
      chunks' machines.
    - The control: No stale chunk remains.

    The mode write-fixture needs the programs of 727122b in $FIDELIS_BIN_DIRECTORY.
    """
    withdrawn_names = [name for name in "ABCD" if f"withdraw={name}" in variant]
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    cluster = Cluster(directory / "cluster", 9, environment=environment)
    exit_stack.enter_context(reserve_fixed_ports(FIRST_PORT))
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if WRITES_FIXTURE:
        write_part_fixture(cluster, directory)
        return
    cluster.directory.mkdir()
    restore_deployment(PART_ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    start_without_holders(cluster, stale_paths)
    cluster.run_command("batches")
    if "uncommitted" not in variant:
        cluster.ingest_batch("week", "--commit")
    for name in withdrawn_names:
        cluster.run_command("withdraw", "--yes", name)
        wait_until(lambda: cluster.get_status()["erasure"].get("pending_machines"))
    delete_etcd_data(cluster)
    stripe_index = stale_paths[0].name.split("-")[1]
    for path in list_chunk_files(cluster, f"*-{stripe_index}-*"):
        is_lost = "degraded" in variant and int(path.name.split("-")[2]) < 3
        if IS_CONTROL if path in stale_paths else is_lost:
            path.unlink()
    paths = list_chunk_files(cluster)
    cluster.start_cluster("--no-wait")
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode != 0 and "repeat" in variant:
        if list_chunk_files(cluster) != paths:
            pytest.fail("a refused recovery has changed the chunk files")
        cluster.kill_machines(list(map(get_chunk_machine, stale_paths)))
        result = try_command(cluster, "admin", "recover-catalog")
        cluster.start_cluster("--no-wait")
    if result.returncode != 0:
        pytest.fail(get_last_line(result.stderr))
    cluster.ingest_batch("week", "--commit", wait=True)
    expected_row = [call for name, call in EXPECTED_CALLS.items() if name not in withdrawn_names]
    rows = list_calls(cluster, "sample") + list_calls(cluster, "position")
    assert rows == [expected_row] * 16, f"the recovery has succeeded: {set(map(tuple, rows))}"


def write_stale_chunk_fixture(cluster, directory, variant):
    archive_path = (
        REPOSITORY_DIRECTORY
        / "tests/fixtures/format-2"
        / (
            "stale_chunks_of_same_sites.tar.xz"
            if "same-sites" in variant
            else "stale_chunks_of_other_sites.tar.xz"
        )
    )
    has_same_sites = "same-sites" in variant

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
    ingest_part(2, f"{200 if has_same_sites else 300} A G . . GT 0/1", check=False)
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
    archive_deployment(cluster.directory, archive_path)


@pytest.mark.parametrize(
    "variant", ["default", "same-sites+one-chunk", "same-sites"], indirect=True
)
def test_stale_chunk_without_writer_id_is_ignored(directory, exit_stack, variant):
    """Regression test for L42. A recovery restores an intact batch of format 2 beside stale chunks
    of its index.

    Under 727122b, the writer of a part was killed, and only 2 of its chunks remain, which make its
    stripe readable. A recovery without their machines issued the stripe index again, to a part with
    other sites. After the commit and the upgrade, those machines return for a recovery.

    In the variant "same-sites" the part has the same sites and other calls. The variant "one-chunk"
    leaves one stale chunk, and the control none. The mode write-fixture needs the programs of
    727122b in $FIDELIS_BIN_DIRECTORY.
    """
    archive_path = (
        REPOSITORY_DIRECTORY
        / "tests/fixtures/format-2"
        / (
            "stale_chunks_of_same_sites.tar.xz"
            if "same-sites" in variant
            else "stale_chunks_of_other_sites.tar.xz"
        )
    )
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    cluster = Cluster(directory / "cluster", 9, environment=environment)
    exit_stack.enter_context(reserve_fixed_ports())
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if WRITES_FIXTURE:
        write_stale_chunk_fixture(cluster, directory, variant)
        return
    cluster.directory.mkdir()
    restore_deployment(archive_path, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    for path in stale_paths[0 if IS_CONTROL else 1 if "one-chunk" in variant else 2 :]:
        path.unlink()
    start_without_holders(cluster, stale_paths)
    cluster.wait_for_chunks()
    delete_etcd_data(cluster)
    cluster.start_cluster("--no-wait")
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode != 0:
        pytest.fail(get_last_line(result.stderr))
    cluster.wait_for_chunks()
    calls = {
        tuple(
            row.split()[-1]
            for row in cluster.run_command("view", "-H", f"--layout={layout}").stdout.splitlines()
        )
        for layout in ("sample", "position")
    }
    assert calls == {("0/1", "1/1")}, f"the recovery has succeeded: {calls=}"


ERASED_ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/three_stale_chunks.tar.xz"
HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1>
##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
"""


def recover_without_holders(cluster, paths):
    delete_etcd_data(cluster)
    start_without_holders(cluster, paths)
    return try_command(cluster, "admin", "recover-catalog")


def write_erased_fixture(cluster, directory):
    def ingest_part(number, calls, check=True):
        rows = (
            "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B\n"
            f"chr1 {number}00 . A G . . AC=2 GT {calls}\n"
        )
        path = directory / "part.vcf"
        path.write_text(HEADER + rows.replace(" ", "\t"))
        cluster.run_command("ingest", "--batch=week", f"--part={number}/2", path, check=check)

    assign_fixed_ports(cluster)
    cluster.start_cluster()
    ingest_part(1, "0/1 0/1")
    recover_without_holders(cluster, []).check_returncode()
    cluster.wait_for_chunks()
    former_paths = set(list_chunk_files(cluster))
    (directory / "ingest.stripe_written").write_text("kill")
    ingest_part(2, "0/0 1/1", check=False)
    kill_all_machines(cluster)
    new_paths = sorted(set(list_chunk_files(cluster)) - former_paths, key=lambda path: path.name)
    stale_paths = new_paths[:3]
    for path in new_paths[3:]:
        path.unlink()
    recover_without_holders(cluster, stale_paths).check_returncode()
    ingest_part(2, "1/1 0/0")
    cluster.ingest_batch("week", "--commit", wait=True)
    cluster.stop_cluster()
    (cluster.directory / "stale_chunks.txt").write_text(
        "".join(f"{path.relative_to(cluster.directory)}\n" for path in stale_paths)
    )
    archive_deployment(cluster.directory, ERASED_ARCHIVE_PATH)


@pytest.mark.parametrize("variant", ["default", "control"], indirect=True)
def test_erased_stripe_is_preferred_to_stale_chunks(directory, exit_stack, variant):
    """Regression test for L42 and L50. After an erasure, a recovery restores a killed writer's
    calls without a message.

    Under 727122b, a part's writer was killed after 3 chunks. A recovery without their machines
    issued the stripe index again, to a part with other calls. After the commit, the upgrade and a
    withdrawal, those machines return for a recovery that lacks 3 others. The erased version has no
    ingested digest, so it counts as a version of the stale stripe, which has more slots.

    In the control nothing is withdrawn, and the file digests exclude the stale content. The mode
    write-fixture needs the programs of 727122b in $FIDELIS_BIN_DIRECTORY.
    """

    def list_calls():
        return [row.split()[-1] for row in cluster.view_records("-s", "A")[1:]]

    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    cluster = Cluster(directory / "cluster", 10, environment=environment)
    exit_stack.enter_context(reserve_fixed_ports())
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if WRITES_FIXTURE:
        write_erased_fixture(cluster, directory)
        return
    cluster.directory.mkdir()
    restore_deployment(ERASED_ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    start_without_holders(cluster, stale_paths)
    cluster.wait_for_chunks()
    if "control" not in variant:
        cluster.run_command("withdraw", "--yes", "B")
        cluster.wait_for_chunks()
    expected_calls = list_calls()
    stripe_index = stale_paths[0].name.split("-")[1]
    parity_paths = set(list_chunk_files(cluster, f"*-{stripe_index}-[234]-*")) - set(stale_paths)
    result = recover_without_holders(cluster, parity_paths)
    if result.returncode != 0:
        assert "two histories" in result.stderr, result.stderr
        return
    cluster.start_cluster("--no-wait")
    cluster.wait_for_chunks()
    calls = list_calls()
    assert calls == expected_calls, f"the recovery has succeeded: {calls=} {expected_calls=}"
