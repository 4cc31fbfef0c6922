"""A series of withdrawals delays no unrelated query, ingest or erasure."""

import asyncio
import contextlib
import functools
import itertools
import signal
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import partitions
import pytest
from fault_clusters import start_faulty_cluster

from harness import Cluster, wait_until
from harness.batch_inputs import write_batch
from harness.client_config import write_client_config
from harness.command_results import get_error, get_last_line, log_message, run_timed_command
from harness.delaying_proxy import forward_in_pipeline, run_latency_proxy
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf
from harness.vcf_text import define_key, write_depth_vcf, write_vcf

pytestmark = pytest.mark.timeout(900)


INTERVAL_SECONDS = 4
SAMPLE_NAMES = [f"B{index}" for index in range(11)]


def test_series_does_not_postpone_erasure(directory):
    """Regression test for S25. docs/reference/maintenance.md: "Erasure starts 10 seconds later".

    With the default settings, a batch is withdrawn, and then one sample of another batch every 4 s.
    The first batch's chunks must be deleted within 40 s. In the control, no sample is withdrawn.
    """
    with Cluster(directory / "cluster") as cluster:
        path = write_small_vcf(directory / "first.vcf", ["A0", "A1"])
        cluster.ingest_batch("first", "--threads=2", path, wait=True)
        chunk_paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
        require_condition(chunk_paths, "the first batch has no chunk file")
        path = write_small_vcf(directory / "second.vcf", SAMPLE_NAMES)
        cluster.ingest_batch("second", "--threads=2", path, wait=True)
        # `wait` suspends the erasure delay for up to 4 s.
        time.sleep(5)
        cluster.run_command("withdraw", "--yes", "--batch", "first")
        start_time = time.monotonic()
        for sample_name in SAMPLE_NAMES[1:]:
            if not IS_CONTROL:
                cluster.run_command("withdraw", "--yes", sample_name)
            time.sleep(INTERVAL_SECONDS)
            remaining_count = sum(chunk_path.exists() for chunk_path in chunk_paths)
            if remaining_count == 0:
                return
        pytest.fail(
            f"{remaining_count} of {len(chunk_paths)} chunk files of the withdrawn batch remain"
            f" after {time.monotonic() - start_time:.0f} s"
        )


FAILPOINT = "ingest.before_comparison"


def is_stopped(process):
    return "(stopped)" in Path(f"/proc/{process.pid}/status").read_text()


def test_unrelated_ingest_succeeds(directory, exit_stack):
    """Regression test for H76. Withdrawals of other samples fail an ingest on a healthy cluster.

    The stored batch defines FORMAT/LEN. Two of its samples are withdrawn, one after the other,
    while an ingest compares its REF alleles with that batch. The ingest exits with 1 and discards
    its chunks. The test holds back the comparison's reads of the nodes until each withdrawal has
    returned. The control names the field DP instead.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, packet_filter = faults.cluster, faults.packet_filter
    path = write_batch(directory, "stored", field="DP" if IS_CONTROL else "LEN")
    cluster.ingest_batch("stored", path, "--threads=2", wait=True)
    hit_path = faults.arm_failpoint(FAILPOINT, "pause")
    arguments = ["ingest", "--batch=new", "--threads=2", write_batch(directory, "new")]
    ingest = cluster.start_command(*arguments, stderr=subprocess.PIPE, text=True)
    exit_stack.callback(ingest.kill)
    for sample in ("stored_0", "stored_1"):
        wait_until(
            lambda: ingest.poll() is not None or (hit_path.exists() and is_stopped(ingest)),
            description=FAILPOINT,
        )
        if ingest.returncode is not None:
            break
        if sample == "stored_0":
            faults.arm_failpoint(FAILPOINT, "pause")
        node_ports = faults.get_ports(faults.machines, "node")
        packet_filter.drop_packets("original", [partitions.CLIENT_MARK], node_ports)
        ingest.send_signal(signal.SIGCONT)
        wait_until(lambda: any(packet_filter.count_drops_by_rule()), description="a read of a node")
        cluster.run_command("withdraw", "--yes", sample)
        packet_filter.remove_rules()
    stderr = ingest.communicate(timeout=300)[1]
    assert ingest.returncode == 0, f"exit_code={ingest.returncode} {get_last_line(stderr)}"


SERIES_SECONDS = 40
SAMPLES = [f"S{index}" for index in range(1500)]


def test_distant_sparse_subset_finishes(directory, cluster):
    """Regression test for H85. A distant `view` of one sample does not finish until a series of
    withdrawals ends.

    docs/reference/withdrawal.md promises that it "finishes, also during a long series of
    withdrawals". The sample lacks DP in one record, which all others have. Each withdrawal cancels
    the Usage tasks for that key, and the next one comes before they are planned again. In the
    control, the sample has that DP.
    """
    # A withdrawal takes less, so every plan is outdated when it arrives.
    delay_seconds = 0.15
    first_cell = "./.:0" if IS_CONTROL else "./.:."
    record = f"chr1 100 . A C . . . GT:DP {first_cell}" + " 0/1:30" * (len(SAMPLES) - 1)
    header_lines = [define_key("FORMAT", "DP", 1, "Integer")]
    path = write_vcf(directory / "batch.vcf", SAMPLES, [record], header_lines)
    cluster.ingest_batch("batch", path, wait=True)
    remaining_names = SAMPLES[1:]
    cluster.run_command("withdraw", "--yes", remaining_names.pop())
    command = ("view", "-H", "-s", SAMPLES[0])
    expected = cluster.run_command(*command).stdout
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        addresses = [
            stack.enter_context(run_latency_proxy(address, delay_seconds))
            for address in tomllib.loads(cluster.config_path.read_text())["coordinators"]
        ]
        config_path = write_client_config(cluster, addresses)
        start_time = time.monotonic()
        view = pool.submit(cluster.run_command, *command, "--config", config_path, check=False)
        while not view.done() and time.monotonic() < start_time + SERIES_SECONDS:
            cluster.run_command("withdraw", "--yes", remaining_names.pop())
            time.sleep(0.05)
        is_stalled = not view.done()
        result = view.result()
        view_seconds = time.monotonic() - start_time
    has_bug = is_stalled or (result.returncode, result.stdout) != (0, expected)
    assert not has_bug, f"{view_seconds=:.1f} {is_stalled=} {result.returncode=} {result.stderr=}"


OTHER_SAMPLE_COUNT = 5000


async def forward_bytes(reader, writer):
    delay_seconds = 150 / 1000
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(
                delay_seconds, lambda data=data: writer.is_closing() or writer.write(data)
            )
    loop.call_later(delay_seconds, writer.close)


async def serve_connection(address, reader, writer):
    server_reader, server_writer = await asyncio.open_connection(*address.split(":"))
    await asyncio.gather(forward_bytes(reader, server_writer), forward_bytes(server_reader, writer))


def start_proxy(loop, address):
    """Returns the address of a proxy that delays both directions by DELAY_SECONDS."""
    coroutine = asyncio.start_server(functools.partial(serve_connection, address), "127.0.0.1", 0)
    server = asyncio.run_coroutine_threadsafe(coroutine, loop).result()
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def write_remote_batch(directory, name, sample_count):
    names = [f"{name}{index}" for index in range(sample_count)]
    record = "chr1 100 . A C . PASS . GT" + " 0/1" * sample_count
    return write_depth_vcf(directory / f"{name}.vcf", names, [record])


@pytest.mark.own_process
def test_unrelated_remote_scans_succeed(directory, cluster):
    """Regression test for H39. A series of withdrawals fails a remote user's queries of another
    batch.

    docs/reference/guarantees.md: "P1 to P5 hold for every other sample". No machine is down. An
    admin withdraws samples of batch "other" in a loop, with one command each. A user whose
    connections to the coordinators have a delay of 150 ms runs `view`, `count` and `calls` on batch
    "queried", and an `ingest`. The nodes' connections have no delay, so a grant is as old as with a
    round-trip time of 150 ms. Every withdrawal invalidates all grants of all batches, so a renewed
    grant is outdated when it reaches a node. After 30 s without a successful read, the commands
    exit with "no readable source". The control runs `freeze create` in the loop instead.
    """
    cluster.ingest_batch("queried", write_remote_batch(directory, "queried", 10))
    cluster.ingest_batch(
        "other", write_remote_batch(directory, "other", OTHER_SAMPLE_COUNT), wait=True
    )
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    addresses = tomllib.loads(cluster.config_path.read_text())["coordinators"]
    config_path = write_client_config(cluster, [start_proxy(loop, item) for item in addresses])
    commands = [[name, "--batch=queried"] for name in ("view", "count", "calls")]
    expected = [cluster.run_command(*item, "--config", config_path).stdout for item in commands]
    commands.append(["ingest", "--batch=new", write_remote_batch(directory, "new", 10)])

    start_time, change_indexes = time.monotonic(), itertools.count()

    def run_changes(_):
        while not all(future.done() for future in futures) and time.monotonic() < start_time + 100:
            name = f"other{next(change_indexes) % OTHER_SAMPLE_COUNT}"
            cluster.run_command(
                *(["freeze", "create"] if IS_CONTROL else ["withdraw", "--yes"]), name
            )

    with ThreadPoolExecutor(32) as pool:
        futures = [
            pool.submit(run_timed_command, cluster, *command, "--config", config_path)
            for command in commands
        ]
        list(pool.map(run_changes, range(1)))
    change_count = next(change_indexes)
    interval_ms = 1000 * (time.monotonic() - start_time) / change_count
    results = [future.result() for future in futures]
    for command, result in zip(commands, results, strict=False):
        log_message(
            f"{command[0]}: exit_code={result.returncode} seconds={result.seconds:.1f} "
            + get_error(result)
        )
    failed = [
        command[0] for command, result in zip(commands, results, strict=False) if result.returncode
    ]
    is_correct = [result.stdout for result in results[:3]] == expected
    assert not failed and is_correct, (
        f"failed_commands={failed} is_correct={is_correct} during change_count={change_count} "
        f"with interval_ms={interval_ms:.0f}"
    )


def check_distant_scan(cluster, path, proxy_options, *ingest_options):
    """Withdraws other samples of the batch until a scan through a proxy has ended."""
    names = [f"S{index}" for index in range(400)]
    cluster.ingest_batch("a", write_small_vcf(path, names), *ingest_options, wait=True)
    arguments = ("view", "--no-info", "--threads=1", "-s", names.pop())
    expected = cluster.run_command(*arguments).stdout
    address = tomllib.loads(cluster.config_path.read_text())["coordinators"][0]
    with (
        run_latency_proxy(address, *proxy_options) as proxy_address,
        ThreadPoolExecutor(1) as pool,
    ):
        config_option = f"--config={write_client_config(cluster, [proxy_address])}"
        scan = pool.submit(cluster.run_command, *arguments, config_option)
        while names and not wait([scan], timeout=0.3).done:
            cluster.run_command("withdraw", "--yes", names.pop())
    assert names, "the scan has outlasted the withdrawals"
    assert scan.result().stdout == expected


def test_distant_scan_follows_a_series_of_erasures(directory, start_cluster):
    """Regression test for H144. Each erasure replaces the chunk that the client has just located.

    A call to the coordinator takes 1.6 s, and a version of the stripe lasts for 5 s.
    """
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    check_distant_scan(cluster, directory / "a.vcf", [0.8])


def test_distant_scan_extends_the_erasure_interval(directory, start_cluster):
    """Regression test for H144. With round trips of 3.7 s, a record is over 5 s old when used."""
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    path = directory / "a.vcf"
    check_distant_scan(cluster, path, [1.85, forward_in_pipeline], "--unlisted=missing")
