"""Runs commands that may fail, and summarizes their results for a test's output."""

import hashlib
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster
from harness.errors import TriggerError


def get_last_line(text, max_length=600):
    return (text.strip().splitlines() or [""])[-1][:max_length]


def get_error(result):
    """Returns the last line of a command's stderr."""
    return get_last_line(result.stderr, max_length=None)


def log_message(message):
    print(f"[{time.strftime('%X')}] {message}\n", end="", flush=True)


def run_timed_command(cluster, *arguments, **options):
    """Returns the result of a command that may fail, with its duration in `seconds`."""
    start_time = time.monotonic()
    result = cluster.run_command(*arguments, check=False, **options)
    result.seconds = time.monotonic() - start_time
    return result


def try_command(cluster, *arguments, **options):
    """Runs a command that may fail, and prints its exit code and the end of its stderr."""
    result = run_timed_command(cluster, *arguments, **options)
    command = " ".join(str(argument) for argument in arguments if not isinstance(argument, Path))
    log_message(
        f"fidelis {command[:100]}: exit_code={result.returncode} "
        f"seconds={result.seconds:.1f} {get_last_line(result.stderr)}"
    )
    return result


@dataclass
class QueryResult:
    """`exit_code` is None after a timeout. `digest` covers the lines without the prefix `##`."""

    exit_code: int | None
    digest: str
    seconds: float
    stderr: str


def run_query(cluster: Cluster, *arguments: object, timeout: float = 60) -> QueryResult:
    start_time = time.monotonic()
    try:
        result = cluster.run_command(*arguments, check=False, timeout=timeout, text=False)
    except subprocess.TimeoutExpired:
        return QueryResult(None, "", time.monotonic() - start_time, "timeout")
    digest = hashlib.sha256()
    for line in result.stdout.splitlines(keepends=True):
        if not line.startswith(b"##"):
            digest.update(line)
    seconds = time.monotonic() - start_time
    return QueryResult(
        result.returncode, digest.hexdigest()[:16], seconds, result.stderr.decode().strip()
    )


def run_stalled_query(cluster, arguments, action):
    """Runs `action` while the query's consumer stalls after the header.

    Returns the exit code, the column names, the rows' columns and stderr.
    """
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with cluster.start_command(*arguments, **pipes) as process:
        header = next((line for line in process.stdout if line.startswith("#CHROM")), None)
        if header is None:
            raise TriggerError(f"the query wrote no header: {process.stderr.read()}")
        action()
        rows, stderr = [line.split() for line in process.stdout], process.stderr.read()
    return process.returncode, header.split(), rows, stderr.strip()


def summarize_status(cluster: Cluster) -> dict[str, object]:
    status = cluster.get_status()
    keys = (
        "margin",
        "is_settled",
        "live_machine_count",
        "missing_chunk_count",
        "corrupt_chunk_count",
        "lagging_chunk_count",
    )
    summary = {key: status.get(key) for key in keys}
    return {**summary, "has_erased_cells": status["erasure"].get("has_erased_cells")}
