"""A withdrawal does what its prompt listed, whatever happens before the answer."""

import contextlib
import subprocess

import pytest

from harness.literal_batches import COMMON_KEYS, write_literal_batch


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def cluster(module_cluster, tmp_path):
    """Has the batches a and b, with the samples a1 to a3 and b1 to b3."""
    keys = [*COMMON_KEYS, "INFO CSQ 1 String", "INFO MLEAC 1 Integer"]
    for name in "ab":
        path = tmp_path / f"{name}.vcf"
        records = ["100 A G . CSQ=missense;MLEAC=3 GT 0/1 1/1 0/1"]
        write_literal_batch(path, [f"{name}{number}" for number in "123"], records, keys)
        module_cluster.ingest_batch(name, "--allow-reused-names", path)
    yield module_cluster
    for name in "ab":
        module_cluster.run_command("withdraw", "--yes", "--batch", name)


def run_withdrawal(cluster, *arguments, **options):
    return cluster.run_command("withdraw", "--yes", "--allow-reused-names", *arguments, **options)


@contextlib.contextmanager
def confirm_afterwards(cluster, *arguments):
    """Yields a list with the prompt, and appends the command's report after the answer."""
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
    with cluster.start_command("withdraw", "--allow-reused-names", *arguments, **pipes) as process:
        prompt = b""
        while not prompt.endswith(b"[y/N] ") and (byte := process.stderr.read(1)):
            prompt += byte
        messages = [prompt.decode()]
        yield messages
        messages.append(process.communicate(b"y\n")[1].decode())
    assert process.returncode == 0, messages


def read_info(cluster, batch_name):
    return cluster.view_records("--batch", batch_name)[1].split("\t")[7]


def test_prompt_names_the_samples_that_it_erases(cluster):
    run_withdrawal(cluster, "a2")
    with confirm_afterwards(cluster, "a1", "a2", "b3") as messages:
        assert messages[0].splitlines()[1:-1] == ["  a1", "  b3"]


def test_decision_spares_an_older_batch_that_the_prompt_did_not_name(cluster):
    run_withdrawal(cluster, "a1")
    with confirm_afterwards(cluster, "--keep-info=none"):
        run_withdrawal(cluster, "b1")
    run_withdrawal(cluster, "--keep-info=CSQ")
    assert "CSQ" not in read_info(cluster, "a")
    assert "CSQ=missense" in read_info(cluster, "b")


def test_decision_does_not_cover_a_withdrawal_during_its_prompt(cluster):
    with confirm_afterwards(cluster, "--keep-info=CSQ", "a1") as messages:
        run_withdrawal(cluster, "a2")
    assert "INFO CSQ may reveal withdrawn calls" in messages[1]
    assert "CSQ" not in read_info(cluster, "a")
    run_withdrawal(cluster, "--keep-info=CSQ,MLEAC")
    assert "CSQ=missense" in read_info(cluster, "a")
    assert "MLEAC" not in read_info(cluster, "a")


def test_empty_name_does_not_select_every_pending_batch(cluster):
    run_withdrawal(cluster, "a1")
    result = run_withdrawal(cluster, "--batch", "", "b1", check=False)
    assert result.returncode != 0
    result = run_withdrawal(cluster, "--keep-info=none", "", check=False)
    assert result.returncode != 0
    assert "CSQ" in cluster.get_status()["erasure"]["undecided_info_keys"]
