"""WDR4, OPS9: a drain moves everything off a live machine, so an erasure need not wait for it.

A machine is drained while an ingest has written a stripe there but not recorded it, and is switched
off after exit code 0. The batch is then acknowledged and withdrawn. The control drains the machine
after the ingest.
"""

from common import (
    IS_CONTROL,
    create_work_directory,
    list_chunk_files,
    run_main,
    summarize_status,
)

from harness import Cluster
from harness.ingest_parts import PartedBatch, resume_process
from harness.small_vcf import write_small_vcf


def main() -> tuple[bool, str]:
    with create_work_directory() as directory, Cluster(directory / "cluster", 9) as cluster:
        path = write_small_vcf(directory / "batch.vcf", ["A", "B"])
        with PartedBatch(cluster) as batch:
            ingest = batch.start_ingest(path, failpoint="ingest.stripe_written")
            machine = min(list_chunk_files(cluster), key=lambda chunk: chunk.slot_index).machine
            if IS_CONTROL:
                assert resume_process(ingest)[0] == 0
            cluster.run_command("admin", "drain", machine)
            cluster.kill_machines([machine])
            if not IS_CONTROL:
                assert resume_process(ingest)[0] == 0
        cluster.run_command("withdraw", "A", "--yes")
        cluster.run_command("wait", "--timeout=20", check=False)
        is_complete = summarize_status(cluster)["erasure_is_complete"]
        names = [chunk.path.name for chunk in list_chunk_files(cluster) if chunk.machine == machine]
    return bool(is_complete and names), (
        f"erasure_is_complete={is_complete}; the drained {machine} holds {names}"
    )


run_main(main)
