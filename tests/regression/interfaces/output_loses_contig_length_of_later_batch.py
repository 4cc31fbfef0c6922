"""A contig has no length in the output if its first batch gave none (API2; header union)."""

from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    lines = ["##contig=<ID=chr1>", "##contig=<ID=chr1,length=248956422>"]
    for batch, line in zip("ab", reversed(lines) if is_control else lines, strict=True):
        records = ["chr1 100 . A G . . . GT 0/1"]
        path = write_vcf(directory / f"{batch}.vcf", [batch], records, [line], contig_names=[])
        cluster.ingest_batch(batch, path)
    has_length = lines[1] in cluster.run_command("view", "-h").stdout
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        lengths = client.read()["contig_length"].tolist()
    return not has_length or lengths != [248956422], f"header: {has_length=}; arrays: {lengths=}"


run_reproducer(check_promise)
