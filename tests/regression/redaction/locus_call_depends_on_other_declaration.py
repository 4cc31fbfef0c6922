"""In stored rows, rule 3 applies to a monomorphic locus only if some batch declares --unlisted.

ANS11: docs/matrix.md applies that rule to every row that such a locus covers completely. Without a
declaration, `view` returns ./. for its 0/0, and counts it neither in AN nor in AF. Selecting an
unrelated batch with a declaration changes that cell. The control's record is an ordinary block.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["carrier"], ["chr1 205 . C T . PASS . GT 0/1"])
    cluster.ingest_batch("a", path)
    key_name = "DP" if is_control else "PERIOD"
    keys = [define_key("INFO", name, 1, "Integer") for name in ("END", key_name)]
    records = [f"chr1 200 . C . . PASS END=220;{key_name}=3 GT 0/0"]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["called"], records, keys))
    path = write_vcf(directory / "c.vcf", ["other"], ["chr2 100 . A G . PASS . GT 0/1"])
    cluster.ingest_batch("c", "--unlisted=missing", path)
    calls = {}
    for options in ("--batch=a,b", "--batch=a,b,c", "--batch=a,b -fPASS"):
        columns = cluster.view_records("-rchr1:205", *options.split())[-1].split("\t")
        calls[options] = columns[10], columns[7]
    has_bug = any(genotype != "0/0" for genotype, _ in calls.values())
    return has_bug, f"the locus has 0/0; inside it, GT and INFO by option are {calls}"


run_reproducer(check_promise)
