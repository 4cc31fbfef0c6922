"""`view --split-alleles --fields GT,LAD` fails, while `calls` returns the cells (ANS6, ANS19)."""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", name, ".", "Integer") for name in ("LAA", "LAD")]
    records = ["chr1 100 . A G,T . . . GT:LAA:LAD 1/2:1,2:0,4,5"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1"], records, keys))
    fields = "--fields=GT,LAA,LAD" if is_control else "--fields=GT,LAD"
    calls = cluster.run_command("calls", "-H", fields).stdout.splitlines()
    expected = [":".join(line.split("\t")[5:]) for line in calls]
    result = cluster.run_command("view", "-H", "--split-alleles", fields, check=False)
    cells = [line.split("\t")[9] for line in result.stdout.splitlines()]
    return cells != expected, f"view has {cells}, calls has {expected} {result.stderr.strip()}"


run_reproducer(check_promise)
