"""WDR8 (S7): a later batch's ##PEDIGREE line is hidden although it names only remaining samples.

The father was withdrawn and ingested again with --allow-reused-names, as after resequencing. His
name counts as remaining only in his own batch. The control withdraws another sample.
"""

from common import ingest_with_header_lines, run_reproducer

from harness import Cluster

PEDIGREE_LINE = "##PEDIGREE=<ID=NA3,Father=NA1>"


def reproduce(directory, arguments):
    withdrawn_name = "NA0" if arguments.control else "NA1"
    with Cluster(directory / "cluster") as cluster:
        ingest_with_header_lines(cluster, "week1", [withdrawn_name, "NA2"], [])
        cluster.run_command("withdraw", "--yes", withdrawn_name)
        ingest_with_header_lines(cluster, "week2", ["NA1"], [], "--allow-reused-names")
        ingest_with_header_lines(cluster, "week3", ["NA3"], [PEDIGREE_LINE])
        is_hidden = PEDIGREE_LINE not in cluster.run_command("view", "-h", "-s", "NA1,NA3").stdout
    return is_hidden, f"{PEDIGREE_LINE} {is_hidden=}"


run_reproducer(reproduce, __doc__)
