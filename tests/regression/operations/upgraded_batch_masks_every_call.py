"""ANS14, OPS15: `--min-dp N` makes a call missing only if its DP is lower than N, or missing.

Release 0.1.0 stored an undeclared FORMAT/DP as a String. After the upgrade, `--min-dp 10` silently
masks every call of that batch, also those with DP=30. Later batches inherit the Type, although the
changelog says that undeclared reserved keys get the specification's.
With --control the present version ingests both batches.
"""

from common import get_last_line, run_reproducer
from release_store import load_release_store

from harness import Cluster


def write_vcf(path, sample_name):
    path.write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1,length=1000>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{sample_name}\n"
        "chr1\t100\t.\tA\tG\t.\t.\t.\tGT:DP\t0/1:30\n"
    )
    return path


def fill_store(cluster):
    cluster.ingest_batch("a", write_vcf(cluster.directory.parent / "a.vcf", "A"))


def check_promise(directory, exit_stack):
    upgraded = Cluster(directory / "store")
    load_release_store(upgraded, exit_stack, fill_store, first_port=9600)
    upgraded.start_cluster()
    upgraded.ingest_batch("b", write_vcf(directory / "b.vcf", "B"))
    result = upgraded.run_command("calls", "-H", "--min-dp=10", check=False)
    if result.returncode != 0:
        return False, f"the query was refused: {get_last_line(result.stderr)}"
    carrier_count = len(result.stdout.splitlines())
    return carrier_count != 2, (
        f"calls --min-dp=10 returned carrier_count={carrier_count}, expected 2; "
        f"stderr={result.stderr!r}"
    )


run_reproducer(check_promise)
