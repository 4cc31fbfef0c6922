"""Ingests in parts in the two histories of a forked catalog."""

import shutil
import time

import pytest

import fidelis
from harness import Cluster, wait_until
from harness.catalog_faults import fork_history, recover_and_resume, restart_without_etcd_data
from harness.command_results import get_error, get_last_line, try_command
from harness.ingest_parts import PartedBatch
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL
from harness.servers import start_machines
from harness.vcf_text import write_short_contig_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("variant", ["default", "same-indexes"], indirect=True)
def test_fork_keeps_chunks_of_kept_commit(directory, variant):
    """Regression test for L47. A forked catalog deletes the chunks of the commit that the merge
    then keeps.

    Part 1 is finished before a fork. Each history ingests the same part 2, and commits. The first
    one is longer, and has higher stripe indexes because a writer was killed. When its machines
    return, the running catalog deletes those stripes before it stops, and no recovery restores the
    batch. In the variant "same-indexes" no writer is killed. In the control maintenance is paused.
    """
    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1 0/1"]
            path = write_literal_batch(directory / f"{number}.vcf", ["A", "B"], records)
            batch.paths.append(path)
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        if IS_CONTROL:
            cluster.run_command("admin", "pause-maintenance")
        machines = cluster.get_machine_names()
        disk_directory = cluster.get_machine_directory(machines[3])
        cluster.kill_machines(machines[3:4])
        shutil.copytree(disk_directory, directory / "old")
        cluster.start_cluster()

        cluster.kill_machines(machines[:3])
        if "same-indexes" not in variant:
            process = batch.start_part(2, failpoint="ingest.before_commit")
            process.kill()
            process.wait()
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        expected_records = cluster.view_records()
        # The merge keeps the longer history.
        for index in range(3):
            cluster.run_command("freeze", "create", f"freeze{index}")

        cluster.kill_machines(machines[4:])
        cluster.wipe_machines(machines[3:4])
        shutil.move(directory / "old", disk_directory)
        cluster.start_cluster("--only", ",".join(machines[:4]))
        batch.ingest_part(2)
        batch.run_ingest("--commit")

        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        recovery = recover_and_resume(cluster, check=False)
        if recovery.returncode != 0:
            recover_and_resume(cluster, "--allow-incomplete")
        if "parted" not in cluster.run_command("batches").stdout:
            pytest.fail(
                f"a batch that was acknowledged twice is lost: {get_last_line(recovery.stderr)}"
            )
        assert recovery.returncode == 0, recovery.stderr
        assert cluster.view_records() == expected_records
        cluster.run_command("wait", "--timeout=30", check=False)
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog")
        assert cluster.view_records() == expected_records


def test_forked_part_keeps_only_commit(directory):
    """Regression test for L51. A forked catalog with a finished part deletes the chunks of the only
    commit.

    Part 1 is finished before a fork. One history ingests part 2 and commits. The other repeats part
    2 under the same stripe indexes, and does not commit. When the first one's machines return, the
    running catalog deletes their chunks before it stops, and no recovery restores the batch. In the
    control maintenance is paused.
    """
    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1 0/1"]
            path = write_literal_batch(directory / f"{number}.vcf", ["A", "B"], records)
            batch.paths.append(path)
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        if IS_CONTROL:
            cluster.run_command("admin", "pause-maintenance")
        machines = cluster.get_machine_names()
        disk_directory = cluster.get_machine_directory(machines[3])
        cluster.kill_machines(machines[3:4])
        shutil.copytree(disk_directory, directory / "old")
        cluster.start_cluster()

        cluster.kill_machines(machines[:3])
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        expected_records = cluster.view_records()

        cluster.kill_machines(machines[4:])
        cluster.wipe_machines(machines[3:4])
        shutil.move(directory / "old", disk_directory)
        cluster.start_cluster("--only", ",".join(machines[:4]))
        batch.ingest_part(2)
        # Maintenance must have the stripes of the part before the machines return.
        time.sleep(3)

        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        recovery = recover_and_resume(cluster, check=False)
        if recovery.returncode != 0:
            recover_and_resume(cluster, "--allow-incomplete")
        if "parted" not in cluster.run_command("batches").stdout:
            pytest.fail(f"an acknowledged batch is lost: {get_last_line(recovery.stderr)}")
        assert cluster.view_records() == expected_records


def test_merge_keeps_second_commit_of_attempt(directory):
    """Regression test for L48. A merge drops an acknowledged commit if the kept history has
    committed its attempt.

    Part 1 is finished before a fork. Each history ingests a part 2 with other calls, and commits.
    The recovery needs no --allow-incomplete, and maintenance then deletes the other history's
    chunks. In the control both histories ingest the same part 2.
    """
    acknowledged_views = []

    def list_stripe_indexes():
        paths = cluster.directory.glob("machines/*/chunks/*/*.chunk")
        return sorted({path.name.split("-")[1] for path in paths})

    def commit_part(calls, has_killed_writer=False):
        write_literal_batch(batch.paths[1], ["A", "B"], [f"200 A G . . GT {calls}"])
        if has_killed_writer:
            process = batch.start_part(2, failpoint="ingest.before_commit")
            process.kill()
            process.wait()
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        acknowledged_views.append(cluster.view_records())

    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        batch.paths = [directory / "1.vcf", directory / "2.vcf"]
        write_literal_batch(batch.paths[0], ["A", "B"], ["100 A G . . GT 1/1 0/1"])
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        fork_history(
            cluster,
            lambda: commit_part("0/1 0/0" if IS_CONTROL else "1/1 1/1", has_killed_writer=True),
            lambda: commit_part("0/1 0/0"),
        )
        former_indexes = list_stripe_indexes()
        recovery = recover_and_resume(cluster, check=False)
        print(recovery.stderr, end="")
        if recovery.returncode != 0:
            assert '"parted"' in recovery.stderr, recovery.stderr
            return
        cluster.run_command("wait", "--timeout=30", check=False)
        if acknowledged_views == 2 * [cluster.view_records()]:
            return
        indexes = list_stripe_indexes()
    pytest.fail(
        f"the recovery exited with 0 without acknowledged calls: {former_indexes=} {indexes=}"
    )


@pytest.mark.parametrize("variant", ["default", "swap"], indirect=True)
def test_abort_is_no_withdrawal(directory, variant):
    """Regression test for L45. A merge drops an acknowledged batch whose parts the kept history has
    aborted.

    Both parts of a batch are finished before a fork. One history commits them. In the kept one they
    look uncommitted, and are aborted. The recovery needs no --allow-incomplete, leaves the batch
    out, and warns that it "was withdrawn", although nothing was. In the variant "swap" the kept
    history has the commit. In the control the parts are not aborted.
    """

    def commit_parts():
        cluster.ingest_batch("draft", "--commit")

    def abort_parts():
        if not IS_CONTROL:
            cluster.ingest_batch("draft", "--abort")

    with Cluster(directory / "cluster") as cluster:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1"]
            path = write_literal_batch(directory / "part.vcf", ["B"], records)
            cluster.ingest_batch("draft", f"--part={number}/2", path)
        cluster.wait_for_chunks()
        if "swap" in variant:
            fork_history(cluster, abort_parts, commit_parts)
        else:
            fork_history(cluster, commit_parts, abort_parts)
        recovery = recover_and_resume(cluster, check=False)
        print(recovery.stderr, end="")
        if recovery.returncode != 0:
            assert '"draft"' in recovery.stderr, recovery.stderr
            return
        cluster.run_command("wait", "--timeout=20", check=False)
        samples = cluster.run_command("samples").stdout.split()
        if "B" in samples and len(cluster.view_records()) == 3:
            return
        chunk_count = len(list(cluster.directory.glob("machines/*/chunks/*/*.chunk")))
    pytest.fail(
        f"the recovery exited with 0 without the acknowledged batch: {samples=} {chunk_count=}"
    )


@pytest.mark.parametrize("variant", ["default", "swap", "aborted"], indirect=True)
def test_merged_batch_keeps_parts_of_its_name(directory, variant):
    """Regression test for L43. A merge drops finished parts without a warning, and their commit
    then exits with 0.

    One history commits a batch "draft" with sample A. The other finishes both parts of a batch
    "draft" with sample B. The recovery needs no --allow-incomplete and prints no warning, and
    `--commit` then acknowledges B's batch, which is absent. In the variant "swap" the kept history
    has the committed batch. In the variant "aborted" the kept history has instead aborted later
    parts of that name, and the commit fails. In the control the committed batch has another name.
    """

    def commit_batch():
        path = write_literal_batch(directory / "whole.vcf", ["A"], ["100 A G . . GT 0/1"])
        name = "other" if IS_CONTROL else "draft"
        if "aborted" not in variant:
            return cluster.ingest_batch(name, path)
        # The plan gets the higher sequence.
        cluster.run_command("freeze", "create", "kept")
        cluster.ingest_batch(name, "--part=1/2", path)
        return cluster.ingest_batch(name, "--abort")

    def finish_parts():
        for number in (1, 2):
            path = write_literal_batch(
                directory / "part.vcf", ["B"], [f"{number}00 A G . . GT 1/1"]
            )
            cluster.ingest_batch("draft", f"--part={number}/2", path)

    with Cluster(directory / "cluster") as cluster:
        cluster.run_command("freeze", "create", "common")
        cluster.wait_for_chunks()
        if "swap" in variant or "aborted" in variant:
            fork_history(cluster, finish_parts, commit_batch)
        else:
            fork_history(cluster, commit_batch, finish_parts)
        recovery = recover_and_resume(cluster, check=False)
        print(recovery.stderr, end="")
        if 'of batch "draft"' in recovery.stderr:
            return
        assert recovery.returncode == 0, recovery.stderr
        commit = cluster.run_command("ingest", "--batch=draft", "--commit", check=False)
        samples = cluster.run_command("samples").stdout.split()
    description = f"{samples=} after exit_code={commit.returncode}: {get_last_line(commit.stderr)}"
    assert "B" in samples, f"the parts are lost without a warning: {description}"


@pytest.mark.parametrize("variant", ["default", "same-ingest"], indirect=True)
def test_merge_keeps_finished_part(directory, variant):
    """Regression test for L41. The parts of another history displace a finished part of the kept
    one.

    Each history starts an ingest in parts under one batch name. In the variant "same-ingest" both
    continue one ingest with different parts. In the control the other history finishes no part.
    """
    is_same_ingest = "same-ingest" in variant

    def ingest_part(number, check=True):
        path = write_literal_batch(directory / "part.vcf", ["A"], [f"{number}00 A G . . GT 0/1"])
        cluster.run_command("ingest", "--batch=draft", f"--part={number}/3", path, check=check)

    def write_other_history():
        # The other plan gets the higher sequence.
        cluster.run_command("freeze", "create", "other")
        if not IS_CONTROL:
            ingest_part(2)

    with Cluster(directory / "cluster") as cluster:
        cluster.run_command("freeze", "create", "common")
        if is_same_ingest:
            ingest_part(1)
        cluster.wait_for_chunks()
        fork_history(cluster, write_other_history, lambda: ingest_part(3))
        result = recover_and_resume(cluster, check=False)
        if result.returncode != 0:
            if 'of batch "draft"' not in result.stderr:
                pytest.fail(f"no recovery: {get_last_line(result.stderr)}")
            result = recover_and_resume(cluster, "--allow-incomplete")
        print(result.stderr, end="")
        for number in (1, 2):
            ingest_part(number, check=False)
        commit = cluster.run_command("ingest", "--batch=draft", "--commit", check=False)
        rows = cluster.run_command("view", "-H", check=False).stdout.splitlines()
    positions = [row.split()[1] for row in rows]
    is_complete = positions == ["100", "200", "300"]
    assert is_complete, f"{positions=}: {get_last_line(commit.stderr)}"


def write_batch(directory, name, value_type, contig, records):
    header_lines = [
        f"##contig=<ID={contig},length=1000000>",
        f'##FORMAT=<ID=DS,Number=1,Type={value_type},Description="Dosage">',
        f'##INFO=<ID=SC,Number=1,Type={value_type},Description="Score">',
    ]
    return write_short_contig_vcf(
        directory / f"{name}.vcf", [f"{name}_0", f"{name}_1"], records, header_lines
    )


def fork_conflicting_histories(cluster, directory, first_path, second_path):
    machines = cluster.get_machine_names()
    cluster.run_command("admin", "pause-maintenance")
    cluster.kill_machines(machines[3:4])
    shutil.copytree(cluster.get_machine_directory(machines[3]), directory / "old")
    cluster.start_cluster()
    cluster.kill_machines(machines[:3])
    cluster.ingest_batch("first", "--unlisted=reference", first_path)
    cluster.kill_machines(machines[4:])
    cluster.wipe_machines(machines[3:4])
    shutil.move(directory / "old", cluster.get_machine_directory(machines[3]))
    start_machines(cluster, machines[:4])
    cluster.ingest_batch("second", "--unlisted=reference", second_path)
    cluster.start_cluster("--no-wait")
    wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)


def test_merge_reports_conflicting_batches(directory, cluster):
    """Regression test for W44. The merge of two histories admits batches that an ingest refuses,
    without a warning.

    1. The catalog forks as docs/internals/catalog-protocol.md describes under invariant 3, and each
    history
       acknowledges one batch.
    2. The batches differ in the Type of FORMAT/DS and INFO/SC, in the spelling of a contig, and in
       a REF.
    3. `recover-catalog` exits with 0 and no warning. Queries of both batches then fail or are
       wrong. The control gives both batches the same Types, spelling and REF.
    """
    first_records = [
        "chr1 100 . A G . . SC=0.75 GT:DS 0/1:0.75 1/1:1.75",
        "chr1 300 . A G . . . GT:DS 0/1:0.75 1/1:1.75",
        "chr1 400 . A G . . . GT 1/1 1/1",
        "chr2 100 . A G . . . GT 1/1 1/1",
    ]
    value_type, contig, alleles = (
        ("Float", "chr2", "A G") if IS_CONTROL else ("Integer", "2", "C G")
    )
    second_records = [
        "chr1 200 . A G . . SC=3 GT:DS 0/1:1 1/1:2",
        "chr1 300 . A G . . . GT:DS 0/1:1 1/1:2",
        f"chr1 400 . {alleles} . . . GT 1/1 1/1",
        f"{contig} 100 . A G . . . GT 1/1 1/1",
    ]
    fork_conflicting_histories(
        cluster,
        directory,
        write_batch(directory, "first", "Float", "chr2", first_records),
        write_batch(directory, "second", value_type, contig, second_records),
    )
    recovery = try_command(cluster, "admin", "recover-catalog", "--timeout", 60)
    has_warning = "warning" in recovery.stderr.replace("warning: maintenance is still paused", "")
    if recovery.returncode != 0 or has_warning:
        assert not IS_CONTROL and ("first" in recovery.stderr or "second" in recovery.stderr)
        return

    violations = []
    if (scan := try_command(cluster, "view", "-H")).returncode != 0:
        violations.append(f"view fails: {get_error(scan)}")
    for region in ("chr1:400", "chr2:100"):
        rows = cluster.run_command("count", "-r", region).stdout.splitlines()[1:]
        if (counts := [row.split("\t")[4:6] for row in rows]) != [["8", "8"]]:
            violations.append(f"{region} has AC and AN {counts}, although all 4 samples are 1/1")
    try:
        arrays = fidelis.connect(str(cluster.config_path)).read(
            regions="chr1:100", fields=["GT", "DS"]
        )
        values = [*arrays["variant_SC"].ravel().tolist(), *arrays["call_DS"].ravel().tolist()]
        if values.count(0.75) != 2 or 1.75 not in values:
            violations.append(f"Python returns SC and DS {values} for 0.75, 0.75 and 1.75")
    except fidelis.ConflictError as error:
        violations.append(f"Python fails: {error}")
    assert not violations, "; ".join(violations) or "every query is correct"
