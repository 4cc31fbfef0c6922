"""API8: threads may share a client.

A program ends while a daemon thread, such as a prefetcher or a worker of
multiprocessing.pool.ThreadPool, is inside a call. The process then dies of SIGABRT instead of
exiting with 0. The control waits for the threads before the exit.
"""

import sys

from common import run_reproducer

from harness import get_program_path, run_program

RUN_COUNT = 5
# Searches on several threads, and ends at the first match.
PROGRAM_TEXT = """
import sys, fidelis
from multiprocessing.pool import ThreadPool
client = fidelis.connect(thread_count=2)
def is_carrier(sample):
    return bool((client.read(samples=[sample])["call_genotype"] > 0).any())
with ThreadPool(4) as pool:
    print(any(pool.imap_unordered(is_carrier, client.list_samples())))
if sys.argv[1] == "join":
    pool.join()
"""


def check_promise(cluster, directory, is_control):
    path = directory / "a.bcf"
    run_program(get_program_path("fidelis-generate"), "--samples=50", "--sites=5000", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2")
    command = (sys.executable, "-c", PROGRAM_TEXT, "join" if is_control else "exit")
    results = [
        run_program(*command, env=cluster.environment, check=False, timeout=60)
        for _ in range(RUN_COUNT)
    ]
    assert all(result.stdout == "True\n" for result in results), results
    exit_codes = [result.returncode for result in results]
    messages = {result.stderr.strip() for result in results}
    return any(exit_codes), f"exit_codes={exit_codes} stderr={messages}"


if __name__ == "__main__":
    run_reproducer(check_promise)
