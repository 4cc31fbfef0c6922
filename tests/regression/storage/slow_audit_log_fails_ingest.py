"""AVL2: an ingest succeeds with up to 3 faulty machines.

The client cannot connect to one node, and the maintenance leader's coordinator takes 2.5 s for a
write. Each placement waits for the leader's audit line, so one that excludes that node times out,
and the stripe is placed on it again. In the control, the leader's disk is fast.
"""

from common import (
    IS_CONTROL,
    TriggerNotReached,
    create_work_directory,
    generate_batch,
    run_main,
    run_query,
    start_faulty_cluster,
)

from harness import run_program, wait_until
from harness.deployment import read_server_config

WRITE_DELAY_MILLISECONDS = 2500
SHIM_SOURCE = """
    #include <arpa/inet.h>
    #include <errno.h>
    #include <sys/syscall.h>
    #include <unistd.h>

    int connect(int descriptor, const struct sockaddr* address, socklen_t size) {
      if (address->sa_family != AF_INET || ntohs(((struct sockaddr_in*)address)->sin_port) != PORT)
        return syscall(SYS_connect, descriptor, address, size);
      errno = EHOSTUNREACH;
      return -1;
    }
"""


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 7) as (cluster, faults),
    ):
        path = generate_batch(directory / "batch.bcf", 64, 500)
        machines = {
            read_server_config(cluster, machine, "coordinator")["listen_address"]: machine
            for machine in cluster.get_machine_names()
        }
        leader = machines.pop(wait_until(lambda: cluster.get_status().get("leader_address")))
        address = read_server_config(cluster, min(machines.values()), "node-0")["listen_address"]
        library_path = directory / "connect_shim.so"
        options = ["-shared", "-fPIC", f"-DPORT={address.rpartition(':')[2]}", "-o", library_path]
        run_program("cc", *options, "-xc", "-", input=SHIM_SOURCE)
        cluster.environment["LD_PRELOAD"] = str(library_path)
        if not IS_CONTROL:
            faults.set_actions(leader, write=-WRITE_DELAY_MILLISECONDS, server="coordinator")
        options = ["--batch=a", "--threads=2", "--samples-per-tile=16"]
        result = run_query(cluster, "ingest", *options, path, timeout=400)
    retry_count = result.stderr.count(" again: ")
    if result.exit_code == 0 and retry_count == 0:
        raise TriggerNotReached("no stripe was placed on the unreachable node")
    return result.exit_code != 0, (
        f"exit_code={result.exit_code} {retry_count=} after {result.seconds:.0f} s: "
        + result.stderr.splitlines()[-1]
    )


run_main(main)
