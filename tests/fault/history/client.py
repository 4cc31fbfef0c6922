"""Runs client commands and records them in a history."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from history.model import CONTIG, Region, compute_rows_digest, find_erased_rows, normalize_record
from history.operations import History, Operation

SCAN_TIMEOUT_SECONDS = 120
CHANGE_TIMEOUT_SECONDS = 300


@dataclass
class RecordingClient:
    """Thread-safe. The store must hold no other samples than those of `history`."""

    history: History
    program: Path
    config_path: Path
    ingest_options: Sequence[str] = ()
    environment: Mapping[str, str] | None = None
    running_processes: set[subprocess.Popen[str]] = field(default_factory=set)

    def run_command(
        self, *arguments: str, timeout: float, input_text: str = ""
    ) -> tuple[int | None, str, str]:
        """Returns the exit code (None after `timeout`), stdout and stderr."""
        command = [str(self.program), "--config", str(self.config_path), *arguments]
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

    def run_operation(
        self, operation: Operation, *arguments: str, timeout: float, input_text: str = ""
    ) -> str:
        """Runs the command of `operation`, fills in its outcome, and returns its stdout."""
        exit_code, output, errors = self.run_command(
            *arguments, timeout=timeout, input_text=input_text
        )
        operation.end_time = time.monotonic()
        operation.succeeded = exit_code == 0
        operation.must_succeed &= exit_code != -signal.SIGKILL
        operation.has_withdrawal_warning = "warning: a sample was withdrawn" in errors
        operation.error = "" if operation.succeeded else f"exit_code={exit_code} {errors[:2000]}"
        return output

    def ingest_batch(self, batch_index: int) -> Operation:
        matrix = self.history.matrix
        vcf_text = matrix.format_batch(batch_index)
        operation = Operation("ingest", time.monotonic(), batch_index=batch_index)
        operation.sample_names = matrix.get_sample_names(batch_index)
        self.history.operations.append(operation)
        arguments = ["--batch", matrix.get_batch_name(batch_index), *self.ingest_options, "-"]
        self.run_operation(
            operation, "ingest", *arguments, timeout=CHANGE_TIMEOUT_SECONDS, input_text=vcf_text
        )
        return operation

    def withdraw_sample(self, name: str) -> Operation:
        operation = Operation("withdraw", time.monotonic(), sample_names=[name])
        self.history.operations.append(operation)
        self.run_operation(operation, "withdraw", "--yes", name, timeout=CHANGE_TIMEOUT_SECONDS)
        return operation

    def scan_cells(
        self,
        sample_names: Sequence[str] = (),
        region: Region | None = None,
        layout: str = "auto",
        *,
        must_succeed: bool = True,
    ) -> Operation:
        scan = Operation("scan", time.monotonic(), sample_names=list(sample_names), region=region)
        scan.layout, scan.must_succeed = layout, must_succeed
        arguments = ["view", "--threads=2", f"--layout={layout}"]
        if sample_names:
            arguments += ["-s", ",".join(sample_names)]
        if region:
            arguments += ["-r", f"{CONTIG}:{region[0]}-{region[1]}"]
        output = self.run_operation(scan, *arguments, timeout=SCAN_TIMEOUT_SECONDS)

        # The last element is empty, or a line that a failure cut short.
        lines = [line for line in output.split("\n")[:-1] if not line.startswith("##")]
        scan.returned_samples = lines[0].split("\t")[9:] if lines else []
        rows = [normalize_record(line) for line in lines[1:]]
        scan.row_count, scan.rows_digest = len(rows), compute_rows_digest(rows)
        scan.erased_rows = find_erased_rows(scan.returned_samples, rows)
        self.history.operations.append(scan)
        return scan

    @contextlib.contextmanager
    def record_outage(self) -> Iterator[None]:
        """Marks a period in which scans may fail, because more than 3 machines are down."""
        outage = Operation("outage", time.monotonic())
        self.history.operations.append(outage)
        try:
            yield
        finally:
            outage.end_time = time.monotonic()
