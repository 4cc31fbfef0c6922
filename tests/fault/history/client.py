"""Runs client commands and records them in a history."""

import contextlib
import json
import math
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from history.count_model import select_recorded_columns
from history.model import CONTIG, Region, compute_rows_digest, normalize_record
from history.operations import History, Operation

SCAN_TIMEOUT_SECONDS = 120
CHANGE_TIMEOUT_SECONDS = 300


@dataclass
class RecordingClient:
    """Thread-safe. The store must hold no other samples than those of `history`."""

    history: History
    program: Path
    config_path: Path
    # Receives a directory for each credential.
    credential_directory: Path
    ingest_options: Sequence[str] = ()
    environment: Mapping[str, str] | None = None
    # The sample groups of each batch. 0 leaves them to `ingest_options`.
    sample_group_count: int = 0
    running_processes: set[subprocess.Popen[str]] = field(default_factory=set)

    def run_command(
        self, *arguments: str, timeout: float, input_text: str = "", credential: str = ""
    ) -> tuple[int | None, str, str]:
        """Returns the exit code (None after `timeout`), stdout and stderr."""
        user_config_path = self.credential_directory / credential / "client.toml"
        config_path = user_config_path if credential else self.config_path
        command = [str(self.program), "--config", str(config_path), *arguments]
        pipes: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        with subprocess.Popen(command, env=self.environment, errors="replace", **pipes) as process:
            self.running_processes.add(process)
            try:
                output, errors = process.communicate(input_text, timeout)
            except subprocess.TimeoutExpired:
                process.kill()
                return None, "", f"no answer after timeout={timeout} s"
            finally:
                self.running_processes.remove(process)
        return process.returncode, output, errors

    def kill_commands(self) -> None:
        for process in self.running_processes.copy():
            process.kill()

    def run_operation(self, operation: Operation, *arguments: str, **options: Any) -> str:
        """Runs the command of `operation`, fills in its outcome, and returns its stdout."""
        exit_code, output, errors = self.run_command(*arguments, **options)
        operation.end_time = time.monotonic()
        operation.succeeded = exit_code == 0
        operation.must_succeed &= exit_code != -signal.SIGKILL
        operation.error = "" if operation.succeeded else f"exit_code={exit_code} {errors[:2000]}"
        return output

    def run_change(self, operation: Operation, *arguments: str, input_text: str = "") -> Operation:
        """Records `operation` first, because a read may see its effect before it returns."""
        self.history.operations.append(operation)
        self.run_operation(
            operation, *arguments, timeout=CHANGE_TIMEOUT_SECONDS, input_text=input_text
        )
        return operation

    def run_query(self, query: Operation, *arguments: str) -> list[str]:
        """Adds the selection of `query` to `arguments`, and returns the lines of the output."""
        if query.sample_names:
            arguments += ("-s", ",".join(query.sample_names))
        if query.region:
            arguments += ("-r", f"{CONTIG}:{query.region[0]}-{query.region[1]}")
        if query.freeze_name:
            arguments += ("--freeze", query.freeze_name)
        output = self.run_operation(
            query, *arguments, timeout=SCAN_TIMEOUT_SECONDS, credential=query.credential
        )
        # The last element is empty, or a line that a failure cut short.
        return [line for line in output.split("\n")[:-1] if not line.startswith("##")]

    def run_query_with_stats(
        self, query: Operation, *arguments: str
    ) -> tuple[list[str], dict[str, int]]:
        """Returns the lines of run_query(), and the statistics, which a failed query lacks."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "stats.json"
            lines = self.run_query(query, *arguments, f"--stats={path}")
            return lines, json.loads(path.read_text()) if query.succeeded else {}

    def ingest_batch(self, batch_index: int) -> Operation:
        matrix = self.history.matrix
        vcf_text = matrix.format_batch(batch_index)
        operation = Operation("ingest", time.monotonic(), batch_index=batch_index)
        operation.sample_names = matrix.get_sample_names(batch_index)
        arguments = [
            "--batch",
            matrix.get_batch_name(batch_index),
            *self.ingest_options,
            "--commit-at-eof",
            "-",
        ]
        if self.sample_group_count:
            tile_sample_count = math.ceil(len(operation.sample_names) / self.sample_group_count)
            arguments.append(f"--samples-per-tile={tile_sample_count}")
        return self.run_change(operation, "ingest", *arguments, input_text=vcf_text)

    def withdraw_sample(self, name: str) -> Operation:
        operation = Operation("withdraw", time.monotonic(), sample_names=[name])
        return self.run_change(operation, "withdraw", "--yes", name)

    def create_freeze(self, name: str, *, must_succeed: bool = True) -> Operation:
        operation = Operation("create_freeze", time.monotonic(), freeze_name=name)
        operation.must_succeed = must_succeed
        return self.run_change(operation, "freeze", "create", name)

    def add_user(self, credential: str) -> Operation:
        operation = Operation("add_user", time.monotonic(), credential=credential)
        options = ["--role=reader", f"--output-directory={self.credential_directory / credential}"]
        return self.run_change(operation, "user", "add", credential.partition("/")[0], *options)

    def revoke_user(self, credential: str) -> Operation:
        operation = Operation("revoke_user", time.monotonic(), credential=credential)
        return self.run_change(operation, "user", "revoke", credential.partition("/")[0])

    def scan_cells(
        self,
        sample_names: Sequence[str] = (),
        region: Region | None = None,
        layout: str = "auto",
        options: Sequence[str] = (),
        **fields: Any,
    ) -> Operation:
        """`options` are passed to `view`, and `fields` are further fields of the Operation."""
        scan = Operation("scan", time.monotonic(), region=region, layout=layout, **fields)
        scan.sample_names = list(sample_names)
        lines = self.run_query(scan, "view", "--threads=2", f"--layout={layout}", *options)
        scan.returned_samples = lines[0].split("\t")[9:] if lines else []
        rows = [normalize_record(line) for line in lines[1:]]
        scan.row_count, scan.rows_digest = len(rows), compute_rows_digest(rows)
        self.history.operations.append(scan)
        return scan

    def count_alleles(self, **fields: Any) -> Operation:
        """`fields` are the fields of the Operation that select."""
        count = Operation("count", time.monotonic(), **fields)
        lines, stats = self.run_query_with_stats(count, "count")
        count.count_rows = select_recorded_columns(lines)
        count.has_read_sparse_chunks = stats.get("chunk_site_count", 0) > 0
        self.history.operations.append(count)
        return count

    def list_calls(self, **fields: Any) -> Operation:
        """`fields` are the fields of the Operation that select."""
        calls = Operation("calls", time.monotonic(), **fields)
        mask_options = [f"--min-dp={calls.min_depth}"] if calls.min_depth else []
        lines, stats = self.run_query_with_stats(calls, "calls", "--fields=GT,DP,XR", *mask_options)
        rows = lines[1:]
        calls.has_read_sparse_chunks = (
            bool(rows) and calls.succeeded and stats["tile_request_count"] == 0
        )
        calls.row_count, calls.rows_digest = len(rows), compute_rows_digest(rows)
        self.history.operations.append(calls)
        return calls

    def list_freezes(self) -> Operation:
        listing = Operation("list_freezes", time.monotonic())
        output = self.run_operation(
            listing, "freeze", "list", "--json", timeout=SCAN_TIMEOUT_SECONDS
        )
        if listing.succeeded:
            listing.listed_freezes = {item["name"]: item["batches"] for item in json.loads(output)}
        self.history.operations.append(listing)
        return listing

    @contextlib.contextmanager
    def record_outage(self) -> Iterator[None]:
        """Marks a period in which scans may fail, because more than 3 machines are down."""
        outage = Operation("outage", time.monotonic())
        self.history.operations.append(outage)
        try:
            yield
        finally:
            outage.end_time = time.monotonic()
