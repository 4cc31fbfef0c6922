"""AVL2: one slow disk fails ingests and withdrawals if it is that of etcd's leader.

strace delays each fsync of that member by 300 ms, which is below the election timeout, so it stays
the leader. The 100 parts of a batch start together, and a withdrawal follows. With --control a
follower has the slow disk.
"""

import contextlib
import subprocess
import time
from collections import Counter

from regression.core.common import write_batch
from regression.followups.common import IS_CONTROL, get_last_line, require_condition, run_reproducer

from harness import Cluster
from harness.etcd_gateway import find_etcd_leader, list_voters

PART_COUNT = 100
TIMEOUT_SECONDS = 100


def check_promise(directory):
    def stop_at_exit(process):
        exit_stack.enter_context(process)
        exit_stack.callback(process.kill)
        return process

    def start_command(*arguments):
        return stop_at_exit(cluster.start_command(*arguments, stderr=subprocess.PIPE, text=True))

    with contextlib.ExitStack() as exit_stack:
        cluster = exit_stack.enter_context(Cluster(directory / "cluster", 9))
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
        leader = find_etcd_leader(cluster)
        victim = next(name for name in list_voters(cluster) if (name == leader) != IS_CONTROL)
        trace_path = directory / "trace"
        command = ["strace", "-fqq", f"-o{trace_path}", "-etrace=fsync,fdatasync"]
        command += ["-einject=fsync,fdatasync:delay_enter=300ms"]
        stop_at_exit(
            subprocess.Popen([*command, f"-p{cluster.get_process_ids(victim, 'etcd')[0]}"])
        )
        time.sleep(1)
        start_time, processes = time.monotonic(), []
        for number in range(1, PART_COUNT + 1):
            path = write_batch(directory, "second", contig=f"chr{number}")
            options = ["--batch=second", "--threads=1", f"--part={number}/{PART_COUNT}"]
            processes.append(start_command("ingest", *options, path))
        time.sleep(3)
        require_condition("DELAYED" in trace_path.read_text(), "no fsync was delayed")
        processes.append(start_command("withdraw", "--yes", "first_1"))
        while time.monotonic() - start_time < TIMEOUT_SECONDS:
            exit_codes = [process.poll() for process in processes]
            if None not in exit_codes or any(exit_codes):
                break
            time.sleep(0.2)
        print(f"seconds={time.monotonic() - start_time:.0f} exit_codes={Counter(exit_codes)}")
        print(f"victim={victim} etcd_leader={find_etcd_leader(cluster)}")
        errors = [get_last_line(item.stderr.read()) for item in processes if item.returncode]
        require_condition(errors or None not in exit_codes, "commands are still running")
    return [f"{len(errors)} of {len(processes)} commands failed: {errors[0]}"] if errors else []


run_reproducer(check_promise)
