"""P1, DUR1: every ingest is refused while nodes on empty directories leave a batch unreadable.

After a power cut every node starts before its disk is mounted, which renames stand for here. One
sample of the unreadable batch is withdrawn, and a second batch is ingested. The cluster is then
restarted on its disks. The control leaves the withdrawal out.
"""

from common import IS_CONTROL, create_work_directory, run_main, run_query, wait_for_live_machines

from harness import Cluster


def write_batch(directory, name, contig):
    path = directory / f"{name}.vcf"
    path.write_text(
        f"##fileformat=VCFv4.2\n##contig=<ID={contig},length=1000>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{name}-0\t{name}-1\n"
        f"{contig}\t10\t.\tA\tC\t.\t.\t.\tGT\t0/1\t1/1\n"
    )
    return path


def main() -> tuple[bool, str]:
    with create_work_directory() as directory, Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_batch(directory, "first", "chr1"), wait=True)
        cluster.kill_machines(cluster.get_machine_names())
        mount_points = sorted(cluster.directory.glob("machines/*/chunks"))
        for mount_point in mount_points:
            mount_point.rename(mount_point.with_name("disk"))
            mount_point.mkdir()
        cluster.start_cluster()
        if not IS_CONTROL:
            print("withdraw:", run_query(cluster, "withdraw", "first-0", "--yes").exit_code)
        path = write_batch(directory, "second", "chr2")
        ingest = run_query(cluster, "ingest", "--batch=second", path)
        if ingest.exit_code != 0:
            return False, f"the ingest was refused: {ingest.stderr[:100]}"
        cluster.stop_cluster()
        for mount_point in mount_points:
            mount_point.rename(mount_point.with_name("hidden"))
            mount_point.with_name("disk").rename(mount_point)
        cluster.start_cluster()
        assert wait_for_live_machines(cluster, timeout=30)
        cluster.run_command("view", "--batch=first")
        result = run_query(cluster, "view", "--batch=second")
    return result.exit_code != 0, (
        f"view of the acknowledged batch: exit_code={result.exit_code} {result.stderr[:150]}"
    )


run_main(main)
