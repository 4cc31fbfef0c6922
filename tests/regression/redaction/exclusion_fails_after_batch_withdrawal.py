"""`-s ^X` stays valid when X is withdrawn, but fails once X's batch is withdrawn too.

The control keeps the batch. A name that was never withdrawn must still be refused.
"""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    for name in ("a", "b"):
        records = ["chr1 100 . A G . . . GT 0/1 0/0"]
        path = write_vcf(directory / f"{name}.vcf", [f"{name}0", f"{name}1"], records)
        cluster.ingest_batch(name, path)
    cluster.run_command("withdraw", "--yes", "a0")
    if not is_control:
        cluster.run_command("withdraw", "--yes", "--batch=a")
    results = [
        cluster.run_command(command, f"--samples=^{name}", check=False)
        for name in ("a0", "c0")
        for command in ("view", "count")
    ]
    exit_codes = [result.returncode for result in results]
    return exit_codes != [0, 0, 1, 1], f"{exit_codes=} {results[0].stderr.strip()}"


run_reproducer(check_promise)
