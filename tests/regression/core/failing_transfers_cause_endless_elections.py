"""Elections end although transfers fail under every maintenance leader, and repair then finishes.

Of 7 machines, one is killed. Each other one can call only 2 nodes, which cannot call each other.
So every coordinator misses 5 machines, and no two miss the same. Each of the 5 followers may be
elected once. The links are repaired when a leader has stayed for 120 s with failing transfers.
With --control, 5 coordinators miss the same 3 machines, which must cause no election.
"""

import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

from harness.server_logs import count_maintenance_elections

# A term with failing transfers lasts about 40 s, and longer while others succeed.
STABLE_TERM_SECONDS = 120
TIMEOUT_SECONDS = 720


def break_links(faults, machines):
    def drop_calls(callers, callees):
        ports = faults.get_ports(callees, "node")
        faults.packet_filter.drop_packets("original", faults.get_group_ids(callers), ports)

    if IS_CONTROL:
        drop_calls(machines, machines[1:3])
        drop_calls(machines[-1:], machines[:-1])
        return
    for index, machine in enumerate(machines):
        callees = {machines[(index + offset) % len(machines)] for offset in (1, 3)}
        drop_calls([machine], set(machines) - callees)


def count_failed_transfers(cluster):
    paths = cluster.directory.glob("logs/*.coordinator.log")
    return sum(path.read_text(errors="replace").count("transfer failed") for path in paths)


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    killed_machine, *followers = faults.get_other_machines([leader])
    initial_count = count_maintenance_elections(cluster)
    break_links(faults, [leader, *followers])
    cluster.kill_machines([killed_machine])

    max_election_count = 0 if IS_CONTROL else len(followers)
    election_count = failure_count = 0
    start_time = stable_since = time.monotonic()
    while time.monotonic() < stable_since + STABLE_TERM_SECONDS:
        assert time.monotonic() < start_time + TIMEOUT_SECONDS, "timeout before a stable term"
        time.sleep(1)
        previous_count = election_count
        election_count = count_maintenance_elections(cluster) - initial_count
        if election_count > max_election_count:
            return True, f"election_count={election_count}, expected at most {max_election_count}"
        if election_count != previous_count:
            print(f"election_count={election_count} seconds={time.monotonic() - start_time:.0f}")
            stable_since = time.monotonic()
            failure_count = count_failed_transfers(cluster)
    assert count_failed_transfers(cluster) > failure_count, "no transfer failed in the last term"

    faults.packet_filter.remove_rules()
    exit_code = try_command(cluster, "ingest", "--batch=first", "--commit").returncode
    return exit_code != 0, f"election_count={election_count} exit_code={exit_code}"


run_reproducer(check_promise)
