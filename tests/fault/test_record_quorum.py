"""A record set that has no write quorum, while etcd has its own."""

import errno
import time

from disk_faults import start_disk_fault_cluster

from harness import wait_until

REMEDY = "recover-catalog --allow-incomplete"
UNWRITABLE_SECONDS = 10


def test_full_members_are_reported_with_the_remedy(directory):
    with start_disk_fault_cluster(directory, 11, rack_count=6) as (cluster, faults):
        cluster.wait_for_chunks()
        status = cluster.get_status()
        assert (len(status["record_machines"]), status["record_margin"]) == (7, 3)
        assert status["rack_margin"] > 0
        for machine in status["record_machines"][:4]:
            faults.set_actions(machine, write=errno.ENOSPC)

        def read_error(*arguments):
            return cluster.run_command(*arguments, check=False).stderr

        assert REMEDY in read_error("freeze", "create", "refused")
        wait_until(lambda: cluster.get_status()["record_margin"] == -1)
        assert cluster.get_status()["rack_margin"] == 0
        assert REMEDY in cluster.run_command("status").stdout
        assert REMEDY in read_error("wait", "--timeout=2")
        cluster.run_command("admin", *REMEDY.split())
        cluster.run_command("freeze", "create", "accepted")
        cluster.wait_for_chunks()


def test_node_is_unwritable_until_a_write_succeeds(directory):
    """Regression test for W171."""
    with start_disk_fault_cluster(directory, 7) as (cluster, faults):
        cluster.wait_for_chunks()
        faults.set_actions("machine-06", write=errno.ENOSPC)
        cluster.run_command("freeze", "create", "release")
        wait_until(lambda: cluster.get_status()["record_margin"] == 2)
        deadline = time.monotonic() + UNWRITABLE_SECONDS + 4
        while time.monotonic() < deadline:
            assert cluster.get_status()["record_margin"] == 2
            time.sleep(0.1)
        faults.set_actions("machine-06")
        wait_until(lambda: cluster.get_status()["record_margin"] == 3)


def test_wait_returns_only_with_a_write_quorum(directory):
    """Regression test for H165. The nodes accept records before they count as writable again."""
    with start_disk_fault_cluster(directory, 7) as (cluster, faults):
        cluster.wait_for_chunks()
        machines = cluster.get_machine_names()
        for machine in machines:
            faults.set_actions(machine, write=errno.ENOSPC)
        with cluster.start_command("freeze", "create", "release") as process:
            try:
                wait_until(lambda: cluster.get_status()["record_margin"] < 0)
            finally:
                process.kill()
        for machine in machines:
            faults.set_actions(machine)
        cluster.run_command("wait")
        assert cluster.get_status()["record_margin"] >= 0


def test_pause_without_a_write_quorum_applies_but_is_not_acknowledged(directory):
    """Regression test for D107. A recovery could not restore it."""
    with start_disk_fault_cluster(directory, 7) as (cluster, faults):
        cluster.wait_for_chunks()
        for machine in cluster.get_machine_names()[:4]:
            faults.set_actions(machine, write=errno.ENOSPC)
        result = cluster.run_command("admin", "pause-maintenance", check=False)
        assert result.returncode == 1
        assert "maintenance is paused, but a catalog recovery may undo that" in result.stderr
        assert cluster.get_status()["is_paused"]
