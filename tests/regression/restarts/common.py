"""Shared set-up. Exit codes: 1 if the bug shows, 0 if the promise holds, 2 on any other failure."""

import contextlib
import json
import os
import re
import shutil
import signal
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

from faulty_cluster import FIRST_GROUP_ID, FaultyCluster, get_machine_name
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path
from harness.small_vcf import write_small_vcf

IS_CONTROL = "--control" in sys.argv
# SystemExit unwinds the context managers, which stop the cluster.
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.stdout.reconfigure(line_buffering=True)


def write_batch(directory, batch_name, sample_count=5, contig="chr1", **options):
    sample_names = [f"{batch_name}_{index}" for index in range(sample_count)]
    path = directory / f"{batch_name}.{contig}.vcf"
    return write_small_vcf(path, sample_names, contig=contig, **options)


def try_command(cluster, *arguments, **options):
    """Runs a command that may fail, and prints its exit code and the end of its stderr."""
    start_time = time.monotonic()
    result = cluster.run_command(*arguments, check=False, **options)
    command = " ".join(str(argument) for argument in arguments if not isinstance(argument, Path))
    print(
        f"fidelis {command[:100]}: exit_code={result.returncode} "
        f"seconds={time.monotonic() - start_time:.1f} {get_last_line(result.stderr)}"
    )
    return result


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1][:500]


def list_chunk_files(cluster, pattern="*"):
    return sorted(cluster.directory.glob(f"machines/*/chunks/*/{pattern}.chunk"))


def get_chunk_machine(path):
    return path.parents[2].name


def delete_etcd_data(cluster):
    """Kills all machines, and deletes only their etcd directories."""
    kill_all_machines(cluster)
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)


def kill_all_machines(cluster):
    # Twice, because a coordinator may start an etcd member during the first pass.
    for _ in range(2):
        cluster.kill_machines(cluster.get_machine_names())


def signal_servers(cluster, machines, patterns, signal_number):
    """Signals the processes whose pid file matches one of `patterns`, and returns their ids."""
    process_ids = [
        process_id
        for machine in machines
        for pattern in patterns
        for process_id in cluster.get_process_ids(machine, pattern)
    ]
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)
    return process_ids


@contextlib.contextmanager
def start_faulty_cluster(directory, machine_count, **cluster_options):
    """Yields a FaultyCluster in a private network namespace."""
    with enter_private_network() as is_private:
        assert is_private, "cannot create a network namespace"
        group_ids = range(FIRST_GROUP_ID, FIRST_GROUP_ID + machine_count)
        packet_filter = PacketFilter(group_ids)
        shims = {
            name: MachineShim(directory / "faults" / name, group_id)
            for name, group_id in zip(
                map(get_machine_name, range(machine_count)), group_ids, strict=False
            )
        }
        (directory / "failpoints").mkdir()
        environment = {
            "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
            "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
            "FIDELIS_FAILPOINT_DIRECTORY": str(directory / "failpoints"),
        }
        cluster = Cluster(
            directory / "cluster", machine_count, environment=environment, **cluster_options
        )
        with cluster:
            try:
                yield FaultyCluster(cluster, shims, packet_filter, seed=1)
            finally:
                kill_all_machines(cluster)


def write_first_voter_config(cluster):
    """Returns a client configuration that starts with machine-00, not with a random voter."""
    text = cluster.config_path.read_text()
    config = tomllib.loads(text)
    first_address, *other_addresses = config["coordinators"] + config["standby_coordinators"]
    text = re.sub(r"^\w*coordinators = \[[^\]]*\]", "", text, flags=re.MULTILINE)
    path = cluster.config_path.with_name("first-voter.toml")
    path.write_text(
        f'coordinators = ["{first_address}"]\n'
        f"standby_coordinators = {json.dumps(other_addresses)}\n{text}"
    )
    return path


def run_reproducer(check_promise):
    """`check_promise(directory, exit_stack)` returns (is_violated, description)."""
    try:
        with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as exit_stack:
            directory = Path(name).resolve()
            if log_directory := os.environ.get("FIDELIS_LOG_DIRECTORY"):
                exit_stack.callback(
                    shutil.copytree, directory / "cluster/logs", log_directory, dirs_exist_ok=True
                )
            is_violated, description = check_promise(directory, exit_stack)
    except Exception as error:
        traceback.print_exc()
        print(f"the trigger was not reached: {error!r:.300}")
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
