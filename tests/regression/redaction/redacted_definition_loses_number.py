"""WDR7: an unquoted <a,b> in a definition hides the next attribute, and a name, from redaction.

The control quotes the values.
"""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    quote = '"' if is_control else ""
    keys = [
        f'##FORMAT=<ID={name},Source={quote}{source}{quote},Number=R,Type=Integer,Description="">'
        for name, source in (("XA", "<alice,b>"), ("XB", "<a,alice>"))
    ]
    records = ["chr1 100 . A C,G . . . GT:XA:XB 0/1:1,2,3:1,2,3 1/2:4,5,6:7,8,9"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["alice", "kept"], records, keys))
    cluster.run_command("withdraw", "--yes", "alice")
    text = cluster.run_command("view", "--split-alleles", check=False).stdout
    lines = [line for line in text.splitlines() if "XA" in line or "XB" in line]
    is_correct = "alice" not in text and text.count("Number=R") == 2 and ":4,6:7,9" in text
    return not is_correct, f"{lines=}"


run_reproducer(check_promise)
