"""A sample's block with a <*> call ends at the greatest FORMAT/LEN of all samples, not at its own.

ANS11, ANS16: the sample is then missing inside its next reference block. In the control, both
samples have the same LEN.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "LEN", 1, "Integer"), '##FILTER=<ID=Low,Description="Low">']
    records = [
        f"chr1 100 . A <*> . Low . GT:LEN 0/1:10 0/0:{10 if is_control else 90} ./.:.",
        "chr1 105 . A G,<*> . PASS . GT ./. ./. 0/1",
        "chr1 110 . A <*> . PASS . GT:LEN 0/0:50 ./.:. ./.:.",
        "chr1 120 . A G,<*> . PASS . GT ./. ./. 0/1",
    ]
    names = ["selected", "other", "carrier"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", names, records, keys))
    records = [f"chr1 {position} . A G . PASS . GT 0/1" for position in (107, 130)]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b"], records))
    answers = []
    for filters in ([], ["-fPASS"]):
        options = ["-H", "--samples=selected,b", "--unlisted=missing", *filters]
        calls = [row.split()[9] for row in cluster.view_records("--split-alleles", *options)]
        rows = cluster.run_command("count", *options).stdout.splitlines()
        answers.append(calls + [int(row.split()[5]) for row in rows])
    expected = ["./.", "./.", "0/0", "0/0", 0, 2, 2, 4]
    return answers != [expected] * 2, f"GT and AN, without and with a filter: {answers}"


run_reproducer(check_promise)
