"""MAT8 (W92): a call without reads (DP=0) gives no reference cell.

Batch `carrier` has a heterozygote at chr1:100. Batch `bases` has one record per base, `ALT=.` with
0/0 and DP=0, as an all-sites VCF has. It has no END, and no <NON_REF> in its header. With --rgq it
has <NON_REF>, 2 samples and RGQ, as GATK's `GenotypeGVCFs --include-non-variant-sites` of versions
4.2.3 to 4.5 writes. Its samples are derived as 0/0.
--control: the same records under a header that declares <NON_REF> without RGQ.
"""

import sys

from common import IS_CONTROL, run_reproducer
from known_helpers import write_records

DP_LINE = '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">'
RGQ_LINE = '##FORMAT=<ID=RGQ,Number=1,Type=Integer,Description="Reference quality">'
NON_REF_LINE = '##ALT=<ID=NON_REF,Description="Any other allele">'


def check_promise(cluster, directory):
    path = write_records(directory / "a.vcf", ["C"], ["chr1 100 A G . GT:DP 0/1:30"], [DP_LINE])
    cluster.run_command("ingest", "--batch", "carrier", path)
    header_lines = (
        [NON_REF_LINE] if IS_CONTROL else [NON_REF_LINE, RGQ_LINE] if "--rgq" in sys.argv else []
    )
    records = [f"chr1 {position} A . . GT:DP 0/0:0 0/0:0" for position in range(98, 103)]
    path = write_records(directory / "b.vcf", ["U1", "U2"], records, [DP_LINE, *header_lines])
    cluster.run_command("ingest", "--batch", "bases", path)
    (row,) = cluster.count_alleles()
    return (
        row["AN"] != "2",
        f"expected AN=2 N_DERIVED=0; actual AN={row['AN']} AF={row['AF']} "
        f"N_DERIVED={row['N_DERIVED']}",
    )


run_reproducer(check_promise)
