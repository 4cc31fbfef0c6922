"""AVL2, P5: after disk replacements, one node that accepts no connection fails ingests.

The disks of 6 of 7 machines have been replaced over time, each followed by `wait`. One such node
then accepts no connection, while its heartbeats arrive. Each attempt of a BeginIngestRequest waits
4 s for it between its snapshot and its compare-and-swap, so most of 16 parts that start together
time out. With --freezes one ordinary ingest runs beside a `freeze create` each second. With
--control no disk is replaced.
"""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from regression.core.common import start_faulty_cluster, try_command
from regression.followups.common import IS_CONTROL, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf

PART_COUNT = 16


def check_promise(directory):
    def ingest_part(number):
        path = write_small_vcf(directory / f"part{number}.vcf", ["C"], contig=f"chr{number}")
        options = [f"--part={number}/{PART_COUNT}"] if is_in_parts else []
        return try_command(cluster, "ingest", "--batch=second", "--threads=1", *options, path)

    is_in_parts = "--freezes" not in sys.argv
    with contextlib.ExitStack() as exit_stack:
        faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
        cluster = faults.cluster
        path = write_small_vcf(directory / "first.vcf", [f"S{index}" for index in range(20)])
        cluster.ingest_batch("first", path, "--samples-per-tile=1", "--threads=2", wait=True)
        for machines in [] if IS_CONTROL else [faults.machines[1:4], faults.machines[4:]]:
            faults.wipe_machines(machines)
            cluster.start_cluster()
            cluster.wait_for_chunks()
        leader = faults.find_maintenance_leader()
        victim = next(name for name in faults.machines[1:] if name != leader)
        # Group 0 is that of the clients.
        group_ids = {0, *faults.get_group_ids(faults.machines)}
        faults.packet_filter.drop_packets("original", group_ids, faults.get_ports([victim], "node"))
        pool = exit_stack.enter_context(ThreadPoolExecutor(PART_COUNT + 8))
        numbers = range(1, PART_COUNT + 1) if is_in_parts else [1]
        ingests = [pool.submit(ingest_part, number) for number in numbers]
        while not is_in_parts and not ingests[0].done():
            pool.submit(cluster.run_command, "freeze", "create", f"at{time.time_ns()}")
            time.sleep(1)
        results = [ingest.result() for ingest in ingests]
    errors = [get_last_line(result.stderr) for result in results if result.returncode != 0]
    return [f"{len(errors)} of {len(results)} ingests failed: {errors[0]}"] if errors else []


run_reproducer(check_promise)
