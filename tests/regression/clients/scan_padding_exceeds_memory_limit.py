"""API3, MEM1: scan() runs in bounded memory, and `memory_limit_bytes` bounds its buffers.

Blocks are sized by their stored cells, but their arrays pad every row to the block's longest
vector. With 20 alleles at one site in 1,000, as at short tandem repeats, the blocks that wait for
the consumer take several times the limit, although the consumer keeps none.
The control reads the same rows under the same limit with export().
"""

import sys

from common import define_key, run_reproducer, write_vcf

from harness import run_program

SAMPLE_COUNT, ROW_COUNT, ALLELE_COUNT = 200, 60_000, 20
LIMIT_MEBIBYTES = 256
PROGRAM_TEXT = f"""
import re, sys, fidelis
client = fidelis.connect(thread_count=4)
if sys.argv[1] == "export":
    client.export("/dev/null", output_type="u", memory_limit_bytes={LIMIT_MEBIBYTES} << 20)
else:
    for block in client.scan(memory_limit_bytes={LIMIT_MEBIBYTES} << 20):
        block["call_PL"].max()
        del block
print(int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10)
"""


def generate_records():
    cells = " ".join("0/0:0,30,90" if index % 9 else "0/1:30,0,90" for index in range(SAMPLE_COUNT))
    genotype_count = ALLELE_COUNT * (ALLELE_COUNT + 1) // 2
    wide_cells = " ".join(["0/0:0" + ",90" * (genotype_count - 1)] * SAMPLE_COUNT)
    alternates = ",".join("A" + "CA" * count for count in range(1, ALLELE_COUNT))
    for index in range(ROW_COUNT):
        alleles, row = (alternates, wide_cells) if index % 1000 == 500 else ("G", cells)
        yield f"chr1 {100 + 10 * index} . A {alleles} . . . GT:PL {row}"


def check_promise(cluster, directory, is_control):
    samples = [f"S{index}" for index in range(SAMPLE_COUNT)]
    keys = [define_key("FORMAT", "PL", "G", "Integer")]
    path = write_vcf(directory / "a.vcf", samples, generate_records(), keys)
    cluster.ingest_batch("a", path, "--threads=2", wait=True)
    method = "export" if is_control else "scan"
    result = run_program(sys.executable, "-c", PROGRAM_TEXT, method, env=cluster.environment)
    peak_mebibytes = int(result.stdout)
    return (
        peak_mebibytes > 2 * LIMIT_MEBIBYTES,
        f"{method}() had a peak RSS of {peak_mebibytes} MiB with a limit of {LIMIT_MEBIBYTES} MiB",
    )


if __name__ == "__main__":
    run_reproducer(check_promise)
