"""Ingest, ingest writes and storage: one batch in parts from several hosts, during scans."""

import argparse
import contextlib
import json
import os
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from concurrent_ingest import WAIT_TIMEOUT
from load_records import get_percentile
from loaded_store import QUERY_MIX

from scenarios.ingest_input import BATCH_NAME, IngestInput, list_sites, open_ingest_input
from scenarios.node_traffic import observe_written_machines, read_traffic, subtract_traffic
from scenarios.report import Figures, summarize_load
from scenarios.testbed import Drivers, Testbed, sleep_until

MAX_OBSERVED_SECONDS = 1800
# The classes that an ingest delays most, pooled so that a p99 has enough queries.
SHORT_CLASSES = ("variant/all", "variant/gt", "exons/gt", "region-subset/gt")


def measure_saturation(testbed: Testbed) -> float:
    """Returns the queries per second when every user always has one running."""
    user_count = testbed.arguments.users
    testbed.drop_caches()
    drivers = testbed.start_trace(
        user_count,
        testbed.choose_start_time(),
        {"concurrency": user_count},
        f"--classes={QUERY_MIX}",
    )
    return testbed.finish_trace("capacity", drivers).get_rate()


def add_ingest_parts_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("ingest and ingest-writes").add_argument
    add_option("--parts", type=int, nargs="+", default=[1, 8], help="part counts to compare")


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

    def finish_scans(self, name: str, drivers: Drivers) -> dict[str, float]:
        """Returns percentiles of the latency, of all classes and of the short ones."""
        result = self.testbed.finish_trace(name, drivers)
        self.testbed.report.add_figures(name, summarize_load(result))
        latencies = result.get_latencies()
        short_latencies = [value for key in SHORT_CLASSES for value in latencies.get(key, [])]
        return {
            "p99": get_percentile(latencies["all"], 99),
            "short_p50": get_percentile(short_latencies, 50),
            "short_p99": get_percentile(short_latencies, 99),
        }

    def ingest_part(self, part_index: int, part_count: int) -> Figures:
        """Returns the --stats."""
        stats_path = self.batch.directory / f"stats-{part_index}.json"
        part_options = [f"--part={part_index + 1}/{part_count}"] if part_count > 1 else []
        self.cluster.run_command(
            *("ingest", "--batch", BATCH_NAME, *part_options),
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
        if self.testbed.hosts.is_leader and part_count > 1:
            self.cluster.run_command("ingest", "--batch", BATCH_NAME, "--commit")
        return stats

    @contextlib.contextmanager
    def observe_writes(self, name: str) -> Iterator[None]:
        """Reports the traffic of the enclosed ingest and of its second layout, which it awaits."""
        if not self.testbed.hosts.is_leader:
            yield
            return
        self.cluster.wait_for_chunks(WAIT_TIMEOUT)
        old_totals = self.cluster.get_status()["repair"]
        before = read_traffic(self.cluster)
        with observe_written_machines(self.cluster, MAX_OBSERVED_SECONDS) as machine_counts:
            yield
            self.cluster.wait_for_chunks(WAIT_TIMEOUT)
        traffic = subtract_traffic(before, read_traffic(self.cluster))
        totals = self.cluster.get_status()["repair"]
        figures = {
            "stored_bytes": traffic.stored_bytes,
            "written_to_stored": sum(traffic.written_bytes) / traffic.stored_bytes,
            # A rewritten or deleted older byte would count here.
            "rewritten_bytes": traffic.get_unstored_bytes(),
            "moved_chunk_count": int(totals["moved"]["chunk_count"])
            - int(old_totals["moved"]["chunk_count"]),
            "max_written_machine_count": max(machine_counts, default=0),
            "observation_count": len(machine_counts),
        }
        self.testbed.report.add_figures(name, figures)

    def run_ingest(
        self, part_count: int, idle_seconds: Mapping[str, float]
    ) -> tuple[float, list[Figures]]:
        """Returns the cells per second, and the --stats of the parts."""
        name = f"ingest/{part_count}"
        self.testbed.drop_caches()
        trace_start_time = self.testbed.choose_start_time()
        start_time = trace_start_time + self.arguments.warmup_seconds
        drivers = self.start_scans(trace_start_time)
        sleep_until(start_time)
        stats = self.ingest_parts(part_count)
        seconds = time.time() - start_time
        cell_count = sum(part["cell_count"] for part in stats)
        scan_seconds = self.finish_scans(f"{name}/scans", drivers)
        figures = {
            "seconds": seconds,
            "cells_per_second": cell_count / seconds,
            "part_seconds": [part["total_seconds"] for part in stats],
            "spilled_bytes": sum(part["spilled_bytes"] for part in stats),
            **{f"{key}_to_idle": value / idle_seconds[key] for key, value in scan_seconds.items()},
        }
        self.testbed.report.add_figures(name, figures)
        return cell_count / seconds, stats

    def report_storage(self, name: str, stats: Sequence[Figures]) -> None:
        """Follows observe_writes(name). The size as one BCF file is scaled from a sample gene."""
        stored_bytes = self.testbed.report.figures[name]["stored_bytes"]
        gene_path = self.batch.write_sample_gene(0)
        site_count = sum(part["site_count"] for part in stats)
        bcf_bytes = gene_path.stat().st_size * site_count / len(list_sites(gene_path))
        sizes = [part["stored_bytes"] for part in stats]
        layout_bytes = sum(size["sample_major"] + size["site"] / 2 for size in sizes)
        figures = {
            "stored_to_bcf": stored_bytes / bcf_bytes,
            "stored_to_one_layout": stored_bytes / layout_bytes,
        }
        self.testbed.report.add_figures(name, figures)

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

    def write_inputs(self) -> None:
        for index in self.part_indexes:
            self.batch.write_part(index)
            self.batch.write_sample_gene(index)
        os.sync()

    def measure_writes(self) -> None:
        self.write_inputs()
        self.testbed.hosts.gather_values()
        with self.observe_writes("ingest-writes"):
            self.testbed.hosts.gather_values()
            self.ingest_parts(self.max_part_count)
        self.check_batch(self.max_part_count)

    def measure_scaling(self) -> None:
        self.write_inputs()
        self.testbed.drop_caches()
        drivers = self.start_scans(self.testbed.choose_start_time())
        idle_seconds = self.finish_scans("ingest/idle", drivers)
        rates = {}
        for part_count in sorted(self.arguments.parts, reverse=True):
            measures_storage = self.testbed.hosts.is_leader and part_count == self.max_part_count
            name = "ingest/storage"
            with self.observe_writes(name) if measures_storage else contextlib.nullcontext():
                rates[part_count], stats = self.run_ingest(part_count, idle_seconds)
            if measures_storage:
                self.report_storage(name, stats)
            self.check_batch(part_count)
        base_count = min(rates)
        for part_count, rate in rates.items():
            efficiency = rate / part_count / (rates[base_count] / base_count)
            self.testbed.report.add_figures(f"ingest/{part_count}", {"efficiency": efficiency})


def run_ingest_parts(testbed: Testbed) -> None:
    rate = testbed.arguments.rate or measure_saturation(testbed) / 2
    with open_ingest_input(testbed, max(testbed.arguments.parts)) as batch:
        PartedIngest(batch, rate).measure_scaling()


def run_ingest_writes(testbed: Testbed) -> None:
    with open_ingest_input(testbed, max(testbed.arguments.parts)) as batch:
        PartedIngest(batch, query_rate=0).measure_writes()
