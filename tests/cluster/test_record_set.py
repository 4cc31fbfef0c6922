"""The machines that hold the commit records, and the voters, with and without racks."""

import os
import shutil
import signal

from harness import run_program, wait_until
from harness.rpc import encode_message, fetch_final_response, open_connection, parse_fields
from harness.small_vcf import write_small_vcf


def cut_power(cluster, absent_machines):
    machines = cluster.get_machine_names()
    cluster.kill_machines(machines)
    started_machines = [machine for machine in machines if machine not in absent_machines]
    cluster.start_cluster("--no-wait", "--only", ",".join(started_machines))


def wait_for_error(cluster, text, *arguments):
    wait_until(
        lambda: text in cluster.run_command(*arguments, "--timeout=2", check=False).stderr,
        description=text,
    )


def list_racks(cluster, machines):
    racks = cluster.get_racks()
    return sorted(rack for rack in racks for machine in racks[rack] if machine in machines)


def test_cold_start_awaits_only_the_record_set(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=16)
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "a.vcf", ["A"]), wait=True)
    machines = cluster.get_machine_names()
    assert cluster.get_status()["record_machines"] == machines[:12]

    cut_power(cluster, machines[8:])
    wait_for_error(cluster, f"unresponsive_machines=[{', '.join(machines[8:12])}]", "wait")
    cluster.start_cluster("--no-wait", "--only", machines[8])
    assert cluster.run_command("batches").stdout.startswith("only\t")
    cluster.run_command("freeze", "create", "later")


def test_catalog_starts_without_one_rack_and_recovers_without_two(start_cluster):
    cluster = start_cluster(machine_count=22, rack_count=7)
    cluster.run_command("freeze", "create", "first")
    cluster.wait_for_chunks()
    racks = sorted(cluster.get_racks())
    assert list_racks(cluster, cluster.get_status()["record_machines"]) == ["rack-0", *racks]

    assert len(cluster.get_rack_machines("rack-0")) == 4
    cut_power(cluster, cluster.get_rack_machines("rack-0"))
    cluster.run_command("freeze", "create", "second")
    expected = cluster.run_command("freeze", "list").stdout

    cluster.stop_cluster()
    for directory in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(directory)
    cut_power(cluster, cluster.get_rack_machines("rack-3", "rack-4"))
    cluster.run_command("admin", "recover-catalog")
    assert cluster.run_command("freeze", "list").stdout == expected


def test_voters_and_members_return_to_different_racks(start_cluster):
    cluster = start_cluster(machine_count=10, rack_count=7)
    racks = sorted(cluster.get_racks())
    [victim] = cluster.get_rack_machines("rack-4")
    cluster.kill_machines([victim])
    cluster.wait_for_chunks()
    status = cluster.get_status()
    for key in ("record_machines", "voter_machines"):
        assert len(status[key]) == 7
        assert victim not in status[key]

    cluster.start_cluster()
    cluster.wait_for_chunks()
    status = cluster.get_status()
    assert list_racks(cluster, status["record_machines"]) == ["rack-0", *racks]
    assert list_racks(cluster, status["voter_machines"]) == racks


def test_superseded_set_serves_only_after_a_forced_recovery(start_cluster):
    cluster = start_cluster(machine_count=14, rack_count=7)
    machines = cluster.get_machine_names()
    cluster.run_command("freeze", "create", "early")
    cluster.wait_for_chunks()
    assert cluster.get_status()["record_machines"] == machines[:8]
    cluster.kill_machines(machines[4:7])
    cluster.wait_for_chunks()
    assert cluster.get_status()["record_machines"] == [*machines[:4], machines[7], *machines[11:]]
    absent_members = [machines[0], machines[7], *machines[11:]]
    refusal = cluster.run_command("admin", "check-stop", *absent_members, check=False)
    assert "the record set would have 3 live members" in refusal.stderr
    # 4 of the 8 members suffice for a change.
    cluster.kill_machines([*machines[1:4], machines[7]])
    cluster.run_command("freeze", "create", "hidden")

    # 6 of the former members and voters run, and none of them has the last event.
    cut_power(cluster, [machines[0], *machines[7:]])
    wait_for_error(
        cluster, f"unresponsive_machines=[{', '.join(absent_members)}]", "admin", "recover-catalog"
    )

    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    cluster.run_command("freeze", "create", "late")
    cluster.start_cluster("--no-wait")
    wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
    cluster.run_command("admin", "recover-catalog")
    listing = cluster.run_command("freeze", "list").stdout
    assert all(name in listing for name in ("early", "hidden", "late"))


def read_list_revision(cluster, name):
    [path] = cluster.get_machine_directory("machine-00").glob(f"chunks/*/records/{name}.record")
    return max(parse_fields(path.read_bytes()[:-4])[4], default=0)


def test_change_of_the_set_exceeds_a_reserved_revision(start_cluster, tmp_path):
    """Of a change at a high revision, only its reservation is left when old voters start."""
    cluster = start_cluster(machine_count=8)
    machines = cluster.get_machine_names()
    cluster.wait_for_chunks()
    cluster.stop_cluster()
    run_program("cp", "--archive", "--sparse=always", cluster.directory / "machines", tmp_path)
    cluster.start_cluster()
    for _ in range(20):
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("admin", "resume-maintenance")
    cluster.kill_machines(machines[7:])
    cluster.wait_for_chunks()
    cluster.stop_cluster()
    former_revision = read_list_revision(cluster, "machines")
    paths = cluster.directory.glob("machines/*/chunks/*/records/reserved_version.record")
    reservations = {path: path.read_bytes() for path in paths}
    shutil.rmtree(cluster.directory / "machines")
    shutil.move(tmp_path / "machines", cluster.directory)
    for path, content in reservations.items():
        path.write_bytes(content)

    cut_power(cluster, machines[7:])
    cluster.wait_for_chunks()
    assert cluster.get_status()["record_machines"] == machines[:7]
    assert read_list_revision(cluster, "machines") > former_revision


def fetch_abort_evidence(cluster, machine, fields=""):
    method = "GetAttemptEvidenceRequest"
    request = encode_message("deletion", method, f"attempt_id: 7 {fields}")
    credentials = cluster.directory / "config" / machine / "server"
    with open_connection(cluster, "node-0", credentials, machine) as connection:
        code, response = fetch_final_response(connection, method, request)
    return code == 0 and bool(parse_fields(response)[2])


def test_later_member_gets_the_recorded_aborts(start_cluster):
    cluster = start_cluster(machine_count=8)
    *members, later_member = cluster.get_machine_names()
    cluster.kill_machines([later_member])
    cluster.wait_for_chunks()
    wait_until(
        lambda: all(fetch_abort_evidence(cluster, name, "records_abort: true") for name in members)
    )
    cluster.start_cluster()
    wait_until(lambda: later_member in cluster.get_status()["record_machines"])
    wait_until(lambda: fetch_abort_evidence(cluster, later_member))


def test_catalog_stops_while_all_but_three_members_are_down(start_cluster):
    """The limit of P5: the 7 voters and 9 of the 14 nodes keep running."""
    cluster = start_cluster(machine_count=14, rack_count=7)
    cluster.wait_for_chunks()
    members = cluster.get_status()["record_machines"]
    assert len(members) == 8
    process_ids = [cluster.get_process_ids(machine, "node-0")[0] for machine in members[:5]]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    cluster.wait_for_exit(process_ids)
    wait_for_error(cluster, "recover-catalog --allow-incomplete", "wait")

    cluster.start_cluster("--no-wait", "--only", members[0])
    wait_until(lambda: not set(members[1:5]) & set(cluster.get_status()["record_machines"]))
    cluster.run_command("freeze", "create", "later")
