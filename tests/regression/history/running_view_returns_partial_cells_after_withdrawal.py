"""WDR3, ANS1: with `--position-fields`, a running `view` returns cells that were never stored.

docs/withdrawal.md: a running query "gets no further cells", and "their later cells are missing".
The fields of one cell come from two chunks, whose reads lie on either side of the withdrawal. So
the withdrawn sample has cells in which only some fields are missing. The control ingests without
`--position-fields`.
"""

import collections

from common import (
    MISSING_GENOTYPE,
    Batch,
    TriggerNotReached,
    Universe,
    run_reproducer,
    run_stalled_query,
)

from harness import Cluster


def reproduce(directory, arguments):
    batch = Batch(Universe(16000), "week1", 17, seed=1)
    options = ["--threads=2", "--samples-per-tile=16", "--extent-size=8K"]
    options += [] if arguments.control else ["--position-fields=GT"]
    partial_counts = collections.Counter()
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch(batch.name, batch.write_vcf(directory / "in.vcf"), *options, wait=True)
        for name, memory_limit in zip(
            batch.samples[::2], ["128K", "256K", "512K", "1M"] * 2, strict=False
        ):
            exit_code, header, rows, stderr = run_stalled_query(
                cluster,
                ["view", f"--memory-limit={memory_limit}", "--threads=2"],
                lambda name=name: cluster.run_command("withdraw", "--yes", name),
            )
            if "withdrawn" not in stderr:
                raise TriggerNotReached(f"exit_code={exit_code} stderr={stderr!r}")
            column = header.index(name)
            stored_genotypes = batch.genotypes[:, batch.samples.index(name)]
            for row, stored_genotype in zip(
                rows[:-1] if exit_code else rows, stored_genotypes, strict=not exit_code
            ):
                genotype, depth, _ = row[column].split(":")
                if stored_genotype != MISSING_GENOTYPE and (genotype == "./.") != (depth == "."):
                    partial_counts["GT without DP" if depth == "." else "DP without GT"] += 1
    return bool(partial_counts), f"partial cells in 8 queries: {dict(partial_counts)}"


run_reproducer(reproduce, __doc__)
