"""ANS8, WDR7 (S7): shards with equal digests differ after a withdrawal from outside their freeze.

The digest omits the hidden header lines, so nothing tells the user to run the shards again, and the
first shard's header, which `bcftools concat` keeps, names the withdrawn sample. The control
withdraws nothing.
"""

from common import ingest_with_header_lines, run_reproducer

from harness import Cluster


def reproduce(directory, arguments):
    query = ["view", "-h", "--freeze=v1", "--shard=1/2"]
    with Cluster(directory / "cluster") as cluster:
        ingest_with_header_lines(cluster, "week1", ["NA1"], ["##PEDIGREE=<ID=NA1,Father=NA2>"])
        cluster.run_command("freeze", "create", "v1")
        ingest_with_header_lines(cluster, "week2", ["NA2", "NA3"], [])
        earlier_lines = set(cluster.run_command(*query).stdout.splitlines())
        if not arguments.control:
            cluster.run_command("withdraw", "--yes", "NA2")
        changed_lines = earlier_lines - set(cluster.run_command(*query).stdout.splitlines())
    has_new_digest = any("fidelis_snapshot_digest" in line for line in changed_lines)
    return bool(changed_lines) and not has_new_digest, f"{changed_lines=} {has_new_digest=}"


run_reproducer(reproduce, __doc__)
