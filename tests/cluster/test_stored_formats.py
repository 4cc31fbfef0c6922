"""Every release opens the clusters in tests/fixtures/format-*/, which never change."""

import base64
import functools
import gzip
import json
import re
import shutil
import tomllib

import pytest

from harness import REPOSITORY_DIRECTORY, run_program, split_records, wait_until
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunk_files, list_chunks
from harness.etcd_gateway import call_etcd, find_etcd_leader
from harness.scan_stats import disable_failover
from harness.stored_deployment import (
    assert_release_output,
    keep_hidden_info_keys,
    lock_fixed_ports,
    restore_deployment,
    run_as_stored_user,
)
from promises.rows import normalize_allele

# The versions of position-major chunks of format 2 have this bit.
SECOND_FORMAT_FLAG = 1 << 31


@pytest.fixture(params=["format-1"])
def fixture_directory(request):
    return REPOSITORY_DIRECTORY / "tests" / "fixtures" / request.param


@pytest.fixture
def stored_cluster(start_cluster, fixture_directory):
    """A cluster with the stored node directories, and so far an empty catalog."""
    cluster = start_cluster(machine_count=8)
    cluster.stop_cluster()
    for directory in cluster.directory.glob("machines/*/chunks"):
        shutil.rmtree(directory)
    run_program("tar", "-xf", fixture_directory / "machines.tar.xz", "-C", cluster.directory)
    config_path = next(cluster.directory.glob("config/*/coordinator.toml"))
    cluster_id = tomllib.loads(config_path.read_text())["cluster_id"]
    for path in cluster.directory.glob("machines/*/chunks/*/identity.toml"):
        path.write_text(re.sub("cluster_id = .*", f'cluster_id = "{cluster_id}"', path.read_text()))
    cluster.start_cluster()
    return cluster


def remove_biased_frequency(line):
    """The fixtures have an AF also in the rows that leave out a batch or a carrier."""
    columns = line.split("\t")
    if len(columns) > 9 and "N_UNLISTED=" in columns[7] and any(c[0] == "." for c in columns[9:]):
        columns[7] = re.sub(r";AF=[^;]*", "", columns[7])
    elif len(columns) > 12 and columns[5].isdigit() and columns[11:13] != ["0", "0"]:
        columns[6] = "."
    return "\t".join(columns)


def assert_stored_output(command, output, stored_lines):
    for line, stored_line in zip(split_records(output), stored_lines, strict=True):
        assert line in (stored_line, remove_biased_frequency(stored_line)), command


def read_json(path):
    return json.loads(gzip.decompress(path.read_bytes()))


def list_alleles(columns, reference_index=3):
    reference, alternates = columns[reference_index : reference_index + 2]
    return {(*columns[:2], *normalize_allele(reference, alt)) for alt in alternates.split(",")}


def read_stored_outputs(fixture_directory):
    """Omits the rows that only a record of "parts" without a remaining carrier has formed (S58).

    That batch has --unlisted reference, and an earlier version's withdrawal.
    """
    outputs = read_json(fixture_directory / "expected.json.gz")["outputs"]
    if fixture_directory.name not in ("format-2", "format-3", "format-4"):
        return outputs

    def list_records(command):
        return [line.split("\t") for line in outputs.get(command, [])[1:]]

    def has_carrier(columns):
        return any(cell.partition(":")[0].strip("0./|") for cell in columns[9:])

    def unite_alleles(records):
        return set().union(*map(list_alleles, records))

    def is_shown(command, line):
        columns = line.split("\t")
        if line.startswith("#"):
            return True
        if "--batch=parts" in command:
            return has_carrier(columns)
        if "--freeze=first" in command:
            return list_alleles(columns).isdisjoint(frozen_hidden_alleles)
        if command.startswith("count") and "--batch" not in command:
            return list_alleles(columns, reference_index=2).isdisjoint(hidden_alleles)
        return True

    records = list_records("view --batch=parts --layout=sample")
    frozen_hidden_alleles = unite_alleles(records) - unite_alleles(
        [
            *filter(has_carrier, records),
            *list_records("view --batch=blocks --layout=sample"),
            *list_records("view --samples=wide_77"),
        ]
    )
    hidden_alleles = frozen_hidden_alleles - unite_alleles(list_records("view --batch=pending"))
    return {
        command: [line for line in lines if is_shown(command, line)]
        for command, lines in outputs.items()
    }


def load_catalog(cluster, catalog):
    """Writes the stored keys into etcd, except those with the former cluster's addresses."""
    leader = find_etcd_leader(cluster)

    def commit_operation(operation):
        request = {"success": [operation]}
        return int(
            wait_until(lambda: call_etcd(cluster, leader, "kv/txn", request))["header"]["revision"]
        )

    for entry in catalog["entries"]:
        if not base64.b64decode(entry["key"]).startswith((b"nodes/", b"maintenance/leader")):
            commit_operation({"request_put": entry})
    # A lower revision than the nodes' watermark would count as an old copy of etcd.
    recovery_key = {"key": base64.b64encode(b"recovery").decode()}
    wait_until(lambda: commit_operation({"request_put": recovery_key}) >= catalog["revision"])
    commit_operation({"request_delete_range": recovery_key})


def assert_expected_output(cluster, fixture_directory):
    keep_hidden_info_keys(cluster)
    expected = read_json(fixture_directory / "expected.json.gz")
    for command in expected:
        assert_release_output(command, cluster.run_command(*command.split()).stdout, expected)


def test_stored_catalog_and_chunks_are_read_and_repaired(stored_cluster, fixture_directory):
    load_catalog(stored_cluster, read_json(fixture_directory / "catalog.json.gz"))
    stored_cluster.start_cluster()
    assert_expected_output(stored_cluster, fixture_directory)

    # Rebuilt chunks must have the stored digests, so this also checks the encoder's bytes.
    stored_cluster.wipe_machines(stored_cluster.get_machine_names()[-3:])
    stored_cluster.start_cluster()
    stored_cluster.wait_for_chunks()
    assert_expected_output(stored_cluster, fixture_directory)


def test_position_major_chunks_are_upgraded_in_place(stored_cluster, fixture_directory):
    def list_paths(pattern):
        """Omits stripe 1, in which an erasure of format 1 is repeated."""
        return set(list_chunk_files(stored_cluster, f"{'?' * 16}-0-?-{pattern}"))

    primary_paths, secondary_paths = list_paths("primary-*"), list_paths("secondary-*")
    load_catalog(stored_cluster, read_json(fixture_directory / "catalog.json.gz"))
    stored_cluster.start_cluster()
    stored_cluster.wait_for_chunks()
    # Their versions have bit 31 set.
    upgraded_paths = list_paths("secondary-21474836??-*")
    assert len(secondary_paths - list_paths("*")) == len(upgraded_paths) > 0
    assert primary_paths <= list_paths("*")
    assert_expected_output(stored_cluster, fixture_directory)

    # The primaries' trailers still name version 1.
    stored_cluster.stop_cluster()
    for directory in stored_cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(directory)
    stored_cluster.start_cluster()
    stored_cluster.run_command("admin", "recover-catalog")
    stored_cluster.wait_for_chunks()
    assert upgraded_paths <= list_paths("*")
    assert_expected_output(stored_cluster, fixture_directory)


def test_catalog_is_recovered_from_the_stored_records(stored_cluster, fixture_directory):
    assert "Recovered" in stored_cluster.run_command("admin", "recover-catalog").stderr
    assert_expected_output(stored_cluster, fixture_directory)


@pytest.fixture
def deployment_directory(tmp_path_factory, fixture_directory):
    """The stopped cluster of tests/fixtures/write_format_?_cluster.py."""
    directory = tmp_path_factory.mktemp("cluster")
    restore_deployment(fixture_directory / "cluster.tar.xz", directory)
    with lock_fixed_ports():
        yield directory


@pytest.mark.parametrize(
    ("fixture_directory", "machine_count"),
    [("format-2", 8), ("format-3", 8), ("format-4", 14), ("format-5", 8)],
    indirect=["fixture_directory"],
)
def test_stored_deployment_is_read_repaired_and_recovered(
    deployment_directory, fixture_directory, machine_count, start_cluster
):
    expected = read_json(fixture_directory / "expected.json.gz")
    cluster = start_cluster(deployment_directory, machine_count=machine_count)
    run_as_user = functools.partial(run_as_stored_user, cluster)

    def assert_store_is_whole(position_layout="position"):
        for command, lines in read_stored_outputs(fixture_directory).items():
            arguments = command.replace("=position", f"={position_layout}").split()
            assert_stored_output(command, run_as_user("reader", *arguments).stdout, lines)
        assert "is revoked" in run_as_user("revoked", "samples", check=False).stderr

    assert_store_is_whole()
    status = cluster.get_status()
    assert status["missing_chunk_count"] == 0
    assert status["erasure"]["pending_stripe_count"] > 0

    # Rebuilt chunks must have the stored digests.
    machines = cluster.get_machine_names()
    cluster.wipe_machines(machines[:3])
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert_store_is_whole()
    # These scans need the repaired chunks. The position-major layout has no parity.
    cluster.kill_machines(machines[3:6])
    assert_store_is_whole(position_layout="auto")

    cluster.stop_cluster()
    for directory in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(directory)
    cluster.start_cluster()
    assert "Recovered" in cluster.run_command("admin", "recover-catalog").stderr
    assert_store_is_whole()
    run_as_user("ingester", "ingest", "--batch=uncommitted", "--commit")
    assert cluster.view_records("--batch=uncommitted") == expected["uncommitted_records"]


@pytest.mark.parametrize("fixture_directory", ["format-4"], indirect=True)
def test_stored_racks_and_derived_chunks_are_used(
    deployment_directory, fixture_directory, start_cluster, directory
):
    """The stored cluster's maintenance is paused, so no chunk is built again."""
    outputs = read_stored_outputs(fixture_directory)
    cluster = start_cluster(deployment_directory, machine_count=14)
    assert cluster.get_status()["is_paused"]
    wait_until(lambda: cluster.get_status()["rack_margin"] == 2)
    versions = {chunk.version for chunk in list_chunks(cluster) if chunk.is_secondary}
    assert max(versions) >= SECOND_FORMAT_FLAG

    def check_query(command):
        stats_path = directory / "stats.json"
        with disable_failover(cluster):
            result = cluster.run_command(*command.split(), f"--stats={stats_path}")
        assert split_records(result.stdout) == outputs[command], command
        return json.loads(stats_path.read_text())

    selection = "--regions=chr1:1-100000 --batch=wide"
    assert check_query(f"view {selection} --fields=GT")["bytes_read"]["sparse"] > 0
    rare_calls = f"calls {selection} --max-af=0.02"
    assert check_query(rare_calls)["tile_request_count"] == 0
    gene_records = cluster.view_records("--batch=wide", "--fields=GT", "--gene=GENE")
    assert gene_records == outputs[f"view {selection} --fields=GT"]

    cluster.kill_machines(cluster.get_rack_machines("rack-0"))
    for command, lines in outputs.items():
        arguments = command.replace("=position", "=auto").split()
        assert_stored_output(command, cluster.run_command(*arguments).stdout, lines)


def restore_backup(cluster, start_cluster, backup):
    cluster.run_command("admin", "resume-maintenance")
    cluster.run_command("backup", "create", backup)
    cluster.stop_cluster()
    restored = start_cluster(machine_count=7)
    restored.run_command("backup", "restore", backup, "--yes")
    restored.wait_for_chunks()
    return restored


def test_stored_catalog_is_backed_up_and_restored(
    stored_cluster, fixture_directory, start_cluster, directory
):
    stored_cluster.run_command("admin", "recover-catalog")
    stored_cluster.wait_for_chunks()
    restored = restore_backup(stored_cluster, start_cluster, directory / "backup")
    assert_expected_output(restored, fixture_directory)


@pytest.mark.parametrize("fixture_directory", ["format-2", "format-3"], indirect=True)
def test_stored_deployment_is_backed_up_and_restored(
    deployment_directory, fixture_directory, start_cluster, directory
):
    options = {"maintenance.erasure_delay_seconds": 0}
    cluster = start_cluster(deployment_directory, machine_count=8, coordinator_options=options)
    restored = restore_backup(cluster, start_cluster, directory / "backup")
    for command, lines in read_stored_outputs(fixture_directory).items():
        assert_stored_output(command, restored.run_command(*command.split()).stdout, lines)


@pytest.mark.parametrize("fixture_directory", ["format-5"], indirect=True)
def test_stored_backup_is_restored(fixture_directory, cluster, directory):
    """The backup precedes the batch "pending"."""
    archive_path = fixture_directory / "cluster.tar.xz"
    run_program("tar", "-xf", archive_path, "--no-same-owner", "-C", directory, "./backup")
    cluster.run_command("backup", "verify", directory / "backup")
    cluster.run_command("backup", "restore", directory / "backup", "--yes")
    cluster.wait_for_chunks()
    for command, lines in read_stored_outputs(fixture_directory).items():
        if "pending" not in command:
            assert split_records(cluster.run_command(*command.split()).stdout) == lines, command


@pytest.mark.parametrize("fixture_directory", ["format-2"], indirect=True)
def test_stored_deployment_is_restriped_and_recovered(
    deployment_directory, fixture_directory, start_cluster
):
    options = {"maintenance.erasure_delay_seconds": 0}
    cluster = start_cluster(deployment_directory, machine_count=8, coordinator_options=options)
    cluster.run_command("admin", "resume-maintenance")
    cluster.run_command("admin", "drain", "machine-07")
    assert "from 2 to 1 data chunks" in cluster.run_command("admin", "restripe", "--yes").stderr
    cluster.wait_for_chunks()
    lose_and_recover_catalog(cluster)
    for command, lines in read_stored_outputs(fixture_directory).items():
        assert_stored_output(command, cluster.run_command(*command.split()).stdout, lines)
