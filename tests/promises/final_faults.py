"""The faults that follow the workload, because they exceed 3 machines or stop all of them."""

import json
from dataclasses import replace

from promises.backups import create_backup, get_backup_directory
from promises.faults import FaultInjector
from promises.ingester import Ingester
from promises.operations import Change
from promises.queries import Query
from promises.workload import withdraw_once

# Beyond these, each further `check-stop` would only lengthen the run.
MAX_STOP_CANDIDATE_COUNT = 30
# It includes an election. A commit that waits for the machines' return takes 240 s.
COMMIT_TIMEOUT_SECONDS = 90


def change_and_read_store(ingester: Ingester) -> None:
    ingester.ingest_batch()
    withdraw_once(ingester.client)
    ingester.client.read_whole_store(["auto"])


def check_settled_state(injector: FaultInjector) -> None:
    injector.wait_for_health()
    injector.client.read_whole_store(["sample", "position"])
    status = injector.cluster.get_status()
    if not status["erasure"]["has_erased_cells"] or status["missing_chunk_count"]:
        raise RuntimeError(f"the settled cluster has erasure={status['erasure']}")


def stop_approved_machines(injector: FaultInjector, ingester: Ingester) -> None:
    """Kills as many machines at once as `check-stop` allows."""
    client, machines = injector.client, injector.cluster.get_machine_names()
    victims: list[str] = []
    for machine in client.generator.sample(machines, min(len(machines), MAX_STOP_CANDIDATE_COUNT)):
        victims += [machine] * injector.is_stop_approved([*victims, machine])
    injector.log_fault(",".join(victims), "stopped by check-stop", f"machine_count={len(victims)}")
    injector.cluster.kill_machines(victims)
    change_and_read_store(ingester)
    injector.heal_cluster()


def stop_machines_beside_a_drain(injector: FaultInjector, ingester: Ingester) -> None:
    """Kills 3 machines against `check-stop`, which leaves too few for a part from before a drain.

    Its commit may be refused within COMMIT_TIMEOUT_SECONDS. All else must succeed.
    """
    client, cluster = injector.client, injector.cluster
    if injector.drained_machine:
        injector.toggle_drain()
        injector.wait_for_health()
    change, [path], options = ingester.write_input("before-drain", file_count=1)
    client.repeat_write(replace(change, kind="part"), "ingest", "--part=1/1", *options, path)
    injector.toggle_drain()
    machines = [name for name in cluster.get_machine_names() if name != injector.drained_machine]
    victims = client.generator.sample(machines, 3)
    refusal = Change("check-stop", must_fail=True, error_pattern="ingests would fail")
    client.run_write(refusal, "admin", "check-stop", *victims)
    injector.log_fault(",".join(victims), "stopped beside a drained machine")
    cluster.kill_machines(victims)
    commit = replace(change, kind="commit", error_pattern="too few healthy machines for a stripe")
    command = ["ingest", f"--batch={change.name}", "--commit"]
    attempt = client.run_write(commit, *command)
    if attempt.end - attempt.start > COMMIT_TIMEOUT_SECONDS:
        raise RuntimeError(f"the commit took seconds={attempt.end - attempt.start:.0f}")
    change_and_read_store(ingester)
    injector.heal_cluster()
    if client.run_write(commit, *command).exit_code != 0:
        raise RuntimeError(f"the commit of batch={change.name} failed on a healthy cluster")
    client.read_batches([change.name], ["auto"])


def restore_lost_chunks(injector: FaultInjector) -> None:
    """Deletes most chunks. `list-damage` must name each batch that cannot be read."""
    client, cluster = injector.client, injector.cluster
    client.repeat_write(Change("restripe"), "admin", "restripe", "--yes")
    create_backup(client, "final")
    # The backup then has other stripes than the cluster.
    injector.toggle_drain()
    client.repeat_write(Change("restripe"), "admin", "restripe", "--yes")
    injector.wait_for_health()
    machines = cluster.get_machine_names()
    victims = client.generator.sample(machines, len(machines) * 3 // 4)
    injector.log_fault(",".join(victims), "chunks lost beyond the promises")
    for machine in victims:
        for path in cluster.get_machine_directory(machine).glob("chunks/*/*.chunk"):
            path.unlink(missing_ok=True)
    client.run_write(Change("scrub"), "admin", "scrub")
    client.run_write(Change("list-damage"), "admin", "list-damage", "--json")
    damaged_batches = {chunk["batch"] for chunk in json.loads(client.stdout)}
    if not damaged_batches:
        raise RuntimeError(f"list-damage is empty without the chunks of machines={victims}")
    client.read_batches(sorted(set(client.list_names("batches")) - damaged_batches), ["auto"])
    arguments = [
        "backup",
        "restore",
        "--yes",
        "--damaged-only",
        get_backup_directory(client.record),
    ]
    client.repeat_write(Change("restore-damaged"), *arguments)
    client.run_read(Query("admin list-damage"))
    check_settled_state(injector)


def restart_without_victims(injector: FaultInjector, ingester: Ingester) -> None:
    """After a power cut, one rack stays down, or 3 machines where there are no racks."""
    cluster = injector.cluster
    victims = injector.choose_victims(rack_probability=1)
    injector.log_fault(",".join(victims), f"all machines killed, and {len(victims)} stay down")
    cluster.kill_machines(cluster.get_machine_names())
    survivors = ",".join(name for name in cluster.get_machine_names() if name not in victims)
    arguments = ["cluster", "up", cluster.directory, f"--only={survivors}"]
    injector.client.run_write(Change("start"), *arguments)
    injector.client.read_whole_store(["auto"])
    change_and_read_store(ingester)
    injector.heal_cluster()


def destroy_two_racks(injector: FaultInjector) -> None:
    """P6 exempts the batches with --position-fields."""
    client, cluster = injector.client, injector.cluster
    is_exempt = {
        operation.change.name: "--position-fields=GT" in operation.arguments
        for operation in client.record.read_operations()
        if operation.change and operation.change.kind in ("ingest", "part")
    }
    batch_names = [name for name in client.list_names("batches") if not is_exempt[name]]
    victims = cluster.get_rack_machines(*client.generator.sample(list(cluster.get_racks()), 2))
    injector.log_fault(",".join(victims), "two racks destroyed")
    cluster.wipe_machines(victims)
    client.read_batches(batch_names, ["auto"])


def run_final_faults(injector: FaultInjector, ingester: Ingester) -> None:
    check_settled_state(injector)
    stop_approved_machines(injector, ingester)
    if injector.can_drain() and not injector.cluster.rack_count:
        stop_machines_beside_a_drain(injector, ingester)
    restore_lost_chunks(injector)
    restart_without_victims(injector, ingester)
    if injector.cluster.rack_count:
        destroy_two_racks(injector)
