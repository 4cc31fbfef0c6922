"""An annotation of another assembly is used if it was imported before the first batch (ANS9).

`--gene BRCA1` then returns the GRCh37 locus from a GRCh38 store. The control imports it later.
"""

from common import run_reproducer, write_vcf

GRCH37_ANNOTATION = """##gff-version 3
##sequence-region chr17 1 81195210
chr17\tHAVANA\tgene\t41196312\t41277500\t.\t-\t.\tID=ENSG00000012048;gene_name=BRCA1
"""


def check_promise(cluster, directory, is_control):
    annotation_path = directory / "genes.gff3"
    annotation_path.write_text(GRCH37_ANNOTATION)
    records = ["chr17 41200000 other A G . . . GT 0/1", "chr17 43100000 BRCA1 A G . . . GT 0/1"]
    contig_lines = ["##contig=<ID=chr17,length=83257441>"]
    path = write_vcf(directory / "a.vcf", ["A1"], records, contig_lines, contig_names=[])
    commands = [("genes", "import", annotation_path), ("ingest", "--batch=a", path)]
    if is_control:
        commands.reverse()
    for command in (*commands, ("view", "-H", "--gene=BRCA1")):
        result = cluster.run_command(*command, check=False)
        if result.returncode != 0 and "length" in result.stderr:
            return False, result.stderr.strip()
        result.check_returncode()
    return True, f"no command failed, and --gene=BRCA1 returned {result.stdout.split()[:3]}"


run_reproducer(check_promise)
