"""Clusters that version 0.1.0 wrote."""

import os
import shutil
import time

import pytest
from earlier_stores import (
    get_archive_path,
    load_earlier_store,
    reserve_fixed_ports,
    start_earlier_store,
)

from harness import Cluster, run_program
from harness.batch_inputs import make_sample_names
from harness.command_results import get_last_line
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL, WRITES_FIXTURE
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import archive_deployment, restore_deployment

pytestmark = pytest.mark.timeout(900)


SAMPLE_COUNT = 99


def fill_blocks_store(store):
    cells = " ".join(["0/0"] * SAMPLE_COUNT)
    records = [
        f"chr1 1 . A <NON_REF> . . END=99 GT {cells} 0/0",
        f"chr1 100 . ACGT A,<NON_REF> . . . GT {cells} 0/1",
        f"chr1 104 . A <NON_REF> . . END=200 GT {cells} 0/0",
    ]
    store.ingest_records("blocks", make_sample_names("G", SAMPLE_COUNT + 1), records)
    store.ingest_records("variants", ["V"], ["chr1 102 . G C . . . GT 0/1"])


def test_blocks_apply_without_assumption(directory, exit_stack):
    """Regression test for W85. A gVCF batch of 0.1.0 follows rules 3 and 4 only with `--unlisted
    reference`.

    Its 99 samples are 0/0 in a record whose REF covers another batch's SNV. With `--unlisted
    missing` they are unlisted, so that the singleton has a defined AF of 0.5, and `--max-af 0.01`
    drops it. The deletion's carrier is omitted, so AF is undefined. The control ingests the batches
    with the present programs.
    """
    store = start_earlier_store(
        directory,
        exit_stack,
        "release-0.1.0/release_blocks_are_ignored_without_assumption",
        fill_blocks_store,
    )
    violations = []
    for options in ([], ["--unlisted=missing"], ["--unlisted=reference"]):
        row = store.read_rows("count", "-r", "chr1:102", *options)[-1]
        values = row["ALT"], row["AN"], row["AF"]
        if values != ("C", "200", "."):
            violations.append(f"count {options} has ALT, AN, AF={values}, expected AN=200")
        carrier = make_sample_names("G", SAMPLE_COUNT + 1)[-1]
        row = store.read_rows("count", "-r", "chr1:102", f"-s^{carrier}", *options)[-1]
        if (row["ALT"], row["AN"], row["AF"]) != ("C", "200", "0.005"):
            violations.append(f"count {options} without the deletion's carrier has {row=}")
    rows = store.read_rows("calls", "--unlisted=missing", "--max-af=0.01")
    if not any(row["SAMPLE"] == "V" for row in rows):
        violations.append("calls --max-af drops the singleton")
    assert not violations


def fill_page_end_store(store):
    store.ingest_records("deletion", ["S0"], ["chr1 100 . A <DEL> . . SVLEN=-80 GT 0/1"])


def test_page_end_hides_no_deletion(directory, exit_stack):
    """Regression test for W29. In a batch of 0.1.0, a region misses a `<DEL>` that has SVLEN and no
    END.

    The header is that of VCF 4.2 and defines END, so queries trust the stored page ends. The
    control ingests the batch with the present programs.
    """
    store = start_earlier_store(
        directory, exit_stack, "release-0.1.0/release_page_end_hides_deletion", fill_page_end_store
    )
    rows = store.read_rows("view", "-r", "chr1:150")
    assert rows, "-r chr1:150 misses the deletion of 100-180"


def fill_restored_store(cluster):
    path = write_small_vcf(cluster.directory.parent / "a.vcf", ["A", "B"])
    cluster.ingest_batch("a", path, wait=True)


def test_restored_records_are_kept(directory, exit_stack):
    """Regression test for L19. Every release opens earlier formats, and a recovery restores every
    batch.

    A stopped cluster of 0.1.0 is backed up and upgraded, and later has a catalog recovery. The
    backup is then copied over the stopped machines, as `cp -a`, `tar x` or `rsync` do. The file
    `records.migrated` survives that, so each node takes the intact records of 0.1.0 for corrupt,
    and deletes them. `admin recover-catalog` then discards the restored etcd, which had the last
    copy of the batch. In the control the backup is of the present version.
    """
    upgraded = Cluster(directory / "store")
    machines_directory = directory / "store/machines"
    load_earlier_store(
        upgraded,
        exit_stack,
        "release-0.1.0/restored_release_records_are_deleted",
        fill_restored_store,
        first_port=9300,
    )
    run_program("cp", "-a", "--sparse=always", machines_directory, directory / "backup")

    upgraded.start_cluster()
    upgraded.stop_cluster()
    for path in machines_directory.glob("*/etcd"):
        shutil.rmtree(path)
    upgraded.start_cluster("--no-wait")
    upgraded.run_command("admin", "recover-catalog", "--timeout=60")
    upgraded.stop_cluster()

    run_program("cp", "-a", f"{directory}/backup/.", machines_directory)
    upgraded.start_cluster()
    recovery = upgraded.run_command("admin", "recover-catalog", "--timeout=60", check=False)
    if recovery.returncode != 0:
        print(recovery.stderr, end="")
        recovery = upgraded.run_command("admin", "recover-catalog", "--allow-incomplete")
    log_text = "".join(path.read_text() for path in upgraded.directory.glob("logs/*.node-0.log"))
    has_batch = "A" in upgraded.run_command("samples").stdout.split()
    assert has_batch, (
        f"deleted_record_count={log_text.count('removing a corrupt record')} "
        f"has_batch={has_batch}; {get_last_line(recovery.stderr)}"
    )


def test_withdrawn_names_are_remembered(directory, exit_stack):
    """Regression test for S12. Repeating the original ingest restores no withdrawn sample.

    Under 0.1.0 a sample is withdrawn, and later its batch. After the upgrade, the original ingest
    is repeated without --allow-reused-names. It is accepted, and scans return the withdrawn sample
    again. In the control the present version withdraws both.
    """
    path = write_small_vcf(directory / "a.vcf", ["WITHDRAWN", "OTHER"])

    def fill_store(cluster):
        cluster.ingest_batch("a", path)
        cluster.run_command("withdraw", "--yes", "WITHDRAWN")
        cluster.run_command("withdraw", "--yes", "--batch=a")
        cluster.wait_for_chunks(60)

    upgraded = Cluster(directory / "store")
    load_earlier_store(
        upgraded,
        exit_stack,
        "release-0.1.0/upgrade_forgets_withdrawn_names",
        fill_store,
        first_port=9400,
    )
    upgraded.start_cluster()
    result = upgraded.run_command("ingest", "--batch=a", path, check=False)
    sample_names = [line.split()[0] for line in upgraded.run_command("samples").stdout.splitlines()]
    assert "WITHDRAWN" not in sample_names, (
        f"the repeated ingest exited with {result.returncode} ({get_last_line(result.stderr)}); "
        f"the store has sample_names={sample_names}"
    )


MACHINE_COUNT = 14


def list_record_holders(cluster, sequence):
    paths = (cluster.directory / "machines").glob(f"*/chunks/*/records/event.{sequence:010}.*")
    return sorted({path.parents[3].name for path in paths})


def list_samples(cluster, *arguments):
    result = cluster.run_command("view", *arguments, check=False)
    if result.returncode != 0:
        return get_last_line(result.stderr)
    header = next(line for line in result.stdout.splitlines() if line.startswith("#CHROM"))
    return header.split("\t")[9:]


def fill_recovery_store(release, variant):
    expected_samples = ["NEXT", "LATE"] if "reingest" in variant else ["NEXT"]
    ingests_again = "reingest" in variant
    directory = release.directory.parent
    late_path = write_small_vcf(directory / "late.vcf", ["LATE"])
    release.ingest_batch("late", late_path, wait=True)
    release.stop_cluster()

    holders = list_record_holders(release, 1)
    other_machines = [name for name in release.get_machine_names() if name not in holders]
    for name in other_machines:
        shutil.rmtree(release.get_machine_directory(name) / "etcd", ignore_errors=True)
    release.start_cluster("--only=" + ",".join(other_machines), "--no-wait")
    release.run_command("admin", "recover-catalog", "--allow-incomplete", "--timeout=60")
    release.start_cluster("--only=" + ",".join(other_machines))
    release.ingest_batch("next", write_small_vcf(directory / "next.vcf", ["NEXT"]))
    if ingests_again:
        release.ingest_batch("late", late_path)
    if IS_CONTROL:
        release.wipe_machines(holders)
    release.start_cluster()
    release.run_command("freeze", "create", "paper")
    release.wait_for_chunks(60)
    assert list_samples(release, "--freeze=paper") == expected_samples


@pytest.mark.parametrize("variant", ["default", "reingest"], indirect=True)
def test_recovery_keeps_freeze(directory, exit_stack, variant):
    """Regression test for L20. An upgrade keeps the store, and a recovery restores batches and
    freezes.

    Under 0.1.0, the 7 machines with the commit record of batch "late" are down during a
    `recover-catalog --allow-incomplete`, so that batch is left out. They return, the batch "next"
    is ingested, and a freeze is created. After the upgrade the catalog stops, and the operator runs
    `admin recover-catalog` as the changelog says. Events of 0.1.0 have no previous digest, so the
    recovery can take the ignored record for the catalog's own. The freeze then gains "late". In the
    variant "reingest", "late" was ingested again under 0.1.0, and the store gets its samples twice.
    In the control the 7 machines return with empty disks.

    The choice between the two records depends on their digests, so each stored cluster is one in
    which 727122b chose the ignored record.
    """
    expected_samples = ["NEXT", "LATE"] if "reingest" in variant else ["NEXT"]
    ingests_again = "reingest" in variant
    upgraded = Cluster(directory / "store", MACHINE_COUNT)
    first_port, suffix = (9800, "_reingest") if ingests_again else (9700, "")
    load_earlier_store(
        upgraded,
        exit_stack,
        f"release-0.1.0/upgrade_recovery_changes_freeze{suffix}",
        lambda cluster: fill_recovery_store(cluster, variant),
        first_port,
    )
    upgraded.start_cluster()
    time.sleep(3)
    recovery = upgraded.run_command("admin", "recover-catalog", "--timeout=60")
    samples = list_samples(upgraded, "--freeze=paper")
    print(recovery.stderr + upgraded.run_command("batches", check=False).stdout, end="")
    description = f"the freeze had samples={expected_samples}, and now has samples={samples}"
    if ingests_again:
        result = upgraded.run_command("withdraw", "--yes", "LATE", check=False)
        description += (
            f"; withdraw LATE exited with {result.returncode}, and view then has "
            f"samples={list_samples(upgraded)}"
        )
    assert samples == expected_samples, description


def move_voters(deployment, original_hosts, added_hosts):
    directory, hosts = deployment.directory, original_hosts + added_hosts
    deployment.deploy_hosts(original_hosts)
    deployment.configure_hosts(hosts)
    deployment.install_files(added_hosts)
    deployment.start_hosts(added_hosts)
    deployment.wait_for_hosts(len(hosts))
    for host in original_hosts:
        deployment.run_command("admin", "drain", host)
    for host in original_hosts:
        deployment.run_command("admin", "drain", "--cancel", host)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=60")
    assert sorted(deployment.get_status()["voter_machines"]) == added_hosts
    deployment.stop_hosts(hosts)


def replace_in_configurations(directory, old_text, new_text):
    for path in [*directory.rglob("*.toml"), directory / "deployment.json"]:
        path.write_text(path.read_text().replace(old_text, new_text))


def restore_hosts(directory):
    restore_deployment(get_archive_path("release-0.1.0/upgrade_starts_second_catalog"), directory)
    replace_in_configurations(directory, "@DIRECTORY@", str(directory))
    for path in directory.glob("config/*/*.crt"):
        shutil.copy(path, directory / "etc" / path.parent.name)


def archive_hosts(directory):
    replace_in_configurations(directory, str(directory), "@DIRECTORY@")
    for path in directory.glob("etc/*/*.crt"):
        path.unlink()
    archive_deployment(directory, get_archive_path("release-0.1.0/upgrade_starts_second_catalog"))


def test_upgrade_starts_one_catalog(directory, exit_stack):
    """Regression test for H12. A cluster of 0.1.0 upgrades with its configuration, and then serves
    scans.

    A cluster of 0.1.0 grows from 7 to 14 hosts by the documented steps, and the added hosts become
    its voters (here by drains that are cancelled; a rolling reboot has the same effect). In step 3
    of the upgrade, the added hosts start 10 s before the original ones. Those discard their member
    list of 0.1.0, fall back to `etcd.initial_voters`, and form a second, empty etcd cluster. Each
    catalog lacks half of the nodes, so no scan starts, and `admin recover-catalog` fails too. In
    the control the present version runs before the restart too.
    """
    # etcd's data contains the hosts' addresses. The lock's number only identifies this cluster.
    exit_stack.enter_context(reserve_fixed_ports(9900))
    deployment = exit_stack.enter_context(Deployment(directory))
    deployment.site_directory, deployment.address_prefix = directory, "127.63.99"
    original_hosts = deployment.make_host_names(2, 8)
    added_hosts = deployment.make_host_names(10, 16)
    if IS_CONTROL or WRITES_FIXTURE:
        move_voters(deployment, original_hosts, added_hosts)
    else:
        restore_hosts(directory)
    if WRITES_FIXTURE:
        archive_hosts(directory)
        return

    deployment.start_hosts(added_hosts)
    time.sleep(10)
    deployment.start_hosts(original_hosts)
    time.sleep(20)
    result = deployment.run_command("view", check=False)
    member_count = len(list((directory / "state").glob("*/etcd.pid")))
    description = (
        f"etcd_member_count={member_count}; view exits with {result.returncode} "
        f"{get_last_line(result.stderr)}"
    )
    if result.returncode != 0:
        recovery = deployment.run_command("admin", "recover-catalog", "--timeout=30", check=False)
        description += (
            f"; recover-catalog exits with {recovery.returncode} {get_last_line(recovery.stderr)}"
        )
    assert result.returncode == 0, description


def fill_catalog(cluster, directory):
    path = directory / "genes.bed"
    for _ in range(10):
        lines = (f"chr1\t{start}\t{start + 5}\tG{os.urandom(12).hex()}\n" for start in range(4000))
        path.write_text("".join(lines))
        if "space exceeded" in cluster.run_command("genes", "import", path, check=False).stderr:
            time.sleep(2)
            return
    raise RuntimeError("the catalog is not full after import_count=10")


def fill_catalog_quota(cluster):
    directory = cluster.directory.parent
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    fill_catalog(cluster, directory)
    cluster.view_records()


def test_full_catalog_serves_scans(directory, exit_stack):
    """Regression test for H28. Scans continue when etcd's quota is full.

    A cluster of 0.1.0 has a full catalog, and serves scans. After the documented upgrade, every
    scan fails: the first grant keys are a write to the catalog. In the control the present version
    fills the catalog, and is then restarted.
    """
    upgraded = Cluster(directory / "store", coordinator_options={"etcd.quota_bytes": 256 << 10})
    load_earlier_store(
        upgraded,
        exit_stack,
        "release-0.1.0/upgrade_with_full_catalog_stops_scans",
        fill_catalog_quota,
        first_port=9500,
    )
    upgraded.start_cluster("--no-wait")
    time.sleep(10)
    result = upgraded.run_command("view", check=False)
    assert result.returncode == 0, (
        f"view exits with {result.returncode} {get_last_line(result.stderr)}"
    )


def write_vcf(path, sample_name):
    path.write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1,length=1000>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{sample_name}\n"
        "chr1\t100\t.\tA\tG\t.\t.\t.\tGT:DP\t0/1:30\n"
    )
    return path


def fill_mask_store(cluster):
    cluster.ingest_batch("a", write_vcf(cluster.directory.parent / "a.vcf", "A"))


def test_mask_applies_to_undeclared_depth(directory, exit_stack):
    """Regression test for W15. `--min-dp N` makes a call missing only if its DP is lower than N, or
    missing.

    Release 0.1.0 stored an undeclared FORMAT/DP as a String. After the upgrade, `--min-dp 10`
    silently masks every call of that batch, also those with DP=30. Later batches inherit the Type,
    although the changelog says that undeclared reserved keys get the specification's. In the
    control the present version ingests both batches.
    """
    upgraded = Cluster(directory / "store")
    load_earlier_store(
        upgraded,
        exit_stack,
        "release-0.1.0/upgraded_batch_masks_every_call",
        fill_mask_store,
        first_port=9600,
    )
    upgraded.start_cluster()
    upgraded.ingest_batch("b", write_vcf(directory / "b.vcf", "B"))
    result = upgraded.run_command("calls", "-H", "--min-dp=10", check=False)
    if result.returncode != 0:
        return
    carrier_count = len(result.stdout.splitlines())
    assert carrier_count == 2, (
        f"calls --min-dp=10 returned carrier_count={carrier_count}, expected 2; "
        f"stderr={result.stderr!r}"
    )
