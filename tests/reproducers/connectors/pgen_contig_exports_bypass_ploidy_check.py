"""plink2's frequencies of merged PGEN exports are those of `count`, or an export fails.

The caller wrote males as diploid on chrX, and called them on chrY. The whole export refuses that.
The export of chrX has SEX=NA and that of chrY SEX=1, and `plink2 --pmerge-list` takes SEX=1, by
which it counts each male once on chrX. The control exports both contigs together.
"""

import subprocess

from common import IS_CONTROL, run_reproducer
from connectors_helpers import write_records

POSITIONS = range(3_000_000, 3_300_000, 100)


def check_promise(cluster, directory):
    records = [f"chrX {position} . A G . . . GT 1/1 0/0 0/0 0/0" for position in POSITIONS]
    records += [f"chrY {position} . A G . . . GT 1/1 0/0 ./. ./." for position in POSITIONS]
    path = write_records(directory / "batch.vcf", ["M1", "M2", "F1", "F2"], records)
    cluster.run_command("ingest", "--batch", "batch", path)
    cluster.run_command("freeze", "create", "release")
    regions = ["chrX,chrY"] if IS_CONTROL else ["chrX", "chrY"]
    prefixes = [f"part{index}" for index in range(len(regions))]
    for region, prefix in zip(regions, prefixes, strict=True):
        result = cluster.run_command(
            *("view", "--freeze", "release", "-r", region),
            *("--set-id", "%CHROM:%POS:%REF:%ALT", "-o", directory / f"{prefix}.pgen"),
            check=False,
        )
        if result.returncode != 0 and "SEX" in result.stderr:
            return False, f"refused: {result.stderr[:120]}"
        result.check_returncode()
    (directory / "shards.txt").write_text("\n".join(prefixes) + "\n")
    command = "plink2 --pmerge-list shards.txt --indiv-sort none --memory 1024 --freq --out merged"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    header, row = (
        line.split("\t") for line in (directory / "merged.afreq").read_text().splitlines()[:2]
    )
    actual = float(row[header.index("ALT_FREQS")])
    output = cluster.run_command("count", "-H", "-r", f"chrX:{POSITIONS[0]}").stdout
    expected = float(output.split("\t")[6])
    return abs(actual - expected) > 1e-4, f"AF of {row[1]}: count={expected} plink2={actual}"


run_reproducer(check_promise)
