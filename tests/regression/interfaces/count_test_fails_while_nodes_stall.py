"""`test_counts_equal_bcftools` fails while nodes stall, although its counts are right.

Three machines are paused for the length of the test; in the control none is.
"""

import signal
import sys

from common import TriggerError, run_reproducer

from harness import REPOSITORY_DIRECTORY

sys.path.append(str(REPOSITORY_DIRECTORY / "tests/cluster"))
import test_count


def check_promise(cluster, directory, is_control):
    cluster.run_command("admin", "pause-maintenance")
    cohort_path = test_count.COHORT.write_batch(directory)
    cluster.ingest_batch("cohort", *test_count.SMALL_TILES, cohort_path)
    paused_machines = [] if is_control else cluster.get_machine_names()[-3:]
    cluster.signal_machines(paused_machines, signal.SIGSTOP)
    try:
        counts = test_count.convert_to_bcftools_counts(test_count.read_counts(cluster))
        if counts != test_count.read_bcftools_counts(cohort_path):
            raise TriggerError("the counts differ from those of bcftools")
        test_count.test_counts_equal_bcftools(cluster, cohort_path, directory, ())
    except AssertionError:
        return True, "the test fails with right counts"
    finally:
        cluster.signal_machines(paused_machines, signal.SIGCONT)
    return False, "the test passes"


run_reproducer(check_promise, machine_count=10)
