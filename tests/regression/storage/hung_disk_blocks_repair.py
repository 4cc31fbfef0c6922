"""OPS8, DUR3: repair is automatic, with any fault of up to 3 machines.

One node's disk stops completing writes while its process answers, and 2 other machines are
destroyed. A transfer to that node stays pending for an hour, and so does its stripe's whole job,
although healthy targets are idle. The control kills that machine instead.
"""

from common import (
    BLOCK,
    IS_CONTROL,
    TriggerNotReached,
    create_work_directory,
    generate_batch,
    run_main,
    start_faulty_cluster,
    summarize_status,
)

TIMEOUT_SECONDS = 150


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 12) as (cluster, faults),
    ):
        cluster.ingest_batch(
            "batch",
            generate_batch(directory / "batch.bcf", 600, 3000),
            "--samples-per-tile",
            16,
            wait=True,
        )
        # No voter is among them. The emptiest one is the likeliest target of a repair.
        machines = sorted(
            cluster.get_status()["machines"][7:],
            key=lambda entry: entry["nodes"][0]["stored_bytes"],
        )
        machine = machines[0]["name"]
        if IS_CONTROL:
            cluster.kill_machines([machine])
        else:
            faults.set_actions(machine, write=BLOCK)
        cluster.wipe_machines(entry["name"] for entry in machines[-2:])
        result = cluster.run_command("wait", "--timeout", TIMEOUT_SECONDS, check=False)
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerNotReached("no transfer chose the hung disk")
        status = summarize_status(cluster)
        transfer_count = cluster.get_status()["repair"]["active_transfer_count"]
    return status["missing_chunk_count"] > 0, (
        f"wait exit_code={result.returncode} margin={status['margin']} "
        f"missing_chunk_count={status['missing_chunk_count']} "
        f"active_transfer_count={transfer_count} "
        f"live_machine_count={status['live_machine_count']}"
    )


run_main(main)
