"""Measures `count` with variant lists, on 500,000 samples and on many sites with IDs.

The wide batches have one gene. The long ones have one sample each, and 4 M sites on chr1.
"""

import json
import random
import tempfile
from pathlib import Path

from harness import Cluster, Cohort, run_program
from harness.vcf_text import format_header

WIDE_BATCH_COUNT = 25
LONG_BATCH_COUNT = 4
SITE_COUNT = 4_000_000
REPEAT_COUNT = 3


def format_site(index: int) -> tuple[int, str, str, str]:
    """Returns POS, ID, REF and ALT. Real IDs do not follow the position either."""
    bits = index * 2654435761 % 2**32
    return 1 + 50 * index + bits % 47, f"rs{bits}", "AC"[bits >> 9 & 1], "GT"[bits >> 13 & 1]


def ingest_batches(cluster: Cluster, directory: Path) -> None:
    cohort = Cohort(20_000, 4000, "gt", is_realistic=True)
    for index in range(WIDE_BATCH_COUNT):
        path = cohort.write_batch(directory, index, index=False)
        cluster.ingest_batch(path.stem, "--unlisted=reference", path)
        path.unlink()
    path = directory / "long.vcf"
    lines = "".join(
        "chr1\t{}\t{}\t{}\t{}\t.\t.\t.\tGT\t0/1\n".format(*format_site(index))
        for index in range(SITE_COUNT)
    )
    for index in range(LONG_BATCH_COUNT):
        path.write_text(format_header(["chr1,length=248956422"], [f"long{index}"]) + lines)
        cluster.ingest_batch(f"long{index}", "--unlisted=reference", path)
    cluster.wait_for_chunks(1200)


def measure_count(cluster: Cluster, directory: Path, *options: object) -> dict[str, float]:
    stats_path = directory / "stats.json"
    result = run_program(
        *("/usr/bin/time", "--format=%e %U %S %M", cluster.program_path, "count", *options),
        *("--memory-limit=512M", "-o", "/dev/null", "--stats", stats_path),
        env=cluster.environment,
    )
    seconds, user_seconds, system_seconds, kibibytes = map(float, result.stderr.split()[-4:])
    stats = json.loads(stats_path.read_text())
    return {
        "seconds": seconds,
        "cpu_seconds": round(user_seconds + system_seconds, 2),
        "peak_mebibytes": round(kibibytes / 1024),
        "site_bytes": stats["site_bytes"],
        "allele_count": stats["allele_count"],
    }


def main() -> None:
    sites = list(map(format_site, random.Random(1).sample(range(SITE_COUNT), 1_000_000)))
    alleles = [f"chr1:{position}:{ref}:{alt}" for position, _, ref, alt in sites]
    ids = [site[1] for site in sites]
    lists = {
        "1 ID": ids[:1],
        # A list that also has an allele is searched by the client.
        "1 ID and 1 allele": [ids[0], alleles[0]],
        "1,000 IDs": ids[:1000],
        "1,000 alleles": alleles[:1000],
        "100,000 IDs": ids[:100_000],
        "1 M IDs": ids,
        "1 M alleles": alleles,
    }
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name) / "cluster") as cluster:
        directory = Path(name)
        ingest_batches(cluster, directory)
        for _ in range(REPEAT_COUNT):
            for label, entries in lists.items():
                (directory / "list.txt").write_text("\n".join(entries) + "\n")
                result = measure_count(
                    cluster, directory, "--variants-file", directory / "list.txt"
                )
                print(json.dumps({"list": label, **result}), flush=True)


if __name__ == "__main__":
    main()
