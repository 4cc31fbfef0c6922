"""The catalog after etcd has lost acknowledged keys."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

from harness import run_program, wait_until
from harness.catalog_faults import recover_and_resume
from harness.chunk_files import list_chunk_files
from harness.etcd_gateway import call_etcd, find_etcd_leader
from harness.literal_batches import write_literal_batch
from harness.small_vcf import write_small_vcf


@pytest.fixture
def add_batch(tmp_path):
    def ingest_new_batch(cluster, name):
        samples = [f"{name}_{index}" for index in range(5)]
        cluster.ingest_batch(name, write_small_vcf(tmp_path / f"{name}.vcf", samples))

    return ingest_new_batch


def list_etcd_directories(cluster):
    return sorted(path.parent for path in cluster.directory.glob("machines/*/etcd/member"))


def wait_for_machine_lists(cluster):
    machine_count = len(cluster.get_machine_names())

    def count_complete_machine_lists():
        paths = cluster.directory.glob("machines/*/chunks/*/*/machines.record")
        return sum(path.read_bytes().count(b"machine-") == machine_count for path in paths)

    wait_until(lambda: count_complete_machine_lists() == machine_count)


def read_visible_state(cluster):
    commands = [["batches"], ["samples"], ["freeze", "list"], ["view"], ["view", "--freeze=first"]]
    return [cluster.run_command(*command).stdout for command in commands]


def assert_catalog_is_refused(cluster):
    for command in (["samples"], ["view"], ["freeze", "create", "refused"]):
        result = cluster.run_command(*command, check=False)
        assert result.returncode != 0
        assert "recover-catalog" in result.stderr


def count_record_machines(cluster):
    """Returns the number of machines that hold each event's record."""
    machines = {}
    for path in cluster.directory.glob("machines/*/chunks/**/event.*"):
        machine = path.relative_to(cluster.directory).parts[1]
        machines.setdefault(path.name.split(".")[1], set()).add(machine)
    return [len(holders) for holders in machines.values()]


def read_watermark_revision(cluster):
    for path in cluster.directory.glob("machines/*/chunks/*/*/watermark.record"):
        message = path.read_bytes()[:-4]
        fields = run_program("protoc", "--decode_raw", input=message, text=False).stdout
        return int(fields.split()[-1])
    return 0


def test_total_loss_of_etcd_is_refused_and_then_recovered(start_cluster, add_batch, tmp_path):
    cluster = start_cluster(machine_count=10)
    for name in ("zeta", "mistake", "alpha"):
        add_batch(cluster, name)
    cluster.run_command("freeze", "create", "first")
    add_batch(cluster, "late")
    cluster.run_command("user", "add", "former", "--role=reader", "--output-directory", tmp_path)
    cluster.run_command("user", "revoke", "former")
    cluster.run_command("withdraw", "--yes", "--batch", "mistake")
    cluster.run_command("withdraw", "--yes", "zeta_1")
    for end_position in (1000, 300):
        cluster.run_command("genes", "import", "-", input=f"chr1\t0\t{end_position}\tGENE\n")
    cluster.run_command("admin", "drain", "machine-09")
    cluster.wait_for_chunks()
    # This sample's cells are still on the disks when the catalog is lost.
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "alpha_3")
    expected = read_visible_state(cluster)
    assert "nothing was changed" in cluster.run_command("admin", "recover-catalog").stderr

    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    cluster.wipe_machines(cluster.get_machine_names()[:3])
    cluster.start_cluster()
    assert_catalog_is_refused(cluster)

    recover_and_resume(cluster)
    assert read_visible_state(cluster) == expected
    assert cluster.view_records("--gene=GENE") == cluster.view_records("-r", "chr1:1-300")
    machines = cluster.get_status()["machines"]
    assert [machine["name"] for machine in machines if machine["is_drained"]] == ["machine-09"]
    former_config = f"--config={tmp_path / 'client.toml'}"
    assert "revoked" in cluster.run_command("samples", former_config, check=False).stderr
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert read_visible_state(cluster) == expected
    add_batch(cluster, "mistake")


def test_maintenance_commands_name_the_needed_recovery(cluster, add_batch):
    """Regression test for D72. `wait` gets its error as `status` does, but has a timeout option."""
    add_batch(cluster, "early")
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    cluster.start_cluster()
    wait_until(
        lambda: "recover-catalog" in cluster.run_command("wait", "--timeout=1", check=False).stderr
    )


@pytest.mark.parametrize("lacks_events", [True, False])
def test_etcd_restored_from_an_old_copy_is_refused(cluster, add_batch, tmp_path, lacks_events):
    cluster.run_command("admin", "pause-maintenance")
    add_batch(cluster, "early")
    cluster.run_command("freeze", "create", "first")
    cluster.run_command("withdraw", "--yes", "early_1")
    cluster.stop_cluster()
    directories = list_etcd_directories(cluster)
    for directory in directories:
        shutil.copytree(directory, tmp_path / directory.parent.name)
    cluster.start_cluster()
    if lacks_events:
        add_batch(cluster, "late")
        cluster.run_command("withdraw", "--yes", "early_0")
    # The erasure deletes the chunks that the old copy refers to.
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    settled_revision = cluster.get_status()["revision"]
    wait_until(lambda: read_watermark_revision(cluster) >= settled_revision)
    expected = read_visible_state(cluster)

    cluster.stop_cluster()
    for directory in directories:
        shutil.rmtree(directory)
        shutil.move(tmp_path / directory.parent.name, directory)
    cluster.start_cluster()
    assert_catalog_is_refused(cluster)
    cluster.run_command("admin", "recover-catalog")
    assert read_visible_state(cluster) == expected
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()


def test_records_are_on_seven_machines_and_topped_up(start_cluster, add_batch):
    cluster = start_cluster(machine_count=10)
    add_batch(cluster, "only")
    assert min(count_record_machines(cluster)) >= 7
    holders = {path.parts[-5] for path in cluster.directory.glob("machines/*/chunks/*/*/event.*")}
    cluster.wipe_machines(sorted(holders)[:3])
    wait_until(lambda: min(count_record_machines(cluster)) == 7)


def test_corrupt_records_are_written_again_after_a_restart(cluster, add_batch):
    add_batch(cluster, "only")
    path = next(cluster.directory.glob("machines/*/chunks/*/*/event.*.record"))
    content = path.read_bytes()
    cluster.kill_machines([path.parts[-5]])
    path.write_bytes(bytes(len(content)))
    cluster.start_cluster()
    wait_until(lambda: path.exists() and path.read_bytes() == content)


def test_restarted_catalog_waits_for_all_but_three_machines(start_cluster, add_batch):
    cluster = start_cluster(machine_count=12)
    add_batch(cluster, "only")
    machines = cluster.get_machine_names()
    wait_for_machine_lists(cluster)
    cluster.stop_cluster()
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:8]))
    log_path = cluster.directory / "logs" / f"{machines[0]}.coordinator.log"
    wait_until(lambda: f"unresponsive_machines=[{', '.join(machines[8:])}]" in log_path.read_text())
    listing = cluster.start_command("batches", stdout=subprocess.PIPE, text=True)
    with pytest.raises(subprocess.TimeoutExpired):
        listing.wait(timeout=1)
    cluster.start_cluster("--no-wait", "--only", machines[8])
    assert listing.communicate()[0].startswith("only\t")


def test_recovery_survives_lost_quorum_and_a_crash(start_cluster, add_batch, tmp_path):
    cluster = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)})
    add_batch(cluster, "only")
    cluster.run_command("freeze", "create", "first")
    expected = read_visible_state(cluster)
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster)[:5]:
        shutil.rmtree(directory)
    (tmp_path / "recovery_before_end").touch()
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog", "--timeout=120")
    assert (tmp_path / "recovery_before_end.hit").exists()
    assert read_visible_state(cluster) == expected


def test_four_machines_recover_whose_nodes_have_reached_no_majority(start_cluster):
    cluster = start_cluster(machine_count=8)
    cluster.run_command("freeze", "create", "earlier")
    cluster.stop_cluster()
    cluster.start_cluster("--no-wait", "--only", ",".join(cluster.get_machine_names()[4:]))
    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert "earlier" in cluster.run_command("freeze", "list").stdout


def test_delayed_copy_of_a_recovery_changes_nothing(start_cluster, add_batch, tmp_path):
    cluster = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)})
    add_batch(cluster, "early")
    cluster.run_command("freeze", "create", "first")
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    cluster.start_cluster()
    (tmp_path / "recovery_before_fence").write_text("pause")
    try:
        cluster.run_command("admin", "recover-catalog")
        assert (tmp_path / "recovery_before_fence.hit").exists()
        cluster.run_command("withdraw", "--yes", "early_0")
        add_batch(cluster, "late")
        expected = read_visible_state(cluster)
    finally:
        cluster.signal_machines(cluster.get_machine_names(), signal.SIGCONT)
    cluster.wait_for_chunks()
    assert read_visible_state(cluster) == expected


def signal_coordinators(cluster, machines, signal_number):
    for machine in machines:
        for process_id in cluster.get_process_ids(machine, "coordinator"):
            os.kill(process_id, signal_number)


def test_recovery_survives_a_leader_that_has_published_no_member_ids(start_cluster, tmp_path):
    """4 members of the new etcd cluster elect one whose coordinator is paused."""
    program = tmp_path / "gated-etcd"
    program.write_text(
        f"""#!/bin/sh
        prefix={tmp_path}/${{1#--name=}}
        [ -e $prefix.fails ] && exit 1
        while [ -e $prefix.blocks ]; do : > $prefix.blocked; sleep 0.05; done
        exec {shutil.which("etcd")} "$@"
        """
    )
    program.chmod(0o755)
    cluster = start_cluster(coordinator_options={"etcd.program": str(program)})
    cluster.run_command("freeze", "create", "first")
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    cluster.start_cluster()
    machines = cluster.get_machine_names()
    wait_until(lambda: all(call_etcd(cluster, name, "maintenance/status") for name in machines))
    running_machines = machines[:4]
    blocking_paths = [tmp_path / f"{machine}.blocks" for machine in running_machines[1:]]
    failure_paths = [tmp_path / f"{machine}.fails" for machine in machines[4:]]
    for path in blocking_paths + failure_paths:
        path.touch()
    with cluster.start_command("admin", "recover-catalog", "--timeout=120") as recovery:
        try:
            wait_until(lambda: len(list(tmp_path.glob("*.blocked"))) == len(blocking_paths))
            signal_coordinators(cluster, running_machines, signal.SIGSTOP)
            for path in blocking_paths:
                path.unlink()
            followers = set(running_machines) - {find_etcd_leader(cluster)}
            signal_coordinators(cluster, followers, signal.SIGCONT)
            for path in failure_paths:
                path.unlink()
            assert recovery.wait() == 0
        finally:
            recovery.kill()
            signal_coordinators(cluster, machines, signal.SIGCONT)
    assert "first" in cluster.run_command("freeze", "list").stdout


def test_recovery_waits_for_machines_that_are_starting(start_cluster, add_batch):
    cluster = start_cluster(machine_count=11)
    add_batch(cluster, "only")
    machines = cluster.get_machine_names()
    wait_for_machine_lists(cluster)
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:7]))

    def read_coverage_error():
        error = cluster.run_command("admin", "recover-catalog", "--timeout=2", check=False).stderr
        return "unresponsive_machines" in error and error

    assert "no coordinator completed the request within" in wait_until(read_coverage_error)
    cluster.start_cluster("--no-wait", "--only", machines[7])
    cluster.run_command("admin", "recover-catalog")
    assert cluster.run_command("batches").stdout.startswith("only\t")


def test_missing_record_stops_recovery_unless_allowed(cluster, add_batch):
    add_batch(cluster, "lost")
    add_batch(cluster, "kept")
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    for path in cluster.directory.glob("machines/*/chunks/*/*/event.0000000001.*"):
        path.unlink()
    cluster.start_cluster()
    assert "sequence=1" in cluster.run_command("admin", "recover-catalog", check=False).stderr
    assert_catalog_is_refused(cluster)
    result = cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert "warning" in result.stderr
    assert cluster.run_command("batches").stdout.startswith("kept\t")


def test_recovery_keeps_an_event_that_only_a_fenced_catalog_has(cluster, add_batch):
    add_batch(cluster, "only")
    expected = cluster.view_records()
    cluster.stop_cluster()
    memberships = {
        path: path.read_bytes() for path in cluster.directory.glob("machines/*/etcd_membership.pb")
    }
    directories = list_etcd_directories(cluster)
    for directory in directories:
        directory.rename(directory.with_name("backup"))
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")

    cluster.stop_cluster()
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    for path, content in memberships.items():
        path.write_bytes(content)
    for path in cluster.directory.glob("machines/*/chunks/*/*/event.0000000001.*"):
        path.unlink()
    cluster.start_cluster()
    assert "batch_count=1" in cluster.run_command("admin", "recover-catalog").stderr
    assert cluster.view_records() == expected


def lose_and_recover_catalog(cluster, *options):
    cluster.stop_cluster()
    for directory in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(directory)
    cluster.start_cluster("--no-wait")
    return cluster.run_command("admin", "recover-catalog", *options).stderr


@contextlib.contextmanager
def recover_without_chunks(cluster):
    """Runs an incomplete recovery. At the exit it stops the cluster, and the chunks return."""
    cluster.stop_cluster()
    chunks = {path: path.read_bytes() for path in cluster.directory.rglob("*.chunk")}
    for path in chunks:
        path.unlink()
    assert "batch_count=0" in lose_and_recover_catalog(cluster, "--allow-incomplete")
    yield
    cluster.stop_cluster()
    for path, content in chunks.items():
        path.write_bytes(content)


def test_expired_parts_stay_aborted(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_options={"part_retention_seconds": 1})
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("draft", "--part=1/1", write_small_vcf(tmp_path / "a.vcf", ["A"]))
    # The events are the plan, the part and the abort.
    wait_until(lambda: count_record_machines(cluster) == [7, 7, 7])
    cluster.coordinator_options = {"part_retention_seconds": 3600}
    lose_and_recover_catalog(cluster)
    cluster.run_command("admin", "resume-maintenance")
    with pytest.raises(RuntimeError, match="has no parts"):
        cluster.ingest_batch("draft", "--commit")
    cluster.wait_for_chunks()
    assert not list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))


def test_data_that_returns_after_an_incomplete_recovery_changes_nothing_later(cluster, tmp_path):
    paths = {name: write_small_vcf(tmp_path / f"{name}.vcf", [name]) for name in "ABC"}
    cluster.ingest_batch("again", paths["A"])
    cluster.ingest_batch("once", paths["B"])
    cluster.ingest_batch("draft", "--part=1/1", paths["C"])
    with recover_without_chunks(cluster):
        cluster.ingest_batch("again", paths["A"])
        cluster.ingest_batch("final", paths["C"])
        cluster.run_command("withdraw", "--yes", "C")
        cluster.run_command("freeze", "create", "paper")
        expected = cluster.view_records("--freeze=paper")
    assert 'the parts of batch "draft" are left out' in lose_and_recover_catalog(cluster)
    assert cluster.run_command("samples").stdout.split() == ["B", "A"]
    assert cluster.view_records("--freeze=paper") == expected


def test_part_that_a_recovery_left_out_stays_out(cluster, tmp_path):
    def ingest_part(number):
        path = write_literal_batch(tmp_path / "part.vcf", ["A"], [f"{number}00 A G . . GT 0/1"])
        cluster.ingest_batch("draft", f"--part={number}/3", path, wait=True)
        return set(list_chunk_files(cluster))

    first_paths = ingest_part(1)
    chunks = {path: path.read_bytes() for path in ingest_part(2) - first_paths}
    cluster.stop_cluster()
    for path in chunks:
        path.unlink()
    with pytest.raises(RuntimeError, match=r"part 2/3.*--allow-incomplete"):
        lose_and_recover_catalog(cluster)
    assert "part 2/3" in lose_and_recover_catalog(cluster, "--allow-incomplete")
    # It gets the site group index of part 2.
    ingest_part(3)
    cluster.stop_cluster()
    for path, content in chunks.items():
        path.write_bytes(content)
    assert "part 2/3" in lose_and_recover_catalog(cluster)
    ingest_part(2)
    cluster.ingest_batch("draft", "--commit")
    assert [row.split()[1] for row in cluster.view_records("-H")] == ["100", "200", "300"]


def test_returned_batch_with_another_reference_is_left_out(cluster, tmp_path):
    def ingest_site(name, reference):
        records = ["100 A G . . GT 0/1", f"400 {reference} G . . GT 1/1"]
        cluster.ingest_batch(name, write_literal_batch(tmp_path / f"{name}.vcf", [name], records))

    ingest_site("first", "A")
    ingest_site("unknown", "N")
    with recover_without_chunks(cluster):
        ingest_site("second", "C")
    with pytest.raises(RuntimeError, match=r'batch "first" .* chr1:400 has REF=A, .* REF=C'):
        lose_and_recover_catalog(cluster)
    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert cluster.run_command("samples").stdout.split() == ["unknown", "second"]


def test_chunks_of_a_forgotten_ingest_keep_an_erasure_pending(start_cluster, add_batch, tmp_path):
    cluster = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)})
    cluster.run_command("admin", "pause-maintenance")
    (tmp_path / "ingest.stripe_written").touch()
    with pytest.raises(RuntimeError):
        add_batch(cluster, "only")
    attempt_id = next(cluster.directory.glob("machines/*/chunks/*/*.chunk")).name[:16]
    add_batch(cluster, "only")
    cluster.stop_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    cluster.start_cluster()
    recover_and_resume(cluster)

    cluster.run_command("withdraw", "--yes", "only_0")
    cluster.wait_for_chunks()
    assert not cluster.get_status()["erasure"]["has_erased_cells"]
    assert f"{attempt_id}-*.chunk" in cluster.run_command("status").stdout
    # Listed only now: the nodes finish writes that they had received when the client died.
    for path in cluster.directory.glob(f"machines/*/chunks/*/{attempt_id}-*.chunk"):
        path.unlink()
    cluster.run_command("admin", "scrub")
    wait_until(lambda: cluster.get_status()["erasure"]["has_erased_cells"])


def test_lost_part_needs_consent_once_and_a_lost_batch_keeps_its_withdrawn_names(
    cluster, add_batch, tmp_path
):
    def recover_without_chunks(*options):
        cluster.stop_cluster()
        for directory in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(directory)
        for path in cluster.directory.glob("machines/*/chunks/**/*-primary-*"):
            path.unlink()
        cluster.start_cluster("--no-wait")
        return recover_and_resume(cluster, *options, check=False)

    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("parted", "--part=1/2", write_small_vcf(tmp_path / "part.vcf", ["P"]))
    result = recover_without_chunks()
    assert result.returncode != 0
    assert 'part 1/2 of batch "parted"' in result.stderr
    recover_and_resume(cluster, "--allow-incomplete")
    result = recover_without_chunks()
    assert result.returncode == 0
    assert 'part 1/2 of batch "parted"' in result.stderr

    cluster.run_command("admin", "pause-maintenance")
    add_batch(cluster, "week")
    cluster.run_command("withdraw", "--yes", "week_1")
    assert recover_without_chunks("--allow-incomplete").returncode == 0
    result = cluster.run_command("ingest", "--batch=week", tmp_path / "week.vcf", check=False)
    assert 'sample "week_1" was withdrawn' in result.stderr
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
