"""MAT12, MAT19 (C12, W104): a carrier is never reference for another spelling of its haplotype.

The reference is A, then a run of T from position 101, then C. One batch spells a haplotype as the
complex allele C>TG at the run's end. The other has the left-aligned insertion 100 A>AT and the SNP
C>G. Both homozygotes have the same sequence.
Default: a run of 3. X, the carrier of C>TG, is 0/0 in the row of the insertion.
--long: a run of 40. Y, the carrier of both parts, is 0/0 in the row of C>TG too.
--control: no run, and each is missing in the other's rows.
"""

import sys

from common import IS_CONTROL, run_reproducer
from known_helpers import write_records


def check_promise(cluster, directory):
    position = 101 + (0 if IS_CONTROL else 40 if "--long" in sys.argv else 3)
    batches = {
        "X": [f"chr1 {position} C TG . GT 1/1"],
        "Y": ["chr1 100 A AT . GT 1/1", f"chr1 {position} C G . GT 1/1"],
    }
    for name, records in batches.items():
        path = write_records(directory / f"{name}.vcf", [name], records)
        cluster.run_command("ingest", "--batch", name, "--unlisted", "reference", path)
    rows = [line.split("\t") for line in cluster.view_records("--split-alleles")]
    reference_cells = [
        f"{name} at {row[1]} {row[3]}>{row[4]}"
        for row in rows
        for name, cell in zip(batches, row[9:], strict=False)
        if cell in ("0/0", "0|0")
    ]
    return bool(
        reference_cells
    ), f"reference cells of carriers: expected=[] actual={reference_cells}"


run_reproducer(check_promise)
