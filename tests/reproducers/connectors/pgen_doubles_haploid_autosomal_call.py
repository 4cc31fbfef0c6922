"""OUT12: plink2's frequencies of a PGEN are those of `count`, or the export fails or warns.

One sample has a haploid call on an autosome. In the control both are diploid.
"""

import subprocess

from common import IS_CONTROL, run_reproducer
from connectors_helpers import write_records


def check_promise(cluster, directory):
    for name, call in [("first", "1/1" if IS_CONTROL else "1"), ("second", "0/0")]:
        records = [f"chr1 100 . A G . . . GT {call}"]
        path = write_records(directory / f"{name}.vcf", [name], records)
        cluster.run_command("ingest", "--batch", name, path)
    result = cluster.run_command("view", "-o", directory / "export.pgen", check=False)
    if "ploid" in result.stderr:
        return False, f"reported: {result.stderr[:120]}"
    result.check_returncode()
    command = "plink2 --pfile export --memory 1024 --freq --out export"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    header, row = (
        line.split("\t") for line in (directory / "export.afreq").read_text().splitlines()
    )
    actual = float(row[header.index("ALT_FREQS")])
    expected = float(cluster.run_command("count", "-H").stdout.split("\t")[6])
    return abs(actual - expected) > 1e-4, f"AF: count={expected} plink2={actual}"


run_reproducer(check_promise)
