"""The longest wait for the catalog when the etcd leader and 2 other voters fail."""

import argparse
import signal
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from harness import Cluster
from harness.etcd_gateway import find_etcd_leader, list_voters

REQUEST_INTERVAL_SECONDS = 0.04


def time_request(cluster: Cluster) -> float:
    start = time.monotonic()
    cluster.run_command("batches")
    return time.monotonic() - start


def send_requests(cluster: Cluster, pool: ThreadPoolExecutor, count: int) -> list[Future[float]]:
    """Open loop: a request does not wait for the previous one."""
    requests = []
    for _ in range(count):
        requests.append(pool.submit(time_request, cluster))
        time.sleep(REQUEST_INTERVAL_SECONDS)
    return requests


def measure_stall(cluster: Cluster, signal_number: signal.Signals, includes_leader: bool) -> None:
    leader = find_etcd_leader(cluster)
    followers = [machine for machine in list_voters(cluster) if machine != leader]
    victims = [leader, *followers][0 if includes_leader else 1 :][:3]
    with ThreadPoolExecutor(128) as pool:
        healthy = sorted(request.result() for request in send_requests(cluster, pool, 50))
        cluster.signal_machines(victims, signal_number)
        longest = max(request.result() for request in send_requests(cluster, pool, 100))
    print(
        f"{signal_number.name} to 3 voters, leader among them: {includes_leader}: "
        f"longest {longest:.2f} s; healthy median {healthy[len(healthy) // 2]:.3f} s",
        flush=True,
    )
    cluster.signal_machines(victims, signal.SIGCONT)
    cluster.start_cluster()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    round_count = parser.parse_args().rounds
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        for _ in range(round_count):
            for signal_number in (signal.SIGKILL, signal.SIGSTOP):
                for includes_leader in (True, False):
                    measure_stall(cluster, signal_number, includes_leader)


if __name__ == "__main__":
    main()
