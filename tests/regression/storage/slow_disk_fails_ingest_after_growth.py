"""AVL2: an ingest succeeds with one slow disk, also after the cluster has grown.

A cluster of 7 machines with 60 small batches grows to 14, and the first 7 are drained. One disk
then takes 0.4 s per read. The control has the same batches, machines, drains and slow disk, but
all 14 machines from the start.
"""

import time

from common import (
    IS_CONTROL,
    DiskFaults,
    create_work_directory,
    run_main,
    summarize_status,
)

from harness import Cluster

BATCH_COUNT = 60
READ_DELAY_MILLISECONDS = 400


def write_batch(directory, index):
    path = directory / f"batch-{index}.vcf"
    path.write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1,length=1000>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tsample-{index}\n"
        "chr1\t10\t.\tA\tC\t.\t.\t.\tGT\t0/1\n"
    )
    return path


def main() -> tuple[bool, str]:
    with create_work_directory() as directory:
        faults = DiskFaults(directory / "faults", 14)
        machine_count = 14 if IS_CONTROL else 7
        cluster = Cluster(directory / "cluster", machine_count, environment=faults.environment)
        with cluster:
            for index in range(BATCH_COUNT):
                cluster.ingest_batch(f"batch-{index}", write_batch(directory, index))
            cluster.machine_count = 14
            cluster.start_cluster()
            machines = cluster.get_machine_names()
            for machine in machines[:7]:
                cluster.run_command("admin", "drain", machine)
            print(summarize_status(cluster))
            faults.set_actions(machines[-1], read=-READ_DELAY_MILLISECONDS)
            start_time = time.monotonic()
            result = cluster.run_command(
                "ingest", "--batch=new", write_batch(directory, "new"), check=False, timeout=300
            )
            seconds = time.monotonic() - start_time
            read_count = faults.get_hit_count()
            faults.clear_actions()
    return result.returncode != 0, (
        f"ingest exit_code={result.returncode} after {seconds:.1f} s and {read_count} reads of "
        f"the slow disk: {result.stderr.strip()[-250:]}"
    )


run_main(main)
