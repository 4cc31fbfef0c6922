"""Inside a monomorphic locus, its no-call is assumed 0/0, and its 0/0 is unlisted.

ANS11, ANS13: docs/matrix.md exempts such a locus only from rule 4, so rule 3 applies to its span.
The control's record has another INFO key than PERIOD, and so is an ordinary block.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["carrier"], ["chr1 205 . C T . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    key_name = "DP" if is_control else "PERIOD"
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", key_name)]
    records = [f"chr1 200 . C . . PASS END=220;{key_name}=3 GT 0/0 ./."]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["called", "uncalled"], records, keys))
    calls = {}
    for policy in ("reference", "missing"):
        row = cluster.view_records("--split-alleles", f"--unlisted={policy}")[-1]
        calls[policy] = row.split("\t")[10:]
    has_bug = any(genotypes != ["0/0", "./."] for genotypes in calls.values())
    return has_bug, f"the locus has 0/0 and ./.; inside it, the calls by --unlisted are {calls}"


run_reproducer(check_promise)
