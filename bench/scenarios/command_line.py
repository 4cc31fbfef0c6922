"""Cold lookup: whole `fidelis` processes on an idle cluster with empty caches."""

import contextlib
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from scenarios.reference_gene import LineDigest, ReferenceGene
from scenarios.report import summarize_latencies
from scenarios.testbed import Testbed


@contextlib.contextmanager
def open_reference_gene(testbed: Testbed) -> Iterator[tuple[ReferenceGene, Path]]:
    """Also yields a temporary path for a command's output."""
    store = testbed.store
    with tempfile.TemporaryDirectory(prefix="fidelis-", dir=testbed.arguments.directory) as name:
        gene = ReferenceGene(testbed.generator_path, store.cohort, store.batch_count, Path(name))
        yield gene, Path(name) / "output"


def time_command(testbed: Testbed, output_path: Path, *arguments: str) -> float:
    """Runs `fidelis ARGUMENTS` as a reader, and returns the elapsed seconds."""
    testbed.drop_caches()
    config_option = f"--config={testbed.store.user_config_paths[0]}"
    with output_path.open("wb") as output:
        start_time = time.monotonic()
        # With a timeout, subprocess would poll for the exit.
        testbed.store.cluster.run_command(*arguments, config_option, stdout=output, timeout=None)
        return time.monotonic() - start_time


def check_answer(testbed: Testbed, query: str, actual: LineDigest, expected: LineDigest) -> None:
    if actual != expected:
        testbed.report.errors.append(f"{query}: wrong answer: {actual=} {expected=}")


def run_cold_lookup(testbed: Testbed) -> None:
    if not testbed.hosts.is_leader:
        return
    seconds = []
    with open_reference_gene(testbed) as (gene, output_path):
        contig, positions = gene.list_positions()
        generator = random.Random(testbed.arguments.seed)
        for position in generator.choices(positions, k=testbed.arguments.lookups):
            region = f"{contig}:{position}"
            seconds.append(time_command(testbed, output_path, "view", "-Ou", "-r", region))
            expected = gene.digest_cells(gene.paths, "-r", region)
            check_answer(
                testbed, f"cold-lookup: {region}", gene.digest_cells([output_path]), expected
            )
    testbed.report.add_figures("cold-lookup", summarize_latencies(seconds))
