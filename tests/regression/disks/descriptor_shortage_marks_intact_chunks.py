"""OPS7, OPS8, WDR4: `margin` is true, and repair and erasure run while intact sources exist.

The nodes of --affected=N machines (default 7 of 8) cannot open a file for 0.5 s of an `admin
scrub`. The limit is then restored, and no file has changed. The script waits for the cluster to
settle, destroys one machine, and waits for its repair. With --control the limit is never lowered.
"""

import resource
import subprocess
import sys
import time

from common import IS_CONTROL, generate_batch, get_last_line, run_reproducer, summarize_status

from harness import Cluster, split_records

AFFECTED_COUNT = next((int(word[11:]) for word in sys.argv if word.startswith("--affected=")), 7)


def check_promise(directory, exit_stack):
    options = {
        f"maintenance.{key}_seconds": 1
        for key in ("grace_period", "secondary_grace_period", "erasure_delay")
    }
    cluster = exit_stack.enter_context(
        Cluster(
            directory / "cluster",
            8,
            coordinator_options=options,
            # Slow disks make the scrub last until the limit is lowered.
            node_options={"disk_requests_per_second": 30},
        )
    )
    cluster.ingest_batch(
        "batch",
        generate_batch(directory / "batch.bcf", 200, 4000),
        "--samples-per-tile=8",
        wait=True,
    )
    expected_records = cluster.view_records()
    machines = cluster.get_machine_names()

    def check_view(stage):
        result = cluster.run_command("view", check=False)
        is_correct = result.returncode == 0 and split_records(result.stdout) == expected_records
        print(f"{stage}: is_view_correct={is_correct} {get_last_line(result.stderr)}")
        return is_correct

    limits = {
        process_id: resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        for machine in machines[:AFFECTED_COUNT]
        for process_id in cluster.get_process_ids(machine, "node*")
    }
    assert len(limits) == AFFECTED_COUNT, limits
    scrub = cluster.start_command("admin", "scrub", stdout=subprocess.PIPE, text=True)
    time.sleep(0.25)
    if not IS_CONTROL:
        for process_id, (_, hard_limit) in limits.items():
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (8, hard_limit))
    time.sleep(0.5)
    for process_id, limit in limits.items():
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limit)
    scrub_summary = scrub.communicate(timeout=60)[0].strip()
    print("scrub:", scrub_summary)

    first_exit_code = cluster.run_command("wait", "--timeout=25", check=False).returncode
    first_status = summarize_status(cluster)
    print(f"after the shortage: wait_exit_code={first_exit_code} {first_status}")
    is_readable = check_view("after the shortage")
    cluster.wipe_machines(machines[-1:])
    second_exit_code = cluster.run_command("wait", "--timeout=25", check=False).returncode
    print(f"after 1 loss: wait_exit_code={second_exit_code} {summarize_status(cluster)}")
    is_readable &= check_view("after 1 loss")
    if second_exit_code:
        print("second scrub:", cluster.run_command("admin", "scrub", check=False).stdout.strip())
        cluster.run_command("wait", "--timeout=25", check=False)
        print("after the second scrub:", summarize_status(cluster))
    return bool(first_exit_code or second_exit_code or not is_readable), (
        f"with every file intact margin={first_status['margin']} corrupt_chunk_count="
        f"{first_status['corrupt_chunk_count']}; wait exits with {first_exit_code}, and with "
        f"{second_exit_code} after 1 loss; is_readable={is_readable}"
    )


run_reproducer(check_promise)
