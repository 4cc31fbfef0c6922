"""SEC6, SEC8: one coordinator with a fast clock makes `user renew` lock the user out.

One machine's clock is 30 days ahead, as in test_disk_and_clock_faults. A client chooses its
coordinator at random, so users renew until one of them has reached that machine.
With --control, the clock is 3 days ahead, which the certificates' backdating covers.
"""

from common import (
    IS_CONTROL,
    SECONDS_PER_DAY,
    get_last_line,
    require_condition,
    run_reproducer,
    start_cluster_with_clocks,
)

from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as

MACHINE = "machine-00"
MAX_USER_COUNT = 100


def has_served_renewal(cluster):
    paths = cluster.get_machine_directory(MACHINE).glob("audit/*.jsonl")
    return any("RenewUserRequest" in path.read_text() for path in paths)


def check_promise(directory):
    with start_cluster_with_clocks(directory) as (cluster, clock_offsets):
        path = write_small_vcf(directory / "week.vcf", ["A", "B"])
        cluster.ingest_batch("week", "--threads=2", path)
        for index in range(MAX_USER_COUNT):
            user_directory = add_user(cluster, f"user{index}", "reader")
            require_condition(run_as(cluster, user_directory, "view").returncode == 0, "no scan")
            clock_offsets[MACHINE].value = (3 if IS_CONTROL else 30) * SECONDS_PER_DAY
            renewal = run_as(cluster, user_directory, "user", "renew")
            clock_offsets[MACHINE].value = 0
            if has_served_renewal(cluster):
                break
        require_condition(has_served_renewal(cluster), f"{MACHINE} has served no renewal")
        view = run_as(cluster, user_directory, "view")
        if view.returncode == 0:
            return []
        repeat = run_as(cluster, user_directory, "user", "renew")
        return [
            f"`user renew` exits with {renewal.returncode}; with all clocks correct again, a repeat"
            f" exits with {repeat.returncode} and `view` fails: {get_last_line(view.stderr)}"
        ]


run_reproducer(check_promise)
