"""Ingest speed: one `fidelis ingest` process over `bcftools view -Ob`, on the same cores."""

import argparse
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from ingest_runs import ProcessUsage, measure_process

from harness import get_program_path
from scenarios.ingest_input import BATCH_NAME, IngestInput, open_ingest_input
from scenarios.report import Figures
from scenarios.testbed import Testbed

# Each converts the batch to its own format. plink2 keeps only GT, and sav has no threads.
PEER_COMMANDS = {
    "bcftools": "bcftools view -Ob --threads={cores} {input}",
    "bio2zarr": "vcf2zarr convert --worker-processes={cores} {input} {output}",
    "plink2": "plink2 --bcf {input} --threads {cores} --allow-extra-chr --make-pgen --out {output}",
    "savvy": "sav import --phasing=none {input} {output}",
}


def add_ingest_speed_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("ingest-speed").add_argument
    add_option("--ingest-cores", type=int, help="cores of the measured programs; None for all")
    add_option("--peers", nargs="*", choices=PEER_COMMANDS, default=["bcftools"])
    add_option("--peer-genes", type=int, help="the peers convert only this many of the genes")


def measure_on_cores(testbed: Testbed, command: list[object]) -> ProcessUsage:
    cores = ",".join(map(str, list_cores(testbed)))
    return measure_process(["taskset", "-c", cores, *command], testbed.store.cluster.environment)


def list_cores(testbed: Testbed) -> list[int]:
    return sorted(os.sched_getaffinity(0))[: testbed.arguments.ingest_cores]


def measure_ingest(batch: IngestInput, path: Path, name: str) -> tuple[ProcessUsage, Figures]:
    """Also returns the --stats. Transposition is paused: it is no part of the acknowledgment."""
    testbed = batch.testbed
    stats_path = batch.directory / "stats.json"
    options = ["--batch", BATCH_NAME, "--stats", stats_path, *testbed.arguments.ingest_option]
    testbed.store.cluster.run_command("admin", "pause-maintenance")
    try:
        usage = measure_on_cores(testbed, [get_program_path(), "ingest", *options, path])
        batch.check_sample_gene(name, 0)
        batch.withdraw_batch()
    finally:
        testbed.store.cluster.run_command("admin", "resume-maintenance")
    return usage, json.loads(stats_path.read_text())


def measure_peer(testbed: Testbed, peer: str, path: Path) -> ProcessUsage:
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        values = {"cores": len(list_cores(testbed)), "input": path, "output": f"{directory}/output"}
        program, *options = (word.format(**values) for word in PEER_COMMANDS[peer].split())
        installed_path = shutil.which(program, path=Path(sys.executable).parent)
        return measure_on_cores(testbed, [installed_path or program, *options])


def summarize_usage(usage: ProcessUsage, cell_count: float) -> Figures:
    return {
        "seconds": usage.seconds,
        "cells_per_second": cell_count / usage.seconds,
        "cpu_nanoseconds_per_cell": usage.cpu_seconds / cell_count * 1e9,
        "kernel_share": usage.system_seconds / usage.cpu_seconds,
        "busy_core_count": usage.cpu_seconds / usage.seconds,
        "peak_memory_bytes": usage.peak_memory_bytes,
    }


def run_ingest_speed(testbed: Testbed) -> None:
    if not testbed.hosts.is_leader:
        return
    arguments = testbed.arguments
    with open_ingest_input(testbed, part_count=1) as batch:
        path = batch.write_part(0)
        peer_gene_count = arguments.peer_genes or arguments.part_genes
        peer_path = batch.write_genes(0, peer_gene_count, arguments.input_level)
        for run_index in range(arguments.repeats):
            name = f"ingest-speed/{run_index}"
            usage, stats = measure_ingest(batch, path, name)
            figures = summarize_usage(usage, stats["cell_count"])
            figures["spilled_bytes"] = stats["spilled_bytes"]
            peer_cell_count = stats["cell_count"] * peer_path.stat().st_size / path.stat().st_size
            for peer in arguments.peers:
                peer_usage = measure_peer(testbed, peer, peer_path)
                peer_figures = summarize_usage(peer_usage, peer_cell_count)
                testbed.report.add_figures(f"{name}/{peer}", peer_figures)
                speed_ratio = figures["cells_per_second"] / peer_figures["cells_per_second"]
                figures[f"speed_to_{peer}"] = speed_ratio
            testbed.report.add_figures(name, figures)
