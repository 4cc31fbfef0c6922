"""A recovery beside a machine with a faulty link."""

from fault_clusters import start_faulty_cluster
from network import format_set

from harness.catalog_faults import delete_etcd_data
from harness.forced_recoveries import ingest_samples


def test_recovery_beside_machine_that_loses_large_packets(directory):
    """Regression test for H150."""
    with start_faulty_cluster(directory, 8) as faults:
        cluster = faults.cluster
        ingest_samples(cluster, "a", ["A", "B"])
        expected = cluster.view_records()
        delete_etcd_data(cluster)
        ports = format_set(faults.get_ports(faults.machines[-1:]))
        for field in ("dport", "sport"):
            faults.packet_filter.run_script(
                f"add rule inet faults input tcp {field} {ports} meta length > 1500 counter drop"
            )
        faults.start_machines(faults.machines)
        cluster.run_command("admin", "recover-catalog", "--timeout=150")
        assert cluster.view_records() == expected
