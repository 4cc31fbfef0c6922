"""A withdrawal gives a batch with FORMAT/LEN blocks a defined, inflated AF (ANS16, WDR6).

The recomputed AN omits the samples inside their blocks, as it does in a view of a sample subset.
docs/matrix.md leaves the AF of such a stored row undefined.
"""

import re

from common import define_key, run_reproducer, write_vcf

SAMPLE_COUNT = 101


def read_frequency(cluster, *arguments):
    """Returns the AF of the last row, or None if it is undefined."""
    match = re.search(r"\bAF=(\d[\d.]*)", cluster.view_records(*arguments)[-1])
    return float(match[1]) if match else None


def check_promise(cluster, directory, is_control):
    keys = [
        define_key("FORMAT", "LEN", 1, "Integer"),
        define_key("INFO", "AC", "A", "Integer"),
        define_key("INFO", "AN", 1, "Integer"),
        define_key("INFO", "AF", "A", "Float"),
    ]
    records = [
        "chr1 90 . A <*> . . . GT:LEN 0/0:10" + " 0/0:50" * (SAMPLE_COUNT - 1),
        "chr1 100 . A G . . AC=1;AN=202;AF=0.005 GT 0/1" + " ." * (SAMPLE_COUNT - 1),
    ]
    names = [f"S{index}" for index in range(SAMPLE_COUNT)]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", names, records, keys))
    frequencies = {"whole batch": read_frequency(cluster)}
    if not is_control:
        frequencies["-s ^S7"] = read_frequency(cluster, "-s", "^S7")
        cluster.run_command("withdraw", "--yes", "S7")
        frequencies["withdrawn"] = read_frequency(cluster)
        cluster.wait_for_chunks()
        frequencies["erased, -G"] = read_frequency(cluster, "-G")
    frequencies["split"] = read_frequency(cluster, "--split-alleles")
    has_bug = any(value and abs(value - 0.005) > 0.001 for value in frequencies.values())
    return has_bug, f"AF={frequencies}, expected 0.005 or undefined"


run_reproducer(check_promise)
