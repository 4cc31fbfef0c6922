"""WDR2, P5: all other samples stay readable between a withdrawal and its erasure.

A tile has many biallelic sites and one region of multiallelic sites with long PL vectors. After one
sample is withdrawn, a scan of that region must return the other samples. No machine fails.
The scan reads the sample-major chunk, because the batch has `--position-fields GT`, or with
`--lagging` because its second layout is not built yet. The control leaves out the withdrawal.
"""

import re
import sys
import urllib.request

import numpy as np
from common import IS_CONTROL, create_work_directory, run_main, run_query

from harness import Cluster

SAMPLE_COUNT = 256
BIALLELIC_SITE_COUNT = 24576
MULTIALLELIC_SITE_COUNT = 1500
ALLELE_COUNT = 12
QUERY = ("view", "--threads", 2, "-r", "chr6:1000000-2000000", "-s", "^S0", "--force-samples")


def write_input(path) -> None:
    generator = np.random.default_rng(1)
    genotype_count = ALLELE_COUNT * (ALLELE_COUNT + 1) // 2
    long_cells = [
        f"0/{generator.integers(ALLELE_COUNT)}:" + ",".join(map(str, values))
        for values in generator.integers(2000, size=(20000, genotype_count)).tolist()
    ]
    short_cells = [f"0/0:0,{quality},{10 * quality}" for quality in range(30, 100)]
    alternates = ",".join("A" + "CA" * count for count in range(1, ALLELE_COUNT))
    with open(path, "w") as file:
        file.write(
            "##fileformat=VCFv4.2\n##contig=<ID=chr6>\n"
            '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
            '##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">\n'
            "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"
            + "\t".join(f"S{index}" for index in range(SAMPLE_COUNT))
            + "\n"
        )
        for first_position, site_count, alternate, cells in (
            (1, BIALLELIC_SITE_COUNT, "G", short_cells),
            (1_000_000, MULTIALLELIC_SITE_COUNT, alternates, long_cells),
        ):
            for index in range(site_count):
                row = "\t".join(
                    cells[choice]
                    for choice in generator.integers(len(cells), size=SAMPLE_COUNT).tolist()
                )
                file.write(
                    f"chr6\t{first_position + 30 * index}\t.\tA\t{alternate}"
                    f"\t.\t.\t.\tGT:PL\t{row}\n"
                )


def count_declined_tasks(cluster) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    task_count = 0
    for path in cluster.directory.glob("config/*/node-*.toml"):
        address = re.search(r"metrics_address = \W([\d.:]+)", path.read_text())[1]
        text = opener.open(f"http://{address}/metrics", timeout=10).read().decode()
        task_count += sum(
            map(int, re.findall(r'fidelis_node_tasks_total\{outcome="declined"\} (\d+)', text))
        )
    return task_count


def main() -> tuple[bool, str]:
    with create_work_directory() as directory, Cluster(directory / "cluster", 7) as cluster:
        write_input(directory / "batch.vcf")
        is_lagging = "--lagging" in sys.argv
        if is_lagging:
            cluster.run_command("admin", "pause-maintenance")
        # The default geometry of a large batch.
        options = ["--samples-per-tile", 256, "--extent-size", "1M"]
        options += [] if is_lagging else ["--position-fields", "GT"]
        cluster.ingest_batch(
            "batch", directory / "batch.vcf", "--threads", 3, *options, wait=not is_lagging
        )
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        # The erasure also waits for a machine that is down, and for its turn among the stripes.
        cluster.run_command("admin", "pause-maintenance")
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "S0")
        result = run_query(cluster, *QUERY, timeout=60)
        declined_count = count_declined_tasks(cluster)
    return (result.exit_code, result.digest) != (0, expected.digest), (
        f"exit_code={result.exit_code} after {result.seconds:.0f} s (before: "
        f"{expected.seconds:.1f} s) "
        f"declined_task_count={declined_count}"
    )


run_main(main)
