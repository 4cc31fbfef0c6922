"""Ingest, ingest writes and storage: one batch in parts from several hosts, during scans."""

import argparse
import json
import math
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from concurrent_ingest import WAIT_TIMEOUT
from loaded_store import QUERY_MIX

from harness import get_program_path, run_program
from scenarios.ingest_input import BATCH_NAME, IngestInput, list_sites, open_ingest_input
from scenarios.query_mix import measure_saturation
from scenarios.report import Figures, summarize_load
from scenarios.tail_latency import sleep_until
from scenarios.testbed import Drivers, Testbed

INGEST_TRAFFIC_CLASS = 1
# Once a second, the machines that store input within this interval count as written at once.
WRITE_SAMPLE_SECONDS = 0.1


def add_ingest_parts_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("ingest").add_argument
    add_option("--parts", type=int, nargs="+", default=[1, 8], help="part counts to compare")


def read_node_traffic(output: str) -> dict[int, list[int]]:
    """Returns the written bytes of fidelis-node-stats, by node and traffic class."""
    return {
        node["node_id"]: [int(entry["disk_bytes_written"]) for entry in node["stats"]["traffic"]]
        for node in map(json.loads, output.splitlines())
    }


class PartedIngest:
    """The last hosts write one part each, and the others scan. A single host does it all."""

    def __init__(self, batch: IngestInput, query_rate: float) -> None:
        self.batch = batch
        self.query_rate = query_rate
        self.testbed = batch.testbed
        self.cluster = self.testbed.store.cluster
        self.arguments = self.testbed.arguments
        hosts = self.testbed.hosts
        self.max_part_count = max(self.arguments.parts)
        self.scan_host_count = max(1, hosts.host_count - self.max_part_count)
        writer_count = max(1, hosts.host_count - self.scan_host_count)
        writer_index = hosts.host_index - (hosts.host_count - writer_count)
        indexes = range(writer_index, self.max_part_count, writer_count)
        self.part_indexes = list(indexes) if writer_index >= 0 else []
        self.stats_command = [
            get_program_path("fidelis-node-stats"),
            f"--config={self.cluster.config_path}",
        ]

    def start_scans(self, start_time: float) -> Drivers:
        host_index = self.testbed.hosts.host_index
        if host_index >= self.scan_host_count:
            return []
        users = range(len(self.testbed.store.user_config_paths))
        totals = {"rate": self.query_rate / self.scan_host_count}
        options = (f"--classes={QUERY_MIX}",)
        store = self.testbed.store
        shard = store.host_index, store.host_count
        store.host_index, store.host_count = host_index, self.scan_host_count
        drivers = self.testbed.start_drivers(users, start_time, totals, *options)
        store.host_index, store.host_count = shard
        return drivers

    def finish_scans(self, name: str, drivers: Drivers) -> float:
        """Returns the p99 of all classes."""
        figures = summarize_load(self.testbed.finish_trace(name, drivers))
        self.testbed.report.add_figures(name, figures)
        return float(figures["classes"]["all"]["p99_seconds"])

    def ingest_part(self, part_index: int, part_count: int) -> Figures:
        """Returns the --stats."""
        stats_path = self.batch.directory / f"stats-{part_index}.json"
        self.cluster.run_command(
            *("ingest", "--batch", BATCH_NAME, f"--part={part_index + 1}/{part_count}"),
            *("--stats", stats_path, *self.arguments.ingest_option),
            self.batch.write_part(part_index),
            timeout=None,
        )
        return dict(json.loads(stats_path.read_text()))

    def ingest_parts(self, part_count: int) -> list[Figures]:
        """Returns the --stats of all hosts. On the leader, the batch is then committed."""
        indexes = [index for index in self.part_indexes if index < part_count]
        with ThreadPoolExecutor(part_count) as executor:
            own_stats = list(executor.map(self.ingest_part, indexes, [part_count] * len(indexes)))
        stats = [part for host in self.testbed.hosts.gather_values(own_stats) for part in host]
        if self.testbed.hosts.is_leader:
            self.cluster.run_command("ingest", "--batch", BATCH_NAME, "--commit")
        return stats

    def count_written_machines(self, start_time: float) -> int:
        """Returns the most that were written at once during the trace."""
        options = [
            f"--repeat-at={start_time + second + offset}"
            for second in range(math.ceil(self.arguments.seconds))
            for offset in (0, WRITE_SAMPLE_SECONDS)
        ]
        output = run_program(*self.stats_command, *options, timeout=None).stdout
        samples = [read_node_traffic(text) for text in output.split("\n\n")[1:]]
        return max(
            sum(
                after[node][INGEST_TRAFFIC_CLASS] > before[node][INGEST_TRAFFIC_CLASS]
                for node in before.keys() & after.keys()
            )
            for before, after in zip(samples[::2], samples[1::2], strict=True)
        )

    def run_ingest(self, part_count: int, idle_p99_seconds: float) -> tuple[float, list[Figures]]:
        """Returns the cells per second, and the --stats of the parts."""
        name = f"ingest/{part_count}"
        self.testbed.drop_caches()
        trace_start_time = self.testbed.choose_start_time()
        start_time = trace_start_time + self.arguments.warmup_seconds
        drivers = self.start_scans(trace_start_time)
        with ThreadPoolExecutor(1) as executor:
            is_leader = self.testbed.hosts.is_leader
            count = executor.submit(self.count_written_machines, start_time) if is_leader else None
            sleep_until(start_time)
            stats = self.ingest_parts(part_count)
            seconds = time.time() - start_time
        cell_count = sum(part["cell_count"] for part in stats)
        part_seconds = [part["total_seconds"] for part in stats]
        figures = {
            "seconds": seconds,
            "cells_per_second": cell_count / seconds,
            "min_part_seconds": min(part_seconds),
            "max_part_seconds": max(part_seconds),
            "spilled_bytes": sum(part["spilled_bytes"] for part in stats),
            "max_written_machine_count": count.result() if count else 0,
            "p99_to_idle": self.finish_scans(f"{name}/scans", drivers) / idle_p99_seconds,
        }
        self.testbed.report.add_figures(name, figures)
        return cell_count / seconds, stats

    def measure_node_bytes(self) -> tuple[int, int]:
        """Returns the bytes that all nodes have written, and those that they store."""
        output = run_program(*self.stats_command).stdout
        written_bytes = sum(map(sum, read_node_traffic(output).values()))
        nodes = map(json.loads, output.splitlines())
        return written_bytes, sum(int(node["stats"]["used_bytes"]) for node in nodes)

    def report_storage(self, before: tuple[int, int], stats: Sequence[Figures]) -> None:
        """Waits for the second layout. The size as one BCF file is scaled from a sample gene."""
        start_time = time.time()
        self.cluster.wait_for_chunks(WAIT_TIMEOUT)
        wait_seconds = time.time() - start_time
        after = self.measure_node_bytes()
        written_bytes, stored_bytes = after[0] - before[0], after[1] - before[1]
        gene_path = self.batch.write_sample_gene(0)
        site_count = sum(part["site_count"] for part in stats)
        bcf_bytes = gene_path.stat().st_size * site_count / len(list_sites(gene_path))
        sizes = [part["stored_bytes"] for part in stats]
        layout_bytes = sum(size["sample_major"] + size["site"] / 2 for size in sizes)
        figures = {
            "layout_wait_seconds": wait_seconds,
            "stored_bytes": stored_bytes,
            "written_to_stored": written_bytes / stored_bytes,
            "stored_to_bcf": stored_bytes / bcf_bytes,
            "stored_to_one_layout": stored_bytes / layout_bytes,
        }
        self.testbed.report.add_figures("ingest/storage", figures)

    def check_batch(self, part_count: int) -> None:
        """Compares a gene of each part, and withdraws the batch."""
        hosts, report = self.testbed.hosts, self.testbed.report
        hosts.gather_values()
        for index in self.part_indexes:
            if index < part_count:
                self.batch.check_sample_gene(f"ingest/{part_count}", index)
        errors = hosts.gather_values(report.errors)
        report.errors = sorted({error for host_errors in errors for error in host_errors})
        if hosts.is_leader:
            self.batch.withdraw_batch()

    def run_scenario(self) -> None:
        for index in self.part_indexes:
            self.batch.write_part(index)
            self.batch.write_sample_gene(index)
        os.sync()
        self.testbed.drop_caches()
        drivers = self.start_scans(self.testbed.choose_start_time())
        idle_p99_seconds = self.finish_scans("ingest/idle", drivers)
        rates = {}
        for part_count in sorted(self.arguments.parts, reverse=True):
            measures_storage = self.testbed.hosts.is_leader and part_count == self.max_part_count
            before = self.measure_node_bytes() if measures_storage else None
            rates[part_count], stats = self.run_ingest(part_count, idle_p99_seconds)
            if before:
                self.report_storage(before, stats)
            self.check_batch(part_count)
        base_count = min(rates)
        for part_count, rate in rates.items():
            efficiency = rate / part_count / (rates[base_count] / base_count)
            self.testbed.report.add_figures(f"ingest/{part_count}", {"efficiency": efficiency})


def run_ingest_parts(testbed: Testbed) -> None:
    rate = testbed.arguments.rate or measure_saturation(testbed) / 2
    with open_ingest_input(testbed, max(testbed.arguments.parts)) as batch:
        PartedIngest(batch, rate).run_scenario()
