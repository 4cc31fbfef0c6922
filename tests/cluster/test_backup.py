"""Promise P7: a backup restores one snapshot to a cluster of any size, or fails by name."""

import hashlib
import json
import os
import re
import shutil
import types

import pytest

from harness import REPOSITORY_DIRECTORY, run_program, split_records, wait_until
from harness.backups import (
    SMALL_TILES,
    ingest_samples,
    list_backup_chunks,
    list_sample_names,
    read_answers,
    run_failing,
    run_killed,
    run_paused,
    write_batch,
)
from harness.frequency_text import format_frequency
from harness.modes import WRITES_FIXTURE
from harness.private_records import predict_records
from harness.users import add_user, run_as

QUERIES = (
    "view",
    "view --freeze first",
    "view --freeze second --gene ALPHA",
    "view --batch plain",
    "view --batch exomes -G",
    "view --batch parts --layout sample",
    "view -s plain3,exomes1",
    "count -r chr2",
    "calls -r chr1:1-300",
)
NO_DELAY = {"maintenance.erasure_delay_seconds": 0}


def list_batch_names(cluster):
    lines = cluster.run_command("batches").stdout.splitlines()
    return [line.split()[0] for line in lines if not line.startswith("#")]


def fill_store(cluster, directory):
    ingest_samples(cluster, directory, "plain", "--unlisted", "missing")
    callable_path = directory / "targets.bed"
    callable_path.write_text("chr1\t0\t900\n")
    options = ("--unlisted", "reference", "--callable", callable_path, "--position-fields", "GT")
    ingest_samples(cluster, directory, "exomes", *options)
    ingest_samples(cluster, directory, "mistake", "--unlisted", "reference")
    cluster.run_command("freeze", "create", "first")
    cluster.run_command("withdraw", "--yes", "mistake0")
    cluster.run_command("withdraw", "--yes", "--batch", "mistake")
    cluster.run_command("withdraw", "--yes", "plain1", "--keep-info", "MQ")
    # Its INFO keys await a decision.
    cluster.run_command("withdraw", "--yes", "exomes7")
    for number, contig in enumerate(("chr2", "chr1"), start=1):
        path = write_batch(directory / f"{contig}.vcf", ["plain1", "p1", "p2"], [contig])
        options = ("--part", f"{number}/2", "--allow-reused-names", "--unlisted", "reference")
        cluster.ingest_batch("parts", *SMALL_TILES, *options, path)
    cluster.ingest_batch("parts", "--commit")
    genes_path = directory / "genes.bed"
    genes_path.write_text("chr1\t100\t700\tALPHA\n")
    cluster.run_command("genes", "import", genes_path)
    cluster.run_command("freeze", "create", "second")


@pytest.fixture(scope="module")
def source(start_module_cluster, tmp_path_factory):
    """A store of 10 machines, backed up during an ingest, an erasure and 3 machine failures."""
    directory = tmp_path_factory.mktemp("source")
    cluster = start_module_cluster(machine_count=10, coordinator_options=NO_DELAY)
    fill_store(cluster, directory)
    backup = directory / "backup"
    with run_paused(cluster, directory, "backup.chunk_copied", "backup", "create", backup):
        assert "another backup command" in run_failing(cluster, "backup", "create", backup)
        assert "another backup command" in run_failing(cluster, "backup", "verify", backup)
        ingest_samples(cluster, directory, "late", "--unlisted", "reference")
        cluster.run_command("withdraw", "--yes", "p2", "--keep-info", "MQ,QD")
        cluster.wait_for_chunks()
        cluster.kill_machines(cluster.get_machine_names()[-3:])
    answers = read_answers(cluster, *QUERIES)
    cluster.start_cluster()
    return types.SimpleNamespace(cluster=cluster, backup=backup, answers=answers)


@pytest.fixture
def backup_copy(source, directory):
    return shutil.copytree(source.backup, directory / "copy")


def test_restore_to_a_larger_cluster_survives_a_catalog_recovery(source, start_cluster, directory):
    cluster = start_cluster(machine_count=13, coordinator_options=NO_DELAY)
    assert "nothing was restored" in run_failing(
        cluster, "backup", "restore", source.backup, input="n\n"
    )
    result = cluster.run_command("backup", "restore", source.backup, input="y\n")
    assert 'batch "exomes"' in result.stderr
    assert read_answers(cluster, *QUERIES) == source.answers
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    ratios = [
        store.get_status()["storage"]["ratio_to_one_layout"] for store in (cluster, source.cluster)
    ]
    assert ratios[0] < ratios[1]

    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")
    assert read_answers(cluster, *QUERIES) == source.answers
    assert "0 batches" in cluster.run_command("backup", "restore", source.backup, "--yes").stderr

    # Hidden values, withdrawn names and the identity of an ingest are restored too.
    cluster.run_command("withdraw", "--yes", "--keep-info", "QD")
    assert "QD=7" in cluster.view_records("--batch", "exomes")[1]
    for name in ("mistake0", "exomes7"):
        path = write_batch(directory / "reused.vcf", [name])
        assert "was withdrawn" in run_failing(cluster, "ingest", "--batch", "reused", path)
    ingest_samples(cluster, directory, "late", "--unlisted", "reference")
    assert "another cluster" in run_failing(cluster, "backup", "create", source.backup)


def test_restore_to_a_smaller_cluster_resumes_after_each_failure(
    source, backup_copy, cluster, directory
):
    command = ("backup", "restore", backup_copy, "--yes")
    run_killed(cluster, directory, "restore.withdrawal_imported", *command)
    assert list_batch_names(cluster) == []
    chunk_paths = sorted(list_backup_chunks(backup_copy))
    for path in chunk_paths:
        path.write_bytes(bytes(reversed(path.read_bytes())))
    error_text = run_failing(cluster, *command)
    assert error_text.count("is damaged or foreign") == 4
    assert 'freeze "first" is not restored' in error_text
    assert list_batch_names(cluster) == []
    shutil.copytree(source.backup, backup_copy, dirs_exist_ok=True)

    for failpoint, batch_names in (
        ("ingest.stripe_recorded", []),
        ("restore.before_commit", []),
        ("restore.batch_imported", ["plain"]),
        ("ingest.chunk_written", ["plain"]),
    ):
        run_killed(cluster, directory, failpoint, *command)
        assert list_batch_names(cluster) == batch_names
    assert "3 batches" in cluster.run_command(*command).stderr
    assert read_answers(cluster, *QUERIES) == source.answers

    cluster.run_command("withdraw", "--yes", "--batch", "late")
    assert "is left out" in cluster.run_command(*command).stderr
    assert "never undoes" in run_failing(cluster, *command, "--batch", "late")
    assert "late" not in list_batch_names(cluster)


def test_restore_keeps_the_withdrawals_and_references_of_the_cluster(source, cluster, directory):
    command = ("backup", "restore", source.backup, "--yes", "--batch")
    cluster.ingest_batch("other", write_batch(directory / "other.vcf", ["x"], reference="T"))
    assert "REF=" in run_failing(cluster, *command, "plain")
    cluster.run_command("withdraw", "--yes", "--batch", "other")

    ingest_samples(cluster, directory, "own", samples=["plain5", "y"])
    assert 'sample "plain5" already exists' in run_failing(cluster, *command, "plain")
    cluster.run_command("withdraw", "--yes", "plain5")
    cluster.run_command(*command, "late")
    error_text = cluster.run_command(*command, "plain").stderr
    assert "stay withdrawn" in error_text
    assert 'batch "plain" now follows batch "late"' in error_text
    names = set(list_sample_names("plain")) - {"plain1", "plain5"}
    assert set(cluster.view_records("--batch", "plain")[0].split()[9:]) == names
    query = ("--batch", "plain", "--no-info", "-s", ",".join(sorted(names)))
    assert cluster.view_records(*query) == source.cluster.view_records(*query)
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert cluster.view_records(*query) == source.cluster.view_records(*query)


def test_verify_names_each_damaged_missing_and_foreign_file(source, backup_copy):
    def verify_copy(**options):
        return run_program(source.cluster.program_path, "backup", "verify", backup_copy, **options)

    verify_copy()
    flipped, truncated, missing, swapped, other = sorted(list_backup_chunks(backup_copy))[:5]
    flipped.write_bytes(flipped.read_bytes()[:-1] + bytes([flipped.read_bytes()[-1] ^ 1]))
    os.truncate(truncated, 10)
    missing.unlink()
    shutil.copy(other, swapped)
    manifest = next(backup_copy.glob("batches/*/manifest.*"))
    manifest.unlink()
    foreign_paths = [backup_copy / "notes", other.parent / "notes", backup_copy / "batches/notes"]
    for path in foreign_paths:
        path.write_text("mine")
    result = verify_copy(check=False)
    assert result.returncode == 1
    for path in (flipped, truncated, missing, swapped, manifest, *foreign_paths):
        assert str(path) in result.stderr
    assert str(other) not in result.stderr

    flipped.unlink()
    swapped.unlink()
    source.cluster.run_command("backup", "create", backup_copy)
    verify_copy()
    assert all(path.exists() for path in foreign_paths)

    snapshots = list(backup_copy.glob("snapshot.*"))
    for snapshot in snapshots:
        snapshot.write_bytes(snapshot.read_bytes()[:-1])
    for arguments in (["verify"], ["create"], ["restore", "--yes"]):
        error_text = run_failing(source.cluster, "backup", *arguments, backup_copy)
        assert all(f"{snapshot} is damaged" in error_text for snapshot in snapshots)
    for snapshot in snapshots:
        snapshot.unlink()
    assert "no snapshot file" in run_failing(source.cluster, "backup", "create", backup_copy)


def test_only_an_administrator_backs_up_and_each_run_is_audited(source, directory):
    user = add_user(source.cluster, "writer", "ingester")
    for arguments in (("create", directory / "new"), ("restore", source.backup, "--yes")):
        result = run_as(source.cluster, user, "backup", *arguments)
        assert result.returncode == 1
        assert "role" in result.stderr
    assert not (directory / "new").exists()
    lines = [
        line
        for path in source.cluster.directory.glob("machines/**/audit/*.jsonl")
        for line in path.read_text().splitlines()
    ]
    assert "ExportStripesRequest" in {json.loads(line)["method"] for line in lines}


def test_later_runs_copy_only_changes_and_drop_withdrawn_cells(start_cluster, directory):
    cluster = start_cluster(machine_count=8, coordinator_options=NO_DELAY)
    backup = directory / "backup"
    create = ("backup", "create", backup)
    ingest_samples(cluster, directory, "a")
    run_killed(cluster, directory, "backup.file_created", *create)
    assert "has not finished" in run_failing(cluster, "backup", "verify", backup)
    cluster.run_command(*create)
    inodes = {path: path.stat().st_ino for path in list_backup_chunks(backup)}

    ingest_samples(cluster, directory, "b")
    assert cluster.get_status()["backup"]["later_batch_count"] == 1
    limited = run_program(
        *("sh", "-c", 'trap "" XFSZ; ulimit -f 2; exec "$@"', "sh", cluster.program_path, *create),
        env=cluster.environment,
        check=False,
    )
    assert "cannot write" in limited.stderr
    for failpoint in ("backup.chunk_copied", "backup.before_commit"):
        run_killed(cluster, directory, failpoint, *create)
        assert "1 batch;" in cluster.run_command("backup", "verify", backup).stderr
    assert "2 batches; copied 0 chunks" in cluster.run_command(*create).stderr
    assert inodes.items() < {p: p.stat().st_ino for p in list_backup_chunks(backup)}.items()

    assert cluster.get_status()["backup"]["later_batch_count"] == 0
    assert not cluster.get_status()["backup"]["has_later_withdrawal"]

    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "a5", "--keep-info", "none")
    error_text = run_failing(cluster, *create, "--timeout", 0)
    assert 'of batch "a" is pending' in error_text
    assert "hold withdrawn values" in error_text
    assert "a withdrawal has followed it" in cluster.run_command("status").stdout
    cluster.run_command("backup", "verify", backup)
    cluster.run_command("admin", "resume-maintenance")
    for failpoint in ("backup.after_commit", "backup.file_deleted"):
        run_killed(cluster, directory, failpoint, *create)
        cluster.run_command("backup", "verify", backup)
    cluster.run_command(*create)
    assert not cluster.get_status()["backup"]["has_later_withdrawal"]
    # Only the tiles of a5's sample group and the site chunks have changed.
    assert {path.stem for path in inodes if not path.exists()} == {"00000001", "sites"}
    fresh = directory / "fresh"
    cluster.run_command("backup", "create", fresh)
    paths = [{p.relative_to(root) for p in root.glob("batches/**/*.*")} for root in (backup, fresh)]
    assert {p for p in paths[0] if p.stem != "chunks"} == {
        p for p in paths[1] if p.stem != "chunks"
    }


def test_withdrawn_batch_stays_until_it_is_pruned(start_cluster, directory):
    cluster, other = start_cluster(coordinator_options=NO_DELAY), start_cluster()
    backup = directory / "backup"
    create = ("backup", "create", backup)
    ingest_samples(cluster, directory, "a")
    query = ("--batch", "a", "--no-info", "-s", "a0,a11")
    records = predict_records(cluster, ["a3"], *query)
    cluster.run_command(*create)
    paths = list_backup_chunks(backup)
    assert "--prune-batch takes" in run_failing(cluster, *create, "--prune-batch", "a")
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    assert 'withdrawn batch "a" stays' in cluster.run_command(*create).stderr

    # The same person, in another batch.
    ingest_samples(cluster, directory, "b", samples=["a3", "b1"])
    cluster.run_command("withdraw", "--yes", "a3")
    assert 'withdrawn batch "a" hold values' in run_failing(cluster, *create)
    assert paths < list_backup_chunks(backup)
    other.run_command("backup", "restore", backup, "--yes", "--batch", "a")
    assert other.view_records(*query) == records
    assert "a3" not in other.run_command("samples").stdout.split()
    other.run_command("backup", "restore", backup, "--yes")
    assert list_batch_names(other) == ["a", "b"]

    # A full disk gets the batch's space before the run needs any.
    cluster.run_command("withdraw", "--yes", "b1")
    run_killed(cluster, directory, "backup.file_created", *create, "--prune-batch", "a")
    assert not any(path.parents[1].exists() for path in paths)
    cluster.run_command("backup", "verify", backup)
    cluster.run_command(*create, "--prune-batch", "a")
    assert "[b1]" in run_failing(other, "backup", "restore", backup, "--yes", "--batch", "b")


def test_backup_keeps_a_batch_that_a_recovery_has_omitted(cluster, directory):
    backup = directory / "backup"
    ingest_samples(cluster, directory, "a")
    cluster.run_command("freeze", "create", "first")
    cluster.run_command("backup", "create", backup)
    records = cluster.view_records()

    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
        path.unlink()
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    wait_until(lambda: list_batch_names(cluster) == [])
    assert 'has lost batch "a"' in run_failing(cluster, "backup", "create", backup)
    cluster.run_command("backup", "verify", backup)

    cluster.run_command("backup", "restore", backup, "--yes")
    assert cluster.view_records() == cluster.view_records("--freeze=first") == records
    assert "copied 0 chunks" in cluster.run_command("backup", "create", backup).stderr


def add_former_frequency(record):
    """The fixture has AC / AN as the AF of the rows outside the callable range of "exomes"."""

    def format_counts(match):
        total = int(match[2])
        frequencies = (format_frequency(int(count) / total) for count in match[1].split(","))
        return f"{match[0]}AF={','.join(frequencies)};"

    contig, position, _ = record.split("\t", 2)
    if contig == "#CHROM" or (contig == "chr1" and int(position) <= 900):
        return record
    return re.sub(r"AC=([\d,]+);AN=(\d+);(?=N_UNLISTED=[1-9])", format_counts, record)


def compute_record_digest(cluster, query):
    records = map(add_former_frequency, split_records(cluster.run_command(*query.split()).stdout))
    return hashlib.sha256("\n".join(records).encode()).hexdigest()


# The fixture's rows, without those that only the 197 records of "exomes" without a remaining
# carrier have formed (S58).
REDUCED_DIGESTS = {
    "view": "458d628062b754bd552981ff36b2c452d6949871df7cd869bac8d6caba17c56a",
    "view --freeze first": "b1a918c327b5c05b4072dd66a19f09978bb0c3f4ebfa6378d3f30b056d84f38b",
    "view --freeze second --gene ALPHA": (
        "cd088aa392d9a70e06aba4f1990d6dcc987573db612b9ee269f8af9f11165f60"
    ),
    "view --batch exomes -G": "1c795609e42659ac895703ee62b0e6756807841ada0c48f835cf1704703f2f69",
    "view -s plain3,exomes1": "4d9cc9fa4b33ae8444260ba1641045dc8095e6231f5f8ccc3884af1680cbd68b",
}


def test_stored_backup_is_restored(cluster, directory):
    """Every release reads this fixture, which never changes."""
    archive_path = REPOSITORY_DIRECTORY / "tests" / "fixtures" / "backup-1.tar.xz"
    if WRITES_FIXTURE:
        fill_store(cluster, directory)
        cluster.run_command("backup", "create", directory / "backup")
        queries = [query for query in QUERIES if query.startswith("view")]
        digests = {query: compute_record_digest(cluster, query) for query in queries}
        (directory / "expected.json").write_text(json.dumps(digests))
        run_program("tar", "-cJf", archive_path, "-C", directory, "backup", "expected.json")
        return
    run_program("tar", "-xf", archive_path, "-C", directory)
    cluster.run_command("backup", "verify", directory / "backup")
    cluster.run_command("backup", "restore", directory / "backup", "--yes")
    for query, digest in json.loads((directory / "expected.json").read_text()).items():
        assert compute_record_digest(cluster, query) == REDUCED_DIGESTS.get(query, digest), query
