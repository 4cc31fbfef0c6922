"""MEM1, MEM3, CNT5: the peak of `count --groups` stays within 1.25 times an accepted
--memory-limit.

Trigger: each of 40,000 samples is a case or a control of each of 50 traits. Control: each is in one
of those 100 groups.
"""

from common import IS_CONTROL, run_reproducer, write_vcf
from stress_helpers import check_memory_promise

TRAIT_COUNT = 50


def list_groups(sample_index):
    traits = [sample_index % TRAIT_COUNT] if IS_CONTROL else range(TRAIT_COUNT)
    return [
        f"trait{trait}_{'case' if (sample_index + trait) % 7 == 0 else 'control'}"
        for trait in traits
    ]


def check_promise(cluster, directory):
    sample_names = [f"S{index:07}" for index in range(40_000)]
    cluster.run_command(
        "ingest", "--batch", "cohort", write_vcf(directory / "batch.vcf", sample_names, [100, 200])
    )
    groups_path = directory / "groups.tsv"
    groups_path.write_text(
        "".join(
            f"{name}\t{','.join(list_groups(index))}\n" for index, name in enumerate(sample_names)
        )
    )
    return check_memory_promise(cluster, "count", "--groups", groups_path, limit_mebibytes=128)


run_reproducer(check_promise)
