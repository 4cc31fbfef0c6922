"""SCO4, SCO6: only a weight that matches no variant, matches several, or is repeated is refused.

Each weight has a unique ID and counts REF. A second batch lists other alleles at those positions.
The release scored all three files. In the control, the second batch's records are 50 bases away.
"""

from common import IS_CONTROL, run_reproducer
from tables_helpers import write_records

OFFSET = 50 if IS_CONTROL else 0
FIRST_RECORDS = [f"chr1 {index}00 rs{index} A G . . . GT 0/1" for index in (1, 2, 3)]
SECOND_RECORDS = [
    f"chr1 {100 + OFFSET} rs11 A AT . . . GT 0/1",
    f"chr1 {200 + OFFSET} . A T . . . GT 0/1",
    f"chr1 {200 + OFFSET} . A C . . . GT 0/0",
    f"chr1 {300 + OFFSET} . A T . . . GT 0/1",
]
CASES = {
    "two weights at one position": ("rs1 A 1\nrs11 A 10\n", []),
    "split records": ("rs2 A 1\n", []),
    "frequency filter": ("rs3 A 1\n", ["--min-af", "0.01"]),
}


def check_promise(cluster, directory):
    for name, records in (("a", FIRST_RECORDS), ("b", SECOND_RECORDS)):
        path = write_records(directory / f"{name}.vcf", [name], records)
        cluster.run_command("ingest", "--batch", name, "--unlisted", "reference", path)
    errors = {}
    for name, (text, options) in CASES.items():
        (directory / "weights.txt").write_text(text)
        result = cluster.run_command(
            "score", "--weights", directory / "weights.txt", *options, check=False
        )
        if result.returncode != 0:
            errors[name] = result.stderr[:100]
    return bool(errors), f"{errors=}"


run_reproducer(check_promise)
