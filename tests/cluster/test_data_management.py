"""Listings, freezes, withdrawals and sample reservations."""

import itertools
import json
import random
import subprocess

import pytest

from harness import read_bcftools_records
from harness.private_records import omit_private_records
from harness.small_vcf import write_small_vcf

BATCH_NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def add_batch(store, tmp_path):
    """Ingests a batch with names of its own, and returns its name, its samples and its file."""

    def ingest_new_batch():
        name = f"batch{next(BATCH_NUMBERS)}"
        samples = [f"{name}_{index}" for index in range(4)]
        path = write_small_vcf(tmp_path / f"{name}.vcf", samples)
        store.ingest_batch(name, path)
        return name, samples, path

    return ingest_new_batch


def list_lines(store, *arguments):
    return store.run_command(*arguments).stdout.splitlines()


def get_refusal(store, *arguments, **options):
    result = store.run_command(*arguments, check=False, **options)
    assert result.returncode != 0
    return result.stderr


def test_listings_follow_commit_order(store, add_batch):
    first_name, first_samples, _ = add_batch()
    second_name, second_samples, _ = add_batch()
    assert list_lines(store, "samples")[-8:] == first_samples + second_samples
    assert list_lines(store, "samples", "--batch", second_name) == second_samples
    names = [line.split("\t")[0] for line in list_lines(store, "batches")]
    assert names[-2:] == [first_name, second_name]
    batch = json.loads(store.run_command("batches", "--json").stdout)[-1]
    assert (batch["sample_count"], batch["site_count"], batch["fields"]) == (4, 20, ["GT", "DP"])


def test_freeze_gives_the_same_bytes_after_a_later_batch(store, add_batch, tmp_path):
    add_batch()
    store.run_command("freeze", "create", "release")
    store.run_command("freeze", "create", "release")
    frozen_output = store.run_command("view", "--freeze", "release").stdout
    frozen_samples = list_lines(store, "samples")

    later_path = write_small_vcf(tmp_path / "later.vcf", ["later"], contig="chr3", field="GQ")
    store.ingest_batch("later", later_path)
    assert store.run_command("view", "--freeze", "release").stdout == frozen_output
    assert list_lines(store, "samples", "--freeze", "release") == frozen_samples
    assert any(line.startswith("release\t") for line in list_lines(store, "freeze", "list"))
    assert "already exists" in get_refusal(store, "freeze", "create", "release")
    assert "outside" in get_refusal(store, "view", "--freeze", "release", "-s", "later")
    assert 'did you mean "release"' in get_refusal(store, "view", "--freeze", "relaese")


def test_withdrawn_sample_leaves_scans_and_freezes(store, add_batch):
    name, samples, path = add_batch()
    store.run_command("freeze", "create", name)
    store.run_command("withdraw", "--yes", samples[1])
    records = read_bcftools_records("--no-update", "-s", f"^{samples[1]}", path)
    expected = omit_private_records(records, read_bcftools_records(path), [samples[1]])
    assert store.view_records("--batch", name) == expected
    assert store.view_records("--batch", name, "--freeze", name) == expected
    assert samples[1] not in list_lines(store, "samples")
    assert "withdrawn" in get_refusal(store, "view", "-s", samples[1])

    # Neither a repeated withdrawal nor a repeated ingest changes anything.
    store.run_command("withdraw", "--yes", samples[1])
    store.ingest_batch(name, path)
    assert store.view_records("--batch", name) == expected


def test_withdrawal_needs_confirmation_and_known_names(store, add_batch):
    name, samples, _ = add_batch()
    assert "--yes" in get_refusal(store, "withdraw", samples[0], input="")
    assert "--yes" in get_refusal(store, "withdraw", "--batch", name, input="n\n")
    assert '"nobody"' in get_refusal(store, "withdraw", "--yes", samples[0], "nobody")
    assert "sample names or a batch" in get_refusal(store, "withdraw", "--yes")
    assert list_lines(store, "samples", "--batch", name) == samples
    store.run_command("withdraw", samples[0], input="yes\n")
    assert list_lines(store, "samples", "--batch", name) == samples[1:]


def test_only_an_administrator_withdraws(store, add_batch, tmp_path):
    name, samples, _ = add_batch()
    store.run_command("user", "add", "loader", "--role=ingester", "--output-directory", tmp_path)
    config = f"--config={tmp_path / 'client.toml'}"
    assert "ingester" in get_refusal(store, "withdraw", config, "--yes", samples[0])
    assert "ingester" in get_refusal(store, "admin", "recover-catalog", config)
    assert list_lines(store, "samples", config, "--batch", name) == samples


def test_withdrawn_batch_frees_its_names_and_stays_out_of_freezes(store, add_batch, tmp_path):
    name, samples, _ = add_batch()
    store.run_command("freeze", "create", name)
    store.run_command("withdraw", "--yes", "--batch", name)
    assert not set(samples) & set(list_lines(store, "samples"))

    corrected_path = write_small_vcf(tmp_path / "corrected.vcf", samples, seed=2)
    store.ingest_batch(name, corrected_path)
    assert store.view_records("--batch", name) == read_bcftools_records(corrected_path)
    assert not set(samples) & set(list_lines(store, "samples", "--freeze", name))


@pytest.mark.parametrize("names_batch", [True, False])
def test_delayed_withdrawal_keeps_a_later_batch_of_the_same_names(
    store, add_batch, tmp_path, names_batch
):
    name, samples, _ = add_batch()
    selection = ["--batch", name] if names_batch else samples[:1]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    # The prompt delays the request, as a paused coordinator does.
    with store.start_command("withdraw", *selection, text=True, **pipes) as delayed:
        assert "cannot be undone" in delayed.stderr.readline()
        store.run_command("withdraw", "--yes", "--batch", name)
        store.ingest_batch(name, write_small_vcf(tmp_path / "corrected.vcf", samples, seed=2))
        errors = delayed.communicate("yes\n")[1]
    assert list_lines(store, "samples", "--batch", name) == samples
    assert delayed.returncode != 0
    assert "committed after this withdrawal began" in errors


def test_batch_follows_one_whose_samples_are_all_withdrawn(store, add_batch):
    _, samples, _ = add_batch()
    store.run_command("withdraw", "--yes", *samples)
    name, _, path = add_batch()
    assert store.view_records("--batch", name) == read_bcftools_records(path)


def test_concurrent_ingests_of_one_sample_commit_once(store, tmp_path):
    names = [f"rival{index}" for index in range(6)]
    paths = [write_small_vcf(tmp_path / f"{name}.vcf", [name, "shared"]) for name in names]
    ingests = [
        store.start_command("ingest", "--batch", name, path, stderr=subprocess.PIPE, text=True)
        for name, path in zip(names, paths, strict=True)
    ]
    errors = [ingest.communicate()[1] for ingest in ingests]
    committed = [name for name, run in zip(names, ingests, strict=True) if run.returncode == 0]
    assert len(committed) == 1, errors
    assert sum('sample "shared"' in error for error in errors) == 5, errors
    samples = list_lines(store, "samples")
    assert [sample for sample in samples if sample in [*names, "shared"]] == [*committed, "shared"]


def test_sample_names_beyond_one_etcd_request_are_reserved(store, tmp_path):
    # 2 MB that no compression shrinks.
    samples = [random.Random(index).randbytes(500).hex() for index in range(4000)]
    store.ingest_batch("wide", write_small_vcf(tmp_path / "wide.vcf", samples, site_count=1))
    assert list_lines(store, "samples", "--batch", "wide") == samples
    path = write_small_vcf(tmp_path / "repeat.vcf", [samples[-1]])
    assert 'exists in batch "wide"' in get_refusal(store, "ingest", "--batch", "repeat", path)
    store.run_command("withdraw", "--yes", "--batch", "wide")
