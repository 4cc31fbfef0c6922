"""Concurrent ingests, scans, counts, withdrawals, freezes and changes of users."""

import contextlib
import itertools
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from typing import Self

from history.client import RecordingClient
from history.model import Region
from history.operations import Operation
from history.users import cycle_users

RETRY_INTERVAL_SECONDS = 0.3
# The history holds every row of a count.
MAX_COUNT_SITE_COUNT = 30


@dataclass(frozen=True)
class WorkloadOptions:
    scanner_count: int = 2
    # Pauses between the commands of one client.
    scan_interval_seconds: float = 0.1
    ingest_interval_seconds: float = 1.0
    # Whether the first sample of every other batch is withdrawn.
    withdraws_samples: bool = False
    # Whether further clients run `count` and `calls`, use freezes, and add and revoke users.
    runs_all_commands: bool = False


class Workload:
    """A context manager that runs the clients on threads. A failed change is retried."""

    def __init__(self, client: RecordingClient, options: WorkloadOptions) -> None:
        self.client = client
        self.options = options
        self.matrix = client.history.matrix
        # Batches from 0 to this count are acknowledged, in order.
        self.batch_count = 0
        # The acknowledged ones.
        self.freeze_names: list[str] = []
        self.stop_event = threading.Event()
        # Cleared while the clients are suspended.
        self.resume_event = threading.Event()
        self.resume_event.set()
        self.executor = ThreadPoolExecutor(options.scanner_count + 7)
        self.futures: list[Future[None]] = []

    def __enter__(self) -> Self:
        first_ingest = self.client.ingest_batch(0)
        if not first_ingest.succeeded:
            raise RuntimeError(f"the first ingest failed: {first_ingest.error}")
        self.batch_count = 1
        self.futures.append(self.executor.submit(self.run_ingester))
        for index in range(self.options.scanner_count):
            generator = random.Random(f"{self.matrix.seed}/scanner/{index}")
            self.futures.append(self.executor.submit(self.run_scanner, generator))
        if self.options.scanner_count:
            generator = random.Random(f"{self.matrix.seed}/sparse")
            self.futures.append(self.executor.submit(self.run_sparse_client, generator))
        if self.options.withdraws_samples:
            self.futures.append(self.executor.submit(self.run_withdrawer))
        if self.options.runs_all_commands:
            for run_client in (
                self.run_count_client,
                self.run_calls_client,
                self.run_freeze_client,
                self.run_user_client,
            ):
                generator = random.Random(f"{self.matrix.seed}/{run_client.__name__}")
                self.futures.append(self.executor.submit(run_client, generator))
        return self

    def __exit__(self, *_: object) -> None:
        """Kills what still runs, so that a failed run ends at once."""
        self.stop_event.set()
        self.client.kill_commands()
        while wait(self.futures, RETRY_INTERVAL_SECONDS).not_done:
            self.client.kill_commands()
        self.stop_clients()

    def stop_clients(self) -> None:
        """Waits for the running commands, and raises any client thread's exception."""
        self.stop_event.set()
        self.executor.shutdown()
        for future in self.futures:
            future.result()

    @contextlib.contextmanager
    def suspend_clients(self) -> Iterator[None]:
        """Within the context, each client finishes its current step and begins no other."""
        self.resume_event.clear()
        try:
            yield
        finally:
            self.resume_event.set()

    def repeat_until_stopped(self, interval_seconds: float, run_step: Callable[[], bool]) -> None:
        succeeded = True
        while not self.stop_event.wait(interval_seconds if succeeded else RETRY_INTERVAL_SECONDS):
            self.resume_event.wait()
            succeeded = run_step()

    def run_ingester(self) -> None:
        def ingest_next_batch() -> bool:
            succeeded = self.client.ingest_batch(self.batch_count).succeeded
            self.batch_count += succeeded
            return succeeded

        self.repeat_until_stopped(self.options.ingest_interval_seconds, ingest_next_batch)

    def run_withdrawer(self) -> None:
        batch_index = 0

        def withdraw_next_sample() -> bool:
            nonlocal batch_index
            if batch_index >= self.batch_count:
                return False
            name = self.matrix.get_sample_names(batch_index)[0]
            succeeded = self.client.withdraw_sample(name).succeeded
            batch_index += 2 * succeeded
            return succeeded

        self.repeat_until_stopped(self.options.ingest_interval_seconds, withdraw_next_sample)

    def run_scanner(self, generator: random.Random) -> None:
        def scan_once() -> bool:
            layout = generator.choices(["auto", "sample", "position"], [8, 1, 1])[0]
            if generator.random() < 0.5:
                names, region = [], self.matrix.choose_region(generator)
            else:
                # The newest batch is the likeliest to be stale or to lack its second layout.
                newest = self.batch_count - 1
                batch_index = generator.choice([newest, generator.randint(0, newest)])
                names = [generator.choice(self.matrix.get_sample_names(batch_index)[1:])]
                region = None
            scan = self.client.scan_cells(names, region, layout, may_lack_second_layout=True)
            return scan.succeeded

        self.repeat_until_stopped(self.options.scan_interval_seconds, scan_once)

    def list_sparse_batches(self) -> list[int]:
        return list(filter(self.matrix.is_sparse_batch, range(self.batch_count)))

    def list_batch_calls(self, batch_index: int, region: Region | None = None) -> Operation:
        """Selects all but the first sample, which may be withdrawn."""
        names = self.matrix.get_sample_names(batch_index)[1:]
        return self.client.list_calls(sample_names=names, region=region)

    def run_sparse_client(self, generator: random.Random) -> None:
        def read_once() -> bool:
            if not (batch_indexes := self.list_sparse_batches()):
                return False
            region = self.matrix.choose_region(generator, MAX_COUNT_SITE_COUNT)
            calls = self.list_batch_calls(generator.choice(batch_indexes), region)
            return self.client.count_alleles(region=region).succeeded and calls.succeeded

        self.repeat_until_stopped(5 * self.options.scan_interval_seconds, read_once)

    def run_count_client(self, generator: random.Random) -> None:
        self.repeat_query(self.client.count_alleles, generator)

    def run_calls_client(self, generator: random.Random) -> None:
        def list_masked_calls(**fields: object) -> Operation:
            min_depth = generator.choice([0, generator.randrange(1, 64)])
            return self.client.list_calls(min_depth=min_depth, **fields)

        self.repeat_query(list_masked_calls, generator)

    def repeat_query(self, run_query: Callable[..., Operation], generator: random.Random) -> None:
        def query_once() -> bool:
            region = self.matrix.choose_region(generator, MAX_COUNT_SITE_COUNT)
            names, freeze_name = [], ""
            selection = generator.choice(["all", "all", "samples", "freeze"])
            if selection == "samples":
                for batch_index in {self.batch_count - 1, generator.randrange(self.batch_count)}:
                    names.append(generator.choice(self.matrix.get_sample_names(batch_index)[1:]))
            elif selection == "freeze" and self.freeze_names:
                freeze_name = generator.choice(self.freeze_names)
            return run_query(sample_names=names, region=region, freeze_name=freeze_name).succeeded

        self.repeat_until_stopped(3 * self.options.scan_interval_seconds, query_once)

    def run_freeze_client(self, generator: random.Random) -> None:
        # A creation that failed may have taken effect, so each attempt has a new name.
        names = (f"freeze{self.matrix.seed}-{index}" for index in itertools.count())

        def create_and_read_freezes() -> bool:
            creation = self.client.create_freeze(next(names))
            if not creation.succeeded:
                return False
            self.freeze_names.append(creation.freeze_name)
            earlier_name = generator.choice(self.freeze_names)
            self.client.list_freezes()
            # It must be refused unless the store still has the same batches.
            self.client.create_freeze(earlier_name, must_succeed=False)
            for name in (creation.freeze_name, earlier_name):
                region = self.matrix.choose_region(generator)
                self.client.scan_cells(region=region, freeze_name=name)
            return True

        self.repeat_until_stopped(2 * self.options.ingest_interval_seconds, create_and_read_freezes)

    def run_user_client(self, generator: random.Random) -> None:
        steps = cycle_users(self.client, generator)
        self.repeat_until_stopped(self.options.ingest_interval_seconds, lambda: next(steps))

    def scan_whole_matrix(self, wait_timeout_seconds: int) -> str:
        """Waits for repair and reads every kind of chunk. Returns the error of `wait`, or ""."""
        exit_code, _, errors = self.client.run_command(
            "wait", f"--timeout={wait_timeout_seconds}", timeout=wait_timeout_seconds + 60
        )
        for layout in ("sample", "position") if exit_code == 0 else ("auto",):
            self.client.scan_cells(layout=layout)
        for batch_index in self.list_sparse_batches():
            self.list_batch_calls(batch_index)
        self.client.count_alleles()
        return "" if exit_code == 0 else f"wait failed: {errors}"
