"""OUT12 (W111): a PGEN warns of a row whose frequency is biased by an omitted batch.

`-f PASS` removes a batch for a filtered deletion around a singleton. `count` has no AF, and the
PGEN has 0.25 for 0.005 without a warning. The control lets the deletion pass, without a carrier.
"""

from cells_helpers import ingest_records, read_rows
from common import IS_CONTROL, run_reproducer


def check_promise(cluster, directory):
    ingest_records(cluster, directory, "small", 2, ["chr1 1002 . G C . PASS . GT 0/1 0/0"])
    filter_name = "PASS" if IS_CONTROL else "LowQual"
    ingest_records(
        cluster, directory, "large", 98, [f"chr1 1000 . ACGT A . {filter_name} . GT 0/0"]
    )
    counts = read_rows(cluster, "count", "-f", "PASS")[-1][4:7]
    options = ["-f", "PASS", "--split-alleles", "-o", directory / "out.pgen"]
    stderr = cluster.run_command("view", *options, check=False).stderr
    return counts[2] == "." and not stderr, f"{counts=} {stderr=}"


run_reproducer(check_promise)
