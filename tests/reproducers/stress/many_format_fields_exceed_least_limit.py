"""MEM1, MEM3: the least limit that a refusal names suffices.

40,000 samples. Trigger: `view` of GT and 15 further FORMAT fields of 3 values each. Control: GT and
one of them.
"""

import random

from common import IS_CONTROL, run_reproducer, write_vcf
from stress_helpers import check_memory_promise

SAMPLE_COUNT = 40_000


def check_promise(cluster, directory):
    keys = [f"K{index}" for index in range(15)]
    header_lines = [
        f"##FORMAT=<ID={key},Number=3,Type={'Integer' if index % 2 else 'Float'},"
        'Description="value">'
        for index, key in enumerate(keys)
    ]
    path = write_vcf(
        directory / "batch.vcf", [f"S{index}" for index in range(SAMPLE_COUNT)], [], header_lines
    )
    generator = random.Random(1)
    cells = [
        "0/1:" + ":".join(",".join(str(generator.randrange(300)) for _ in range(3)) for _ in keys)
        for _ in range(5000)
    ]
    with open(path, "a") as file:
        for position in range(1, 41):
            file.write(
                f"chr1\t{position}\t.\tA\tG\t.\t.\t.\tGT:{':'.join(keys)}\t"
                + "\t".join(generator.choices(cells, k=SAMPLE_COUNT))
                + "\n"
            )
    cluster.run_command("ingest", "--batch", "cohort", "--memory-limit", "2G", path)
    cluster.run_command("wait")
    fields = ("--fields", "GT,K0") if IS_CONTROL else ()
    return check_memory_promise(cluster, "view", "-O", "u", *fields, limit_mebibytes=64)


run_reproducer(check_promise)
