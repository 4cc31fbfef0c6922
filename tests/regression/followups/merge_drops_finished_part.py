"""DUR5: the parts of another history displace a finished part of the kept one.

Each history starts an ingest in parts under one batch name. With --same-ingest both continue one
ingest with different parts. With --control the other history finishes no part.
"""

import sys

from common import IS_CONTROL, fork_history, get_last_line, run_reproducer

from harness import Cluster
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    is_same_ingest = "--same-ingest" in sys.argv

    def ingest_part(number, check=True):
        path = write_literal_batch(directory / "part.vcf", ["A"], [f"{number}00 A G . . GT 0/1"])
        cluster.run_command("ingest", "--batch=draft", f"--part={number}/3", path, check=check)

    def write_other_history():
        # The other plan gets the higher sequence.
        cluster.run_command("freeze", "create", "other")
        if not IS_CONTROL:
            ingest_part(2)

    with Cluster(directory / "cluster") as cluster:
        cluster.run_command("freeze", "create", "common")
        if is_same_ingest:
            ingest_part(1)
        cluster.wait_for_chunks()
        fork_history(cluster, write_other_history, lambda: ingest_part(3))
        result = cluster.run_command("admin", "recover-catalog", check=False)
        if result.returncode != 0:
            if 'of batch "draft"' not in result.stderr:
                return [f"no recovery: {get_last_line(result.stderr)}"]
            result = cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        print(result.stderr, end="")
        for number in (1, 2):
            ingest_part(number, check=False)
        commit = cluster.run_command("ingest", "--batch=draft", "--commit", check=False)
        rows = cluster.run_command("view", "-H", check=False).stdout.splitlines()
    positions = [row.split()[1] for row in rows]
    is_complete = positions == ["100", "200", "300"]
    return [] if is_complete else [f"{positions=}: {get_last_line(commit.stderr)}"]


run_reproducer(check_promise)
