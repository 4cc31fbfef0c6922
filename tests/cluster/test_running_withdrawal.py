"""Commands that are blocked on their output while a withdrawal is acknowledged."""

import random
import subprocess

import pytest

from harness.literal_batches import COMMON_KEYS, write_literal_batch

# Far more rows than these commands have in flight, so that most are read after the withdrawal.
SITE_COUNT = 200_000
OPTIONS = {"view": ["--threads=2"], "count": ["--carriers"], "calls": []}
KEYS = [*COMMON_KEYS, "INFO AC A Integer", "INFO DP 1 Integer", "INFO CSQ 1 String"]
SAMPLE_ERROR = 'a selected sample was withdrawn during the scan, from batch "a"'
BATCH_ERROR = 'batch "a" has been withdrawn during the scan'


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})


@pytest.fixture
def ingest_calls(cluster, tmp_path):
    """Returns a function that ingests a batch in which each sample has one call at every site."""

    def ingest_batch(batch_name, site_count=SITE_COUNT, **calls):
        cells = " ".join(calls.values())
        # Incompressible values keep a scan of the site columns from reading them all at once.
        values = random.Random(1).choices(range(1 << 30), k=site_count)
        records = [
            f"{position} A G . AC={value};DP=9;CSQ={value} GT {cells}"
            for position, value in enumerate(values, 1)
        ]
        path = write_literal_batch(tmp_path / "batch.vcf", list(calls), records, KEYS)
        cluster.ingest_batch(batch_name, "--unlisted=reference", path, wait=True)

    return ingest_batch


def check_across_withdrawal(cluster, withdraw_data, expected_errors):
    """Calls `withdraw_data` after the first row of each command.

    A command without an expected error must finish with its earlier answer. Any other must fail
    after a part of that answer.
    """
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    runs = []
    for command, expected_error in expected_errors.items():
        name, *selection = command.split()
        arguments = [name, "-H", *OPTIONS[name], *selection]
        expected = cluster.run_command(*arguments).stdout
        memory_limit = "128KiB" if name == "view" else "1MiB"
        process = cluster.start_command(*arguments, "--memory-limit", memory_limit, **pipes)
        runs.append((command, expected_error, expected, process, process.stdout.readline()))
    withdraw_data()
    for command, expected_error, expected, process, first_row in runs:
        with process:
            output, errors = first_row + process.stdout.read(), process.stderr.read()
        is_prefix = expected.startswith(output)
        assert is_prefix, command
        if expected_error:
            assert process.returncode == 1, command
            assert f"{expected_error}; run the query again" in errors, command
            assert len(output) < len(expected), command
        else:
            assert (process.returncode, errors, len(output)) == (0, "", len(expected)), command


@pytest.mark.parametrize("is_erased", [False, True])
def test_withdrawal_of_a_sample_ends_only_the_queries_that_it_changes(
    cluster, ingest_calls, is_erased
):
    ingest_calls("a", a1="1/1", a2="0/0", a3="0/1")
    ingest_calls("b", b1="0/1")

    def withdraw_sample():
        if not is_erased:
            cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", "--keep-info=CSQ", "a1")
        if is_erased:
            cluster.wait_for_chunks()

    expected_errors = {
        "view": SAMPLE_ERROR,
        "view -s ^a2,b1 --no-info": SAMPLE_ERROR,
        "view -s a2": "hides INFO/DP",
        "view -s a2 --info AC,CSQ": None,
        "view -s ^a1 --no-info": None,
        "view --batch b": None,
        "view -G --batch a --info AC": "changes INFO/AC",
        "view -G": "hides INFO/DP",
        "view -G --info AC,CSQ": SAMPLE_ERROR,
        "view -G --info CSQ": None,
        "count": SAMPLE_ERROR,
        "count -s a1,a3": SAMPLE_ERROR,
        "count -s a2,a3": None,
        "calls -s ^a2": SAMPLE_ERROR,
        "calls -s ^a1": None,
    }
    check_across_withdrawal(cluster, withdraw_sample, expected_errors)


def test_withdrawal_of_a_batch_ends_only_the_queries_that_select_it(cluster, ingest_calls):
    ingest_calls("a", a1="1/1")
    cluster.run_command("freeze", "create", "only-a")
    ingest_calls("b", b1="0/0", b2="0/1")

    def withdraw_batch():
        cluster.run_command("withdraw", "--yes", "--batch", "a")
        cluster.wait_for_chunks()

    selections = dict.fromkeys(
        ["", "--max-af 0.6", "--batch a,b", "-s a1,b1", "--freeze only-a"], BATCH_ERROR
    ) | dict.fromkeys(["--batch b", "-s ^a1"])
    expected_errors = {
        f"{command} {selection}": error
        for selection, error in selections.items()
        for command in ("view", "count")
    }
    check_across_withdrawal(cluster, withdraw_batch, expected_errors)


def test_withdrawal_ends_the_assumed_calls_of_a_batch_without_further_sites(cluster, ingest_calls):
    ingest_calls("a", site_count=1, a1="1/1", a2="0/1")
    ingest_calls("b", b1="0/1")
    check_across_withdrawal(
        cluster,
        lambda: cluster.run_command("withdraw", "--yes", "a1"),
        {"view": SAMPLE_ERROR, "count": SAMPLE_ERROR},
    )
