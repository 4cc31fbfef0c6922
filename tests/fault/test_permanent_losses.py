"""Machines that never return."""

import corruption

from harness import wait_until


def test_repeated_rounds_of_three_losses(start_scenario):
    """Each round destroys 3 voters. Their replacements start empty, and repair fills them."""
    scenario = start_scenario(withdraws_samples=True)
    for _ in range(3):
        scenario.wait_for_batches()
        scenario.faults.wipe_machines(scenario.faults.choose_victims())
        scenario.client.scan_cells()
        scenario.wait_for_repair()
        assert scenario.cluster.get_status()["live_machine_count"] == 7
        scenario.cluster.start_cluster()
    scenario.finish_run()


def test_six_voters_are_lost_for_good_and_replaced(start_scenario):
    scenario = start_scenario(
        machine_count=26,
        coordinator_options={"etcd.replacement_timeout_seconds": 3},
        ingest_interval_seconds=3,
    )
    for _ in range(2):
        scenario.wait_for_batches(1)
        scenario.faults.wipe_machines(scenario.faults.choose_victims())
        scenario.client.scan_cells()
        scenario.wait_for_repair()
        wait_until(scenario.faults.has_seven_running_voters, 180, "replacement of the voters")
    scenario.finish_run()


def test_three_losses_and_a_corrupt_chunk_on_37_machines(start_scenario):
    scenario = start_scenario(machine_count=37)
    scenario.wait_for_batches(1)
    scenario.workload.stop_clients()
    scenario.wait_for_repair()
    assert scenario.cluster.get_status()["margin"] >= 4
    scenario.cluster.run_command("admin", "pause-maintenance")

    # The worst case: both chunks of one tile, and two more chunks of its stripe.
    faults = scenario.faults
    paths = faults.get_chunk_files(faults.machines)
    stripe_name = corruption.find_parity_files(paths)[0].name.rsplit("-", 4)[0]
    (tile,), (counterpart,), (other,) = (
        faults.get_chunk_files(faults.machines, f"{stripe_name}-{name}-*")
        for name in ("0-primary", "0-secondary", "1-primary")
    )
    parity = corruption.find_parity_files(paths)[0]
    corruption.flip_bit_in_each_page(parity, faults.generator)
    faults.wipe_machines(sorted({path.parents[2].name for path in (tile, counterpart, other)}))

    scenario.client.scan_cells()
    scenario.cluster.run_command("admin", "resume-maintenance")
    scenario.finish_run()
