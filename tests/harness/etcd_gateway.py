"""Direct access to a local cluster's etcd members, with their coordinators' certificates."""

import contextlib
import json
import ssl
import tomllib
import urllib.request
from collections.abc import Mapping
from typing import Any

from harness.cluster import Cluster
from harness.commands import wait_until


def call_etcd(
    cluster: Cluster, machine: str, method: str, request: Mapping[str, Any] | None = None
) -> dict[str, Any]:
    """Returns the answer of the machine's member, or {} when there is none."""
    directory = cluster.directory / "config" / machine
    config = tomllib.loads((directory / "coordinator.toml").read_text())["etcd"]
    context = ssl.create_default_context(cafile=directory / config["ca_file"])
    context.load_cert_chain(directory / config["certificate_file"], directory / config["key_file"])
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    url = f"https://{config['client_address']}/v3/{method}"
    body = json.dumps(request or {}).encode()
    with contextlib.suppress(OSError), opener.open(url, body, timeout=5) as response:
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
