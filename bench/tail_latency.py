"""T1: p99 per query class under ingest, 3 failed machines and repair, over the healthy p99."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from load_records import LoadResult
from loaded_store import QUERY_MIX, LoadedStore, finish_load, make_parser, open_loaded_store

WARMUP_SECONDS = 15
MIX_OPTIONS = (f"--classes={QUERY_MIX}", f"--warmup-seconds={WARMUP_SECONDS}")
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def run_with_fault(store: LoadedStore, fault: str, rate: float) -> LoadResult:
    """Fails 3 machines a third into the trace, while a batch is ingested."""
    cluster = store.cluster
    path = store.write_batch(store.batch_count)
    store.read_node_counters(drops_caches=True)
    load = store.start_load(*MIX_OPTIONS, f"--rate={rate}")
    time.sleep(WARMUP_SECONDS)
    with ThreadPoolExecutor() as executor:
        ingest = executor.submit(
            cluster.run_command, "ingest", "--threads=2", "--batch", path.stem, path, timeout=None
        )
        time.sleep(store.seconds / 3)
        # The first machines hold catalog members too.
        machines = cluster.get_machine_names()[:3]
        cluster.signal_machines(machines, FAULT_SIGNALS[fault])
        fault_time = time.monotonic()
        result = finish_load(load)
        ingest.result()
    cluster.wait_for_chunks(timeout=3600)
    print(
        f"{fault}: ingest and rebuild ended {time.monotonic() - fault_time:.1f} s after the fault"
    )
    path.unlink()
    cluster.kill_machines(machines)
    cluster.start_cluster()
    cluster.run_command("withdraw", "--yes", "--batch", path.stem)
    cluster.wait_for_chunks(timeout=3600)
    return result


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULT_SIGNALS, default=list(FAULT_SIGNALS))
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        saturated = store.run_load(*MIX_OPTIONS, f"--concurrency={arguments.users}")
        print(f"saturation: {saturated.format_throughput()}")
        rate = saturated.get_rate() / 2
        store.read_node_counters(drops_caches=True)
        healthy = store.run_load(*MIX_OPTIONS, f"--rate={rate}")
        print(f"healthy at {rate:.1f} queries/s:\n{healthy.format_latencies()}")
        for fault in arguments.faults:
            result = run_with_fault(store, fault, rate)
            print(result.format_latencies(healthy))


if __name__ == "__main__":
    main()
