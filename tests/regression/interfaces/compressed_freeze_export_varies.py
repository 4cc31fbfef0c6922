"""One command exports a freeze of two batches to another BCF file in each run (WDR9).

docs/data-management.md promises the same bytes. Only the BGZF blocks differ, and the records are
equal. The control writes uncompressed BCF.
"""

import hashlib
import random

from common import run_reproducer, write_vcf

RUN_COUNT = 12


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    for batch in ("a", "b"):
        records = (
            f"chr1 {position} . A C . . . GT " + " ".join(generator.choices(["0/0", "0/1"], k=50))
            for position in sorted(generator.sample(range(1, 500_000), 60_000))
        )
        names = [f"{batch}{index}" for index in range(50)]
        path = write_vcf(directory / f"{batch}.vcf", names, records)
        cluster.ingest_batch(batch, "--threads=2", "--unlisted=reference", path)
    cluster.wait_for_chunks()
    cluster.run_command("freeze", "create", "release")
    output_path = directory / "export"
    options = ["--freeze=release", "--threads=4", "-Ou" if is_control else "-Ob"]
    digests = set()
    for _ in range(RUN_COUNT):
        cluster.run_command("view", *options, "-o", output_path)
        digests.add(hashlib.sha256(output_path.read_bytes()).digest())
    return len(digests) > 1, f"{RUN_COUNT} exports have digest_count={len(digests)}"


run_reproducer(check_promise)
