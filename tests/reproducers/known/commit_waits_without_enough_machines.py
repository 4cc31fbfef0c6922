"""P5, AVL2 (F5): an ingest is refused when fewer healthy machines remain than one stripe needs.

14 machines store a part in stripes of 11 slots. One is drained and 3 are killed. A new ingest
succeeds or is refused at once, but `ingest --commit` prints nothing and waits for 240 s. The script
accepts any exit, or any message, within 60 s; with --whole-wait it awaits the exit.
--control: no drain.
"""

import sys

from common import IS_CONTROL, TriggerNotReached, log_step, run_reproducer, write_vcf


def check_promise(cluster, directory):
    path = write_vcf(directory / "a.vcf", [f"A{index}" for index in range(64)], range(100, 200))
    cluster.run_command("ingest", "--batch", "a", "--part", "1/1", "--samples-per-tile", 2, path)
    slot_count = 1 + max(chunk.slot_index for chunk in cluster.list_chunks())
    if slot_count != 11:
        raise TriggerNotReached(f"{slot_count=}")
    machines = cluster.list_machines()
    if not IS_CONTROL:
        cluster.run_command("admin", "drain", machines[-1])
    cluster.send_signal(machines[-4:-1])
    timeout = 400 if "--whole-wait" in sys.argv else 60
    result = cluster.run_command("ingest", "--batch", "a", "--commit", check=False, timeout=timeout)
    path = write_vcf(directory / "b.vcf", ["B"], [100])
    other_result = cluster.run_command("ingest", "--batch", "b", path, check=False, timeout=60)
    log_step(
        f"new ingest: exit_code={other_result.returncode} {other_result.seconds} s "
        f"{other_result.stderr}"
    )
    has_fault = result.seconds >= 60 and (timeout > 60 or not result.stderr)
    return has_fault, (
        f"expected an exit or a message within 60 s; actual seconds={result.seconds} "
        f"exit_code={result.returncode} stderr={result.stderr[-300:]!r}"
    )


run_reproducer(check_promise, machine_count=14)
