"""Fixtures of the fault suite. $FIDELIS_FAULT_SEED selects the data, queries and victims."""

import contextlib
import os

import pytest
from faulty_cluster import FIRST_GROUP_ID, FaultyCluster, get_machine_name
from history.client import RecordingClient
from history.model import Matrix
from history.operations import History
from history.workload import Workload, WorkloadOptions
from network import PacketFilter, enter_private_network
from scenario import Scenario
from shim_control import MachineShim

from harness import get_program_path

SEED = int(os.environ.get("FIDELIS_FAULT_SEED", "1"))
# Several tiles and stripes for each small batch.
INGEST_OPTIONS = ["--threads=2", "--extent-size=1"]
SAMPLE_GROUP_COUNT = 3
# A small cache makes scans meet what is on the disks.
NODE_OPTIONS = {"cache_size_bytes": 65536, "io_thread_count": 1, "file_check_interval_seconds": 1}
# Repair and erasure run during the faults, not after them.
COORDINATOR_OPTIONS = {
    "maintenance.grace_period_seconds": 2,
    "maintenance.erasure_delay_seconds": 0,
}


@pytest.fixture
def has_private_network():
    with enter_private_network() as is_private:
        yield is_private


@pytest.fixture
def matrix():
    return Matrix(SEED)


@pytest.fixture
def start_scenario(has_private_network, start_cluster, matrix, tmp_path):
    """A function that starts a cluster and its workload, once per test."""
    history = History(matrix)
    print(f"replay with FIDELIS_FAULT_SEED={SEED}; history: {tmp_path / 'history.jsonl'}")

    def start(
        machine_count=10,
        nodes_per_machine=1,
        coordinator_options=None,
        rack_sizes=(),
        **workload_options,
    ):
        machine_count = sum(rack_sizes) or machine_count
        group_ids = range(FIRST_GROUP_ID, FIRST_GROUP_ID + machine_count)
        packet_filter = PacketFilter(group_ids) if has_private_network else None
        shims = {
            name: MachineShim(tmp_path / "faults" / name, group_id if packet_filter else 0)
            for name, group_id in zip(
                map(get_machine_name, range(machine_count)), group_ids, strict=True
            )
        }
        (tmp_path / "failpoints").mkdir()
        cluster = start_cluster(
            machine_count=machine_count,
            nodes_per_machine=nodes_per_machine,
            node_options=NODE_OPTIONS,
            coordinator_options={**COORDINATOR_OPTIONS, **(coordinator_options or {})},
            environment={
                "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
                "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
                "FIDELIS_FAULT_DIRECTORY": str(tmp_path / "faults"),
                "FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path / "failpoints"),
            },
        )
        print(f"logs: {cluster.directory / 'logs'}")
        if rack_sizes:
            cluster.label_racks(rack_sizes)
            cluster.wait_for_chunks()
        client = RecordingClient(
            history,
            get_program_path(),
            cluster.config_path,
            tmp_path / "users",
            INGEST_OPTIONS,
            cluster.environment,
            SAMPLE_GROUP_COUNT,
        )
        workload = stack.enter_context(Workload(client, WorkloadOptions(**workload_options)))
        return Scenario(FaultyCluster(cluster, shims, packet_filter, SEED), workload)

    with contextlib.ExitStack() as stack:
        stack.callback(history.write_file, tmp_path / "history.jsonl")
        yield start
