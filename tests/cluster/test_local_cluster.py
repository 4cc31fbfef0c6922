"""`cluster up`, `cluster down` and `cluster configure`."""

import shutil
import signal
import stat
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, get_program_path, run_program
from harness.deployment import list_etcd_machines, read_server_config


def list_process_ids(cluster):
    return {name: cluster.get_process_ids(name) for name in cluster.get_machine_names()}


def run_refused_command(*arguments, **options):
    result = run_program(get_program_path(), "cluster", *arguments, check=False, **options)
    assert result.returncode != 0
    return result.stderr


def test_up_starts_only_what_is_not_running_and_down_ends_all(cluster):
    former_ids = list_process_ids(cluster)
    assert len(list_etcd_machines(cluster)) == 7
    cluster.kill_machines(["machine-01"])
    shutil.rmtree(cluster.get_machine_directory("machine-02"))
    with subprocess.Popen(["sleep", "600"]) as unrelated_process:
        try:
            pid_file = cluster.get_machine_directory("machine-01") / "node-0.pid"
            pid_file.write_text(f"{unrelated_process.pid}\n")
            cluster.run_command("cluster", "up", cluster.directory)
            current_ids = list_process_ids(cluster)
            restarted = [name for name, ids in current_ids.items() if ids != former_ids[name]]
            assert restarted == ["machine-01", "machine-02"]
            assert all(len(ids) == 3 for ids in current_ids.values())
            assert not any(map(cluster.is_process_running, former_ids["machine-02"]))

            pid_file.write_text(f"{unrelated_process.pid}\n")
            cluster.stop_cluster()
            assert unrelated_process.poll() is None
        finally:
            unrelated_process.kill()
    assert not any(cluster.is_process_running(pid) for ids in current_ids.values() for pid in ids)
    assert not list(cluster.directory.glob("machines/*/*.pid"))


def test_cluster_grows_but_does_not_shrink(cluster):
    cluster.machine_count, cluster.nodes_per_machine = 8, 2
    cluster.start_cluster()
    machines = cluster.get_status()["machines"]
    assert [(len(machine["nodes"]), machine["is_live"]) for machine in machines] == [(2, True)] * 8
    assert "--machines=7" in run_refused_command("up", cluster.directory, "--machines=7")
    assert 'did you mean "machine-0' in run_refused_command(
        "up", cluster.directory, "--only=machine-0"
    )


def test_up_and_down_do_not_wait_for_a_paused_machine(cluster):
    paused_ids = cluster.signal_machines(["machine-03"], signal.SIGSTOP)
    cluster.kill_machines(["machine-04"])
    cluster.start_cluster()
    assert cluster.get_process_ids("machine-03") == paused_ids
    assert len(cluster.get_process_ids("machine-04")) == 3
    cluster.stop_cluster()
    assert not any(map(cluster.is_process_running, paused_ids))


def test_machine_of_a_copy_does_not_join_the_running_original(cluster, tmp_path):
    copy = Cluster(tmp_path / "copy")
    shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("machines"))
    cluster.kill_machines(["machine-06"])
    try:
        assert "is in use" in run_refused_command(
            "up", copy.directory, "--only=machine-06", "--no-wait"
        )
        assert not copy.get_process_ids("machine-06")
    finally:
        copy.stop_cluster()
    assert len(cluster.get_process_ids("machine-00")) == 3


@pytest.mark.parametrize("command", ["up", "down"])
def test_processes_of_a_renamed_directory_are_stopped(cluster, tmp_path, command):
    former_ids = [pid for ids in list_process_ids(cluster).values() for pid in ids]
    renamed = Cluster(cluster.directory.rename(tmp_path / "renamed"))
    try:
        renamed.run_command("cluster", command, renamed.directory)
        assert not any(map(cluster.is_process_running, former_ids))
        assert len(list_etcd_machines(renamed)) == (7 if command == "up" else 0)
    finally:
        renamed.stop_cluster()
        renamed.directory.rename(cluster.directory)


def test_clusters_that_start_at_once_or_are_down_share_no_port(tmp_path):
    def collect_addresses(name):
        cluster = Cluster(tmp_path / name)
        cluster.start_cluster("--only=machine-00", "--no-wait")
        cluster.stop_cluster()
        return [
            read_server_config(cluster, machine, "node-0")["listen_address"]
            for machine in cluster.get_machine_names()
        ]

    with ThreadPoolExecutor(4) as executor:
        addresses = sum(executor.map(collect_addresses, "abcdef"), [])
    assert len(set(addresses)) == 6 * 7
    shutil.rmtree(tmp_path)


def test_bad_arguments_are_named(tmp_path):
    directory = tmp_path / "cluster"
    assert "at least 7 machines" in run_refused_command("up", directory, "--machines=6")
    assert "etcd-server" in run_refused_command("up", directory, env={"PATH": str(tmp_path)})
    assert "holds no cluster" in run_refused_command("down", directory)
    assert not directory.exists()
    assert "KEY=VALUE" in run_refused_command("up", directory, "--node-option=cache")
    message = run_refused_command("up", directory, "--machines=7", "--node-option=no_such_key=1")
    assert "no_such_key" in message
    assert not list(directory.glob("machines/*/*.pid"))


def write_inventory(path, host_count, extra_lines=""):
    lines = [f"host{index} host{index}.invalid /disk/a  # rack 1" for index in range(host_count)]
    path.write_text("\n".join(lines) + "\n" + extra_lines)
    return path


def test_extended_inventory_keeps_node_ids_and_keys(tmp_path):
    output_directory = tmp_path / "site"

    def configure_cluster(*inventory):
        path = write_inventory(tmp_path / "hosts", *inventory)
        run_program(
            get_program_path(),
            "cluster",
            "configure",
            path,
            "--output-directory",
            output_directory,
            "--coordinators=8",
        )
        node_ids = {
            path: tomllib.loads(path.read_text())["node_id"]
            for path in output_directory.glob("config/*/node-*.toml")
        }
        return node_ids, {path: path.read_text() for path in output_directory.rglob("*.key")}

    former_ids, former_keys = configure_cluster(7)
    node_ids, keys = configure_cluster(9, "host0 host0.invalid /disk/a/ /disk/b\n")
    assert sorted(node_ids.values()) == list(range(1, 11))
    assert former_ids.items() < node_ids.items() and former_keys.items() < keys.items()
    assert {stat.S_IMODE(path.stat().st_mode) for path in keys} == {0o600}
    assert len(list(output_directory.glob("config/*/coordinator.toml"))) == 8
    assert [path.name for path in output_directory.glob("config/host8/*.key")] == ["server.key"]
    assert "cluster configure" in run_refused_command("up", output_directory)


@pytest.mark.parametrize(
    ("host_count", "line", "expected_message"),
    [
        (6, "", "at least 7 machines"),
        (7, "extra extra.invalid", "hosts:8: expected NAME ADDRESS DIRECTORY"),
        (7, "extra extra.invalid disk", "must be absolute"),
        (7, "extra extra.invalid:7400 /disk", "without a port"),
        (7, "extra host3.invalid /disk", "conflicts with the machine name=host3"),
        (7, "a/b extra.invalid /disk", 'name="a/b"'),
    ],
)
def test_bad_inventory_is_refused(tmp_path, host_count, line, expected_message):
    inventory = write_inventory(tmp_path / "hosts", host_count, line)
    message = run_refused_command("configure", inventory, "--output-directory", tmp_path / "site")
    assert expected_message in message
    assert not list(tmp_path.glob("site/*"))
