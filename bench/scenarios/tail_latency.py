"""Tail latency: the query mix in an open loop, healthy and while 3 machines fail in an ingest."""

import contextlib
import dataclasses
import itertools
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from concurrent_ingest import WAIT_TIMEOUT
from loaded_store import QUERY_MIX

from scenarios.local_faults import LocalFault
from scenarios.query_mix import measure_saturation
from scenarios.report import summarize_load
from scenarios.testbed import Testbed

# fidelis-generate numbers the samples of all batches with 32 bits.
MAX_FIRST_SAMPLE_INDEX = 2**31
# Such a batch is generated within the warm-up, and the last one ends soon after the trace.
MAX_INGEST_SITE_COUNT = 105_000


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@contextlib.contextmanager
def run_ingests(testbed: Testbed, name: str, start_time: float) -> Iterator[None]:
    """Ingests one batch after another until the trace ends, and withdraws them on exit."""
    store = testbed.store
    end_time = start_time + testbed.arguments.warmup_seconds + store.seconds
    batch_names: list[str] = []
    site_count = min(store.cohort.site_count, MAX_INGEST_SITE_COUNT)
    cohort = dataclasses.replace(store.cohort, site_count=site_count, gene_count=0)

    def ingest_batches() -> list[float]:
        seconds: list[float] = []
        # The cluster refuses the sample names that an earlier run has withdrawn.
        max_index = MAX_FIRST_SAMPLE_INDEX // cohort.samples_per_batch
        batch_indexes = itertools.count(random.randrange(store.batch_count, max_index))
        next_path = executor.submit(store.write_batch, next(batch_indexes), cohort)
        sleep_until(start_time)
        while not seconds or time.time() < end_time:
            path = next_path.result()
            next_path = executor.submit(store.write_batch, next(batch_indexes), cohort)
            ingest_start_time = time.time()
            store.cluster.ingest_batch(path.stem, "--threads=2", path)
            seconds.append(time.time() - ingest_start_time)
            batch_names.append(path.stem)
            path.unlink()
        next_path.result().unlink()
        return seconds

    try:
        with ThreadPoolExecutor(2) as executor:
            ingests = executor.submit(ingest_batches)
            yield
            ingest_seconds = ingests.result()
        figures = {"ingest_count": len(batch_names), "max_ingest_seconds": max(ingest_seconds)}
        testbed.report.add_figures(name, figures)
    finally:
        for batch_name in batch_names:
            store.cluster.run_command("withdraw", "--yes", "--batch", batch_name)


def run_open_loop(testbed: Testbed, name: str, rate: float, start_time: float) -> None:
    user_count = testbed.arguments.users
    drivers = testbed.start_trace(user_count, start_time, {"rate": rate}, f"--classes={QUERY_MIX}")
    result = testbed.finish_trace(name, drivers)
    testbed.report.add_figures(name, {"offered_queries_per_second": rate, **summarize_load(result)})


def run_with_fault(testbed: Testbed, fault: str, rate: float) -> None:
    """The ingests start with the warm-up, and the machines fail as the measurement begins."""
    arguments = testbed.arguments
    name = f"tail-latency/{fault}"
    testbed.drop_caches()
    with contextlib.ExitStack() as stack:
        if arguments.config:
            start_time = arguments.fault_time - arguments.warmup_seconds
            if (late_seconds := testbed.choose_start_time() - start_time) > 0:
                raise SystemExit(
                    f"--fault-time={arguments.fault_time} is {late_seconds:.1f} s too early "
                    f"for --warmup-seconds={arguments.warmup_seconds}"
                )
        else:
            local_fault = LocalFault(testbed.store.cluster, fault, testbed.packet_filter)
            stack.callback(testbed.store.cluster.wait_for_chunks, WAIT_TIMEOUT)
            stack.callback(local_fault.restore_machines)
            start_time = testbed.choose_start_time()
        if testbed.hosts.is_leader:
            stack.enter_context(run_ingests(testbed, name, start_time))
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(run_open_loop, testbed, name, rate, start_time)
            if not arguments.config:
                sleep_until(start_time + arguments.warmup_seconds)
                local_fault.inject_fault()
            load.result()


def run_tail_latency(testbed: Testbed) -> None:
    rate = testbed.arguments.rate or measure_saturation(testbed) / 2
    if not testbed.arguments.skip_healthy:
        testbed.drop_caches()
        run_open_loop(testbed, "tail-latency/healthy", rate, testbed.choose_start_time())
    for fault in testbed.arguments.faults:
        run_with_fault(testbed, fault, rate)
