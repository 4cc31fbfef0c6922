"""A new client's lookup reaches most nodes through one of them."""

import os
import signal

import pytest

from harness import Cohort, read_bcftools_records, wait_until
from harness.deployment import fetch_metrics, read_server_config

# A cluster of under 64 nodes uses no relays.
NODES_PER_MACHINE = 10


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    """The cluster, the region of one variant, and its records."""
    cluster = start_module_cluster(nodes_per_machine=NODES_PER_MACHINE)
    path = Cohort(256, 2000).write_batch(tmp_path_factory.mktemp("input"))
    cluster.ingest_batch("batch", "--samples-per-tile=16", path, wait=True)
    contig, position, *_ = read_bcftools_records("-G", path)[1000].split("\t")
    region = f"{contig}:{position}"
    return cluster, region, read_bcftools_records("-r", region, path)


def list_nodes(cluster):
    names = [f"node-{index}" for index in range(NODES_PER_MACHINE)]
    return [(machine, name) for machine in cluster.get_machine_names() for name in names]


def test_lookup_is_relayed(store):
    cluster, region, expected = store

    def has_relayed_calls():
        # On a busy machine, a client may bypass its relay.
        assert cluster.view_records("-r", region) == expected
        metrics = [fetch_metrics(cluster, *node) for node in list_nodes(cluster)]
        return sum(node.get("fidelis_node_relayed_calls_total", 0) for node in metrics) >= 8

    wait_until(has_relayed_calls)


def test_paused_relay_is_bypassed(store):
    cluster, region, expected = store
    relay = min(list_nodes(cluster), key=lambda node: read_server_config(cluster, *node)["node_id"])
    (process_id,) = cluster.get_process_ids(*relay)
    os.kill(process_id, signal.SIGSTOP)
    try:
        assert cluster.view_records("-r", region) == expected
    finally:
        os.kill(process_id, signal.SIGCONT)
