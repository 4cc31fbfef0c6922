"""WDR2, AVL4: after most samples of a batch are withdrawn, queries of the others time out.

docs/guarantees.md: "P1 to P5 hold for every other sample".

The batch has 20,000 samples, each with a ##SAMPLE and a ##PEDIGREE line, and one record. Each
coordinator searches every header line for every withdrawn name before it answers a query. With
--control, 10 samples are withdrawn instead of 18,000.
"""

import time

from common import GENOTYPE_DEFINITION, run_reproducer, start_cluster, write_vcf

NAMES = [f"DONOR{index:07}" for index in range(20_000)]
# The same lookup takes under 1 s before the withdrawal.
MAX_LOOKUP_SECONDS = 10


def check_promise(directory, is_control):
    header = ["##contig=<ID=chr1,length=1000>", GENOTYPE_DEFINITION]
    for name in NAMES:
        header.append(
            f'##SAMPLE=<ID={name},Assay=WholeGenome,Disease=None,Description="DNA from blood">'
        )
        header.append(f"##PEDIGREE=<ID={name},Father={name}F,Mother={name}M>")
    path = write_vcf(
        directory / "a.vcf", header, NAMES, ["chr1 10 . A C . . . GT" + " 0/1" * len(NAMES)]
    )
    (directory / "withdrawn.txt").write_text("\n".join(NAMES[: 10 if is_control else 18_000]))
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", path, wait=True)
        cluster.run_command("withdraw", "--yes", "-S", directory / "withdrawn.txt")
        start_time = time.monotonic()
        result = cluster.run_command("view", "-H", "-s", NAMES[-1], check=False)
        elapsed_seconds = round(time.monotonic() - start_time, 1)
        cluster.kill_machines(cluster.get_machine_names())
    report = f"a lookup of one cell has exit_code={result.returncode} {elapsed_seconds=}"
    report += f" {result.stderr[:150]!r}"
    print(report)
    return [report] if result.returncode != 0 or elapsed_seconds > MAX_LOOKUP_SECONDS else []


run_reproducer(check_promise, "the lookup succeeds without delay")
