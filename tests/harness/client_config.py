"""Client configurations with chosen coordinators."""

import json
import secrets
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster


def write_client_config(
    cluster: Cluster, addresses: Sequence[str], standby_addresses: Sequence[str] = ()
) -> Path:
    """Returns a new configuration of the administrator, who tries `addresses` first."""
    path = cluster.directory / f"client-{secrets.token_hex(8)}.toml"
    path.write_text(
        f"coordinators = {json.dumps(addresses)}\n"
        f"standby_coordinators = {json.dumps(standby_addresses)}\n"
        '[tls]\nca_file = "ca.crt"\ncertificate_file = "admin.crt"\nkey_file = "admin.key"\n'
    )
    return path
