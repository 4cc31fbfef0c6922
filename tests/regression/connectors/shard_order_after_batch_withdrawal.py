"""Shards with equal digests concatenate to unsorted output after the first batch is withdrawn.

That batch's header listed the contigs in another order. In the control it has the same order.
"""

import itertools

from common import TriggerError, run_reproducer, write_vcf

from harness import run_program

SHARD_COUNT = 3


def check_promise(cluster, directory, is_control):
    study_contigs = ["chr2", "chr10"]
    pilot_contigs = study_contigs if is_control else sorted(study_contigs)
    for name, contigs in (("pilot", pilot_contigs), ("study", study_contigs)):
        records = [
            f"{contig} {position} . A G . PASS . GT 0/1"
            for contig in contigs
            for position in range(100, 3100, 100)
        ]
        path = write_vcf(directory / f"{name}.vcf", [name], records, contig_names=contigs)
        cluster.ingest_batch(name, path)
    cluster.run_command("freeze", "create", "f")
    cluster.run_command("withdraw", "--batch", "pilot", "--yes")
    paths = [directory / f"{index + 1}.bcf" for index in range(SHARD_COUNT)]
    digests = set()
    for path in paths:
        cluster.run_command("view", "--freeze=f", f"--shard={path.stem}/{SHARD_COUNT}", "-o", path)
        lines = run_program("bcftools", "view", "-h", path).stdout.splitlines()
        digests.update(line for line in lines if "snapshot_digest" in line)
    if len(digests) != 1:
        raise TriggerError(f"the shards have digests={digests}")
    joined_path = directory / "joined.bcf"
    run_program("bcftools", "concat", "--naive", "-o", joined_path, *paths)
    joined = run_program("bcftools", "view", "-H", joined_path).stdout.splitlines()
    order = [name for name, _ in itertools.groupby(line.split("\t")[0] for line in joined)]
    exit_code = run_program("bcftools", "index", joined_path, check=False).returncode
    has_bug = joined != cluster.view_records("--freeze=f")[1:]
    return has_bug, f"contigs of the concatenation: {order}; bcftools index exits with {exit_code}"


run_reproducer(check_promise)
