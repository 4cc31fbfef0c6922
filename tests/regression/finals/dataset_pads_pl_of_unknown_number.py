"""API4: a dataset pads a PL of Number=. to billions of values for a site without PL.

One sample has PL at a biallelic site, and only a tetraploid GT at a site with 1,000 alleles. The
script compares the shapes, and computes no chunk. The control declares PL with Number=G.
"""

from regression.interfaces.common import define_key, run_reproducer, write_vcf

import fidelis

MAX_INFERRED_VALUE_COUNT = 1 << 16


def check_promise(cluster, directory, is_control):
    alternates = ",".join("A" + "C" * count for count in range(1, 1000))
    records = [
        "chr1 1 . A C . . . GT:PL 0/1:1,0,2",
        f"chr1 20 . A {alternates} . . . GT 0/0/0/999",
    ]
    lines = [define_key("FORMAT", "PL", "G" if is_control else ".", "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A"], records, lines))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    expected_shape = client.read()["call_PL"].shape
    shape = client.open_dataset()["call_PL"].shape
    is_violated = shape[-1] > MAX_INFERRED_VALUE_COUNT
    return is_violated, f"call_PL has {shape=} in the dataset, and {expected_shape} in read()"


run_reproducer(check_promise)
