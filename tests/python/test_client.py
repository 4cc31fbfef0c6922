"""Errors, interrupts, threads and data management through the Python client."""

import _thread
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import fidelis
from harness import Cohort, run_program
from harness.small_vcf import write_small_vcf


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    path = Cohort(samples_per_batch=64, site_count=20000).write_batch(tmp_path_factory.mktemp("in"))
    cluster.ingest_batch("batch", path)
    return cluster


@pytest.fixture
def client(store):
    with fidelis.connect(store.config_path) as client:
        yield client


@pytest.mark.parametrize(
    ("options", "error_class", "message"),
    [
        ({"regions": "17:5"}, fidelis.NotFoundError, '"chr17"'),
        ({"samples": ["s0000001"]}, fidelis.NotFoundError, '"S0000001"'),
        ({"fields": ["gt"]}, fidelis.FidelisError, '"GT"'),
        ({"genes": "BRCA1"}, fidelis.NotFoundError, "genes import"),
        ({"regions": []}, fidelis.InvalidArgumentError, "empty"),
        ({"samples": []}, ValueError, "empty"),
        ({"layout": "diagonal"}, ValueError, "diagonal"),
        ({"region": "chr17"}, TypeError, "region"),
    ],
)
def test_invalid_query_raises_at_the_call(client, options, error_class, message):
    for function in (client.read, client.scan):
        with pytest.raises(error_class, match=message):
            function(**options)


def test_second_scan_takes_its_site_pages_from_the_cache(client):
    """Regression test for D71. Every site page counted as too large to decode whole, and so
    none that a scan had decoded was cached."""
    first, second = (client.read(samples=["S0000001"]) for _ in range(2))
    assert first.stats["bytes_read"]["site"] > 0
    assert second.stats["bytes_read"]["site"] == 0
    assert np.array_equal(first["variant_position"], second["variant_position"])


def test_missing_configuration_is_named(tmp_path):
    with pytest.raises(fidelis.FidelisError, match="absent.toml"):
        fidelis.connect(tmp_path / "absent.toml")


def test_iterator_outlives_its_client_and_can_be_abandoned(client):
    expected = client.read(fields=[])["variant_position"]
    abandoned, blocks = (client.scan(memory_limit_bytes=1 << 20) for _ in range(2))
    first_block = next(abandoned)
    abandoned.close()
    client.close()
    assert len(first_block["variant_position"]) < len(expected)
    assert np.array_equal(np.concatenate([block["variant_position"] for block in blocks]), expected)
    with pytest.raises(fidelis.FidelisError, match="closed"):
        client.read()


def test_process_forks_and_exits_with_a_running_scan(store):
    script = """
import os, fidelis
client = fidelis.connect()
blocks = client.scan(memory_limit_bytes=1 << 20)
next(blocks)
if os.fork() == 0:
    try:
        client.read()
    except fidelis.FidelisError as error:
        print(error)
else:
    print("exit code", os.wait()[1])
"""
    result = run_program(sys.executable, "-c", script, env=store.environment, timeout=60)
    assert "does not survive fork()" in result.stdout and "exit code 0" in result.stdout


def test_threads_share_a_client(client):
    depths = client.read(fields="DP")["call_DP"]
    with ThreadPoolExecutor(8) as pool:
        columns = pool.map(
            lambda name: client.read(samples=[name], fields="DP")["call_DP"], client.list_samples()
        )
        assert np.array_equal(np.hstack(list(columns)), depths)


@pytest.mark.parametrize("method", ["read", "scan", "count"])
def test_interrupt_ends_a_blocked_call(store, client, method):
    # With every node paused, the call blocks; the timer can run only if it has released the GIL.
    node_ids = [
        process_id
        for machine in store.get_machine_names()
        for process_id in store.get_process_ids(machine, "node*")
    ]
    try:
        for process_id in node_ids:
            os.kill(process_id, signal.SIGSTOP)
        threading.Timer(0.3, _thread.interrupt_main).start()
        with pytest.raises(KeyboardInterrupt):
            list(getattr(client, method)())
    finally:
        for process_id in node_ids:
            os.kill(process_id, signal.SIGCONT)
    assert len(client.read("chr17", fields="GT")["call_genotype"]) > 0


def test_ingest_freeze_genes_and_withdraw(cluster, tmp_path):
    client = fidelis.connect(cluster.config_path)
    first_path = write_small_vcf(tmp_path / "first.vcf", ["a", "b"])
    assert client.ingest("first", first_path) == fidelis.IngestResult(2, 20, False)
    assert client.ingest("first", [first_path]).was_already_stored
    with pytest.raises(fidelis.ConflictError, match='"a"'):
        client.ingest("again", first_path)
    freeze = client.create_freeze("release")
    assert client.list_freezes() == [freeze] == [fidelis.Freeze("release", ["first"], 2)]
    client.ingest("second", write_small_vcf(tmp_path / "second.vcf", ["c"]), position_fields="GT")
    assert list(client.read(freeze="release")["sample_id"]) == ["a", "b"]

    (tmp_path / "genes.bed").write_text("1\t150\t400\tTP53\n")
    assert client.import_genes(tmp_path / "genes.bed") == 1
    assert list(client.read(genes=["TP53"])["variant_position"]) == [200, 300, 400]

    assert client.withdraw(["a"], confirm=False) == fidelis.Withdrawal(1, ["first"])
    assert client.list_samples() == ["a", "b", "c"]
    client.withdraw(["a"], confirm=True)
    client.withdraw(batch="second", confirm=True)
    assert client.list_batches() == [fidelis.Batch("first", 1, 1, 20, ["GT", "DP"])]
    assert list(client.read(freeze="release")["sample_id"]) == ["b"]

    third_path = write_small_vcf(tmp_path / "third.vcf", ["a", "a,b"])
    with pytest.raises(fidelis.FidelisError, match="was withdrawn"):
        client.ingest("third", third_path)
    client.ingest("third", third_path, allow_reused_names=True)
    with pytest.raises(fidelis.FidelisError, match="pass a list"):
        client.withdraw("a,b", allow_reused_names=True, confirm=True)
    client.withdraw("a", keep_info="none", allow_reused_names=True, confirm=True)
    assert client.list_samples() == ["b", "a,b"]


def test_withdrawal_ends_the_running_queries_that_it_affects(cluster, tmp_path):
    path = Cohort(samples_per_batch=64, site_count=40000).write_batch(tmp_path)
    cluster.ingest_batch("batch", path, wait=True)
    client = fidelis.connect(cluster.config_path, thread_count=1)
    expected = client.read(fields="GT")["call_genotype"]
    limit = {"memory_limit_bytes": 1 << 20}
    blocks = client.scan(**limit)
    genotypes = [next(blocks)["call_genotype"]]
    unaffected_blocks = client.scan(samples="S0000002", info=False, **limit)
    readers = [client.calls(**limit), client.scan_counts(carriers=True, **limit)]
    client.withdraw("S0000003", confirm=True)
    cluster.wait_for_chunks()

    with pytest.raises(fidelis.ConflictError, match=r"withdrawn.*run the query again"):
        genotypes.extend(block["call_genotype"] for block in blocks)
    returned = np.concatenate(genotypes)
    assert np.array_equal(returned, expected[: len(returned)])
    with pytest.raises(fidelis.ConflictError):
        next(blocks)
    # A second read must not return an empty table.
    for reader in readers * 2:
        with pytest.raises(fidelis.ConflictError, match="withdrawn"):
            reader.read_all()
    returned = np.concatenate([block["call_genotype"] for block in unaffected_blocks])
    assert np.array_equal(returned, expected[:, 2:3])
