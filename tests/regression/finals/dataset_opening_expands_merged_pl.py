"""MEM1: opening a merged dataset expands PL for all samples, although only GT is computed.

One batch has a site with 1,000 alleles and no PL. Another has a biallelic PL there for 2,000
samples. The control has 300 alleles, for which the opening infers the width of PL.
"""

import sys

from regression.interfaces.common import define_key, run_reproducer, write_vcf

from harness import run_program

LIMIT_MIB = 128
SAMPLE_COUNT = 2000
SCRIPT = f"""
import re
import fidelis.dataset

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=2)
start_mib = read_peak_mib()
dataset = client.open_dataset(
    merge_alleles=True, unlisted="missing", memory_limit_bytes={LIMIT_MIB << 20}
)
dataset["call_genotype"].compute()
print(read_peak_mib() - start_mib)
"""


def check_promise(cluster, directory, is_control):
    alternates = ",".join("A" + "C" * count for count in range(1, 300 if is_control else 1000))
    records = [f"chr1 5 . A {alternates} . . . GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A"], records))
    names = [f"B{index}" for index in range(SAMPLE_COUNT)]
    records = ["chr1 5 . A AC . . . GT:PL" + " 0/1:300,0,900" * SAMPLE_COUNT]
    lines = [define_key("FORMAT", "PL", "G", "Integer")]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", names, records, lines))
    growth_mib = int(run_program(sys.executable, "-c", SCRIPT, env=cluster.environment).stdout)
    return growth_mib > 1.25 * LIMIT_MIB, f"{growth_mib=} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
