"""A recovery issues no stripe index or erasure version twice."""

import contextlib
import shutil

import pytest
from earlier_stores import reserve_fixed_ports
from fault_clusters import start_faulty_cluster

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.batch_inputs import write_batch
from harness.catalog_faults import delete_etcd_data, restart_without_etcd_data
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import get_last_line, try_command
from harness.errors import require_condition
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL, WRITES_FIXTURE
from harness.servers import kill_all_machines, start_fast_erasure_cluster
from harness.stored_deployment import archive_deployment, assign_fixed_ports, restore_deployment
from harness.vcf_text import GENOTYPE_LINE, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/release-0.1.0/repair_after_recovery.tar.xz"
FIRST_PORT = 8900
COORDINATOR_OPTIONS = {
    "maintenance.grace_period_seconds": 1,
    "maintenance.secondary_grace_period_seconds": 1,
    "maintenance.erasure_delay_seconds": 3,
}


def write_fixture(cluster, directory):
    records = [f"{position} A G . . GT 0/1 1/1 0/1" for position in range(1, 21)]
    path = write_literal_batch(directory / "batch.vcf", ["A", "B", "C"], records)
    assign_fixed_ports(cluster, FIRST_PORT)
    with cluster:
        cluster.ingest_batch("batch", path, wait=True)
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog")
        cluster.stop_cluster()
        for path in cluster.directory.glob("machines/*/chunks/*/*-3-primary-*.chunk"):
            path.unlink()
        cluster.start_cluster()
        cluster.wait_for_chunks()
    archive_deployment(cluster.directory, ARCHIVE_PATH)


def test_erasure_version_is_unique_after_release_recovery(directory):
    """Regression test for S50. After a recovery by 0.1.0, two later recoveries still issue one
    erasure version.

    0.1.0 added 2^20 to the generations without starting an epoch, and a repair stored such a
    generation. The generations are therefore one epoch ahead, and S48's lower bound has no effect.
    The other steps are those of test_erasure_version_is_unique_after_second_recovery.

    In the control, the interrupted erasure's chunk is deleted before the last recovery. The mode
    write-fixture needs the programs of 0.1.0 in $FIDELIS_BIN_DIRECTORY.
    """

    def list_chunks(pattern):
        return sorted(cluster.directory.glob(f"machines/*/chunks/*/{pattern}.chunk"))

    def get_version(path):
        # Bit 31 is the format of a position-major chunk.
        return int(path.stem.split("-")[4]) % 2**31

    def recover_catalog():
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")

    def delete_etcd_data():
        # Twice, because a coordinator may start an etcd member during the first pass.
        for _ in range(2):
            cluster.kill_machines(cluster.get_machine_names())
        for path in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(path)

    failpoint = directory / "failpoints" / "erasure_after_chunk_write"
    failpoint.parent.mkdir()
    cluster = Cluster(
        directory / "cluster",
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoint.parent)},
        coordinator_options=COORDINATOR_OPTIONS,
    )
    with reserve_fixed_ports(FIRST_PORT), contextlib.ExitStack() as exit_stack:
        if WRITES_FIXTURE:
            write_fixture(Cluster(cluster.directory), directory)
            return
        cluster.directory.mkdir()
        restore_deployment(ARCHIVE_PATH, cluster.directory)
        exit_stack.enter_context(cluster)
        cluster.wait_for_chunks()
        expected_rows = cluster.view_records("-H", "-sC", "--no-info")
        restart_without_etcd_data(cluster)
        recover_catalog()

        # Each history spends one generation on the repair of slot 0.
        for path in list_chunks("*-0-primary-*"):
            path.unlink()
        cluster.wait_for_chunks()
        failpoint.write_text("pause")
        cluster.run_command("withdraw", "--yes", "A")
        wait_until(failpoint.with_suffix(".hit").exists)
        delete_etcd_data()
        stale_paths = [path for path in list_chunks("*") if get_version(path) != 0]
        require_condition(len(stale_paths) == 1, f"{stale_paths=}")
        (stale_path,) = stale_paths
        stale_content = stale_path.read_bytes()

        machines = [name for name in cluster.get_machine_names() if name not in stale_path.parts]
        cluster.start_cluster("--no-wait", "--only", ",".join(machines))
        recover_catalog()
        cluster.run_command("withdraw", "--yes", "B")
        wait_until(lambda: cluster.get_status()["erasure"].get("pending_machines"))
        is_reissued = len(list_chunks(stale_path.stem.rpartition("-")[0] + "-*")) > 1

        if IS_CONTROL:
            stale_path.unlink()
        restart_without_etcd_data(cluster)
        recover_catalog()
        wait = cluster.run_command("wait", "--timeout=25", check=False)
        violations = [wait.stderr.strip()] if wait.returncode != 0 else []
        if stale_path.exists() and stale_path.read_bytes() == stale_content:
            violations.append(f"{stale_path.name} keeps B: {cluster.get_status()['erasure']}")
        for layout in ("sample", "position"):
            view = cluster.run_command("view", "-H", "--no-info", f"--layout={layout}", check=False)
            if view.stdout.splitlines() != expected_rows:
                violations.append(f"{layout=}: {view.stdout[:100]} {view.stderr}")
        if is_reissued and not IS_CONTROL:
            violations.append(f"two contents have version={get_version(stale_path)}")
    assert not violations


def test_erasure_version_is_unique_after_second_recovery(directory):
    """Regression test for S48. Two recoveries issue one erasure version of a stripe, with different
    content.

    After the first recovery, the erasure of A is interrupted after its first chunk. Its machine is
    down during the second recovery and the erasure of A and B, and returns for the third. In the
    control, the interrupted erasure's chunk is deleted first.
    """

    def list_chunks(pattern):
        return sorted(cluster.directory.glob(f"machines/*/chunks/*/{pattern}.chunk"))

    def get_version(path):
        # Bit 31 is the format of a position-major chunk.
        return int(path.stem.split("-")[4]) % 2**31

    def recover_catalog():
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")

    def delete_etcd_data():
        # Twice, because a coordinator may start an etcd member during the first pass.
        for _ in range(2):
            cluster.kill_machines(cluster.get_machine_names())
        for path in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(path)

    failpoint = directory / "failpoints" / "erasure_after_chunk_write"
    failpoint.parent.mkdir()
    cluster = Cluster(
        directory / "cluster",
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoint.parent)},
        coordinator_options=COORDINATOR_OPTIONS,
    )
    with cluster:
        records = [f"{position} A G . . GT 0/1 1/1 0/1" for position in range(1, 21)]
        path = write_literal_batch(directory / "batch.vcf", ["A", "B", "C"], records)
        cluster.ingest_batch("batch", path, wait=True)
        expected_rows = cluster.view_records("-H", "-sC", "--no-info")
        restart_without_etcd_data(cluster)
        recover_catalog()

        # Each history spends one generation on the repair of slot 0.
        for path in list_chunks("*-0-primary-*"):
            path.unlink()
        cluster.wait_for_chunks()
        failpoint.write_text("pause")
        cluster.run_command("withdraw", "--yes", "A")
        wait_until(failpoint.with_suffix(".hit").exists)
        delete_etcd_data()
        stale_paths = [path for path in list_chunks("*") if get_version(path) != 0]
        require_condition(len(stale_paths) == 1, f"{stale_paths=}")
        (stale_path,) = stale_paths
        stale_content = stale_path.read_bytes()

        machines = [name for name in cluster.get_machine_names() if name not in stale_path.parts]
        cluster.start_cluster("--no-wait", "--only", ",".join(machines))
        recover_catalog()
        cluster.run_command("withdraw", "--yes", "B")
        wait_until(lambda: cluster.get_status()["erasure"].get("pending_machines"))
        is_reissued = len(list_chunks(stale_path.stem.rpartition("-")[0] + "-*")) > 1

        if IS_CONTROL:
            stale_path.unlink()
        restart_without_etcd_data(cluster)
        recover_catalog()
        wait = cluster.run_command("wait", "--timeout=60", check=False)
        violations = [wait.stderr.strip()] if wait.returncode != 0 else []
        if stale_path.exists() and stale_path.read_bytes() == stale_content:
            violations.append(f"{stale_path.name} keeps B: {cluster.get_status()['erasure']}")
        for layout in ("sample", "position"):
            view = cluster.run_command("view", "-H", "--no-info", f"--layout={layout}", check=False)
            if view.stdout.splitlines() != expected_rows:
                violations.append(f"{layout=}: {view.stdout[:100]} {view.stderr}")
        if is_reissued and not IS_CONTROL:
            violations.append(f"two contents have version={get_version(stale_path)}")
    assert not violations


def test_stripe_index_is_unique_after_second_recovery(directory):
    """Regression test for W82. Two incomplete recoveries issue the same stripe indexes to an ingest
    in parts.

    Part 2 is lost after the first recovery, and is corrected and ingested again after the second.
    Its former chunks then return, on nodes without the new ones. In the control they do not.
    """

    def recover_catalog():
        restart_without_etcd_data(cluster)
        print(cluster.run_command("admin", "recover-catalog", "--allow-incomplete").stderr, end="")

    def ingest_part(number, genotype):
        """Returns the new chunk files."""
        former_paths = set(list_chunk_files(cluster))
        records = [f"{number}00 A G . . GT {genotype}"]
        path = write_literal_batch(directory / "part.vcf", ["A"], records)
        cluster.ingest_batch("draft", f"--part={number}/2", path, wait=True)
        return set(list_chunk_files(cluster)) - former_paths

    with Cluster(directory / "cluster") as cluster:
        ingest_part(1, "0/1")
        recover_catalog()
        lost_chunks = {path: path.read_bytes() for path in ingest_part(2, "0/1")}
        cluster.stop_cluster()
        for path in lost_chunks:
            path.unlink()
        recover_catalog()
        ingest_part(2, "1/1")
        cluster.stop_cluster()
        for path, content in lost_chunks.items():
            if not IS_CONTROL and not path.exists():
                path.write_bytes(content)
        recover_catalog()
        commit = cluster.run_command("ingest", "--batch=draft", "--commit", check=False)
        view = cluster.run_command("view", "-H", check=False)
    genotypes = [row.split()[-1] for row in view.stdout.splitlines()]
    message = get_last_line(commit.stderr if commit.returncode else view.stderr)
    assert genotypes == ["0/1", "1/1"], f"{genotypes=}: {message}"


# With this many parts, a writer sends one chunk of a stripe at a time.
PART_COUNT = 6


def test_stale_part_chunk_allows_drain(directory):
    """Regression test for D63. A killed part writer's chunk blocks `wait` and any drain, and no
    cause is named.

    The writer of a part is killed at its first chunk. A recovery without that chunk's machines
    issues the stripe index again, and the part is repeated. Once they return, `wait` and the drain
    of another machine must succeed. Until the commit, the chunk must stay, and its machine's drain
    must fail and name the batch. In the control the machines miss no recovery.
    """

    def list_chunks():
        return set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))

    def ingest_part(number, check=True):
        path = write_literal_batch(directory / "part.vcf", ["A"], [f"{number}00 A G . . GT 0/1"])
        part_option = f"--part={number}/{PART_COUNT}"
        cluster.run_command("ingest", "--batch=week", part_option, path, check=check)

    def drain_machine(machine):
        return cluster.run_command("admin", "drain", machine, check=False, timeout=90)

    def kill_machines():
        # Twice, because a coordinator may start an etcd member during the first pass.
        for _ in range(2):
            cluster.kill_machines(machines)

    def recover_catalog(live_machines):
        for path in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(path)
        cluster.start_cluster("--no-wait", "--only", ",".join(live_machines))
        cluster.run_command("admin", "recover-catalog")

    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    with Cluster(directory / "cluster", 10, environment=environment) as cluster:
        machines = cluster.get_machine_names()
        ingest_part(1)
        kill_machines()
        recover_catalog(machines)
        # A withdrawal returns once the nodes have the new grant keys.
        path = write_literal_batch(directory / "other.vcf", ["B"], ["1 A G . . GT 0/1"])
        cluster.ingest_batch("other", path)
        cluster.run_command("withdraw", "--yes", "--batch=other")
        cluster.wait_for_chunks()
        former_paths = list_chunks()
        (directory / "ingest.chunk_written").write_text("kill")
        ingest_part(2, check=False)
        kill_machines()
        stale_paths = list_chunks() - former_paths
        holders = {path.parts[-4] for path in stale_paths}
        require_condition(1 <= len(holders) <= 3, f"{holders=}")
        other_machines = [name for name in machines if name not in holders]
        recover_catalog(machines if IS_CONTROL else other_machines)
        ingest_part(2)
        cluster.start_cluster()

        wait = cluster.run_command("wait", "--timeout=60", check=False)
        if wait.returncode != 0:
            pytest.fail(get_last_line(wait.stderr))
        if not IS_CONTROL:
            holder = min(stale_paths).parts[-4]
            for _ in range(2):
                drain = drain_machine(holder)
                if drain.returncode != 1 or "uncommitted batches=[week]" not in drain.stderr:
                    pytest.fail(f"the drain of {holder=} has {drain.returncode=}: {drain.stderr}")
                # A new leader must find the chunk again.
                kill_machines()
                cluster.start_cluster()
        drain = drain_machine(other_machines[-1])
        if drain.returncode != 0:
            pytest.fail(f"the drain of another machine fails: {drain.stderr}")
        if IS_CONTROL:
            return
        if min(stale_paths) not in list_chunks():
            pytest.fail("the killed writer's chunk is deleted before the commit")

        for number in range(3, PART_COUNT + 1):
            ingest_part(number)
        cluster.run_command("ingest", "--batch=week", "--commit")
        drain = drain_machine(holder)
        if drain.returncode != 0 or stale_paths & list_chunks():
            pytest.fail(f"the killed writer's chunk remains after the commit: {drain.stderr}")


def test_batch_is_restored_beside_stale_chunk(directory, exit_stack):
    """Regression test for L42. A recovery restores an acknowledged batch all of whose chunks are
    intact.

    After a first recovery, the writer of a part is killed at its first chunk. The next recovery
    runs without the 1 or 2 machines that have its chunks, and issues its stripe indexes again. The
    batch is committed, and those machines return for a third recovery. In the control they miss no
    recovery.
    """

    def ingest_part(number, check=True):
        records = [f"{number}00 A G . . GT {number // PART_COUNT}/1"]
        path = write_literal_batch(directory / "part.vcf", ["A"], records)
        part_option = f"--part={number}/{PART_COUNT}"
        cluster.run_command("ingest", "--batch=week", part_option, path, check=check)

    def restart_without_etcd_data(machines):
        delete_etcd_data(cluster)
        faults.start_machines(machines)

    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster = faults.cluster
    ingest_part(1)
    restart_without_etcd_data(faults.machines)
    cluster.run_command("admin", "recover-catalog")
    # A withdrawal returns once the nodes have the access list, and so the new grant keys.
    cluster.ingest_batch("other", write_batch(directory, "other"))
    cluster.run_command("withdraw", "--yes", "--batch=other")
    cluster.wait_for_chunks()

    former_paths = set(list_chunk_files(cluster))
    hit_path = faults.arm_failpoint("ingest.chunk_written")
    ingest_part(PART_COUNT, check=False)
    assert hit_path.exists()
    kill_all_machines(cluster)
    holders = {get_chunk_machine(path) for path in set(list_chunk_files(cluster)) - former_paths}
    assert 1 <= len(holders) <= 3, f"{holders=}"
    restart_without_etcd_data(faults.get_other_machines([] if IS_CONTROL else list(holders)))
    cluster.run_command("admin", "recover-catalog")

    for number in range(2, PART_COUNT + 1):
        ingest_part(number)
    cluster.ingest_batch("week", "--commit", wait=True)
    expected = cluster.view_records()
    restart_without_etcd_data(faults.machines)
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode == 0:
        assert cluster.view_records() == expected, "the recovery has succeeded"
        return
    try_command(cluster, "admin", "recover-catalog", "--allow-incomplete")
    sample_names = cluster.run_command("samples").stdout.split()
    pytest.fail(f"{holders=} {sample_names=}: {get_last_line(result.stderr)}")


HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_LINE]


def test_aborted_part_is_not_restored(directory):
    """Regression test for S6. A recovery restores an aborted part, and with it a withdrawn sample.

    docs/reference/withdrawal.md: "a catalog recovery does not bring them back", and `ingest` needs
    --allow-reused-names for the name of a withdrawn sample. docs/reference/maintenance.md: the
    erasure is complete "only when every node has shown an inventory without old chunks".

    While maintenance is paused, a finished part is discarded with --abort, its samples are ingested
    under another batch name, and one of them is withdrawn. Then the catalog is lost and recovered.
    In the control, maintenance runs between the abort and the pause.
    """
    path = write_vcf_with_header(
        directory / "a.vcf", HEADER, ["A1", "A2"], ["chr1 10 . A C . . . GT 1/1 0/1"]
    )
    violations = []
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("draft", "--part", "1/1", path, wait=True)
        part_files = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
        require_condition(part_files, "the part has no chunk file")
        if not IS_CONTROL:
            cluster.run_command("admin", "pause-maintenance")
        cluster.ingest_batch("draft", "--abort", wait=IS_CONTROL)
        cluster.run_command("admin", "pause-maintenance")
        cluster.ingest_batch("final", path)
        cluster.run_command("withdraw", "--yes", "A1")

        cluster.kill_machines(cluster.get_machine_names())
        for etcd_directory in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(etcd_directory)
        cluster.start_cluster("--no-wait")
        print(cluster.run_command("admin", "recover-catalog", "--timeout=120").stderr, end="")
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(60)

        file_count = sum(path.exists() for path in part_files)
        if file_count and cluster.get_status()["erasure"]["has_erased_cells"]:
            violations.append(
                f"the erasure is complete, but the aborted part has {file_count=} with A1"
            )
        # This frees the name A2. The name A1 stays withdrawn.
        cluster.run_command("withdraw", "--yes", "--batch", "final")
        commit = cluster.run_command("ingest", "--batch", "draft", "--commit", check=False)
        view = cluster.run_command("view", "-H", "-s", "A1", check=False)
        if view.returncode == 0:
            violations.append(
                f"--commit of the aborted batch has exit_code={commit.returncode}, and "
                "the withdrawn "
                f"sample returns without --allow-reused-names: {view.stdout.split()}"
            )
    assert not violations
