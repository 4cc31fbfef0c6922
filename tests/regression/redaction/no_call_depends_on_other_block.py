"""A stored no-call is 0/0 in a split row while another sample's FORMAT/LEN block reaches the row.

ANS11, WDR2: the erasure of that other sample then changes the remaining sample's GT and the row's
AN. The no-call lies in no block of its own, but in the REF of a deletion at which it is called.
In the control, no block reaches the row.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    records = [
        f"chr1 90 . C <*> . . . GT:LEN 0/0:{10 if is_control else 50} 0/0:10 0/0:10",
        "chr1 100 . ACGTACGT A,<*> . . . GT ./. 0/0 0/1",
        "chr1 103 . T G,<*> . . . GT ./. ./. 0/1",
    ]
    names = ["withdrawn", "uncalled", "carrier"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", names, records, keys))

    def read_call():
        options = ["-rchr1:103", "--samples=uncalled"]
        genotype = cluster.view_records("--split-alleles", *options)[-1].split("\t")[9]
        return genotype, cluster.run_command("count", *options).stdout.splitlines()[-1].split()[5]

    first_call = read_call()
    cluster.run_command("withdraw", "--yes", "withdrawn")
    cluster.wait_for_chunks()
    last_call = read_call()
    summary = f"GT and AN of a stored ./. are {first_call}, and {last_call} after the erasure"
    return {first_call, last_call} != {("./.", "0")}, summary


run_reproducer(check_promise)
