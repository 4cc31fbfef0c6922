"""`count --groups FILE -s ^X` fails once X is withdrawn, unlike `count -s ^X` (ANS18, WDR2)."""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    records = ["chr1 100 . A G . . . GT 0/1 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1", "A2"], records))
    groups_path = directory / "groups.tsv"
    groups_path.write_text("sample\tgroup\nA1\tcase\nA2\tcase\n")
    command = ("count", "-H", "-s", "^A2")
    expected = cluster.run_command(*command, "--groups", groups_path).stdout
    if not is_control:
        cluster.run_command("withdraw", "--yes", "A2")
    cluster.run_command(*command)
    result = cluster.run_command(*command, "--groups", groups_path, check=False)
    return result.stdout != expected, f"exit_code={result.returncode} {result.stderr.strip()}"


run_reproducer(check_promise)
