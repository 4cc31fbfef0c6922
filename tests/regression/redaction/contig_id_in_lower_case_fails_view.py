"""ANS1: a batch with `##contig=<id=...>` is saved, but `view` fails at its records.

The control spells the attributes as the specification does.
"""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    attributes = "ID=c9,length=500" if is_control else "id=c9,Length=500"
    header_lines = [f"##contig=<{attributes},assembly=alice>"]
    records = ["c9 100 . A G . . . GT 0/1 0/1"]
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    result = cluster.run_command("view", check=False)
    if result.returncode != 0 or "\nc9\t100\t" not in result.stdout:
        return True, f"exit_code={result.returncode} {result.stderr.strip()}"
    cluster.run_command("withdraw", "--yes", "alice")
    lines = [line for line in cluster.run_command("view").stdout.splitlines() if "c9" in line]
    return len(lines) != 2 or lines[0] != "##contig=<ID=c9,length=500>", f"{lines=}"


run_reproducer(check_promise)
