"""API1, ANS1: Python's queries match the CLI's, and return the site columns as ingested.

Ingest declares an undeclared INFO flag as a String. `view` returns the flag, but its array has "."
both where it is set and where it is absent. The control declares the flag in the header.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    records = ["chr1 100 . A G . . IMPUTED GT 0/1", "chr1 200 . A G . . . GT 0/1"]
    keys = [define_key("INFO", "IMPUTED", 0, "Flag")] if is_control else []
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records, keys))
    assert [line.split()[7] for line in cluster.view_records()[1:]] == ["IMPUTED", "."]
    values = fidelis.connect(cluster.config_path, thread_count=2).read()["variant_IMPUTED"].tolist()
    return values[0] == values[1], f"variant_IMPUTED={values} for a set and an absent flag"


if __name__ == "__main__":
    run_reproducer(check_promise)
