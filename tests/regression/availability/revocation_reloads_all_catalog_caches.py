"""P5, OPS5: `user revoke --machine` makes all coordinators reload the catalog at the same time.

The next etcd member restarts once the previous one has a leader, before that coordinator has
loaded the catalog again. At full scale a load takes 20 to 25 s (journal/catalog.md). Here, a rate
limit between each coordinator and its own member gives a small catalog a similar load time.
No machine fails. --control revokes a reader instead.
"""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

from harness import run_program
from harness.deployment import read_server_config
from harness.users import add_user

GENE_COUNT = 100_000
MAX_SCAN_SECONDS = 10


def limit_etcd_rates(cluster, machines):
    run_program("tc", *["qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    for index, machine in enumerate(machines, 1):
        address = read_server_config(cluster, machine, "coordinator")["etcd"]["client_address"]
        port = address.rpartition(":")[2]
        for command in (
            f"class add dev lo parent 1: classid 1:{index} htb rate 2900kbit",
            f"filter add dev lo protocol ip u32 match ip sport {port} 0xffff flowid 1:{index}",
        ):
            run_program("tc", *command.split())


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 8))
    cluster, generator, path = faults.cluster, random.Random(1), directory / "genes.bed"
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    names = (generator.randbytes(32).hex() for _ in range(GENE_COUNT))
    path.write_text("".join(f"chr1\t100\t200\t{name}\n" for name in names))
    cluster.run_command("genes", "import", path)
    add_user(cluster, "departed", "reader")
    cluster.run_command("admin", "drain", "machine-07")
    cluster.kill_machines(["machine-07"])
    limit_etcd_rates(cluster, faults.machines[:7])
    expected = cluster.run_command("view").stdout

    target = "departed" if IS_CONTROL else "--machine=machine-07"
    failure_count, max_seconds, deadline = 0, 0, time.monotonic() + 15
    with ThreadPoolExecutor(1) as pool:
        revocation = pool.submit(try_command, cluster, "user", "revoke", target, timeout=200)
        while not revocation.done() or time.monotonic() < deadline:
            start_time = time.monotonic()
            result = cluster.run_command("view", "--threads=2", check=False)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            failure_count += result.stdout != expected
            print(result.stderr, end="")
            time.sleep(0.2)
    log = (cluster.directory / "logs/machine-00.coordinator.log").read_text()
    load_seconds = float(re.findall(r"loaded the catalog: .*seconds=(\S+)", log)[-1])
    return (
        failure_count > 0 or max_seconds > MAX_SCAN_SECONDS,
        f"scans: {failure_count=} {max_seconds=:.1f}; catalog: {load_seconds=:.1f}",
    )


run_reproducer(check_promise)
