"""If ID is not a header line's first attribute, `-f` drops rows, and `--info` and Dask lose values.

VCF 4.4 says that implementations must not rely on that order. The control has ID first.
"""

from common import TriggerError, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    header_lines = []
    for kind, attributes in (
        ("INFO", ["ID=DP", 'Number=1,Type=Integer,Description="Depth"']),
        ("FILTER", ["ID=q10", 'Description="Low quality"']),
    ):
        header_lines.append(f"##{kind}=<{','.join(attributes[:: 1 if is_control else -1])}>")
    records = ["chr1 100 . A G . PASS DP=7 GT 0/1", "chr1 200 . A G . q10 DP=8 GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["a"], records, header_lines))
    if cluster.view_records()[1:] != [record.replace(" ", "\t") for record in records]:
        raise TriggerError("view without options does not return the input")
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        results = {
            "view -f rows": len(cluster.view_records("-f", "PASS,q10")[1:]),
            "count -f rows": len(client.count(apply_filters="PASS,q10")["POS"]),
            "--info": [line.split("\t")[7] for line in cluster.view_records("--info=DP")[1:]],
            "open_dataset": client.open_dataset()["variant_DP"].values.tolist(),
        }
    expected = [2, 2, ["DP=7", "DP=8"], [7, 8]]
    return list(results.values()) != expected, f"{results}, expected {expected}"


run_reproducer(check_promise)
