"""A recovery beside a machine with a faulty link or a slow disk."""

import subprocess

from fault_clusters import start_faulty_cluster
from network import format_set

from harness import Cluster, wait_until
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


def test_recovery_beside_machine_with_slow_fsync(directory):
    """Regression test for H150. A claim has 2 fsyncs, and neither takes the 10 s of a stall."""
    with Cluster(directory / "cluster") as cluster:
        ingest_samples(cluster, "a", ["A", "B"])
        expected = cluster.view_records()
        delete_etcd_data(cluster)
        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        (process_id,) = cluster.get_process_ids(cluster.get_machine_names()[-1], "node-0")
        trace_path = directory / "trace"
        command = ["strace", "-f", f"-o{trace_path}", "-etrace=fsync,fdatasync", f"-p{process_id}"]
        command += ["-einject=fsync,fdatasync:delay_enter=6s"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
            try:
                assert "attached" in tracer.stderr.readline()
                cluster.run_command("admin", "recover-catalog", "--timeout=150")
            finally:
                tracer.kill()
        assert "DELAYED" in trace_path.read_text()
        assert cluster.view_records() == expected
