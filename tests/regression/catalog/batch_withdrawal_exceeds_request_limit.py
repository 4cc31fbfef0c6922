"""AVL2, WDR5: a batch with 100,000 withdrawn samples can no longer be withdrawn.

docs/format/catalog.md allows about 250,000 withdrawn samples in a batch. `withdraw --batch`
replaces each 3-byte index by an 8-byte hash, so its transaction exceeds etcd's 1.5 MiB from about
98,000 on. --control withdraws 90,000 samples first.
"""

from common import IS_CONTROL, get_error, run_reproducer, try_command, write_vcf


def check_promise(cluster, directory):
    withdrawn_count = 90_000 if IS_CONTROL else 100_000
    names = [f"S{index:06}" for index in range(120_000)]
    record = "chr1 100 . A G . . . GT" + " 0/1" * len(names)
    cluster.ingest_batch("large", write_vcf(directory / "large.vcf", names, [record]))
    list_path = directory / "withdrawn.txt"
    list_path.write_text("\n".join(names[:withdrawn_count]) + "\n")
    cluster.run_command("withdraw", "--yes", "-S", list_path)
    result = try_command(cluster, "withdraw", "--yes", "--batch", "large")
    sample_count = len(cluster.run_command("samples").stdout.split())
    return result.returncode != 0 or sample_count != 0, (
        f"with withdrawn_count={withdrawn_count}, `withdraw --batch` had "
        f"exit_code={result.returncode}; visible sample_count={sample_count} {get_error(result)}"
    )


run_reproducer(check_promise)
