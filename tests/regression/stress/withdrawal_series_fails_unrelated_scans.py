"""WDR2, P5, AVL2: a series of withdrawals fails a remote user's queries of another batch.

docs/guarantees.md: "P1 to P5 hold for every other sample". No machine is down. An admin withdraws
samples of batch "other" in a loop, with one command each. A user whose connections to the
coordinators have a delay of --delay-ms=150 runs `view`, `count` and `calls` on batch "queried", and
an `ingest`. The nodes' connections have no delay, so a grant is as old as with a round-trip time of
150 ms. Every withdrawal invalidates all grants of all batches, so a renewed grant is outdated when
it reaches a node. After 30 s without a successful read, the commands exit with "no readable
source". --control runs `freeze create` in the loop instead.
"""

import asyncio
import contextlib
import functools
import itertools
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import (
    IS_CONTROL,
    get_error,
    get_option,
    log_message,
    run_reproducer,
    run_timed_command,
    write_vcf,
)

from harness.client_config import write_client_config

DELAY_SECONDS = get_option("delay-ms", 150) / 1000
OTHER_SAMPLE_COUNT = 5000


async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(
                DELAY_SECONDS, lambda data=data: writer.is_closing() or writer.write(data)
            )
    loop.call_later(DELAY_SECONDS, writer.close)


async def serve_connection(address, reader, writer):
    server_reader, server_writer = await asyncio.open_connection(*address.split(":"))
    await asyncio.gather(forward_bytes(reader, server_writer), forward_bytes(server_reader, writer))


def start_proxy(loop, address):
    """Returns the address of a proxy that delays both directions by DELAY_SECONDS."""
    coroutine = asyncio.start_server(functools.partial(serve_connection, address), "127.0.0.1", 0)
    server = asyncio.run_coroutine_threadsafe(coroutine, loop).result()
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def write_batch(directory, name, sample_count):
    names = [f"{name}{index}" for index in range(sample_count)]
    record = "chr1 100 . A C . PASS . GT" + " 0/1" * sample_count
    return write_vcf(directory / f"{name}.vcf", names, [record])


def check_promise(cluster, directory):
    cluster.ingest_batch("queried", write_batch(directory, "queried", 10))
    cluster.ingest_batch("other", write_batch(directory, "other", OTHER_SAMPLE_COUNT), wait=True)
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    addresses = tomllib.loads(cluster.config_path.read_text())["coordinators"]
    config_path = write_client_config(cluster, [start_proxy(loop, item) for item in addresses])
    commands = [[name, "--batch=queried"] for name in ("view", "count", "calls")]
    expected = [cluster.run_command(*item, "--config", config_path).stdout for item in commands]
    commands.append(["ingest", "--batch=new", write_batch(directory, "new", 10)])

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
        list(pool.map(run_changes, range(get_option("loops", 1))))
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
    return bool(failed) or not is_correct, (
        f"failed_commands={failed} is_correct={is_correct} during change_count={change_count} "
        f"with interval_ms={interval_ms:.0f}"
    )


run_reproducer(check_promise)
