"""API7: a client that is used after fork() raises FidelisError (docs/python.md), and does not hang.

A forked child consumes a `scan()` iterator, started or not, or a `calls()` reader of its parent.
With --control the child connects by itself.
"""

import os
import signal

from common import IS_CONTROL, generate_batch, run_reproducer

import fidelis
from harness import Cluster

TIMEOUT_SECONDS = 15


def open_iterator(client, case_name):
    iterator = iter(client.calls() if case_name == "calls" else client.scan())
    if case_name == "started_scan":
        next(iterator)
    return iterator


def start_child(cluster, client, case_name):
    iterator = open_iterator(client, case_name)
    if process_id := os.fork():
        return process_id
    exit_code = 2
    try:
        signal.alarm(TIMEOUT_SECONDS)
        if IS_CONTROL:
            iterator = open_iterator(
                fidelis.connect(cluster.config_path, thread_count=2), case_name
            )
        print(f"{case_name}: block_count={sum(1 for _ in iterator)}")
        exit_code = 0
    except fidelis.FidelisError as error:
        print(f"{case_name}: {error!r}")
        exit_code = 0
    finally:
        os._exit(exit_code)


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 200, 40000), wait=True)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    process_ids = {
        name: start_child(cluster, client, name)
        for name in ("unstarted_scan", "started_scan", "calls")
    }
    exit_codes = {
        name: os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        for name, process_id in process_ids.items()
    }
    assert 2 not in exit_codes.values(), exit_codes
    return any(exit_codes.values()), (
        f"exit_codes={exit_codes}; {-signal.SIGALRM} is a timeout after {TIMEOUT_SECONDS} s"
    )


run_reproducer(check_promise)
