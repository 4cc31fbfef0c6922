"""`count` and `view --split-alleles` of one batch give different AN after a translocation.

By docs/matrix.md, a <TRA> with CHR2 covers only its REF, and a sample inside its FORMAT/LEN block
is reference. In the control, the END on CHR2 is less than the position of the later variant.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    header_lines = [
        define_key("INFO", "END", 1, "Integer"),
        define_key("INFO", "CHR2", 1, "String"),
        define_key("FORMAT", "LEN", 1, "Integer"),
    ]
    records = [
        f"chr1 100 . A <TRA> . . CHR2=chr2;END={150 if is_control else 90000} GT 0/1 0/0",
        "chr1 4000 . A <*> . . . GT:LEN 0/0:2000 0/0:10",
        "chr1 5000 . A G . . . GT ./. 0/1",
    ]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S0", "S1"], records, header_lines))
    count_row = cluster.run_command("count", "-H", "-rchr1:5000").stdout.splitlines()[-1].split()
    view_row = cluster.view_records("--split-alleles", "-rchr1:5000")[-1].split()
    has_bug = count_row[4:7] != ["1", "4", "0.25"] or "AN=4;" not in view_row[7]
    return has_bug, f"count has AC, AN, AF={count_row[4:7]}, and view has {view_row[7]}"


run_reproducer(check_promise)
