"""Direct access to a local cluster's etcd members, with their coordinators' certificates."""

import contextlib
import http.client
import json
import ssl
import tomllib
from collections.abc import Mapping
from typing import Any

from harness.cluster import Cluster
from harness.commands import wait_until


def open_etcd_connection(
    cluster: Cluster, machine: str, client_machine: str = ""
) -> http.client.HTTPSConnection:
    """Uses the certificate of `client_machine`, by default `machine`."""
    directory = cluster.directory / "config" / machine
    config = tomllib.loads((directory / "coordinator.toml").read_text())["etcd"]
    context = ssl.create_default_context(cafile=directory / config["ca_file"])
    directory = directory.with_name(client_machine or machine)
    context.load_cert_chain(directory / config["certificate_file"], directory / config["key_file"])
    return http.client.HTTPSConnection(config["client_address"], timeout=5, context=context)


def call_etcd(
    cluster: Cluster,
    machine: str,
    method: str,
    request: Mapping[str, Any] | None = None,
    client_machine: str = "",
) -> dict[str, Any]:
    """Returns the answer of the machine's member, or {} when there is none or it is an error."""
    with (
        contextlib.closing(open_etcd_connection(cluster, machine, client_machine)) as connection,
        contextlib.suppress(OSError),
    ):
        connection.request("POST", f"/v3/{method}", json.dumps(request or {}).encode())
        response = connection.getresponse()
        if response.status == http.HTTPStatus.OK:
            return dict(json.load(response))
    return {}


def list_voters(cluster: Cluster) -> list[str]:
    """Returns the machines whose etcd member is running."""
    return [name for name in cluster.get_machine_names() if cluster.get_process_ids(name, "etcd")]


def find_etcd_leader(cluster: Cluster) -> str:
    def is_leader(machine: str) -> bool:
        status = call_etcd(cluster, machine, "maintenance/status")
        return "leader" in status and status["leader"] == status["header"]["member_id"]

    return wait_until(
        lambda: next(filter(is_leader, list_voters(cluster)), ""), description="an etcd leader"
    )


def move_etcd_leader(cluster: Cluster, machine: str) -> None:
    """Repeats the transfer of the leadership until the member on `machine` leads."""

    def try_transfer() -> bool:
        if status := call_etcd(cluster, machine, "maintenance/status"):
            request = {"targetID": status["header"]["member_id"]}
            leader = find_etcd_leader(cluster)
            call_etcd(cluster, leader, "maintenance/transfer-leadership", request)
        return find_etcd_leader(cluster) == machine

    wait_until(try_transfer, description=f"the etcd leader on {machine=}")
