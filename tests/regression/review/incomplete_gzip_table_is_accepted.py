"""ANS23, WDR1, P1: a table is read as written or refused, and `withdraw` removes the listed
samples.

The tables are a BGZF sample list that ends after its first block, and a gzip list followed by a
plain one. In the control the first is complete, and both parts of the second are gzip.
"""

import gzip
import subprocess

from common import IS_CONTROL, format_header, format_record, run_check, write_vcf

SAMPLES = [f"S{number}" for number in range(20_000)]


def compress_bgzf(text):
    """Returns the bytes, and the size of the first block."""
    content = subprocess.run(["bgzip"], input=text.encode(), capture_output=True, check=True).stdout
    return bytearray(content), int.from_bytes(content[16:18], "little") + 1


def check_tables(cluster, directory):
    cells = ["0/1"] * len(SAMPLES)
    records = [format_record("chr1", 100, cells)]
    cluster.ingest_batch(
        "week-1", write_vcf(directory / "in.vcf", format_header(["chr1"], SAMPLES), records)
    )
    failures = []
    path = directory / "table.gz"

    def check_withdrawal(content, listed_names, description):
        path.write_bytes(content)
        former_names = set(cluster.run_command("samples").stdout.split())
        if cluster.run_command("withdraw", "-S", path, "--yes", check=False).returncode != 0:
            assert not IS_CONTROL
            return
        removed_names = former_names - set(cluster.run_command("samples").stdout.split())
        if removed_names != set(listed_names):
            failures.append(
                f"`withdraw -S` of {description} kept {len(set(listed_names) - removed_names)} "
                f"listed samples, and erased unlisted {sorted(removed_names - set(listed_names))}"
            )

    second_list = gzip.compress(b"S8\n") if IS_CONTROL else b"S8\n"
    check_withdrawal(gzip.compress(b"S7\n") + second_list, ["S7", "S8"], "gzip and then plain text")

    listed_names = SAMPLES[10_000:]
    content, block_size = compress_bgzf("".join(f"{name}\n" for name in listed_names))
    check_withdrawal(content[: None if IS_CONTROL else block_size], listed_names, "truncated BGZF")
    return "; ".join(failures)


run_check(check_tables)
