"""Damaged, old and foreign catalog files, forked histories, and replaced epochs."""

import base64
import os
import re
import shutil
import signal
import struct

from harness import wait_until
from harness.catalog_faults import recover_and_resume
from harness.deployment import end_servers, list_etcd_machines, read_server_config
from harness.etcd_gateway import call_etcd
from harness.small_vcf import write_small_vcf

VOTERS = [f"machine-{index:02}" for index in range(7)]


def add_batch(cluster, name):
    path = write_small_vcf(cluster.directory / f"{name}.vcf", [f"{name}_0", f"{name}_1"])
    cluster.ingest_batch(name, path)


def list_samples(cluster):
    return sorted(cluster.run_command("samples").stdout.split())


def read_from_coordinator(cluster, machine, *arguments):
    """Returns the output of a command whose client knows only the coordinator of `machine`."""
    address = read_server_config(cluster, machine, "coordinator")["listen_address"]
    path = cluster.directory / f"{machine}.toml"
    text = cluster.config_path.read_text()
    path.write_text(re.sub(r"(?s)(coordinators = )\[.*?]", rf'\1["{address}"]', text))
    return cluster.run_command(*arguments, f"--config={path}").stdout


def start_machines(cluster, machines, *options):
    cluster.start_cluster("--only", ",".join(machines), *options)


def copy_disk(cluster, machine, destination):
    cluster.kill_machines([machine])
    shutil.copytree(cluster.get_machine_directory(machine), destination)
    cluster.start_cluster()


def replace_disk(cluster, machine, source):
    cluster.wipe_machines([machine])
    shutil.move(source, cluster.get_machine_directory(machine))


def hide_last_write(cluster, machine, key):
    """Stops the voter, and flips the top bit of a revision in its etcd database's index."""
    request = {"key": base64.b64encode(key).decode()}
    (entry,) = wait_until(lambda: call_etcd(cluster, machine, "kv/range", request).get("kvs"))
    revision_key = struct.pack(">Q", int(entry["mod_revision"])) + b"_"
    path = cluster.get_machine_directory(machine) / "etcd/member/snap/db"
    # etcd flushes its database periodically, and does not replay those entries.
    wait_until(lambda: revision_key in path.read_bytes())
    end_servers(cluster, [machine], "coordinator", signal.SIGTERM)
    wait_until(lambda: machine not in list_etcd_machines(cluster))
    path.write_bytes(path.read_bytes().replace(revision_key, b"\x80" + revision_key[1:]))


def test_voter_whose_database_hides_a_change_gives_no_old_answer(cluster):
    cluster.run_command("admin", "pause-maintenance")
    add_batch(cluster, "early")
    add_batch(cluster, "late")
    hide_last_write(cluster, VOTERS[0], b"head")
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    assert "late_0" in read_from_coordinator(cluster, VOTERS[0], "samples")

    cluster.run_command("freeze", "create", "hidden")
    hide_last_write(cluster, VOTERS[1], b"freezes/hidden")
    cluster.start_cluster()
    cluster.run_command("withdraw", "--yes", "early_0")
    # The two are now needed for every quorum.
    cluster.kill_machines(VOTERS[4:])
    assert "hidden" in read_from_coordinator(cluster, VOTERS[1], "freeze", "list")
    assert list_samples(cluster) == ["early_1", "late_0", "late_1"]


def test_forked_history_stops_the_catalog_and_is_merged(cluster, tmp_path):
    cluster.run_command("admin", "pause-maintenance")
    add_batch(cluster, "base")
    copy_disk(cluster, VOTERS[3], tmp_path / "old")
    cluster.kill_machines(VOTERS[:3])
    add_batch(cluster, "first")
    cluster.run_command("withdraw", "--yes", "base_0")
    cluster.run_command("freeze", "create", "early")
    frozen_records = cluster.view_records("--freeze=early")

    cluster.signal_machines(VOTERS[4:], signal.SIGSTOP)
    try:
        replace_disk(cluster, VOTERS[3], tmp_path / "old")
        start_machines(cluster, VOTERS[:4])
        add_batch(cluster, "second")
        cluster.run_command("withdraw", "--yes", "second_0")
        cluster.run_command("freeze", "create", "late")
        cluster.run_command("freeze", "create", "later")
    finally:
        cluster.signal_machines(VOTERS[4:], signal.SIGCONT)
    wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)

    recover_and_resume(cluster)
    assert list_samples(cluster) == ["base_1", "first_0", "first_1", "second_1"]
    assert cluster.view_records("--freeze=early") == frozen_records
    assert cluster.view_records("--freeze=late")[0].split("\t")[9:] == ["base_1", "second_1"]


def test_damaged_membership_files_are_ignored_and_rebuilt(start_cluster):
    cluster = start_cluster(machine_count=9)
    add_batch(cluster, "only")
    standbys = cluster.get_machine_names()[7:]
    paths = [cluster.get_machine_directory(name) / "etcd_membership.pb" for name in standbys]
    wait_until(lambda: all(path.exists() for path in paths))
    content = paths[0].read_bytes()
    cluster.kill_machines(standbys)
    paths[0].write_bytes(b"\x08" + content[1:])
    # Another cluster's file of release 0.1.0: a late epoch with one member.
    paths[1].write_bytes(b"\x08\x80\x80\x80\x80\x70\x1a\x0f\x0a\x0d\x0a\x0b127.0.0.1:0")
    cluster.start_cluster("--no-wait")
    wait_until(lambda: all(path.read_bytes() == content for path in paths))
    assert list_samples(cluster) == ["only_0", "only_1"]


def test_disk_from_before_a_recovery_does_not_replace_the_new_epoch(start_cluster):
    cluster = start_cluster(machine_count=8)
    add_batch(cluster, "early")
    cluster.stop_cluster()
    for machine in VOTERS[:5]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")

    # Only the standby's disk keeps the membership of that recovery.
    cluster.stop_cluster()
    for machine in VOTERS:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
        (cluster.get_machine_directory(machine) / "etcd_membership.pb").unlink()
    start_machines(cluster, VOTERS)
    cluster.run_command("admin", "recover-catalog")
    cluster.run_command("withdraw", "--yes", "early_0")

    cluster.kill_machines([VOTERS[1]])
    cluster.start_cluster()
    assert list_samples(cluster) == ["early_1"]


def test_quorum_of_a_replaced_epoch_returns_no_withdrawn_sample(start_cluster):
    cluster = start_cluster(machine_count=11)
    add_batch(cluster, "only")
    cluster.signal_machines(VOTERS[:4], signal.SIGSTOP)
    try:
        cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        cluster.run_command("withdraw", "--yes", "only_0")
        # Now only the nodes can tell the former voters.
        end_servers(cluster, cluster.get_machine_names()[4:], "coordinator", signal.SIGKILL)
    finally:
        cluster.signal_machines(VOTERS[:4], signal.SIGCONT)
    result = cluster.run_command("samples", check=False)
    assert "only_0" not in result.stdout
    assert "recover-catalog" in result.stderr
    cluster.start_cluster("--no-wait")
    assert wait_until(lambda: cluster.run_command("samples", check=False).stdout) == "only_1\n"


def test_voter_that_is_removed_and_added_again_starts_as_the_new_member(start_cluster):
    cluster = start_cluster(machine_count=8)
    # As a member with an empty log, a paused one never learns of its removal.
    (process_id,) = cluster.get_process_ids(VOTERS[1], "etcd")
    os.kill(process_id, signal.SIGSTOP)
    cluster.run_command("admin", "drain", VOTERS[0])
    cluster.wait_for_chunks(timeout=90)
    assert sorted(cluster.get_status()["voter_machines"]) == cluster.get_machine_names()[1:]
