"""No erasure, move, drain, label or restripe lowers a margin, also while it runs."""

from harness import wait_until
from harness.batch_inputs import generate_batch
from harness.file_margins import check_file_margins, compute_file_margins, list_margin_chunks

# With one transfer at a time, a state between two transfers lasts longer.
OPTIONS = {"maintenance.max_transfers": 1}


def get_stripe_margins(cluster):
    status = cluster.get_status()
    return status["margin"], status["stripe_rack_margin"]


def test_erasure_and_drains_keep_both_margins(start_cluster, directory):
    """Regression test for L67 and L75."""
    cluster = start_cluster(machine_count=22, rack_count=7, coordinator_options=OPTIONS)
    path = generate_batch(directory / "a.bcf", 28, 300)
    cluster.ingest_batch("a", "--samples-per-tile=2", path, wait=True)
    assert get_stripe_margins(cluster) == (4, 2)
    samples = cluster.view_records()[0].split("\t")[9:]
    with check_file_margins(cluster, 4, 2):
        cluster.run_command("withdraw", "--yes", *samples[::2])
        cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    expected_records = cluster.view_records()

    # The stripe has 18 slots, and each drain removes one of the 21 that the racks can hold.
    machines = [cluster.get_rack_machines(f"rack-{index}")[2] for index in range(1, 5)]
    with check_file_margins(cluster, 4, 2):
        for machine in machines[:3]:
            cluster.run_command("admin", "drain", machine)
        refusal = cluster.run_command("admin", "drain", machines[3], check=False)
    assert refusal.returncode == 1 and "admin restripe" in refusal.stderr
    cluster.run_command("admin", "restripe", "--yes")
    cluster.wait_for_chunks()
    with check_file_margins(cluster, 4, 2):
        cluster.run_command("admin", "drain", machines[3])
    cluster.wipe_machines(cluster.get_rack_machines("rack-5", "rack-6"))
    assert cluster.view_records() == expected_records


def test_growth_and_unequal_racks_keep_the_margin_of_four(start_cluster, directory):
    """Regression test for L76, L80 and L81."""
    cluster = start_cluster(machine_count=24, coordinator_options=OPTIONS)
    path = generate_batch(directory / "a.bcf", 100, 30)
    cluster.ingest_batch("a", "--samples-per-tile=1", path, wait=True)
    with check_file_margins(cluster, 4, 0):
        cluster.machine_count = 26
        cluster.start_cluster()
        cluster.wait_for_chunks()
        cluster.label_racks([20, 1, 1, 1, 1, 1, 1])
        wait_result = cluster.run_command("wait", "--timeout=300")
    assert "admin restripe" in wait_result.stderr
    assert get_stripe_margins(cluster) == (4, 1)
    assert compute_file_margins(cluster, list_margin_chunks(cluster)) == (4, 1)

    # A label that is edited by hand makes no further rack.
    for path in (cluster.directory / "config" / "machine-10").glob("*.toml"):
        path.write_text(path.read_text().replace('"rack-0"', '"Rack 00"'))
    cluster.start_cluster()
    assert cluster.get_status()["rack_count"] == 7


def test_restripe_lowers_the_rack_margin_only_on_request(start_cluster, directory):
    """Regression test for L82."""
    cluster = start_cluster(rack_count=7)
    path = generate_batch(directory / "a.bcf", 14, 30)
    cluster.ingest_batch("a", "--position-fields=GT", "--samples-per-tile=2", path, wait=True)
    cluster.machine_count = 14
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert get_stripe_margins(cluster) == (3, 3)
    refusal = cluster.run_command("admin", "restripe", "--yes", check=False)
    assert refusal.returncode == 1 and "rack margin from 3 to 1" in refusal.stderr
    cluster.wait_for_chunks()
    assert get_stripe_margins(cluster) == (3, 3)
    cluster.run_command("admin", "restripe", "--yes", "--min-rack-margin=1")
    assert get_stripe_margins(cluster) == (3, 1)


def test_stopped_machines_do_not_lower_the_rack_margin_of_a_restripe(start_cluster, directory):
    """Regression test for L94."""
    cluster = start_cluster(rack_count=7)
    path = generate_batch(directory / "a.bcf", 14, 30)
    cluster.ingest_batch("a", "--position-fields=GT", "--samples-per-tile=2", path, wait=True)
    cluster.machine_count = 9
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert get_stripe_margins(cluster) == (3, 3)
    holders = {chunk.machine for chunk in list_margin_chunks(cluster) if not chunk.is_secondary}
    # One rack of two machines remains, so the new stripes have a rack margin of at least 2.
    cluster.kill_machines([min(holders & set(cluster.get_rack_machines("rack-0", "rack-1")))])
    wait_until(lambda: get_stripe_margins(cluster) == (2, 2))

    def has_restripe_ended():
        result = cluster.run_command("admin", "restripe", "--yes", check=False)
        assert result.returncode == 0 or "rack margin from 3 to 2" in result.stderr
        return result.returncode == 0 or "Start the machines that are down" in result.stderr

    # A coordinator counts the machine as live until its heartbeat is overdue.
    wait_until(has_restripe_ended)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert get_stripe_margins(cluster) == (3, 3)
