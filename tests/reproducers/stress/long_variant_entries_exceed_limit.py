"""MEM1, MEM3: the peak of a query with a variant list stays within 1.25 times an accepted
--memory-limit.

Trigger: 1,000,000 listed insertions of 200 bases, with --force-variants. Control: insertions of 1
base.
"""

from common import IS_CONTROL, run_reproducer, write_vcf
from stress_helpers import check_memory_promise


def check_promise(cluster, directory):
    cluster.run_command(
        "ingest", "--batch", "cohort", write_vcf(directory / "batch.vcf", ["S0"], [100])
    )
    insertion = "C" * (1 if IS_CONTROL else 200)
    variants_path = directory / "variants.txt"
    with open(variants_path, "w") as file:
        file.write("chr1:100:A:G\n")
        file.writelines(f"chr1:{10 * index}:A:A{insertion}\n" for index in range(1, 1_000_000))
    return check_memory_promise(
        cluster, "count", "--variants-file", variants_path, "--force-variants", limit_mebibytes=160
    )


run_reproducer(check_promise)
