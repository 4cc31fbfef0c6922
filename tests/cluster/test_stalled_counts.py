"""Counts while machines are paused."""

import signal

import pytest
import test_count

from harness.errors import PromiseViolationError, TriggerError
from harness.modes import IS_CONTROL

pytestmark = pytest.mark.timeout(900)


@pytest.mark.xfail(reason="T7", raises=PromiseViolationError, strict=True)
def test_counts_equal_bcftools_while_nodes_stall(directory, start_cluster):
    """Regression test for T7. `test_counts_equal_bcftools` fails while nodes stall, although its
    counts are right.

    Three machines are paused for the length of the test; in the control none is.
    """
    cluster = start_cluster(machine_count=10)
    cluster.run_command("admin", "pause-maintenance")
    cohort_path = test_count.COHORT.write_batch(directory)
    cluster.ingest_batch("cohort", *test_count.SMALL_TILES, cohort_path)
    paused_machines = [] if IS_CONTROL else cluster.get_machine_names()[-3:]
    cluster.signal_machines(paused_machines, signal.SIGSTOP)
    try:
        counts = test_count.convert_to_bcftools_counts(test_count.read_counts(cluster))
        if counts != test_count.read_bcftools_counts(cohort_path):
            raise TriggerError("the counts differ from those of bcftools")
        test_count.test_counts_equal_bcftools(cluster, cohort_path, directory, ())
    except AssertionError as error:
        raise PromiseViolationError("the test fails with right counts") from error
    finally:
        cluster.signal_machines(paused_machines, signal.SIGCONT)
