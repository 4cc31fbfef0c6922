"""WDR2, WDR9 (S7): a withdrawal hides header lines of other batches that name nobody withdrawn.

The withdrawn sample is outside the freeze, and its name is a part of a remaining sample's name.
The control withdraws samples with other names.
"""

from common import ingest_with_header_lines, run_reproducer

from harness import Cluster

HEADER_LINES = [
    "##fileDate=2026-03-14",
    '##FILTER=<ID=HighDP,Description="Depth above 1000">',
    "##SAMPLE=<ID=P7,BirthYear=1987>",
    "##SAMPLE=<ID=FAM1_2,File=FAM1_2.bam>",
    '##PEDIGREE=<Child="FAM1_2",Mother="P7">',
]


def reproduce(directory, arguments):
    names = ["S2026", "FAM2"] if arguments.control else ["FAM1"]
    with Cluster(directory / "cluster") as cluster:
        ingest_with_header_lines(cluster, "week1", ["P7", "FAM1_2"], HEADER_LINES)
        cluster.run_command("freeze", "create", "v1")
        ingest_with_header_lines(cluster, "week2", [*names, "other"], [])
        cluster.run_command("withdraw", "--yes", *names)
        lines = cluster.run_command("view", "-h", "--freeze=v1").stdout.splitlines()
    hidden_lines = [line for line in HEADER_LINES if line not in lines]
    return bool(hidden_lines), f"{hidden_lines=}"


run_reproducer(reproduce, __doc__)
