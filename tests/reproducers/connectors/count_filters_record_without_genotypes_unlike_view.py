"""CNT1, SEL12, SEL14: `count` has the rows of `view --split-alleles` under the same filter.

A record has only DS, by which both samples are homozygous. `count --max-ac 0` lists it with AC=0,
and `view` drops it. `count --non-reference` drops it, and `view` keeps it. In the control the
record has GT too.
"""

from common import IS_CONTROL, run_reproducer
from connectors_helpers import write_records

HEADER_LINES = ['##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">']


def check_promise(cluster, directory):
    cells = "GT:DS 1/1:2 1/1:1.9" if IS_CONTROL else "DS 2 1.9"
    records = [f"chr1 100 . A G . . . {cells}", "chr1 200 . A G . . . GT:DS 0/1:1 0/0:0"]
    path = write_records(directory / "batch.vcf", ["S1", "S2"], records, header_lines=HEADER_LINES)
    cluster.run_command("ingest", "--batch", "batch", path)

    def list_positions(*arguments):
        output = cluster.run_command(*arguments, "-H").stdout
        return [int(line.split("\t")[1]) for line in output.splitlines()]

    positions = {
        option: (list_positions("count", option), list_positions("view", "--split-alleles", option))
        for option in ("--max-ac=0", "--non-reference")
    }
    has_fault = any(counted != viewed for counted, viewed in positions.values())
    return has_fault, f"positions of (count, view): {positions}"


run_reproducer(check_promise)
