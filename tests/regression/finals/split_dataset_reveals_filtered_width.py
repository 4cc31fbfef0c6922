"""WDR7: a split dataset's shape shows the length of a withdrawn sample's vector.

The opening ignores a block without rows, and block boundaries depend on timing. Its first scan can
thus miss a filtered record's long AD, so that the second scan, which reads only the cells of PL and
GT, takes that record's stored width. In the control the record passes the filter.
"""

from collections import Counter

from regression.interfaces.common import define_key, run_reproducer, write_vcf

import fidelis

OPENING_COUNT = 100


def check_promise(cluster, directory, is_control):
    lines = [
        '##FILTER=<ID=LowQual,Description="Low quality">',
        define_key("FORMAT", "AD", ".", "Integer"),
        define_key("FORMAT", "PL", "G", "Integer"),
    ]
    cell = "0/1:5,6:9,0,9"
    filter_name = "PASS" if is_control else "LowQual"
    records = [
        f"chr1 40 . A C . {filter_name} . GT:AD:PL 0/1:1,2,3,4,5,6,7:9,0,9 {cell}",
        f"chr1 60 . A C . PASS . GT:AD:PL {cell} {cell}",
        f"chr1 80 . A C . PASS . GT:AD:PL {cell} {cell}",
    ]
    cluster.ingest_batch("first", write_vcf(directory / "1.vcf", ["A", "B"], records, lines))
    cluster.ingest_batch("second", write_vcf(directory / "2.vcf", ["C", "D"], records[1:], lines))
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "A")
    client = fidelis.connect(cluster.config_path, thread_count=1)
    options = {"split_alleles": True, "apply_filters": "PASS", "unlisted": "reference"}
    expected_width = client.read(**options)["call_AD"].shape[-1]
    widths = Counter(
        client.open_dataset(**options)["call_AD"].shape[-1] for _ in range(OPENING_COUNT)
    )
    return set(widths) != {expected_width}, f"{expected_width=} {widths=}"


run_reproducer(check_promise)
