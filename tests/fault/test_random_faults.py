"""In each round 3 machines get independent faults at random moments, and then recover."""

import os

import pytest
from disk_images import DiskImages, age_foreign_cluster, fill_foreign_cluster
from fault_round import FaultRounds
from file_faults import FILE_FAULTS, FILE_KIND_FAULTS, list_machine_kinds
from machine_faults import MACHINE_FAULTS, hang_disk, partition_machine
from partial_faults import (
    CLUSTER_STEPS,
    PARTIAL_FAULTS,
    choose_victims_by_role,
    wait_for_each_command,
)
from recoveries import CATALOG_LOSSES, lose_etcd_data, run_recovery_round

ROUND_COUNT = int(os.environ.get("FIDELIS_FAULT_ROUND_COUNT", "4"))
# Only long runs pay for the 10,000 entries after which etcd compacts its Raft log.
IS_LONG_RUN = ROUND_COUNT > 4


@pytest.fixture
def start_rounds(start_scenario, start_cluster, matrix, tmp_path):
    """A function that starts a scenario with every kind of command, once per test."""
    scenarios = []

    def start(machine_count, nodes_per_machine=1):
        foreign_cluster = start_cluster(nodes_per_machine=nodes_per_machine)
        fill_foreign_cluster(foreign_cluster, matrix)
        if IS_LONG_RUN:
            age_foreign_cluster(foreign_cluster)
        foreign_cluster.stop_cluster()
        scenario = start_scenario(
            machine_count, nodes_per_machine, withdraws_samples=True, runs_all_commands=True
        )
        scenarios.append(scenario)
        scenario.faults.generator.seed(f"{matrix.seed}/{machine_count}")
        images = DiskImages(scenario.faults, tmp_path / "images", foreign_cluster)
        scenario.wait_for_batches(1)
        images.save_images(scenario.faults.machines)
        return FaultRounds(scenario, images, compacts_raft_log=IS_LONG_RUN)

    yield start
    # A violation often explains why a step of the test has failed.
    for scenario in scenarios:
        scenario.assert_recent_promises()


def run_random_round(rounds):
    candidates = MACHINE_FAULTS.copy()
    if rounds.faults.packet_filter:
        candidates += [partition_machine] * 2 + FILE_FAULTS
    rounds.run_round(rounds.generator.choices(candidates, k=3))


@pytest.mark.parametrize(("machine_count", "nodes_per_machine"), [(7, 2), (12, 1)])
def test_random_faults(start_rounds, machine_count, nodes_per_machine):
    rounds = start_rounds(machine_count, nodes_per_machine)
    for round_index in range(ROUND_COUNT):
        rounds.is_compacting = round_index >= ROUND_COUNT / 2
        run_random_round(rounds)
    rounds.scenario.finish_run()


@pytest.mark.parametrize(("machine_count", "nodes_per_machine"), [(8, 2), (10, 1)])
def test_random_faults_with_hung_disks(start_rounds, machine_count, nodes_per_machine):
    rounds = start_rounds(machine_count, nodes_per_machine)
    candidates = MACHINE_FAULTS + [hang_disk] * 4
    if rounds.faults.packet_filter:
        candidates += [partition_machine] * 2
    for _ in range(ROUND_COUNT):
        chosen_faults = [hang_disk, *rounds.generator.choices(candidates, k=2)]
        rounds.run_round(rounds.generator.sample(chosen_faults, 3))
    rounds.scenario.finish_run()


@pytest.mark.parametrize("run_step", CLUSTER_STEPS)
def test_step_finishes_during_partial_faults(has_private_network, start_rounds, run_step):
    if not has_private_network:
        pytest.skip("broken links need the right to create a network namespace")
    rounds = start_rounds(machine_count=10, nodes_per_machine=2)
    # The cases draw from one permutation, so that together they have each fault.
    permutation = rounds.generator.sample(PARTIAL_FAULTS, len(PARTIAL_FAULTS))
    start_index = 3 * CLUSTER_STEPS.index(run_step)
    chosen_faults = (permutation * 2)[start_index : start_index + 3]
    rounds.generator.seed(f"{rounds.scenario.history.matrix.seed}/{run_step.__name__}")
    with rounds.undo:
        for machine, inject_fault in zip(
            choose_victims_by_role(rounds), chosen_faults, strict=True
        ):
            rounds.log_step(f"{inject_fault.__name__} {machine}")
            inject_fault(rounds, machine)
        wait_for_each_command(rounds)
        rounds.log_step(run_step.__name__)
        run_step(rounds)
        wait_for_each_command(rounds)
    rounds.restore_cluster()
    rounds.scenario.finish_run()


def test_repeated_recoveries(start_rounds):
    """Old disks may be from any earlier epoch."""
    rounds = start_rounds(machine_count=11)
    losses = rounds.generator.sample(CATALOG_LOSSES, len(CATALOG_LOSSES))
    for recovery_index in range(ROUND_COUNT // 2):
        rounds.is_compacting = recovery_index >= len(losses)
        if recovery_index > 0:
            run_random_round(rounds)
        run_recovery_round(rounds, losses[recovery_index % len(losses)])
    rounds.scenario.finish_run()


def apply_to_every_kind(rounds, inject_fault):
    # A kind is repeated only when the fault cannot change a file of any other kind.
    covered_count = -1
    while covered_count < len(rounds.mutation_counts):
        covered_count = len(rounds.mutation_counts)
        rounds.run_round([inject_fault] * 3)


@pytest.mark.skipif(not IS_LONG_RUN, reason="needs FIDELIS_FAULT_ROUND_COUNT above 4")
@pytest.mark.parametrize("is_compacting", [False, True], ids=["uncompacted", "compacted"])
@pytest.mark.parametrize("inject_fault", FILE_KIND_FAULTS)
def test_every_kind_of_file(has_private_network, start_rounds, inject_fault, is_compacting):
    if not has_private_network:
        pytest.skip("file faults need the right to create a network namespace")
    rounds = start_rounds(machine_count=7)
    rounds.is_compacting = is_compacting
    rounds.scenario.wait_for_progress()
    apply_to_every_kind(rounds, inject_fault)
    # Only a recovery creates or changes some kinds.
    run_recovery_round(rounds, lose_etcd_data)
    apply_to_every_kind(rounds, inject_fault)
    covered_kinds = {kind for _, kind in rounds.mutation_counts}
    assert {
        "snap/db",
        "wal/*.wal",
        "records/epoch.record",
        "node-*/*-primary-*.chunk",
    } <= covered_kinds
    kinds = list_machine_kinds(rounds, rounds.faults.machines[0])
    rounds.log_step(f"unchanged_kinds={sorted(kinds.keys() - covered_kinds)}")
    rounds.scenario.finish_run()
