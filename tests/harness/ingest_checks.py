"""Assertions about what an ingest stores or refuses."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.cohort import split_records
from harness.commands import run_program
from harness.scan_stats import disable_failover

LAYOUT_CHUNK_KINDS = {"position": "position_major", "sample": "sample_major"}


def list_batch_names(cluster: Cluster) -> list[str]:
    return [batch["name"] for batch in json.loads(cluster.run_command("batches", "--json").stdout)]


@contextlib.contextmanager
def withdraw_batches_at_exit(cluster: Cluster) -> Iterator[Cluster]:
    """Leaves an empty store, which takes less time than starting another cluster."""
    yield cluster
    for name in list_batch_names(cluster):
        cluster.run_command("withdraw", "--yes", "--batch", name)


def ingest_with_stats(cluster: Cluster, name: str, *arguments: object, **options: Any) -> Any:
    """Returns the parsed --stats file. `options` are those of run_program."""
    path = cluster.directory / "ingest-stats.json"
    cluster.run_command("ingest", "--batch", name, "--stats", path, *arguments, **options)
    return json.loads(path.read_text())


def view_through_bcftools(cluster: Cluster, *arguments: object) -> list[str]:
    text = cluster.run_command("view", *arguments).stdout
    return split_records(run_program("bcftools", "view", input=text).stdout)


def view_bcf_records(cluster: Cluster, *arguments: object) -> list[str]:
    """Returns what bcftools reads from the output of `view -Ou ARGUMENTS`."""
    data = cluster.run_command("view", "-Ou", *arguments, text=False).stdout
    return split_records(run_program("bcftools", "view", input=data, text=False).stdout.decode())


def assert_both_layouts_return(cluster: Cluster, expected: list[str], *arguments: object) -> None:
    """Also checks that each layout was read from its own kind of chunk alone."""
    cluster.wait_for_chunks()
    stats_path = cluster.directory / "view-stats.json"
    for layout, expected_kind in LAYOUT_CHUNK_KINDS.items():
        options = ("--layout", layout, "--stats", stats_path, *arguments)
        with disable_failover(cluster):
            assert cluster.view_records(*options) == expected, layout
        bytes_read = json.loads(stats_path.read_text())["bytes_read"]
        kinds = [kind for kind in (*LAYOUT_CHUNK_KINDS.values(), "parity") if bytes_read[kind]]
        assert kinds == ([expected_kind] if len(expected) > 1 else []), layout


def get_visible_state(cluster: Cluster) -> tuple[list[str], str, str]:
    samples = cluster.run_command("samples").stdout
    return list_batch_names(cluster), samples, cluster.run_command("view").stdout if samples else ""


def assert_refused(
    cluster: Cluster, path: Path, *message_parts: str, from_stdin: bool = False
) -> None:
    """Checks the exit code and the message, and that the store is unchanged."""
    state = get_visible_state(cluster)
    result = cluster.run_command(
        "ingest",
        "--batch=refused",
        *(["--commit-at-eof", "-"] if from_stdin else [path]),
        input=path.read_bytes() if from_stdin else b"",
        text=False,
        check=False,
    )
    message = result.stderr.decode(errors="replace")
    assert result.returncode == 1, message
    for part in message_parts:
        assert part in message
    assert get_visible_state(cluster) == state
