"""SEC12, VIS4: a coordinator whose clock is briefly 30 days ahead deletes today's audit log.

`audit.retention_days` is 28. In docs/guarantees.md, only end dates and certificates depend on the
wall clock. With --control the clock is 3 days ahead.
"""

from common import IS_CONTROL, SECONDS_PER_DAY, run_reproducer, start_cluster_with_clocks

from harness import wait_until

MACHINE = "machine-00"


def check_promise(directory):
    options = {"coordinator_options": {"audit.retention_days": 28}}
    with start_cluster_with_clocks(directory, **options) as (cluster, clock_offsets):

        def list_files_after_request():
            cluster.run_command("user", "list")
            return set(cluster.get_machine_directory(MACHINE).glob("audit/*.jsonl"))

        paths = wait_until(list_files_after_request)
        clock_offsets[MACHINE].value = (3 if IS_CONTROL else 30) * SECONDS_PER_DAY
        try:
            wait_until(lambda: list_files_after_request() != paths, timeout=30)
        except TimeoutError:
            return []
        finally:
            clock_offsets[MACHINE].value = 0
        return [f"today's audit/{path.name} is deleted" for path in paths if not path.exists()]


run_reproducer(check_promise)
