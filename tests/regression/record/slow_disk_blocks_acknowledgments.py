"""AVL2: one machine with a slow disk must not fail the writes that succeed while it is off."""

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

EVENT_COUNT = 150
DELAY_MILLISECONDS = 200
MACHINE = "machine-06"


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a", EVENT_COUNT + 5), wait=True)
    faults.kill_machines([MACHINE])
    for index in range(EVENT_COUNT):
        cluster.run_command("withdraw", "--yes", f"a_{index}")
    if not IS_CONTROL:
        faults.shims[MACHINE].control.disk_delay_milliseconds.value = DELAY_MILLISECONDS
    cluster.start_cluster()
    result = try_command(cluster, "withdraw", "--yes", f"a_{EVENT_COUNT}")
    return result.returncode != 0, f"withdraw has exit_code={result.returncode}"


run_reproducer(check_promise)
