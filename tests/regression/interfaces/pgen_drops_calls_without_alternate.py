"""PGEN has missing calls for the GT index 1 beside ALT=., which plink2's import keeps (ANS22)."""

from common import run_reproducer, write_vcf

from harness import run_program


def check_promise(cluster, directory, is_control):
    records = [f"chr1 100 . A {'G' if is_control else '.'} . . . GT 0/1 0/0 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1", "A2", "A3"], records))
    for suffix in ("pgen", "bcf"):
        cluster.run_command("view", "-o", directory / f"query.{suffix}")

    def export_calls(*source):
        options = ("--threads", 1, "--memory", 1024, "--export", "vcf", "--out", directory / "out")
        run_program("plink2", *source, *options)
        return (directory / "out.vcf").read_text().split()[-3:]

    calls = export_calls("--pfile", directory / "query")
    expected = export_calls("--bcf", directory / "query.bcf", "--vcf-half-call", "missing")
    return calls != expected, f"PGEN has {calls}, expected {expected}"


run_reproducer(check_promise)
