"""Threads that share a client."""

import sys

from harness import run_program
from harness.vcf_text import write_vcf

PROGRAM = """
from concurrent.futures import ThreadPoolExecutor
import fidelis

REGIONS = ",".join(f"chr{number}:100" for number in range(1, 13))
client = fidelis.connect(thread_count=2)
with ThreadPoolExecutor(4) as executor:
    results = executor.map(lambda _: client.read(regions=REGIONS), range(24))
    print(*{str(arrays["call_genotype"].tolist()) for arrays in results})
"""


def test_reads_with_span_probes_return(directory, cluster):
    """Regression test for H117. Concurrent read() calls deadlock once every worker of the pool
    waits for the scan of a long deletion's span."""
    contigs = [f"chr{number}" for number in range(1, 13)]
    deletion = f"100 . A{'C' * 300} A . . . GT 0/1"
    for name, lines in (("A", [deletion]), ("B", ["350 . C G . . . GT 0/0"])):
        records = [f"{contig} {line}" for contig in contigs for line in lines]
        path = write_vcf(directory / "a.vcf", [name], records, (), contigs)
        cluster.ingest_batch(name, path, "--unlisted=reference")
    result = run_program(sys.executable, "-c", PROGRAM, env=cluster.environment, timeout=90)
    assert result.stdout.strip() == str([[[0, 1], [0, 0]]] * len(contigs))
