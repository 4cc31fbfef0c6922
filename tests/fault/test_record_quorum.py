"""A record set that has no write quorum, while etcd has its own."""

import errno

from disk_faults import start_disk_fault_cluster

from harness import wait_until

REMEDY = "recover-catalog --allow-incomplete"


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

        wait_until(lambda: REMEDY in read_error("freeze", "create", "refused"), timeout=300)
        wait_until(lambda: cluster.get_status()["record_margin"] == -1)
        wait_until(lambda: cluster.get_status()["rack_margin"] == 0)
        wait_until(lambda: REMEDY in cluster.run_command("status").stdout)
        wait_until(lambda: REMEDY in read_error("wait", "--timeout=2"))
        cluster.run_command("admin", *REMEDY.split())
        cluster.run_command("freeze", "create", "accepted")
        cluster.wait_for_chunks()
