"""The concurrent clients of a run. Each is a process that repeats one step until it is stopped."""

import contextlib
import itertools
import multiprocessing
import signal
import time
from collections.abc import Callable, Iterator

from harness import Cluster
from promises.backups import run_backups
from promises.client import RecordingClient
from promises.ingester import Ingester
from promises.inputs import Genome
from promises.operations import Change, RecordDirectory
from promises.python_client import PythonClient
from promises.queries import Query, draw_query, draw_regions
from promises.timeline import get_input_id

MAX_BATCH_COUNT = 7
# The errors of a restripe whose batch has a withdrawal or a pending erasure.
RESTRIPE_CONFLICT = (
    "cancelled by a withdrawal|erasure is pending|as after an erasure|has changed since the plan"
    "|has no batch|no committed batch|has been withdrawn"
)

# Yields the seconds to sleep after each step.
Steps = Iterator[float]


def run_ingests(ingester: Ingester) -> Steps:
    while True:
        ingester.ingest_batch()
        yield ingester.generator.uniform(1, 5)


def run_reads(client: RecordingClient, is_python: bool = False) -> Steps:
    python_client = PythonClient(client) if is_python else None
    while True:
        names = client.fetch_known_names()
        for _ in range(12 if names.samples and names.batches else 0):
            query = draw_query(client.generator, names, is_python)
            if python_client:
                python_client.run_read(query)
            else:
                is_paused = client.generator.random() < 0.08
                client.run_read(query, interruption=signal.SIGSTOP if is_paused else None)
            yield 0.1
        yield 0


def run_python_reads(client: RecordingClient) -> Steps:
    return run_reads(client, is_python=True)


def run_damage_listings(client: RecordingClient) -> Steps:
    while True:
        client.run_read(Query("admin list-damage"))
        yield 1


def run_restripes(client: RecordingClient) -> Steps:
    """The final faults have a restripe that must succeed."""
    change = Change("restripe", error_pattern=RESTRIPE_CONFLICT)
    while True:
        for name in client.list_names("batches"):
            interruption = client.generator.choice([None] * 4 + [signal.SIGSTOP, signal.SIGKILL])
            arguments = ["admin", "restripe", "--yes", f"--batch={name}"]
            client.run_write(change, *arguments, interruption=interruption)
            yield 0.3
        yield 0.3


def withdraw_once(client: RecordingClient) -> None:
    generator, input_directory = client.generator, client.record.input_directory
    samples: dict[str, list[str]] = {}
    for name in client.list_names("samples"):
        if (input_directory / get_input_id(name) / "batch-name").exists():
            samples.setdefault(get_input_id(name), []).append(name)
    if not samples:
        return
    # The first batch stays, so that no freeze becomes empty.
    withdraws_batch = len(samples) > MAX_BATCH_COUNT
    input_id = generator.choice(list(samples)[withdraws_batch:])
    batch_name = (input_directory / input_id / "batch-name").read_text()
    if withdraws_batch:
        change = Change("withdraw-batch", batch_name, input_id)
        # A repetition could affect a new batch of that name.
        client.repeat_write(change, "withdraw", "--yes", f"--batch={batch_name}", may_kill=False)
    elif len(samples[input_id]) > 3:
        names = generator.sample(samples[input_id], generator.randint(1, 2))
        if generator.random() < 0.5 and samples[input_id][0] not in names:
            names[0] = samples[input_id][0]
        keep_info = generator.choice(["", "", "CSQ"])
        change = Change("withdraw-samples", batch_name, input_id, names, keep_info=keep_info)
        options = [f"--keep-info={keep_info}"] * bool(keep_info)
        client.repeat_write(change, "withdraw", "--yes", *options, *names)
    client.run_read(Query("view", regions=draw_regions(generator, ["chr1"], 1000)))


def run_withdrawals(client: RecordingClient) -> Steps:
    while True:
        withdraw_once(client)
        yield client.generator.uniform(0.3, 3)


def run_freezes_and_revocations(client: RecordingClient) -> Steps:
    revoked_users: list[str] = []
    for name in (f"name-{index}" for index in itertools.count()):
        client.repeat_write(Change("freeze", name), "freeze", "create", name, may_kill=False)
        options = ["--role=reader", f"--output-directory={client.record.path / 'users' / name}"]
        client.repeat_write(Change("add-user", name), "user", "add", name, *options, may_kill=False)
        query = Query("view", regions=draw_regions(client.generator, ["chr1"], 300))
        client.run_read(query, user=name)
        client.repeat_write(Change("revoke-user", name), "user", "revoke", name, may_kill=False)
        revoked_users.append(name)
        for user in (name, *client.generator.choices(revoked_users, k=3)):
            client.run_read(query, user=user)
            yield 2


@contextlib.contextmanager
def run_workload(cluster: Cluster, record: RecordDirectory, seed: int) -> Iterator[None]:
    """Raises RuntimeError if a client has ended early."""
    genome = Genome(seed)
    first_ingester = Ingester(RecordingClient(cluster, record, f"{seed}"), genome, "a")
    while len(list(record.input_directory.glob("*/batch-name"))) < 2:
        first_ingester.ingest_batch()
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()

    def run_client(index: int, list_steps: Callable[[RecordingClient], Steps]) -> None:
        for delay in list_steps(RecordingClient(cluster, record, f"{seed} {index}")):
            if stop_event.wait(delay):
                return

    clients: list[Callable[[RecordingClient], Steps]] = [
        lambda client: run_ingests(Ingester(client, genome, "b")),
        lambda client: run_ingests(Ingester(client, genome, "c")),
        *(run_withdrawals, run_freezes_and_revocations, run_python_reads),
        *(run_backups, run_damage_listings, run_restripes),
        *[run_reads] * 3,
    ]
    processes = [context.Process(target=run_client, args=pair) for pair in enumerate(clients)]
    for process in processes:
        process.start()
    try:
        time.sleep(2)
        yield
    finally:
        stop_event.set()
        for process in processes:
            process.join()
    if any(exit_codes := [process.exitcode for process in processes]):
        raise RuntimeError(f"a client has failed: exit_codes={exit_codes}")
