"""A catalog that a recovery has replaced, or that lacks a record, acknowledges nothing."""

from concurrent.futures import ThreadPoolExecutor

import partitions
from fault_clusters import start_faulty_cluster, start_shim_cluster

from harness import wait_until
from harness.forced_recoveries import ingest_samples


def replace_catalog(faults):
    """Recovers the catalog without 4 voters, which only the clients reach afterwards."""
    cluster = faults.cluster
    # The standby stays a voter, while the record set returns to the lowest node IDs.
    cluster.run_command("admin", "drain", "machine-02")
    cluster.run_command("admin", "drain", "--cancel", "machine-02")
    cluster.wait_for_chunks()
    status = cluster.get_status()
    members = status["record_machines"]
    victims = sorted(status["voter_machines"], key=lambda name: (name in members, name))[:4]
    assert len(set(victims) & set(members)) <= 3, f"{victims=} {members=}"
    others = faults.get_other_machines(victims)
    partitions.isolate_from_all(faults, victims, others)
    assert "Recovered" in cluster.run_command("admin", "recover-catalog", "--timeout=120").stderr
    # One transaction replaces the rules, so that the servers never exchange a packet.
    rules, run_script = ["flush chain inet faults input"], faults.packet_filter.run_script
    faults.packet_filter.run_script = rules.append
    partitions.isolate_from_servers(faults, victims, others)
    faults.packet_filter.run_script = run_script
    run_script("\n".join(rules))


def test_replaced_voters_answer_nothing(directory):
    """Regression test for H127. Regression test for S71."""
    with start_faulty_cluster(directory, 10, rack_count=7) as faults, ThreadPoolExecutor(4) as pool:
        cluster = faults.cluster
        samples = [f"sample{index}" for index in range(13)]
        ingest_samples(cluster, "a", samples)
        replace_catalog(faults)
        list(pool.map(lambda name: cluster.run_command("withdraw", "--yes", name), samples[1:]))
        for status in pool.map(lambda _: cluster.get_status(), range(12)):
            assert status["erasure"]["withdrawn_sample_count"] == 12
            # The 4 machines still hold the cells.
            assert not status["erasure"]["has_erased_cells"]


def test_repeated_abort_needs_its_records(directory):
    """Regression test for D77."""
    with start_shim_cluster(directory, machine_count=7) as cluster:
        ingest_samples(cluster, "a", ["A"], "--part=1/1")
        shims = list(cluster.shims.values())[:4]
        for shim in shims:
            shim.control.failed_fsync.value = True
        arguments = ("ingest", "--batch=a", "--abort")
        with cluster.start_command(*arguments) as first_abort:
            try:
                wait_until(lambda: not cluster.get_status()["uncommitted_batches"])
            finally:
                first_abort.kill()
        assert cluster.run_command(*arguments, check=False).returncode == 1

        for shim in shims:
            shim.control.failed_fsync.value = False
        wait_until(lambda: cluster.get_status()["record_margin"] == 3)
        cluster.run_command(*arguments)
