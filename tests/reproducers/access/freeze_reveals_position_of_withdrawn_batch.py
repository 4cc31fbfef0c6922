"""WDR7, WDR1: after `withdraw --batch`, only what "What remains" lists is still stored, and no
query depends on the batch's variants.

A patient's batch has one variant on chr7. After its withdrawal and erasure, a reader finds the
exact position by bisection, with `view --freeze --shard 1/2`: the variant's weight in the freeze's
site density still moves the shard boundary. With `--control` the freeze is created after the
withdrawal. The boundary may depend on a coarsely rounded position.
"""

import json

from common import IS_CONTROL, run_reproducer

POSITION = 117_559_590
MIN_ROUNDING_BASES = 1000


def write_batch(path, sample_name, sites):
    path.write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1,length=248956422>\n##contig=<ID=chr7,"
        "length=159345973>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="x">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{sample_name}\n"
        + "".join(
            f"{contig}\t{position}\t.\tA\tG\t.\t.\t.\tGT\t1/1\n" for contig, position in sites
        )
    )
    return path


def check_promise(cluster, directory):
    cluster.run_command(
        "ingest",
        "--batch",
        "cohort",
        write_batch(directory / "a.vcf", "BOB", [("chr1", position) for position in range(1, 21)]),
    )
    cluster.run_command(
        "ingest",
        "--batch",
        "patient",
        write_batch(directory / "b.vcf", "ALICE", [("chr1", 5000), ("chr7", POSITION)]),
    )
    if not IS_CONTROL:
        cluster.run_command("freeze", "create", "release-1")
    cluster.run_command("withdraw", "--yes", "ALICE")
    cluster.run_command("withdraw", "--yes", "--batch", "patient")
    if IS_CONTROL:
        cluster.run_command("freeze", "create", "release-1")
    cluster.run_command("wait")
    assert json.loads(cluster.run_command("status", "--json").stdout)["erasure"]["is_complete"]
    cluster.run_command(
        "user", "add", "ada", "--role", "reader", "--output-directory", directory / "ada"
    )

    def count_rows(regions):
        result = cluster.run_command(
            "view",
            "-H",
            "--freeze",
            "release-1",
            "--shard",
            "1/2",
            "-r",
            regions,
            "--config",
            directory / "ada" / "client.toml",
        )
        return len(result.stdout.splitlines())

    base_count = count_rows("chr1:1-2")
    start, end = 1, 159_345_973
    while start < end and count_rows(f"chr1:1-2,chr7:{start}-{end}") != base_count:
        middle = (start + end) // 2
        start, end = (
            (start, middle)
            if count_rows(f"chr1:1-2,chr7:{start}-{middle}") != base_count
            else (middle + 1, end)
        )
    return (
        end - start < MIN_ROUNDING_BASES and start <= POSITION <= end,
        f"expected no position, actual chr7:{start}-{end}; the withdrawn variant was at {POSITION}",
    )


run_reproducer(check_promise)
