"""Reads a cluster's generated configuration, and reaches its servers without the client."""

import os
import subprocess
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import run_program, wait_until


def read_server_config(cluster: Cluster, machine: str, server: str) -> dict[str, Any]:
    """`server` is "coordinator" or "node-I"."""
    return tomllib.loads((cluster.directory / "config" / machine / f"{server}.toml").read_text())


def fetch_page(address: str, path: str, headers: dict[str, str] | None = None) -> str:
    request = urllib.request.Request(f"http://{address}{path}", headers=headers or {})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=60) as response:
        return str(response.read().decode())


def fetch_metrics(cluster: Cluster, machine: str, server: str) -> dict[str, float]:
    """Returns the samples by name and labels, and none while the server is down."""
    address = read_server_config(cluster, machine, server)["metrics_address"]
    try:
        lines = fetch_page(address, "/metrics").splitlines()
    except OSError:
        return {}
    samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
    return {name: float(value) for name, _, value in samples}


def list_etcd_machines(cluster: Cluster) -> list[str]:
    """Returns the machines on which an etcd member runs."""
    return [name for name in cluster.get_machine_names() if cluster.get_process_ids(name, "etcd")]


def end_servers(cluster: Cluster, machines: list[str], pattern: str, signal_number: int) -> None:
    """Signals the processes whose pid file matches `pattern`, and waits until they have ended."""
    process_ids = [pid for name in machines for pid in cluster.get_process_ids(name, pattern)]
    assert process_ids, f"no process matches pattern={pattern} on machines={machines}"
    for process_id in process_ids:
        os.kill(process_id, signal_number)
    cluster.wait_for_exit(process_ids)


def run_etcdctl(
    cluster: Cluster, machine: str, *arguments: object, credentials: Path | None = None
) -> subprocess.CompletedProcess[Any]:
    """Calls the member on `machine`. `credentials` is a path without its .crt or .key suffix."""
    config_directory = cluster.directory / "config" / machine
    credentials = credentials or config_directory / "etcd"
    address = read_server_config(cluster, machine, "coordinator")["etcd"]["client_address"]
    return run_program(
        "etcdctl",
        f"--endpoints=https://{address}",
        f"--cacert={config_directory}/etcd-ca.crt",
        f"--cert={credentials}.crt",
        f"--key={credentials}.key",
        "--command-timeout=2s",
        *arguments,
        check=False,
        # The catalog's values are binary.
        errors="backslashreplace",
        env={"ETCDCTL_API": "3", "PATH": cluster.environment["PATH"]},
    )


def retry_etcdctl(cluster: Cluster, *arguments: object) -> str:
    """Returns the output of the first run that succeeds. Each has a timeout of 2 s."""

    def run_once():
        result = run_etcdctl(cluster, "machine-00", *arguments)
        return result.returncode == 0 and result

    return wait_until(run_once, description=f"etcdctl {arguments=}").stdout
