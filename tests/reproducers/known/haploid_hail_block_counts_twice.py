"""MAT8, MAT19 (C13, W95): a block gives a reference cell in its own ploidy.

Hail's `vds.export_vcf` writes GT=0/0 beside LGT=0 in a haploid block, and beside LGT=./. in an
uncalled one. Three males have such a haploid block over a fourth one's chrX variant, and a fifth
has an uncalled block. AN is 9, and must be 4. A refusal or a warning at ingest is a right outcome.
--control: GT equals LGT.
"""

from common import IS_CONTROL, log_step, run_reproducer
from known_helpers import write_records

HEADER_LINES = [
    '##FORMAT=<ID=LGT,Number=1,Type=String,Description="">',
    '##FORMAT=<ID=LA,Number=.,Type=Integer,Description="">',
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="">',
    '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="">',
]


def check_promise(cluster, directory):
    haploid_block = f"{'0' if IS_CONTROL else '0/0'}:0:0:500:20"
    uncalled_block = f"{'./.' if IS_CONTROL else '0/0'}:./.:0:500:20"
    records = [
        f"chrX 5000000 A . . GT:LGT:LA:LEN:DP {haploid_block} {haploid_block} {haploid_block} "
        f". {uncalled_block}",
        "chrX 5000100 C T . GT:LGT:LA:LEN:DP . . . 1:1:0,1:.:20 .",
    ]
    path = write_records(directory / "a.vcf", ["M1", "M2", "M3", "M4", "M5"], records, HEADER_LINES)
    result = cluster.run_command("ingest", "--batch", "a", path, check=False)
    log_step(f"ingest: exit_code={result.returncode} {result.stderr!r}")
    if result.returncode != 0 or "LGT" in result.stderr:
        return False, f"ingest reports the conflict: {result.stderr}"
    (row,) = cluster.count_alleles()
    return row["AN"] != "4", f"expected AN=4 AF=0.25; actual AN={row['AN']} AF={row['AF']}"


run_reproducer(check_promise)
