"""Both checkers judge a real `view` that is blocked on its output during a withdrawal.

The reads of their workloads are so short that few have written a row by then.
"""

import subprocess
import time
from dataclasses import replace

import history.client
from history.checker import find_violations
from history.model import Matrix
from history.operations import History

import promises.client
from promises.alterations import AlterationSource
from promises.ingester import Ingester
from promises.inputs import Genome
from promises.operations import Change, Operation, RecordDirectory
from promises.queries import Query
from promises.record_check import check_record

SMALL_BUFFERS = ["--memory-limit=128KiB"]


def run_stalled_command(cluster, arguments, withdraw_sample):
    """Calls `withdraw_sample` after the first rows. Returns the exit code, stdout and stderr."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with cluster.start_command(*arguments, **pipes) as process:
        first_text = process.stdout.read(20_000)
        withdraw_sample()
        output, errors = first_text + process.stdout.read(), process.stderr.read()
    return process.returncode, output, errors


def test_history_checker_accepts_the_failed_view(cluster, tmp_path, monkeypatch):
    record = History(Matrix(seed=1, site_count=40_000, stores_counts=True))
    client = history.client.RecordingClient(
        record, cluster.program_path, cluster.config_path, tmp_path
    )
    client.ingest_batch(0)
    cluster.wait_for_chunks()
    name = record.matrix.get_sample_names(0)[0]

    def run_view(*arguments, **_):
        monkeypatch.undo()
        return run_stalled_command(cluster, arguments, lambda: client.withdraw_sample(name))

    monkeypatch.setattr(client, "run_command", run_view)
    scan = client.scan_cells(options=SMALL_BUFFERS)
    client.scan_cells()
    assert find_violations(record) == []
    assert scan.row_count > 0 and not scan.succeeded


def test_promise_checker_accepts_the_failed_view(cluster, tmp_path, monkeypatch):
    record = RecordDirectory(tmp_path)
    client = promises.client.RecordingClient(cluster, record, seed="stalled")
    ingester = Ingester(client, Genome(seed=1), prefix="a")
    name = "first"
    ingest, paths, _ = ingester.write_input(name, file_count=1)
    # Short site groups keep the view from reading all cells at once.
    options = [f"--batch={name}", "--extent-size=4K"]
    client.run_write(replace(ingest, unlisted=""), "ingest", *options, *paths)
    cluster.wait_for_chunks()
    change = Change("withdraw-samples", name, ingest.input_id, client.list_names("samples")[-1:])

    def withdraw_sample():
        client.run_write(change, "withdraw", "--yes", *change.samples)

    def run_view(arguments, _):
        monkeypatch.undo()
        start = time.monotonic()
        exit_code, client.stdout, errors = run_stalled_command(cluster, arguments, withdraw_sample)
        return Operation(start, time.monotonic(), arguments, exit_code, errors)

    monkeypatch.setattr(client, "run_command", run_view)
    view = client.run_read(Query("view", tuning_options=[*SMALL_BUFFERS, "--threads=2"]))
    operations = record.read_operations()
    assert check_record(record, operations).violations == []
    assert view.exit_code == 1
    for alteration in AlterationSource(record, operations).list_failure_alterations():
        [violation] = check_record(record, alteration.operations).violations
        assert violation.startswith("P4:"), alteration.name
