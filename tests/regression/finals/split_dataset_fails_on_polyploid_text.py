"""API4: open_dataset(split_alleles=True) fails on a triploid's Number=G String, unlike read().

The scan of the opening reads the key without GT, and so remaps it as diploid. The control declares
the key with Type=Integer.
"""

from regression.interfaces.common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    records = ["chr1 1 . A C,G . . . GT:XG 0/1/2:0,1,2,3,4,5,6,7,8,9"]
    lines = [define_key("FORMAT", "XG", "G", "Integer" if is_control else "String")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A"], records, lines))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    expected = client.read(split_alleles=True)["call_XG"].tolist()
    try:
        values = client.open_dataset(split_alleles=True)["call_XG"].values.tolist()
    except fidelis.FidelisError as error:
        return True, f"read() returns {expected}, but the dataset raises {error!r}"
    return values != expected, f"{values=} {expected=}"


run_reproducer(check_promise)
