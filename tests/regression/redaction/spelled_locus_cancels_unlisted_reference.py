"""A monomorphic repeat locus without a known INFO key cancels `--unlisted reference`.

ANS13, ANS16. Its REF spells the whole locus, as that of no reference block does. The control's
record has an ALT allele.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["a"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", "--unlisted=reference", path)
    records = [
        "chr1 200 . A G . . . GT 0/1",
        f"chr2 5000 . CAGCAG {'CAGCTG' if is_control else '.'} . PASS END=5005;UNIT=CAG GT 0/0",
    ]
    keys = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "UNIT", 1, "String")]
    path = write_vcf(directory / "b.vcf", ["b"], records, keys)
    cluster.ingest_batch("b", "--unlisted=reference", path)
    counts = cluster.run_command("count", "-H", "-rchr1:100").stdout.split()[4:7]
    return counts != ["1", "4", "0.25"], f"AC, AN and AF are {counts}"


run_reproducer(check_promise)
