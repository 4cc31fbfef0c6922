"""AVL4: scans fail when many users overload nodes that are short of CPU.

docs/guarantees.md: "Overload may cost time, but fails no scan." The nodes' CPU is scaled down: 10
nodes share one CPU with --busy-loops=150 other processes. Coordinators and clients use the other
CPUs. --users=80 users each run one `view`, `count` or `calls`. The nodes' keepalives then miss the
clients' inactivity timeout of 4 s, which counts as a failure and not as overload. --control gives
the nodes the same CPU, and runs 24 of the queries, 3 at a time. With
--servers=coordinator, the coordinators share that CPU instead. The busy loops end after
--timeout=170 seconds, and every query must then finish.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

from common import IS_CONTROL, get_error, get_option, log_message, run_reproducer, run_timed_command

from harness import get_program_path, run_program
from harness.users import add_user

TIMEOUT_SECONDS = get_option("timeout", 170)


def check_promise(cluster, directory):
    node_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    for index in range(2):
        options = ["--samples=1000", "--sites=8000", "--genes=8", f"--batch-index={index}", "-l1"]
        run_program(get_program_path("fidelis-generate"), *options, "-o", directory / "a.bcf")
        cluster.ingest_batch(f"batch-{index}", directory / "a.bcf", wait=True)
    user_count = get_option("users", 80)
    users = [add_user(cluster, f"user{index}", "reader") for index in range(user_count)]
    queries = [[command, "-r", "chr17", "--min-dp=10"] for command in ("view", "count", "calls")]
    expected = [cluster.run_command(*query).stdout for query in queries]
    os.sched_setaffinity(0, other_cpus)
    for machine in cluster.get_machine_names():
        for pattern, cpus in (("*", other_cpus), (get_option("servers", "node-*"), [node_cpu])):
            for process_id in cluster.get_process_ids(machine, pattern):
                run_program("taskset", "-apc", ",".join(map(str, cpus)), process_id, check=False)

    def run_query(index):
        arguments = [*queries[index % 3], "--config", users[index] / "client.toml"]
        try:
            result = run_timed_command(cluster, *arguments, timeout=TIMEOUT_SECONDS + 300)
        except subprocess.TimeoutExpired:
            return "unfinished"
        if result.returncode:
            log_message(f"{arguments[0]} seconds={result.seconds:.0f}: {get_error(result)[:400]}")
            return "failed"
        return "correct" if result.stdout == expected[index % 3] else "wrong"

    # With automatic scheduling groups, each loop needs setsid() to get its own share of the CPU.
    busy_command = ["taskset", "-c", str(node_cpu), "sh", "-c", "while :; do :; done"]
    busy_processes = []
    try:
        for _ in range(get_option("busy-loops", 150)):
            busy_processes.append(subprocess.Popen(busy_command, start_new_session=True))
        with ThreadPoolExecutor(3 if IS_CONTROL else user_count) as pool:
            query_count = 24 if IS_CONTROL else user_count
            futures = [pool.submit(run_query, index) for index in range(query_count)]
            wait(futures, TIMEOUT_SECONDS)
            for process in busy_processes:
                process.kill()
            outcomes = [future.result() for future in futures]
    finally:
        for process in busy_processes:
            process.kill()
    log_message("the queries have ended")
    counts = {outcome: outcomes.count(outcome) for outcome in sorted(set(outcomes))}
    return set(counts) != {"correct"}, f"outcome_counts={counts}"


run_reproducer(check_promise, machine_count=10)
